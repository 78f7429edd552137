#include "client/gateway_selector.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Three heartbeat intervals.
constexpr Duration kResponseTimeout = 300ms;
// Heartbeats this far apart have waited in a queue.
constexpr Duration kQueuedInputInterval = 180ms;
// A lost heartbeat looks the same, so a queue excuses a path only while it delivers live video this often.
constexpr Duration kMaxFreezeDuration = 4s;
// Whatever is still in transit after this long is too old to show, so redialing loses nothing.
constexpr Duration kRedialTimeout = 3s;
// On a slow line, a keyframe can take that long, and a new connection would only start it again.
constexpr Duration kSlowRedialTimeout = 8s;
constexpr Duration kSlowLineMemory = 10s;
// A body of this size that ends a silence has probably caused it.
constexpr std::size_t kLargeBodyBytes = 32 << 10;
// While input arrives. On a slow line, the gateway's heartbeats wait behind archive pages for longer than its timeout.
constexpr Duration kMaxHeartbeatInterval = 1s;
// A gateway closes a connection after 10 s without a heartbeat.
constexpr Duration kLongPauseDuration = 10s - kMaxHeartbeatInterval;
constexpr Duration kFailbackDelay = 3s;
// A stall is reported once, possibly before the connection to an alternative has been healthy for kFailbackDelay.
constexpr Duration kDelayMemory = kFailbackDelay + 1s;
// An overloaded gateway closes a connection at its first subscription, so each attempt delays the video.
constexpr Duration kFollowBackoff = 10s;
// Twice the interval at which the transport reports the progress of a large message. Another gateway can then still
// deliver the video within kLiveDeadline.
constexpr Duration kDeadPathTimeout = 1s;
// A path that goes silent this soon after it has connected loses video packets. After a longer time it was cut.
constexpr Duration kLossyPathUptime = 3s;
// For this long after its own fault, a path is no alternative. That ends the attempts on a line that is slow as a
// whole.
constexpr Duration kPathFaultMemory = 120s;
// A camera that has left a gateway often returns to it.
constexpr Duration kUnusedLinkTimeout = 10s;
// The active gateway and one standby.
constexpr int kTargetLinkCount = 2;

}  // namespace

bool GatewaySelector::Link::is_responsive(MonotonicTime now) const {
  return heartbeat && now - last_input_time < kResponseTimeout;
}

GatewaySelector::GatewaySelector(WiredNetwork& network, MonotonicTime now, const std::vector<GatewayId>& gateways)
    : network_(network), start_time_(now), pauses_(kResponseTimeout, now), last_active_input_time_(now) {
  for (const GatewayId gateway : gateways) links_.push_back({.gateway = {Role::kGateway, gateway}});
}

void GatewaySelector::handle_connected(MonotonicTime now, NodeId gateway) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  reset_link(*link);
  link->connection_number = ++connection_count_;
  link->connect_time = now;
  link->last_input_time = now;
  send_heartbeat(now, *link);
}

void GatewaySelector::handle_disconnected(NodeId gateway) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  if (link->heartbeat) link->failure_time = link->last_input_time;
  reset_link(*link);
}

void GatewaySelector::count_message(MonotonicTime now, NodeId gateway, const Message& message) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  if (message.body.size() >= kLargeBodyBytes && now - link->last_input_time >= kResponseTimeout) record_slow_line(now);
  // This shows a slow path even if its subscriptions have left it. A single report also follows a cut or a pause.
  const bool is_progress_report = message.header.empty();
  if (std::exchange(link->has_progress_report, is_progress_report) && is_progress_report) link->path.fault_time = now;
  if (message.body.size() < kLargeBodyBytes && now - link->last_input_time >= kDeadPathTimeout)
    link->cut_end_time = now;
  if (message.body.empty() && now - link->last_input_time >= kQueuedInputInterval) link->queue_time = now;
  link->last_input_time = now;
  link->ack_sender.count_message(message);
  if (link == active_) last_active_input_time_ = now;
}

void GatewaySelector::handle_heartbeat(MonotonicTime now, NodeId gateway, GatewayHeartbeat heartbeat) {
  Link* link = find_link(gateway);
  if (link == nullptr || !link->is_connected()) return;
  if (!link->heartbeat || link->heartbeat->is_isolated != heartbeat.is_isolated) has_changed_ = true;
  link->heartbeat = std::move(heartbeat);
  link->is_identified = true;
  send_heartbeat(now, *link);
}

