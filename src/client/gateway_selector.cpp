#include "client/gateway_selector.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// Three heartbeat intervals.
constexpr Duration kResponseTimeout = 300ms;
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
// An overloaded gateway closes a connection at its first subscription, so each attempt delays the video.
constexpr Duration kFollowBackoff = 10s;
// Of a silence or of a PathReport. Another gateway can then still deliver the video within kLiveDeadline.
constexpr Duration kMaxPathDelay = 1s;
// A camera that has left a gateway often returns to it.
constexpr Duration kUnusedLinkTimeout = 10s;
// The active gateway and one standby.
constexpr int kTargetLinkCount = 2;

}  // namespace

bool GatewaySelector::Link::is_responsive(MonotonicTime now) const {
  return heartbeat && now - last_input_time < kResponseTimeout;
}

bool GatewaySelector::Link::can_replace(const Link& other) const {
  return this != &other && heartbeat && !heartbeat->is_isolated &&
         std::ranges::count(heartbeat->unreachable_gateways, other.id) == 0;
}

GatewaySelector::GatewaySelector(WiredNetwork& network, MonotonicTime now, const std::vector<GatewayId>& gateways)
    : network_(network), start_time_(now), pauses_(kResponseTimeout, now), last_active_input_time_(now) {
  for (const GatewayId gateway : gateways) links_.push_back({.gateway = {Role::kGateway, gateway}});
}

void GatewaySelector::handle_connected(MonotonicTime now, NodeId gateway) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  reset_link(now, *link);
  link->connection_number = ++connection_count_;
  link->last_input_time = now;
  send_heartbeat(now, *link);
}

void GatewaySelector::handle_disconnected(MonotonicTime now, NodeId gateway) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  if (link->heartbeat) link->failure_time = link->last_input_time;
  reset_link(now, *link);
}

void GatewaySelector::count_message(MonotonicTime now, NodeId gateway, const Message& message) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  if (message.body.size() >= kLargeBodyBytes && now - link->last_input_time >= kResponseTimeout) record_slow_line(now);
  if (!message.header.empty()) link->message_time = now;
  link->last_input_time = now;
  link->ack_sender.count_message(now, message);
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

void GatewaySelector::count_video(NodeId gateway, std::size_t size_bytes) {
  if (Link* link = find_link(gateway)) link->path.count_video(size_bytes);
}

void GatewaySelector::handle_report(MonotonicTime now, NodeId gateway, const PathReport& report) {
  const Duration delay = now - report.send_time;
  const bool is_late = delay >= kMaxPathDelay;
  const bool is_slow = report.is_slow || is_late;
  const double max_rate = is_late ? report.unacked_bytes / to_seconds(delay) : HUGE_VAL;
  const DataRate rate{std::llround(8 * std::min<double>(report.bytes_per_second, max_rate))};
  if (Link* link = find_link(gateway)) link->path.record_state(now, is_slow ? std::optional(rate) : std::nullopt);
}

void GatewaySelector::handle_probe_reply(MonotonicTime now, NodeId gateway, const RateProbeReply& reply) {
  if (Link* link = find_link(gateway))
    send_probe(*link, link->path.handle_reply(now, reply.padding.size(), reply.round_trip));
}

