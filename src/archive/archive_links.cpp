#include "archive/archive_links.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr Duration kPingInterval = 100ms;
// Counting pings instead of time keeps a node that was itself paused from timing out its peers.
constexpr int kMaxUnansweredPings = 30;
constexpr int kBusyIntervalCount = 50;
// Links that are not in use take turns, so that the heartbeat traffic does not grow with the installation.
constexpr int kIdlePingsPerInterval = 5;

}  // namespace

Duration get_idle_ping_delay(std::size_t archive_count) {
  return static_cast<int>(archive_count) / kIdlePingsPerInterval * kPingInterval;
}

ArchiveLinks::ArchiveLinks(const NodeContext& context, std::uint32_t archive_count, const PlacementConfig& placement)
    : network_(*context.network),
      self_(context.id),
      placement_(archive_count, placement),
      links_(archive_count, Link{.down_time = context.boot_time}) {}

bool ArchiveLinks::is_peer(NodeId peer) const {
  return peer.role == Role::kArchive && peer != self_ && std::ranges::binary_search(placement_.get_nodes(), peer.index);
}

void ArchiveLinks::handle_connected(MonotonicTime now, ArchiveId node) {
  handle_disconnected(now, node);
  links_[node].is_connected = true;
  if (self_.role == Role::kGateway)
    network_.send(to_node_id(node), encode_message(PlacementNotice{placement_.get_digest()}));
  send_ping(now, node, {});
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
    link.round_trip.add_sample(now, now - pong->ping_time);
    link.outbound_path.add_sample(now, pong->send_time - pong->ping_time);
  } else if (const auto* report = std::get_if<DiskReport>(&message)) {
    link.disks = report->disks;
  } else if (const auto* end = std::get_if<FetchEnd>(&message)) {
    link.fetch_window.remove_request(now, end->exchange, /*is_acked=*/true);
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

MonotonicTime ArchiveLinks::poll(MonotonicTime now, const QueueDelayFunction& get_queue_delay) {
  const ArchiveIds& nodes = placement_.get_nodes();
  if (nodes.empty()) return kNever;
  if (next_ping_time_ && now < *next_ping_time_) return *next_ping_time_;
  int idle_ping_count = 0;
  for (std::size_t step = 0, first_index = next_idle_index_; step < nodes.size(); ++step) {
    const std::size_t index = (first_index + step) % nodes.size();
    const ArchiveId node = nodes[index];
    Link& link = links_[node];
    if (!next_ping_time_) dial_peer(node);
    if (!link.is_connected) continue;
    if (link.busy_interval_count > 0) {
      --link.busy_interval_count;
    } else if (link.unanswered_ping_count == 0) {
      if (++idle_ping_count > kIdlePingsPerInterval) continue;
      next_idle_index_ = index + 1;
    }
    if (++link.unanswered_ping_count > kMaxUnansweredPings) {
      reset_connection(now, node);
    } else {
      send_ping(now, node, get_queue_delay);
    }
  }
  next_ping_time_ = now + kPingInterval;
  return *next_ping_time_;
}

void ArchiveLinks::send_ping(MonotonicTime now, ArchiveId node, const QueueDelayFunction& get_queue_delay) {
  Link& link = links_[node];
  link.round_trip.record_probe(now);
  ++ping_count_;
  Ping ping{now};
  if (get_queue_delay && link.pong)
    ping.drained_time = link.pong->send_time + (now - link.pong_time) - get_queue_delay(node);
  network_.send(to_node_id(node), encode_message(ping));
}

void ArchiveLinks::mark_busy(ArchiveId node) { links_[node].busy_interval_count = kBusyIntervalCount; }

void ArchiveLinks::send_message(ArchiveId node, const ArchiveMessage& message) {
  mark_busy(node);
  network_.send(to_node_id(node), encode_message(message));
}

void ArchiveLinks::send_fetch(ArchiveId node, const FetchRequest& request, std::size_t size_bytes) {
  send_message(node, request);
  links_[node].fetch_window.add_request(request.exchange, size_bytes);
}

std::optional<ArchiveId> ArchiveLinks::find_placement_conflict() const {
  for (const ArchiveId node : placement_.get_nodes()) {
    if (links_[node].pong && links_[node].pong->placement_digest != placement_.get_digest()) return node;
  }
  return std::nullopt;
}

}  // namespace ridgeline::archive
