#include "gateway/connection_table.h"

#include <algorithm>

#include "wire/epoch.h"

namespace ridgeline {
namespace {

// Redialing avoids TCP's retransmission backoff after a partition.
constexpr Duration kPeerTimeout = 3s;
constexpr Duration kViewerTimeout = 10s;
// A viewer that has stopped reading says nothing about this gateway.
constexpr Duration kViewerSilenceTimeout = 500ms;
// Reached only by a client that acks without reading.
constexpr std::size_t kMaxBacklogBytes = std::size_t{128} << 20;
// Of one connection, and of all. The total has room for as many streams as a gateway always admits.
constexpr std::size_t kMaxWaitingSubscriptionCount = 16384;
constexpr std::size_t kMaxTotalWaitingSubscriptionCount = 128 * kMaxWaitingSubscriptionCount;

template <typename Iterator>
struct IteratorRange {
  Iterator first;
  Iterator last;
  [[nodiscard]] Iterator begin() const { return first; }
  [[nodiscard]] Iterator end() const { return last; }
};

}  // namespace

auto ConnectionTable::get_connections(Role role) {
  using Iterator = decltype(connections_)::iterator;
  return IteratorRange<Iterator>{connections_.lower_bound({role, 0}), connections_.upper_bound({role, UINT32_MAX})};
}

void ConnectionTable::add_camera(MonotonicTime now, CameraId camera) {
  if (!known_cameras_.insert(camera).second) return;
  for (auto& [node, connection] : get_connections(Role::kViewer)) {
    const auto waiting = connection.waiting_subscriptions.extract(camera);
    if (!waiting) continue;
    --waiting_subscription_count_;
    services_.hub.subscribe(now, connection.subscriber, waiting.mapped().request, waiting.mapped().kind);
  }
}

void ConnectionTable::open_connection(MonotonicTime now, NodeId node) {
  remove_connection(now, node);
  if (node.role != Role::kViewer && !services_.monitor.is_peer(node)) return;
  Connection& connection = connections_.try_emplace(node, now, node, services_, counters_).first->second;
  if (connection.subscriber.is_peer()) {
    services_.monitor.record_connection(node.index);
    connection.ack_sender.send_heartbeat(now, services_.network, node);
    services_.hub.add_peer(connection.subscriber);
  } else {
    connection.subscriber.send(GatewayIdentity{services_.monitor.get_self().node.index});
    connection.subscriber.send(services_.monitor.get_viewer_heartbeat());
  }
}

void ConnectionTable::close_connection(MonotonicTime now, NodeId node) {
  if (services_.monitor.is_peer(node)) services_.monitor.record_disconnection(node.index);
  remove_connection(now, node);
}

void ConnectionTable::remove_connection(MonotonicTime now, NodeId node) {
  const auto entry = connections_.find(node);
  if (entry == connections_.end()) return;
  if (entry->second.subscriber.is_peer()) services_.directory.remove_source(node.index);
  services_.hub.remove_subscriber(now, entry->second.subscriber);
  waiting_subscription_count_ -= entry->second.waiting_subscriptions.size();
  reply_budget_.remove_viewer(node);
  connections_.erase(entry);
}

void ConnectionTable::handle_message(MonotonicTime now, NodeId node, const Message& message) {
  const auto entry = connections_.find(node);
  if (entry == connections_.end() || !dispatch_message(now, entry->second, message)) ++malformed_count_;
}

bool ConnectionTable::dispatch_message(MonotonicTime now, Connection& connection, const Message& message) {
  const NodeId node = connection.subscriber.get_node();
  if (connection.subscriber.is_peer()) {
    services_.monitor.record_input(now, node);
    connection.ack_sender.count_message(now, message);
  }
  const auto handle = [&](const auto& content) {
    if constexpr (requires { this->handle_content(now, connection, content); }) {
      return this->handle_content(now, connection, content);
    } else {
      return false;
    }
  };
  if (const std::optional<ViewerMessage> parsed = parse_viewer_message(message)) return std::visit(handle, *parsed);
  const auto parsed = connection.subscriber.is_peer() ? parse_peer_message(message) : std::nullopt;
  return parsed && std::visit(handle, *parsed);
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const ClientHeartbeat& heartbeat) {
  Subscriber& subscriber = connection.subscriber;
  const bool is_first = !subscriber.has_clock();
  const std::uint64_t earlier_acked_bytes = counters_.acked_bytes;
  if (!subscriber.handle_heartbeat(now, heartbeat)) return false;
  if (subscriber.is_peer() && !services_.monitor.get_health(subscriber.get_node().index).has_radio)
    feed_bytes_ += counters_.acked_bytes - earlier_acked_bytes;
  if (connection.archive_proxy.has_waiting_request()) update_reply_budget(now, connection);
  if (is_first && subscriber.is_peer()) {
    queue_updates(now, connection, services_.directory.make_initial_updates(services_.hub));
    send_peer_heartbeat(now, connection);
  }
  return true;
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const Subscribe& request) {
  const SubscribeStreams converted{request.camera,
                                   request.subscription,
                                   {request.is_keyframes_only, request.is_recording},
                                   {.main = {request.first_block}},
                                   request.lookback};
  return handle_content(now, connection, converted, Subscriber::Kind::kWholeBlocks);
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const SubscribeStreams& request,
                                     Subscriber::Kind kind) {
  Subscriber& subscriber = connection.subscriber;
  if (!subscriber.has_clock()) return false;
  // Without the other wired nodes, only a viewer may know the camera's last epoch. It would discard lower ones.
  for (const StreamKind stream : kStreamKinds) {
    const std::uint32_t epoch = request.positions[stream].block.epoch;
    if (!services_.clock.is_confirmed() && epoch < kMaxSuggestedEpoch)
      services_.receiver.observe_viewer_epoch(now, request.camera, epoch);
  }
  if (subscriber.is_peer() || known_cameras_.contains(request.camera)) {
    services_.hub.subscribe(now, subscriber, request, kind);
  } else {
    defer_subscription(connection, {request, kind});
  }
  return true;
}

void ConnectionTable::defer_subscription(Connection& connection, const WaitingSubscription& subscription) {
  const SubscribeStreams& request = subscription.request;
  waiting_subscription_count_ -= connection.waiting_subscriptions.erase(request.camera);
  const bool has_room = connection.waiting_subscriptions.size() < kMaxWaitingSubscriptionCount;
  if (has_room) {
    connection.waiting_subscriptions.emplace(request.camera, subscription);
    ++waiting_subscription_count_;
  }
  connection.subscriber.send(
      StallNotice{request.camera, request.subscription, has_room ? GapCause::kNoRoute : GapCause::kSlowConnection});
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const Unsubscribe& request) {
  waiting_subscription_count_ -= connection.waiting_subscriptions.erase(request.camera);
  services_.hub.unsubscribe(now, connection.subscriber, request.camera);
  return true;
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const ArchiveRequest& request) {
  if (connection.subscriber.is_peer()) return false;
  connection.archive_proxy.add_request(request);
  update_reply_budget(now, connection);
  return true;
}

bool ConnectionTable::handle_content(MonotonicTime /*now*/, Connection& connection, const RateProbe& probe) {
  if (!connection.subscriber.has_clock()) return false;
  connection.subscriber.answer_probe(
      probe, services_.hub.get_offload().count_cameras() == 0 && !services_.budget.is_limiting());
  return true;
}

void ConnectionTable::update_reply_budget(MonotonicTime now, Connection& connection) {
  const Subscriber& viewer = connection.subscriber;
  reply_budget_.update_viewer(now, viewer, services_.network.get_backlog_bytes(viewer.get_node()),
                              connection.archive_proxy);
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const StreamMedia& message) {
  if (!connection.subscriber.is_peer()) return false;
  if (message.is_complete) ++peer_block_count_;
  services_.hub.handle_peer_media(now, connection.subscriber.get_node().index, message);
  return true;
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const SubscribeRelayed& message) {
  return handle_content(now, connection, message.request, Subscriber::Kind::kRelayedPeer);
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const WatcherCount& message) {
  if (message.count == 0 || !connection.subscriber.get_subscriptions().contains(message.camera)) return false;
  connection.subscriber.set_watcher_count(message.camera, message.count);
  services_.hub.update_watched(now, message.camera);
  return true;
}

bool ConnectionTable::handle_content(MonotonicTime now, Connection& connection, const PeerHeartbeat& heartbeat) {
  const GatewayId peer = connection.subscriber.get_node().index;
  services_.monitor.record_heartbeat(now, peer, heartbeat.health, now - heartbeat.receiver_time);
  services_.uplink.record_peer_state(now, peer, heartbeat.health.save_state);
  // The peer's bound of this gateway's clock lags by the delay toward it.
  connection.subscriber.record_round_trip(std::max(0us, now - heartbeat.receiver_time));
  services_.uplink.record_peer_heartbeat(peer, heartbeat.receiver_time);
  services_.monitor.record_info(peer, heartbeat.info);
  services_.clock.add_vote({Role::kGateway, peer}, now, heartbeat.sender_utc,
                           std::max(0us, now - heartbeat.receiver_time));
  const DirectoryUpdate& update = heartbeat.update;
  services_.directory.merge_update(peer, update, heartbeat.receiver_time - heartbeat.sender_time, services_.hub);
  for (const CameraReport& report : update.cameras) {
    add_camera(now, report.camera);
    if (report.picture) services_.receiver.observe_epoch(report.camera, report.picture->block.epoch);
    if (report.status) services_.receiver.observe_epoch(report.camera, report.status->status.next_block.epoch);
  }
  for (const PinReport& pin : update.pins) services_.hub.update_watched(now, pin.camera);
  return true;
}

void ConnectionTable::send_peer_heartbeats(MonotonicTime now, bool is_urgent) {
  const std::vector<DirectoryUpdate> updates = services_.directory.take_updates(now, services_.hub);
  for (auto& [node, connection] : get_connections(Role::kGateway)) {
    if (!connection.subscriber.get_subscriptions().empty()) services_.monitor.monitor_peer(now, node.index);
    const bool has_clock = connection.subscriber.has_clock();
    if (has_clock) {
      queue_updates(now, connection, updates);
      const PathReport report = connection.subscriber.make_path_report(now);
      const DataRate rate{8 * std::int64_t{report.bytes_per_second}};
      services_.network.record_path_state(now, node.index, report.is_slow ? std::optional(rate) : std::nullopt);
    }
    if (!is_urgent && now < connection.heartbeat_time && !services_.monitor.needs_frequent_heartbeats(node.index))
      continue;
    connection.ack_sender.send_heartbeat(now, services_.network, node);
    if (has_clock) send_peer_heartbeat(now, connection);
  }
}

void ConnectionTable::queue_updates(MonotonicTime now, Connection& connection,
                                    const std::vector<DirectoryUpdate>& updates) {
  for (const DirectoryUpdate& update : updates) {
    if (connection.unsent_update.count_reports() + update.count_reports() > kMaxReportsPerUpdate)
      send_peer_heartbeat(now, connection);
    connection.unsent_update.append_reports(update);
  }
}

void ConnectionTable::send_peer_heartbeat(MonotonicTime now, Connection& connection) {
  const Subscriber& peer = connection.subscriber;
  connection.heartbeat_time = now + PeerMonitor::kIdleInterval;
  GatewayHealth health = services_.monitor.make_health(now, peer.get_node().index);
  health.save_state = services_.uplink.get_save_state(now);
  health.is_link_short = services_.hub.get_offload().is_link_short() || health.save_state != SaveState::kNormal;
  services_.network.send(
      peer.get_node(), encode_peer_message(PeerHeartbeat{
                           now, peer.convert_time(now), std::move(health), std::exchange(connection.unsent_update, {}),
                           services_.clock.get_own_clock().get_utc(now), services_.monitor.get_self().info}));
}

void ConnectionTable::send_viewer_heartbeats(MonotonicTime now) {
  for (auto& [node, connection] : get_connections(Role::kViewer)) {
    connection.subscriber.send_path_report(now);
    connection.subscriber.send(services_.monitor.get_viewer_heartbeat());
  }
}

void ConnectionTable::send_acks(MonotonicTime now) {
  for (auto& [node, connection] : get_connections(Role::kGateway)) {
    if (connection.ack_sender.is_ack_due()) connection.ack_sender.send_heartbeat(now, services_.network, node);
  }
}

void ConnectionTable::expire_connections(MonotonicTime now) {
  std::vector<NodeId> expired;
  for (auto& [node, connection] : connections_) {
    Subscriber& subscriber = connection.subscriber;
    subscriber.flush(now);
    if (!subscriber.is_peer()) update_reply_budget(now, connection);
    const Duration timeout = subscriber.is_peer() ? kPeerTimeout : kViewerTimeout;
    const bool is_silent = now - subscriber.get_last_heartbeat_time() > timeout;
    if ((is_silent && !services_.monitor.is_in_grace_period(now)) ||
        services_.network.get_backlog_bytes(node) > kMaxBacklogBytes) {
      expired.push_back(node);
    }
  }
  for (const NodeId node : expired) expire_connection(now, node);
  for (const NodeId node : reply_budget_.list_evictions(now)) expire_connection(now, node);
  const auto count_waiting = [](const auto& entry) { return entry.second.waiting_subscriptions.size(); };
  while (waiting_subscription_count_ > kMaxTotalWaitingSubscriptionCount)
    expire_connection(now, std::ranges::max_element(connections_, {}, count_waiting)->first);
}

void ConnectionTable::expire_connection(MonotonicTime now, NodeId node) {
  ++timeout_count_;
  close_connection(now, node);
  services_.network.disconnect(node);
  if (node.role == Role::kGateway && node.index > self_) services_.network.connect(node);
}

void ConnectionTable::flush_queues(MonotonicTime now) {
  auto entry = connections_.upper_bound(last_flushed_node_);
  for (std::size_t count = 0; count < connections_.size() && services_.budget.has_tokens(); ++count, ++entry) {
    if (entry == connections_.end()) entry = connections_.begin();
    last_flushed_node_ = entry->first;
    if (entry->second.subscriber.has_queue()) entry->second.subscriber.flush(now);
  }
}

std::vector<DelayMonitor::Connection> ConnectionTable::list_delays(MonotonicTime now) const {
  std::vector<DelayMonitor::Connection> delays;
  for (const auto& [node, connection] : connections_) {
    const Subscriber& subscriber = connection.subscriber;
    const PeerMonitor& monitor = services_.monitor;
    const bool is_remote_slow = subscriber.is_peer()
                                    ? monitor.is_suspect(node.index) || monitor.get_health(node.index).own_delay.is_slow
                                    : now - subscriber.get_last_heartbeat_time() >= kViewerSilenceTimeout;
    delays.push_back({subscriber.is_peer(), subscriber.get_queue_delay(now), subscriber.get_offered_bytes(now),
                      static_cast<double>(subscriber.get_recent_bytes()), is_remote_slow});
  }
  return delays;
}

int ConnectionTable::count_viewers() const {
  return static_cast<int>(
      std::ranges::count_if(connections_, [](const auto& entry) { return entry.first.role == Role::kViewer; }));
}

void ConnectionTable::visit_metrics(const MetricVisitor& visitor) const {
  visitor("viewer_connections", count_viewers());
  visitor("peer_blocks_received_total", static_cast<double>(peer_block_count_));
  visitor("subscriber_blocks_sent_total", static_cast<double>(counters_.sent_block_count));
  visitor("subscriber_frames_sent_total", static_cast<double>(counters_.sent_frame_count));
  visitor("subscriber_blocks_skipped_total", static_cast<double>(counters_.skipped_block_count));
  visitor("peer_blocks_skipped_total", static_cast<double>(counters_.skipped_peer_block_count));
  visitor("subscriber_bytes_sent_total", static_cast<double>(counters_.sent_bytes));
  visitor("subscriber_messages_malformed_total", static_cast<double>(malformed_count_));
  visitor("subscriber_timeouts_total", static_cast<double>(timeout_count_));
}

}  // namespace ridgeline
