#include <utility>

#include "archive/client_request.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kMaxWaitAfterFirstCopy = 500ms;

// Asks every holder, because a node's ages exclude its downtime.
class ArrivalRequestState final : public ClientRequest {
 public:
  ArrivalRequestState(ArchiveLinks& links, ArchiveClient::RequestId id, BlockKey key,
                      ArchiveClient::ArrivalCallback callback)
      : callback_(std::move(callback)),
        query_(links, {id << kRoundBits, key.camera, {{key.number, key.number + 1}}},
               links.get_placement().list_holders(key.camera)) {}

  void handle_reply(ArchiveId node, const ArchiveMessage& message) override {
    if (const auto* copy = std::get_if<FetchedBlock>(&message)) new_ages_.push_back(copy->age);
    query_.handle_reply(node, message);
  }

  bool advance(MonotonicTime now) override {
    for (const Duration age : std::exchange(new_ages_, {})) {
      arrival_time_ = std::min(arrival_time_.value_or(now), now - age);
      deadline_ = std::min(deadline_, now + kMaxWaitAfterFirstCopy);
    }
    return now >= deadline_ || !query_.ask_members(now);
  }

  void deliver_result(MonotonicTime now) override { callback_(now, arrival_time_); }

 private:
  ArchiveClient::ArrivalCallback callback_;
  NodeQuery<FetchRequest, FetchEnd> query_;
  // Since the last call of advance().
  std::vector<Duration> new_ages_;
  std::optional<MonotonicTime> arrival_time_;
  MonotonicTime deadline_ = kNever;
};

}  // namespace

std::unique_ptr<ClientRequest> make_arrival_request(ArchiveLinks& links, ArchiveClient::RequestId id, BlockKey key,
                                                    ArchiveClient::ArrivalCallback callback) {
  return std::make_unique<ArrivalRequestState>(links, id, key, std::move(callback));
}

}  // namespace ridgeline::archive