void GatewaySelector::handle_identity(NodeId gateway, GatewayId id) {
  if (Link* link = find_link(gateway)) link->id = id;
}

void GatewaySelector::record_delay(const Connection& connection) {
  if (is_open(connection)) find_link(connection.gateway)->has_new_delay = true;
}

void GatewaySelector::record_live_media(MonotonicTime now, NodeId gateway) {
  if (Link* link = find_link(gateway)) link->live_time = now;
}

bool GatewaySelector::poll(MonotonicTime now) {
  discount_own_pause(now);
  maintain_connections(now);
  Link* replacement = choose_replacement(now);
  if (replacement == nullptr) return false;
  // Closing the old connection ends its subscriptions and discards its backlog.
  if (active_ != nullptr) {
    Link& previous = *active_;
    close(previous);
    dial(now, previous);
  }
  active_ = replacement;
  has_changed_ = true;
  last_active_input_time_ = now;
  return true;
}

std::optional<GatewaySelector::Connection> GatewaySelector::choose_connection(MonotonicTime now,
                                                                              std::optional<GatewayId> location,
                                                                              const std::optional<Connection>& current,
                                                                              bool accepts_isolated) {
  const Link* nearest = location ? use_location(now, *location) : nullptr;
  if (nearest != nullptr &&
      (nearest->healthy_since != kNever ||
       ((accepts_isolated || is_active_isolated()) && nearest->is_responsive(now))) &&
      (nearest == active_ || (now - nearest->failure_time >= kFollowBackoff && !is_avoided(now, *nearest))) &&
      is_usable(nearest->get_connection(), accepts_isolated))
    return nearest->get_connection();
  if (current && is_usable(*current, accepts_isolated)) {
    find_link(current->gateway)->use_time = now;
    return current;
  }
  return active_ == nullptr ? std::nullopt : std::optional(active_->get_connection());
}

bool GatewaySelector::is_line_slow(MonotonicTime now) const { return now - slow_line_time_ < kSlowLineMemory; }

GapCause GatewaySelector::get_failure_cause(MonotonicTime now) const {
  return now - slow_failure_time_ < kRedialTimeout ? GapCause::kSlowConnection : GapCause::kGatewayFailover;
}

bool GatewaySelector::is_failure_presumed(MonotonicTime now) const {
  return now - presumed_failure_time_ < kResponseTimeout;
}

bool GatewaySelector::is_delayed(MonotonicTime now, const Connection& connection) const {
  const Link* link = find_link(connection);
  return link != nullptr && (is_line_slow(now) || !link->is_responsive(now));
}

bool GatewaySelector::is_usable(const Connection& connection, bool accepts_isolated) const {
  const Link* link = find_link(connection);
  return link != nullptr && link->heartbeat &&
         (!link->heartbeat->is_isolated || accepts_isolated || is_active_isolated());
}

// An even split of the wired network isolates every gateway, and leaves cameras at each.
bool GatewaySelector::is_active_isolated() const { return active_ != nullptr && active_->heartbeat->is_isolated; }

bool GatewaySelector::is_retry(MonotonicTime now, const Connection& connection) const {
  const Link* link = find_link(connection);
  return link != nullptr && link->path.avoidance.is_remembered(now);
}

bool GatewaySelector::is_reported_reachable(MonotonicTime now, const Connection& connection) const {
  return std::ranges::any_of(links_, [&](const Link& other) {
    return other.gateway != connection.gateway && other.is_responsive(now) &&
           std::ranges::count(other.heartbeat->unreachable_gateways, connection.id) == 0;
  });
}

Duration GatewaySelector::get_silence(MonotonicTime now, const std::optional<Connection>& connection) const {
  const Link* link = connection ? find_link(*connection) : nullptr;
  return now - (link != nullptr ? link->last_input_time : last_active_input_time_);
}

std::optional<NodeId> GatewaySelector::get_active() const {
  return active_ == nullptr ? std::nullopt : std::optional(active_->gateway);
}

void GatewaySelector::send(const ViewerMessage& message) {
  if (active_ != nullptr) network_.send(active_->gateway, encode_viewer_message(message));
}

void GatewaySelector::send(const std::optional<Connection>& connection, const ViewerMessage& message) {
  if (connection && is_open(*connection)) network_.send(connection->gateway, encode_viewer_message(message));
}

