#include "client/viewer_client.h"

#include <map>

#include "client/archive_requests.h"
#include "client/gateway_selector.h"
#include "client/stream_cursor.h"

namespace ridgeline {
namespace {

constexpr Duration kTickInterval = 100ms;
// After this long without a message, a connection's subscriptions are reported as stalled.
constexpr Duration kNoGatewayTimeout = 1500ms;
// By then, a camera that has another route has usually left an isolated gateway.
constexpr Duration kLastResortDelay = 1s;

// The stream whose absence is a fault.
StreamKind get_primary_stream(const SubscriptionOptions& options) {
  return options.has_main_stream ? StreamKind::kMain : StreamKind::kSubstream;
}

}  // namespace

class ViewerClient::Implementation {
 public:
  Implementation(const NodeContext& context, const ViewerClientConfig& config, Listener& listener)
      : selector(*context.network, context.boot_time, config.gateways),
        requests(selector, listener),
        listener_(listener) {}

  void subscribe(MonotonicTime now, CameraId camera, SubscriptionOptions options) {
    unsubscribe(camera);
    const auto make_cursor = [&](StreamKind stream) {
      return StreamCursor(now, options, first_unseen_blocks_[camera][stream]);
    };
    const auto entry = subscriptions_.emplace(
        camera,
        Subscription{
            next_subscription_id_++, options, {make_cursor(StreamKind::kMain), make_cursor(StreamKind::kSubstream)}});
    route_subscription(now, camera, entry.first->second);
  }

  void set_substream_request(MonotonicTime now, CameraId camera, bool is_requested) {
    const auto entry = subscriptions_.find(camera);
    if (entry == subscriptions_.end()) return;
    Subscription& subscription = entry->second;
    if (std::exchange(subscription.options.requests_substream, is_requested) == is_requested) return;
    // As after a move, what is in transit is ignored, and the gateway continues from the cursors.
    subscription.id = next_subscription_id_++;
    send_subscription(now, camera, subscription);
  }

  void unsubscribe(CameraId camera) {
    const auto entry = subscriptions_.extract(camera);
    if (!entry) return;
    for (const StreamKind stream : kStreamKinds)
      first_unseen_blocks_[camera][stream] = entry.mapped().cursors[stream].get_first_unseen_block();
    selector.send(entry.mapped().connection, Unsubscribe{camera});
  }

  void handle_message(MonotonicTime now, NodeId peer, const Message& message) {
    selector.count_message(now, peer, message);
    if (message.header.empty() && message.body.empty()) return selector.record_slow_line(now);
    std::optional<ViewerMessage> parsed = parse_viewer_message(message);
    if (!parsed) {
      ++malformed_count_;
    } else if (auto* heartbeat = std::get_if<GatewayHeartbeat>(&*parsed)) {
      selector.handle_heartbeat(now, peer, std::move(*heartbeat));
    } else {
      std::visit([&](const auto& content) { handle_content(now, peer, content); }, *parsed);
    }
  }

  MonotonicTime poll(MonotonicTime now) {
    if (selector.poll(now)) {
      if (std::exchange(has_connected_, true)) ++failover_count_;
      requests.handle_failover();
    }
    const bool is_tick = now >= next_tick_time_;
    if (selector.take_change() || is_tick) {
      for (auto& [camera, subscription] : subscriptions_) route_subscription(now, camera, subscription);
    }
    if (is_tick) {
      next_tick_time_ = now + kTickInterval;
      report_stalls(now);
    }
    requests.poll(now);
    return next_tick_time_;
  }

  [[nodiscard]] std::optional<GatewayId> find_serving_gateway(CameraId camera) const {
    const auto entry = subscriptions_.find(camera);
    if (entry == subscriptions_.end()) return std::nullopt;
    const std::optional<GatewaySelector::Connection>& connection = entry->second.connection;
    return connection ? std::optional(connection->id) : std::nullopt;
  }

  void visit_metrics(const MetricVisitor& visitor) const {
    visitor("messages_malformed_total", static_cast<double>(malformed_count_));
    visitor("failovers_total", static_cast<double>(failover_count_));
  }

