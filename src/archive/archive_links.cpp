#include "archive/archive_links.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kPingInterval = 100ms;
// Counting pings instead of time keeps a node that was itself paused from timing out its peers.
constexpr int kMaxUnansweredPings = 30;

}  // namespace

ArchiveLinks::ArchiveLinks(const NodeContext& context, std::uint32_t archive_count)
    : network_(*context.network), self_(context.id), links_(archive_count, Link{.down_time = context.boot_time}) {}

bool ArchiveLinks::is_peer(NodeId peer) const {
  return peer.role == Role::kArchive && peer.index < links_.size() && peer != self_;
}

void ArchiveLinks::handle_connected(MonotonicTime now, ArchiveId node) {
  handle_disconnected(now, node);
  links_[node].is_connected = true;
  send_message(node, Ping{now});
}

void ArchiveLinks::handle_disconnected(MonotonicTime now, ArchiveId node) {
  Link& link = links_[node];
  link = {.generation = link.generation + 1, .down_time = link.is_established() ? now : link.down_time};
}

void ArchiveLinks::handle_message(MonotonicTime now, ArchiveId node, const ArchiveMessage& message) {
  Link& link = links_[node];
  link.unanswered_ping_count = 0;
  if (const auto* pong = std::get_if<Pong>(&message)) {
    link.pong = *pong;
    link.pong_time = now;
  }
}

void ArchiveLinks::reset_connection(MonotonicTime now, ArchiveId node) {
  network_.disconnect(to_node_id(node));
  handle_disconnected(now, node);
  dial_peer(node);
}

void ArchiveLinks::dial_peer(ArchiveId node) {
  if (self_.role != Role::kArchive || self_.index < node) network_.connect(to_node_id(node));
}

MonotonicTime ArchiveLinks::poll(MonotonicTime now) {
  if (links_.empty()) return kNever;
  if (next_ping_time_ && now < *next_ping_time_) return *next_ping_time_;
  for (ArchiveId node = 0; node < links_.size(); ++node) {
    if (!next_ping_time_) dial_peer(node);
    if (!links_[node].is_connected) continue;
    if (++links_[node].unanswered_ping_count > kMaxUnansweredPings) {
      reset_connection(now, node);
    } else {
      send_message(node, Ping{now});
    }
  }
  next_ping_time_ = now + kPingInterval;
  return *next_ping_time_;
}

void ArchiveLinks::send_message(ArchiveId node, const ArchiveMessage& message) {
  network_.send(to_node_id(node), encode_message(message));
}

std::size_t ArchiveLinks::get_backlog_bytes(ArchiveId node) const {
  return network_.get_backlog_bytes(to_node_id(node));
}

}  // namespace ridgeline::archive