const GatewaySelector::Link* GatewaySelector::find_link(const Connection& connection) const {
  const auto link = std::ranges::find(links_, connection, &Link::get_connection);
  return link == links_.end() ? nullptr : &*link;
}

GatewaySelector::Link* GatewaySelector::find_link(NodeId gateway) {
  const auto link = std::ranges::find(links_, gateway, &Link::gateway);
  return link == links_.end() || link->dial_time == kNever ? nullptr : &*link;
}

// Returns the link to the gateway `location`, or null. Without one, it dials the links whose IDs are only assumed.
const GatewaySelector::Link* GatewaySelector::use_location(MonotonicTime now, GatewayId location) {
  Link* found = nullptr;
  for (Link& link : links_) {
    if (link.id == location && (found == nullptr || (link.is_identified && !found->is_identified))) found = &link;
  }
  for (Link& link : links_) {
    if (found != nullptr ? &link == found : !link.is_identified) link.use_time = now;
  }
  return found;
}

void GatewaySelector::dial(MonotonicTime now, Link& link) {
  link.dial_time = now;
  network_.connect(link.gateway);
}

void GatewaySelector::send_heartbeat(MonotonicTime now, Link& link) {
  link.heartbeat_send_time = now;
  link.ack_sender.send_heartbeat(now, network_, link.gateway);
}

void GatewaySelector::reset_link(Link& link) {
  if (&link == active_) active_ = nullptr;
  link = {.gateway = link.gateway,
          .id = link.id,
          .is_identified = link.is_identified,
          .dial_time = link.dial_time,
          .use_time = link.use_time,
          .failure_time = link.failure_time,
          .path = link.path};
  has_changed_ = true;
}

void GatewaySelector::close(Link& link) {
  reset_link(link);
  link.dial_time = kNever;
  network_.disconnect(link.gateway);
}

// Time in which this process did not run is not a gateway's silence.
void GatewaySelector::discount_own_pause(MonotonicTime now) {
  const Duration pause = pauses_.poll(now);
  if (pause >= kLongPauseDuration) slow_failure_time_ = now;
  last_active_input_time_ = std::min(now, last_active_input_time_ + pause);
  for (Link& link : links_) link.last_input_time = std::min(now, link.last_input_time + pause);
}

// Dials gateways in order of preference until kTargetLinkCount of them respond, and those that cameras need.
void GatewaySelector::maintain_connections(MonotonicTime now) {
  const Duration redial_timeout = is_line_slow(now) ? kSlowRedialTimeout : kRedialTimeout;
  int usable_count = 0;
  int replaced_count = 0;
  for (Link& link : links_) {
    const bool is_needed =
        usable_count < kTargetLinkCount || &link == active_ || now - link.use_time < kUnusedLinkTimeout;
    const bool is_expired = link.is_connected() && (now - link.last_input_time >= redial_timeout ||
                                                    (&link != active_ && has_failed(now, link)));
    const bool has_bad_path = detect_bad_path(now, link, is_expired);
    if (link.dial_time != kNever && (!is_needed || is_expired || has_bad_path)) close(link);
    if (link.dial_time == kNever && is_needed) dial(now, link);
    if (link.ack_sender.is_ack_due() || link.last_input_time - link.heartbeat_send_time >= kMaxHeartbeatInterval)
      send_heartbeat(now, link);

    const bool is_healthy = link.is_responsive(now) && !link.heartbeat->is_isolated;
    link.healthy_since = is_healthy ? std::min(link.healthy_since, now) : kNever;
    const bool is_available = is_healthy && !is_avoided(now, link);
    // A path that was slow is no alternative, so a further gateway is dialed. The limit is for a line that is slow as a
    // whole.
    if (is_available && now - link.path.fault_time < kPathFaultMemory && replaced_count < kTargetLinkCount) {
      ++replaced_count;
    } else if (is_available || now - start_time_ < kResponseTimeout) {
      ++usable_count;
    }
  }
}