  GatewaySelector selector;
  ArchiveRequests requests;

 private:
  struct Subscription {
    SubscriptionId id = 0;
    SubscriptionOptions options;
    PerStream<StreamCursor> cursors;
    // Where it has been sent.
    std::optional<GatewaySelector::Connection> connection;
    // The gateway that decodes the camera.
    std::optional<GatewayId> location;
    // Of the first StallNotice since the latest media.
    MonotonicTime stall_time = kNever;
    // `location` was named during a long stall, so it may be the camera's only route even if it is isolated.
    bool accepts_isolated = false;
  };

  Subscription* find_subscription(CameraId camera, SubscriptionId id) {
    const auto entry = subscriptions_.find(camera);
    return entry != subscriptions_.end() && entry->second.id == id ? &entry->second : nullptr;
  }

  // Null also if the subscription has left `sender`.
  Subscription* find_subscription(NodeId sender, CameraId camera, SubscriptionId id) {
    Subscription* subscription = find_subscription(camera, id);
    return subscription != nullptr && subscription->connection && subscription->connection->gateway == sender
               ? subscription
               : nullptr;
  }

  void handle_content(MonotonicTime now, NodeId sender, const StreamMedia& message) {
    selector.count_video(sender, message.block.media.size());
    const CameraId camera = message.block.header.camera;
    Subscription* subscription = find_subscription(sender, camera, message.subscription);
    if (subscription == nullptr || !subscription->options.has_stream(message.stream)) return;
    subscription->stall_time = kNever;
    if (message.gap_cause == GapCause::kSlowConnection) selector.record_slow_line(now);
    StreamCursor::Events events;
    StreamCursor& cursor = subscription->cursors[message.stream];
    cursor.accept_media(now, message, events);
    // Later blocks are late because of this connection.
    if (message.gap_cause == GapCause::kSlowConnection && cursor.get_failover_cause())
      cursor.mark_failover(GapCause::kSlowConnection);
    report_events(now, {camera, message.subscription, message.stream}, events);
  }

  void handle_content(MonotonicTime /*now*/, NodeId sender, const StreamStart& start) {
    if (Subscription* subscription = find_subscription(sender, start.camera, start.subscription))
      subscription->cursors[start.stream].accept_start(start);
  }

  void handle_content(MonotonicTime now, NodeId sender, const StallNotice& notice) {
    Subscription* subscription = find_subscription(sender, notice.camera, notice.subscription);
    if (subscription == nullptr) return;
    subscription->stall_time = std::min(subscription->stall_time, now);
    StreamCursor::Events events;
    const StreamKind stream = get_primary_stream(subscription->options);
    subscription->cursors[stream].set_stalled(notice.cause, events);
    report_events(now, {notice.camera, notice.subscription, stream}, events);
  }

  void handle_content(MonotonicTime now, NodeId sender, const CameraLocation& message) {
    Subscription* subscription = find_subscription(sender, message.camera, message.subscription);
    if (subscription == nullptr) return;
    subscription->accepts_isolated = subscription->stall_time <= now - kLastResortDelay ||
                                     (subscription->accepts_isolated && subscription->location == message.gateway);
    subscription->location = message.gateway;
    route_subscription(now, message.camera, *subscription);
  }

  void handle_content(MonotonicTime /*now*/, NodeId sender, const GatewayIdentity& identity) {
    selector.handle_identity(sender, identity.gateway);
  }

  void handle_content(MonotonicTime now, NodeId sender, const PathReport& report) {
    selector.handle_report(now, sender, report);
  }

  void handle_content(MonotonicTime now, NodeId sender, const RateProbeReply& reply) {
    selector.handle_probe_reply(now, sender, reply);
  }

  template <typename Content>
  void handle_content(MonotonicTime now, NodeId sender, const Content& content) {
    if constexpr (requires { requests.handle_reply(now, content); }) {
      if (sender == selector.get_active()) requests.handle_reply(now, content);
    } else {
      ++malformed_count_;
    }
  }

