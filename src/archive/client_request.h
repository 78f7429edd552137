#pragma once

#include "archive/archive_client.h"
#include "archive/archive_links.h"

namespace ridgeline::archive {

// An exchange number is the RequestId, followed by this many bits that count the request's rounds.
inline constexpr int kRoundBits = 20;

// A read, a query or a hold request in progress.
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
// Without `change`, lists the holds.
std::unique_ptr<ClientRequest> make_hold_request(ArchiveLinks& links, ArchiveClient::RequestId id,
                                                 std::optional<HoldRecord> change,
                                                 ArchiveClient::HoldCallback callback);

// Restricts `times` to what the wire format can carry.
inline TimeRange clamp_times(TimeRange times) {
  constexpr TimeRange kAll;
  return {std::clamp(times.begin, kAll.begin, kAll.end), std::clamp(times.end, kAll.begin, kAll.end)};
}

// Sends one request to several nodes, again after each reconnection, and collects their replies.
template <typename Request, typename Reply>
class NodeQuery {
 public:
  struct Member {
    ArchiveId node = 0;
    std::optional<std::uint64_t> sent_generation;
    int attempt_count = 0;
    std::optional<Reply> reply;
  };

  NodeQuery(ArchiveLinks& links, Request request, const ArchiveIds& nodes)
      : links_(&links), request_(std::move(request)) {
    for (const ArchiveId node : nodes) members_.push_back({node});
  }

  void handle_reply(ArchiveId node, const ArchiveMessage& message) {
    const auto* reply = std::get_if<Reply>(&message);
    const auto member = std::ranges::find(members_, node, &Member::node);
    if (reply != nullptr && reply->exchange == request_.exchange && member != members_.end()) member->reply = *reply;
  }

  // Returns whether a reply is still expected from a node that is up.
  bool ask_members(MonotonicTime now) {
    bool is_waiting = false;
    for (Member& member : members_) is_waiting = ask_member(now, member) || is_waiting;
    return is_waiting;
  }

  [[nodiscard]] const ArchiveLinks& get_links() const { return *links_; }
  [[nodiscard]] const Request& get_request() const { return request_; }
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }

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

// Asks a camera's nodes one question. Any two reconciled replicas hold every saved block between them, so their replies
// end it; if one has deleted such blocks, it waits briefly for the others, which may still have them. Otherwise it
// waits for every node that is up, and is complete if none is down.
template <typename Request, typename Reply>
class QuorumQuery : public NodeQuery<Request, Reply> {
 public:
  QuorumQuery(ArchiveLinks& links, const Request& request)
      : NodeQuery<Request, Reply>(links, request, links.get_placement().list_holders(request.camera)) {}

  void handle_reply(ArchiveId node, const ArchiveMessage& message) {
    const auto* notice = std::get_if<ExpiryNotice>(&message);
    if (notice != nullptr && notice->exchange == this->get_request().exchange) has_expired_blocks_ = true;
    NodeQuery<Request, Reply>::handle_reply(node, message);
  }

  // Returns true when no more replies are needed or expected.
  bool advance(MonotonicTime now) {
    if (!is_complete()) return !this->ask_members(now);
    if (!completion_time_) completion_time_ = now;
    return !has_expired_blocks_ || now >= *completion_time_ + kMaxWaitAfterQuorum ||
           std::ranges::none_of(this->get_members(), [&](const auto& member) {
             const ArchiveLinks::Link& link = this->get_links().get_link(member.node);
             return !member.reply && member.sent_generation == link.generation && link.is_responsive();
           });
  }

  [[nodiscard]] bool is_complete() const {
    if (this->get_links().find_placement_conflict()) return false;
    const auto count_replies = [&](bool Coverage::*flag) {
      return std::ranges::count_if(this->get_members(),
                                   [&](const auto& member) { return member.reply && member.reply->coverage.*flag; });
    };
    return count_replies(&Coverage::is_reconciled) >= this->get_links().get_placement().get_quorum_size() ||
           count_replies(&Coverage::is_indexed) == std::max<std::ptrdiff_t>(std::ssize(this->get_members()), 1);
  }

 private:
  static constexpr Duration kMaxWaitAfterQuorum = 500ms;

  std::optional<MonotonicTime> completion_time_;
  bool has_expired_blocks_ = false;
};

}  // namespace ridgeline::archive
