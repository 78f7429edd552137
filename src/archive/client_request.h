#pragma once

#include "archive/archive_client.h"
#include "archive/archive_links.h"

namespace ridgeline::archive {

// An exchange number is the RequestId, followed by this many bits that count the request's rounds.
inline constexpr int kRoundBits = 20;

// A read or a timeline query in progress.
class ClientRequest {
 public:
  virtual ~ClientRequest() = default;

  virtual void handle_reply(ArchiveId node, const ArchiveMessage& message) = 0;
  // Sends what can be sent. Returns true when the result is ready.
  virtual bool advance(MonotonicTime now) = 0;
  virtual void deliver_result(MonotonicTime now) = 0;
};

std::unique_ptr<ClientRequest> make_page_request(ArchiveLinks& links, ArchiveClient::RequestId id,
                                                 const ReadQuery& query, ArchiveClient::PageCallback callback);
std::unique_ptr<ClientRequest> make_timeline_request(ArchiveLinks& links, ArchiveClient::RequestId id, CameraId camera,
                                                     TimeRange times, ArchiveClient::TimelineCallback callback);

// Restricts `times` to what the wire format can carry.
inline TimeRange clamp_times(TimeRange times) {
  constexpr TimeRange kAll;
  return {std::clamp(times.begin, kAll.begin, kAll.end), std::clamp(times.end, kAll.begin, kAll.end)};
}

// Asks a camera's replicas one question. Any two reconciled replicas hold every saved block between them, so their
// replies end it. Otherwise it waits for every replica that is up.
template <typename Request, typename Reply>
class QuorumQuery {
 public:
  struct Member {
    ArchiveId node = 0;
    std::optional<std::uint64_t> sent_generation;
    int attempt_count = 0;
    std::optional<Reply> reply;
  };

  QuorumQuery(ArchiveLinks& links, const Request& request) : links_(&links), request_(request) {
    for (const ArchiveId node : select_replicas(request.camera, links.get_archive_count())) members_.push_back({node});
  }

  void handle_reply(ArchiveId node, const ArchiveMessage& message) {
    const auto* reply = std::get_if<Reply>(&message);
    const auto member = std::ranges::find(members_, node, &Member::node);
    if (reply != nullptr && reply->exchange == request_.exchange && member != members_.end()) member->reply = *reply;
  }

  // Returns true when no more replies are needed or expected.
  bool advance(MonotonicTime now) {
    if (is_complete()) return true;
    bool is_waiting = false;
    for (Member& member : members_) is_waiting = ask_member(now, member) || is_waiting;
    return !is_waiting;
  }

  [[nodiscard]] bool is_complete() const {
    return std::ranges::count_if(members_, [](const Member& member) {
             return member.reply && member.reply->is_reconciled;
           }) >= get_quorum_size(links_->get_archive_count());
  }
  [[nodiscard]] const Request& get_request() const { return request_; }
  [[nodiscard]] const auto& get_members() const { return members_; }

 private:
  static constexpr int kMaxAttempts = 3;
  // A node that has been down for less may be about to reconnect.
  static constexpr Duration kReconnectWait = 1s;

  // Returns whether a reply from `member` is still expected.
  bool ask_member(MonotonicTime now, Member& member) {
    const ArchiveLinks::Link& link = links_->get_link(member.node);
    if (member.reply) return false;
    if (member.sent_generation == link.generation) return true;
    if (member.attempt_count == kMaxAttempts) return false;
    if (!link.is_established()) return now < link.down_time + kReconnectWait;
    links_->send_message(member.node, request_);
    member.sent_generation = link.generation;
    ++member.attempt_count;
    return true;
  }

  ArchiveLinks* links_;
  Request request_;
  std::vector<Member> members_;
};

}  // namespace ridgeline::archive
