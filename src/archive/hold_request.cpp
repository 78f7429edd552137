// Every node stores every hold. A request first lists them, and then writes its change, if it has one.
#include <fmt/format.h>

#include <map>

#include "archive/client_request.h"

namespace ridgeline {
namespace archive {
namespace {

constexpr std::size_t kMaxTextBytes = 1024;
constexpr std::size_t kMaxCameraCount = 20'000;
// A node that answers heartbeats but cannot write never acks.
constexpr Duration kTimeout = 5s;

class HoldRequest final : public ClientRequest {
 public:
  HoldRequest(ArchiveLinks& links, ArchiveClient::RequestId id, std::optional<HoldRecord> change,
              ArchiveClient::HoldCallback callback)
      : links_(links),
        change_(std::move(change)),
        callback_(std::move(callback)),
        list_query_(links, {id << kRoundBits}, links.get_placement().get_nodes()) {}

  void handle_reply(ArchiveId node, const ArchiveMessage& message) override {
    if (write_query_) return write_query_->handle_reply(node, message);
    list_query_.handle_reply(node, message);
    if (const auto* record = std::get_if<HoldRecord>(&message)) {
      const auto [position, is_new] = records_.try_emplace(record->hold.id, *record);
      if (record->is_released) position->second.is_released = true;
    }
  }

  bool advance(MonotonicTime now) override {
    if (!deadline_) deadline_ = now + kTimeout;
    if (!write_query_) {
      if (!is_list_complete() && list_query_.ask_members(now) && now < *deadline_) return false;
      if (!prepare_write()) return true;
      change_->exchange = list_query_.get_request().exchange + 1;
      write_query_.emplace(links_, *change_, links_.get_placement().get_nodes());
      deadline_ = now + kTimeout;
    }
    const bool is_waiting = write_query_->ask_members(now) && now < *deadline_;
    if (!is_write_durable()) return !is_waiting;
    result_.status = was_released_ ? HoldStatus::kNotFound : HoldStatus::kOk;
    return true;
  }

  void deliver_result(MonotonicTime now) override { callback_(now, std::move(result_)); }

 private:
  // A confirmed change is on a quorum of the nodes, so one of those is among these replies.
  [[nodiscard]] bool is_list_complete() const {
    const auto& members = list_query_.get_members();
    const auto reconciled_count =
        std::ranges::count_if(members, [](const auto& member) { return member.reply && member.reply->is_reconciled; });
    return reconciled_count > 0 && std::ssize(members) - reconciled_count < links_.get_placement().get_quorum_size();
  }

  // Returns false if `result_` is final without a write.
  bool prepare_write() {
    was_released_ = change_ && records_.contains(change_->hold.id) && records_[change_->hold.id].is_released;
    if (was_released_) {
      // That release may be on too few nodes to last, so it is written again.
      change_ = HoldRecord{.hold = {.id = change_->hold.id}, .is_released = true};
      return true;
    }
    std::erase_if(records_, [](const auto& entry) { return entry.second.is_released; });
    if (!change_) {
      result_.status = is_list_complete() ? HoldStatus::kOk : HoldStatus::kUnavailable;
      for (const auto& [id, record] : records_) result_.holds.push_back(record.hold);
      std::ranges::stable_sort(result_.holds, {}, &Hold::created_utc);
      return false;
    }
    if (change_->is_released) {
      const auto record = records_.find(change_->hold.id);
      if (record == records_.end()) {
        result_.status = is_list_complete() ? HoldStatus::kNotFound : HoldStatus::kUnavailable;
        return false;
      }
      change_->hold = record->second.hold;
    } else if (records_.size() >= kMaxHoldCount) {
      result_.status = HoldStatus::kTooMany;
      return false;
    }
    result_.holds = {change_->hold};
    return true;
  }

  [[nodiscard]] bool is_write_durable() const {
    const auto has_acked = [&](ArchiveId node) {
      const auto& members = write_query_->get_members();
      return std::ranges::lower_bound(members, node, {}, [](const auto& member) { return member.node; })
          ->reply.has_value();
    };
    // A released hold's cameras are unknown. Every complete list includes one node of any quorum.
    if (was_released_)
      return std::ranges::count_if(links_.get_placement().get_nodes(), has_acked) >=
             links_.get_placement().get_quorum_size();
    return std::ranges::all_of(change_->hold.cameras, [&](CameraId camera) {
      return std::ranges::count_if(links_.get_placement().list_replicas(camera), has_acked) >=
             links_.get_placement().get_quorum_size();
    });
  }

  ArchiveLinks& links_;
  std::optional<HoldRecord> change_;
  ArchiveClient::HoldCallback callback_;
  NodeQuery<HoldListRequest, HoldsEnd> list_query_;
  std::optional<NodeQuery<HoldRecord, HoldsEnd>> write_query_;
  std::map<std::uint64_t, HoldRecord> records_;
  // A node already had the release of change_'s hold.
  bool was_released_ = false;
  // Of the current phase.
  std::optional<MonotonicTime> deadline_;
  HoldResult result_;
};

}  // namespace

std::unique_ptr<ClientRequest> make_hold_request(ArchiveLinks& links, ArchiveClient::RequestId id,
                                                 std::optional<HoldRecord> change,
                                                 ArchiveClient::HoldCallback callback) {
  return std::make_unique<HoldRequest>(links, id, std::move(change), std::move(callback));
}

}  // namespace archive

std::optional<std::string> find_hold_error(const Hold& hold) {
  for (const auto& [field, text] : {std::pair{"name", &hold.name}, {"created_by", &hold.created_by}}) {
    if (text->size() <= archive::kMaxTextBytes) continue;
    return fmt::format("{} must have at most {} bytes, got {}", field, archive::kMaxTextBytes, text->size());
  }
  if (hold.cameras.empty() || hold.cameras.size() > archive::kMaxCameraCount) {
    return fmt::format("cameras must have 1 to {} entries, got {}", archive::kMaxCameraCount, hold.cameras.size());
  }
  if (!archive::TimeRange{hold.start_utc, hold.end_utc}.overlaps({})) return "the end must be after the beginning";
  return std::nullopt;
}

}  // namespace ridgeline