// Returns true if the link is slow or silent while another one could replace it. Unless it was cut, it is then avoided.
bool GatewaySelector::detect_bad_path(MonotonicTime now, Link& link, bool is_expired) {
  const bool has_delay = std::exchange(link.has_new_delay, false) && !pauses_.has_paused(now, kRedialTimeout);
  const bool is_dead = is_expired || (now - link.last_input_time >= kDeadPathTimeout && !is_line_slow(now));
  // A delay during or just after a cut says nothing about the path's rate.
  const bool shows_low_rate =
      has_delay && now - link.last_input_time < kDeadPathTimeout && now - link.cut_end_time >= kRedialTimeout;
  if (shows_low_rate) link.delay_time = now;
  const bool is_slow = has_delay || now - link.delay_time < kDelayMemory;
  if (!link.heartbeat || (!is_slow && !is_dead) || has_failed(now, link)) return false;
  // The failback for a retry has closed the connection on the good path.
  const bool is_retried = is_retry(now, link.get_connection());
  const Duration min_healthy_duration = is_retried ? 0us : kFailbackDelay;
  const bool has_picture = now - std::max(link.connect_time, link.live_time) < kMaxFreezeDuration;
  const bool has_alternative = std::ranges::any_of(links_, [&](const Link& other) {
    // That connection probably shares the bottleneck, and a move would freeze the picture for seconds.
    if (is_slow && has_picture && !is_retried && now - other.queue_time < kSlowLineMemory) return false;
    return &other != &link && other.is_responsive(now) && other.healthy_since <= now - min_healthy_duration &&
           now - other.path.fault_time >= kPathFaultMemory && !is_avoided(now, other);
  });
  // A path that was cut answers no redial until it works again, and the alternative may be slow.
  const bool is_cut = !is_slow && link.last_input_time - link.connect_time >= kLossyPathUptime && !is_retried;
  if (is_cut) {
    if (has_alternative) presumed_failure_time_ = now;
    return has_alternative;
  }
  PathHistory& path = link.path;
  if (!has_alternative) {
    if (!shows_low_rate) return false;
    path.fault_time = now;
    end_avoidance(now);
    return false;
  }
  path.fault_time = now;
  path.avoidance.record_failure(now);
  (is_dead ? presumed_failure_time_ : slow_failure_time_) = now;
  return true;
}

// If the last alternative is slow too, the video may need all paths together.
void GatewaySelector::end_avoidance(MonotonicTime now) {
  for (Link& link : links_) link.path.avoidance.cancel_delay(now);
}

// A bad path is better than none, so only while another gateway can forward the video.
bool GatewaySelector::is_avoided(MonotonicTime now, const Link& link) const {
  return link.path.avoidance.is_waiting(now) && std::ranges::any_of(links_, [&](const Link& other) {
           return &other != &link && other.heartbeat && !other.heartbeat->is_isolated &&
                  std::ranges::count(other.heartbeat->unreachable_gateways, link.id) == 0;
         });
}

// Whether the link has answered and gone silent, and another gateway does not reach its gateway either.
bool GatewaySelector::has_failed(MonotonicTime now, const Link& link) const {
  return link.heartbeat && !link.is_responsive(now) && std::ranges::any_of(links_, [&](const Link& other) {
           return other.is_responsive(now) && std::ranges::count(other.heartbeat->unreachable_gateways, link.id) > 0;
         });
}

// Returns null to keep the current choice.
GatewaySelector::Link* GatewaySelector::choose_replacement(MonotonicTime now) {
  const auto find_first = [&](auto predicate) -> Link* {
    const auto link = std::ranges::find_if(links_, predicate);
    return link == links_.end() ? nullptr : &*link;
  };
  Link* healthy = find_first([&](const Link& link) { return link.healthy_since != kNever && !is_avoided(now, link); });
  if (healthy == nullptr) healthy = find_first([](const Link& link) { return link.healthy_since != kNever; });

  if (active_ == nullptr || has_failed(now, *active_)) {
    Link* best = healthy != nullptr ? healthy : find_first([&](const Link& link) { return link.is_responsive(now); });
    const bool is_waiting_for_preferred = best != links_.data() && now - start_time_ < kResponseTimeout;
    return is_waiting_for_preferred ? nullptr : best;
  }
  if (healthy == nullptr) return nullptr;
  // On a slow line, a new connection would start a large message again.
  const bool is_failback_due = healthy < active_ && now - healthy->healthy_since >= kFailbackDelay &&
                               !is_line_slow(now) && !is_avoided(now, *healthy);
  return active_->heartbeat->is_isolated || is_failback_due ? healthy : nullptr;
}

}  // namespace ridgeline
