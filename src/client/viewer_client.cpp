#include "client/viewer_client.h"

#include <map>

#include "client/archive_requests.h"
#include "client/gateway_selector.h"
#include "client/stream_cursor.h"

namespace ridgeline {
namespace {

constexpr Duration kTickInterval = 100ms;
// After this long without a message, every subscription is reported as stalled.
constexpr Duration kNoGatewayTimeout = 1500ms;

}  // namespace

class ViewerClient::Implementation {
 public:
  Implementation(const NodeContext& context, const ViewerClientConfig& config, Listener& listener)
      : selector(*context.network, context.boot_time, config.gateways),
        requests(selector, listener),
        listener_(listener) {}

  void subscribe(MonotonicTime now, CameraId camera, SubscriptionOptions options) {
    const StreamCursor cursor(now, camera, next_subscription_id_++, options);
    cursors_.insert_or_assign(camera, cursor);
    selector.send(cursor.make_request(now));
  }

  void unsubscribe(CameraId camera) {
    if (cursors_.erase(camera) > 0) selector.send(Unsubscribe{camera});
  }

  void handle_message(MonotonicTime now, NodeId peer, const Message& message) {
    selector.count_message(now, peer, message);
    std::optional<ViewerMessage> parsed = parse_viewer_message(message);
    if (!parsed) {
      ++malformed_count_;
    } else if (auto* heartbeat = std::get_if<GatewayHeartbeat>(&*parsed)) {
      selector.handle_heartbeat(now, peer, std::move(*heartbeat));
    } else if (peer == selector.get_active()) {
      std::visit([&](const auto& content) { handle_content(now, content); }, *parsed);
    }
  }

  MonotonicTime poll(MonotonicTime now) {
    if (selector.poll(now)) resume_on_new_connection(now);
    if (now >= next_tick_time_) {
      next_tick_time_ = now + kTickInterval;
      report_stalls(now);
    }
    requests.poll(now);
    return next_tick_time_;
  }

  void visit_metrics(const MetricVisitor& visitor) const {
    visitor("messages_malformed_total", static_cast<double>(malformed_count_));
    visitor("failovers_total", static_cast<double>(failover_count_));
  }

  GatewaySelector selector;
  ArchiveRequests requests;

 private:
  // A listener may unsubscribe in any callback, so a cursor is looked up again after each.
  StreamCursor* find_cursor(CameraId camera, SubscriptionId id) {
    const auto entry = cursors_.find(camera);
    return entry != cursors_.end() && entry->second.get_id() == id ? &entry->second : nullptr;
  }

  void handle_content(MonotonicTime now, const StreamBlock& message) {
    const CameraId camera = message.block.header.camera;
    StreamCursor* cursor = find_cursor(camera, message.subscription);
    if (cursor == nullptr) return;
    const StreamCursor::Verdict verdict = cursor->accept_block(now, message);
    for (const StreamCursor::MissingRange& range : verdict.missing) {
      listener_.handle_missing(now, camera, range.first, range.last, range.cause);
      if (find_cursor(camera, message.subscription) == nullptr) return;
    }
    const Duration age = now - message.earliest_capture_time;
    if (verdict.delivery == StreamCursor::Delivery::kLive) listener_.handle_live_block(now, message.block, age);
    if (verdict.delivery == StreamCursor::Delivery::kPriming) listener_.handle_priming_block(now, message.block, age);
  }

  void handle_content(MonotonicTime now, const StallNotice& notice) {
    StreamCursor* cursor = find_cursor(notice.camera, notice.subscription);
    if (cursor != nullptr && cursor->set_stalled(notice.cause)) {
      listener_.handle_stall(now, notice.camera, cursor->get_next_block(), notice.cause);
    }
  }

  template <typename Content>
  void handle_content(MonotonicTime now, const Content& content) {
    if constexpr (requires { requests.handle_reply(now, content); }) {
      requests.handle_reply(now, content);
    } else {
      ++malformed_count_;
    }
  }

  void resume_on_new_connection(MonotonicTime now) {
    const bool is_failover = std::exchange(has_connected_, true);
    if (is_failover) ++failover_count_;
    for (auto& [camera, cursor] : cursors_) {
      if (is_failover) cursor.mark_failover();
      selector.send(cursor.make_request(now));
    }
    requests.handle_failover();
  }

  // Covers the stalls that no gateway reports.
  void report_stalls(MonotonicTime now) {
    const bool is_gateway_silent = selector.get_silence(now) >= kNoGatewayTimeout;
    const GapCause cause =
        is_gateway_silent || !selector.get_active() ? GapCause::kGatewayFailover : GapCause::kSlowConnection;
    std::vector<StallNotice> notices;
    for (const auto& [camera, cursor] : cursors_) {
      if (is_gateway_silent || cursor.is_overdue(now)) notices.push_back({camera, cursor.get_id(), cause});
    }
    for (const StallNotice& notice : notices) handle_content(now, notice);
  }

  Listener& listener_;
  std::map<CameraId, StreamCursor> cursors_;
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

void ViewerClient::handle_connected(MonotonicTime now, NodeId peer) {
  implementation_->selector.handle_connected(now, peer);
}

void ViewerClient::handle_disconnected(MonotonicTime /*now*/, NodeId peer) {
  implementation_->selector.handle_disconnected(peer);
}

void ViewerClient::handle_message(MonotonicTime now, NodeId peer, const Message& message) {
  implementation_->handle_message(now, peer, message);
}

MonotonicTime ViewerClient::poll(MonotonicTime now) { return implementation_->poll(now); }

void ViewerClient::visit_metrics(const MetricVisitor& visitor) const { implementation_->visit_metrics(visitor); }

}  // namespace ridgeline