  struct StreamKey {
    CameraId camera = 0;
    SubscriptionId subscription = 0;
    StreamKind stream{};
  };

  void report_events(MonotonicTime now, const StreamKey& key, const StreamCursor::Events& events) {
    for (const auto& event : events) {
      // A listener may unsubscribe in any callback.
      if (find_subscription(key.camera, key.subscription) == nullptr) return;
      std::visit([&](const auto& content) { report_event(now, key, content); }, event);
    }
  }

  void report_event(MonotonicTime now, const StreamKey& /*key*/, const StreamCursor::BlockEvent& event) {
    switch (event.delivery) {
      case StreamCursor::Delivery::kPriming:
        return listener_.handle_priming_block(now, event.block, event.age);
      case StreamCursor::Delivery::kLive:
        return listener_.handle_live_block(now, event.block, event.age);
      case StreamCursor::Delivery::kRecovered:
        return listener_.handle_recovered_block(now, event.block, event.age);
    }
  }

  void report_event(MonotonicTime now, const StreamKey& /*key*/, const StreamCursor::FrameEvent& event) {
    listener_.handle_early_frame(now, event.frame, event.age);
  }

  void report_event(MonotonicTime now, const StreamKey& key, const StreamCursor::MissingRange& range) {
    const auto handle =
        key.stream == StreamKind::kMain ? &Listener::handle_missing : &Listener::handle_missing_substream;
    (listener_.*handle)(now, key.camera, range.first, range.last, range.cause);
  }

  void report_event(MonotonicTime now, const StreamKey& key, const StreamCursor::Stall& stall) {
    if (key.stream != get_primary_stream(subscriptions_.at(key.camera).options))
      return listener_.handle_idle_substream(now, key.camera, stall.first);
    listener_.handle_stall(now, key.camera, stall.first, stall.cause);
  }

  // Moves the subscription to the best connection, from where its cursors stand.
  void route_subscription(MonotonicTime now, CameraId camera, Subscription& subscription) {
    const bool has_failed =
        subscription.connection && !selector.is_usable(*subscription.connection, subscription.accepts_isolated);
    if (has_failed && subscription.location == subscription.connection->id) subscription.location.reset();
    const auto connection =
        selector.choose_connection(now, subscription.location, subscription.connection, subscription.accepts_isolated);
    if (connection && subscription.location == connection->id && selector.is_usable(*connection))
      subscription.accepts_isolated = false;
    if (!connection || connection == subscription.connection) return;
    selector.send(subscription.connection, Unsubscribe{camera});
    subscription.connection = connection;
    for (const StreamKind stream : kStreamKinds) {
      if (has_failed) subscription.cursors[stream].mark_failover(selector.get_failure_cause(now));
    }
    send_subscription(now, camera, subscription);
  }

  void send_subscription(MonotonicTime now, CameraId camera, const Subscription& subscription) {
    SubscribeStreams request{camera, subscription.id, subscription.options};
    for (const StreamKind stream : kStreamKinds) {
      const StreamCursor& cursor = subscription.cursors[stream];
      request.positions[stream] = cursor.get_position();
      // If the whole line is slow, catching up would make the next seconds of video late too.
      if (subscription.options.has_stream(stream) && cursor.get_failover_cause() != GapCause::kSlowConnection)
        request.lookback = std::max(request.lookback, cursor.compute_lookback(now));
    }
    selector.send(subscription.connection, request);
  }

  // Covers the stalls that no gateway reports.
  void report_stalls(MonotonicTime now) {
    std::vector<std::pair<StreamKey, StreamCursor::Events>> reports;
    for (auto& [camera, subscription] : subscriptions_) {
      for (const StreamKind stream : kStreamKinds) {
        if (!subscription.options.has_stream(stream)) continue;
        StreamCursor::Events events = poll_cursor(now, subscription, stream);
        if (!events.empty()) reports.emplace_back(StreamKey{camera, subscription.id, stream}, std::move(events));
      }
    }
    for (const auto& [key, events] : reports) report_events(now, key, events);
  }