bool GatewaySelector::poll(MonotonicTime now) {
  discount_own_pause(now);
  maintain_connections(now);
  Link* replacement = choose_replacement(now);
  if (replacement == nullptr) return false;
  // Closing the old connection ends its subscriptions and discards its backlog.
  if (active_ != nullptr) {
    Link& previous = *active_;
    close(now, previous);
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
      (nearest == active_ || (now - nearest->failure_time >= kFollowBackoff && !is_avoided(*nearest))) &&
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

bool GatewaySelector::is_usable(const Connection& connection, bool accepts_isolated) const {
  const Link* link = find_link(connection);
  return link != nullptr && link->heartbeat &&
         (!link->heartbeat->is_isolated || accepts_isolated || is_active_isolated());
}

// An even split of the wired network isolates every gateway, and leaves cameras at each.
bool GatewaySelector::is_active_isolated() const { return active_ != nullptr && active_->heartbeat->is_isolated; }

bool GatewaySelector::is_reported_reachable(MonotonicTime now, const Connection& connection) const {
  return std::ranges::any_of(links_, [&](const Link& other) {
    // On a slow line, a probe's reply holds up the heartbeats.
    return other.gateway != connection.gateway && (other.is_responsive(now) || other.path.is_probing()) &&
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

void GatewaySelector::send_probe(const Link& link, std::optional<std::uint32_t> size_bytes) {
  if (size_bytes) network_.send(link.gateway, encode_viewer_message(RateProbe{*size_bytes}));
}

void GatewaySelector::reset_link(MonotonicTime now, Link& link) {
  link.path.reset_connection(now);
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

void GatewaySelector::close(MonotonicTime now, Link& link) {
  reset_link(now, link);
  link.dial_time = kNever;
  network_.disconnect(link.gateway);
}

// Time in which this process did not run is not a gateway's silence.
void GatewaySelector::discount_own_pause(MonotonicTime now) {
  const Duration pause = pauses_.poll(now);
  if (pause >= kLongPauseDuration) slow_failure_time_ = now;
  last_active_input_time_ = std::min(now, last_active_input_time_ + pause);
  for (Link& link : links_) {
    link.last_input_time = std::min(now, link.last_input_time + pause);
    link.message_time = std::min(now, link.message_time + pause);
  }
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
    if (link.dial_time != kNever && (!is_needed || is_expired || has_bad_path)) close(now, link);
    if (link.dial_time == kNever && is_needed) dial(now, link);
    if (link.ack_sender.is_ack_due() || link.last_input_time - link.heartbeat_send_time >= kMaxHeartbeatInterval)
      send_heartbeat(now, link);

    const bool is_healthy = link.is_responsive(now) && !link.heartbeat->is_isolated;
    link.healthy_since = is_healthy ? std::min(link.healthy_since, now) : kNever;
    if (const std::optional<DataRate> rate = link.path.get_recovery_rate(); rate && is_healthy)
      send_probe(link, link.path.start_probing(now, *rate));
    // A further gateway is dialed for a doubtful path. The limit is for a line that is slow as a whole.
    if (is_healthy && link.path.is_doubtful(now) && replaced_count < kTargetLinkCount) {
      ++replaced_count;
    } else if (is_healthy || now - start_time_ < kResponseTimeout) {
      ++usable_count;
    }
  }
}

// Probes the alternatives to a link that is slow or silent. Returns true if one replaces it.
bool GatewaySelector::detect_bad_path(MonotonicTime now, Link& link, bool is_expired) {
  const bool is_in_use = (&link == active_ || now - link.use_time < kResponseTimeout) && link.heartbeat;
  const bool is_bad = link.path.is_slow(now) || now - link.message_time >= kMaxPathDelay;
  if (!is_in_use || !is_bad || has_failed(now, link)) return false;
  const DataRate rate = link.path.get_required_rate();
  for (Link& other : links_) {
    // After a cut of the whole line, either connection may resume first.
    const bool is_steady = other.is_responsive(now) && other.healthy_since <= now - kResponseTimeout;
    if (!other.can_replace(link) || !is_steady || other.path.is_slow(now)) continue;
    if (!is_expired && !other.path.has_shown_rate(now, rate)) {
      send_probe(other, other.path.start_probing(now, rate));
      continue;
    }
    for (Link& third : links_) third.path.share_fault(now, rate);
    if (!is_expired) other.path.clear_fault();
    if (link.path.is_slow(now) || is_line_slow(now)) slow_failure_time_ = now;
    link.path.record_fault(now);
    return true;
  }
  return false;
}

// A bad path is better than none, so only while another gateway can forward the video.
bool GatewaySelector::is_avoided(const Link& link) const {
  return link.path.get_recovery_rate() &&
         std::ranges::any_of(links_, [&](const Link& other) { return other.can_replace(link); });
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
  Link* healthy =
      find_first([&](const Link& link) { return link.healthy_since != kNever && !link.path.is_doubtful(now); });
  if (healthy == nullptr)
    healthy = find_first([&](const Link& link) { return link.healthy_since != kNever && !is_avoided(link); });
  if (healthy == nullptr) healthy = find_first([](const Link& link) { return link.healthy_since != kNever; });

  if (active_ == nullptr || has_failed(now, *active_)) {
    Link* best = healthy != nullptr ? healthy : find_first([&](const Link& link) { return link.is_responsive(now); });
    const bool is_waiting_for_preferred = best != links_.data() && now - start_time_ < kResponseTimeout;
    return is_waiting_for_preferred ? nullptr : best;
  }
  if (healthy == nullptr) return nullptr;
  // On a slow line, a new connection would start a large message again.
  const bool is_failback_due = healthy < active_ && now - healthy->healthy_since >= kFailbackDelay &&
                               !is_line_slow(now) && !is_avoided(*healthy);
  return active_->heartbeat->is_isolated || is_failback_due ? healthy : nullptr;
}

}  // namespace ridgeline