  StreamCursor::Events poll_cursor(MonotonicTime now, Subscription& subscription, StreamKind stream) {
    StreamCursor& cursor = subscription.cursors[stream];
    StreamCursor::Events events;
    if (stream != get_primary_stream(subscription.options)) {
      // No gateway sends a notice for this substream, so a block of it that never completes has the commonest cause.
      cursor.poll(now, GapCause::kRadioLoss, events);
      return events;
    }
    const auto& connection = subscription.connection;
    const bool is_open = connection && selector.is_open(*connection);
    const bool is_silent = selector.get_silence(now, connection) >= kNoGatewayTimeout;
    const bool is_slow = is_open && (selector.is_line_slow(now) || selector.is_reported_reachable(now, *connection));
    const bool has_failed = !is_open || (is_silent && !is_slow);
    if (is_silent && has_failed) cursor.set_stalled(selector.get_failure_cause(now), events);
    // A gateway sends no notice while the main stream arrives, even if the camera has no working substream.
    const bool is_source_silent = stream == StreamKind::kSubstream && !is_silent && !selector.is_line_slow(now);
    const GapCause cause = is_source_silent ? cursor.infer_silence_cause(now) : GapCause::kSlowConnection;
    cursor.poll(now, has_failed ? selector.get_failure_cause(now) : cursor.get_failover_cause().value_or(cause),
                events);
    return events;
  }

  Listener& listener_;
  std::map<CameraId, Subscription> subscriptions_;
  // Of the subscriptions that have ended.
  std::map<CameraId, PerStream<BlockId>> first_unseen_blocks_;
  SubscriptionId next_subscription_id_ = 1;
  MonotonicTime next_tick_time_ = kDistantPast;
  bool has_connected_ = false;
  std::uint64_t malformed_count_ = 0;
  std::uint64_t failover_count_ = 0;
};

ViewerClient::ViewerClient(const NodeContext& context, const ViewerClientConfig& config, Listener& listener)
    : implementation_(std::make_unique<Implementation>(context, config, listener)) {}

ViewerClient::~ViewerClient() = default;

void ViewerClient::subscribe(MonotonicTime now, CameraId camera, SubscriptionOptions options) {
  implementation_->subscribe(now, camera, options);
}

void ViewerClient::set_substream_request(MonotonicTime now, CameraId camera, bool is_requested) {
  implementation_->set_substream_request(now, camera, is_requested);
}

void ViewerClient::unsubscribe(MonotonicTime /*now*/, CameraId camera) { implementation_->unsubscribe(camera); }

RequestId ViewerClient::read_archive(MonotonicTime now, const ArchiveQuery& query) {
  return implementation_->requests.add_request(now, /*is_timeline=*/false, query);
}

RequestId ViewerClient::read_timeline(MonotonicTime now, const ArchiveQuery& query) {
  return implementation_->requests.add_request(now, /*is_timeline=*/true, query);
}

std::optional<GatewayId> ViewerClient::get_active_gateway() const {
  const std::optional<NodeId> active = implementation_->selector.get_active();
  return active ? std::optional(active->index) : std::nullopt;
}

std::optional<GatewayId> ViewerClient::find_serving_gateway(CameraId camera) const {
  return implementation_->find_serving_gateway(camera);
}

void ViewerClient::handle_connected(MonotonicTime now, NodeId peer) {
  implementation_->selector.handle_connected(now, peer);
}

void ViewerClient::handle_disconnected(MonotonicTime now, NodeId peer) {
  implementation_->selector.handle_disconnected(now, peer);
}

void ViewerClient::handle_message(MonotonicTime now, NodeId peer, const Message& message) {
  implementation_->handle_message(now, peer, message);
}

MonotonicTime ViewerClient::poll(MonotonicTime now) { return implementation_->poll(now); }

void ViewerClient::visit_metrics(const MetricVisitor& visitor) const { implementation_->visit_metrics(visitor); }

}  // namespace ridgeline
