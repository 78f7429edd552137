#include "client/gateway_selector.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Three heartbeat intervals.
constexpr Duration kResponseTimeout = 300ms;
// Whatever is still in transit after this long is too old to show, so redialing loses nothing.
constexpr Duration kRedialTimeout = 3s;
constexpr Duration kFailbackDelay = 3s;
// The active gateway and one standby.
constexpr int kTargetLinkCount = 2;

}  // namespace

bool GatewaySelector::Link::is_responsive(MonotonicTime now) const {
  return heartbeat && now - last_input_time < kResponseTimeout;
}

GatewaySelector::GatewaySelector(WiredNetwork& network, MonotonicTime now, const std::vector<GatewayId>& gateways)
    : network_(network), start_time_(now), last_poll_time_(now), last_active_input_time_(now) {
  for (const GatewayId gateway : gateways) links_.push_back({.gateway = {Role::kGateway, gateway}});
}

void GatewaySelector::handle_connected(MonotonicTime now, NodeId gateway) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  if (link == active_) active_ = nullptr;
  *link = {.gateway = gateway, .dial_time = link->dial_time, .is_connected = true, .last_input_time = now};
  link->ack_sender.send_heartbeat(now, network_, gateway);
}

void GatewaySelector::handle_disconnected(NodeId gateway) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  if (link == active_) active_ = nullptr;
  *link = {.gateway = gateway, .dial_time = link->dial_time};
}

void GatewaySelector::count_message(MonotonicTime now, NodeId gateway, const Message& message) {
  Link* link = find_link(gateway);
  if (link == nullptr) return;
  link->last_input_time = now;
  link->ack_sender.count_message(message);
  if (link == active_) last_active_input_time_ = now;
}

void GatewaySelector::handle_heartbeat(MonotonicTime now, NodeId gateway, GatewayHeartbeat heartbeat) {
  Link* link = find_link(gateway);
  if (link == nullptr || !link->is_connected) return;
  link->heartbeat = std::move(heartbeat);
  link->ack_sender.send_heartbeat(now, network_, gateway);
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
  last_active_input_time_ = now;
  return true;
}

std::optional<NodeId> GatewaySelector::get_active() const {
  return active_ == nullptr ? std::nullopt : std::optional(active_->gateway);
}

void GatewaySelector::send(const ViewerMessage& message) {
  if (active_ != nullptr) network_.send(active_->gateway, encode_viewer_message(message));
}

GatewaySelector::Link* GatewaySelector::find_link(NodeId gateway) {
  const auto link = std::ranges::find(links_, gateway, &Link::gateway);
  return link == links_.end() || link->dial_time == kNever ? nullptr : &*link;
}

void GatewaySelector::dial(MonotonicTime now, Link& link) {
  link.dial_time = now;
  network_.connect(link.gateway);
}

void GatewaySelector::close(Link& link) {
  if (&link == active_) active_ = nullptr;
  link = {.gateway = link.gateway};
  network_.disconnect(link.gateway);
}

// Time in which this process did not run is not a gateway's silence.
void GatewaySelector::discount_own_pause(MonotonicTime now) {
  const Duration pause = now - std::exchange(last_poll_time_, now);
  if (pause < kResponseTimeout) return;
  last_active_input_time_ = std::min(now, last_active_input_time_ + pause);
  for (Link& link : links_) link.last_input_time = std::min(now, link.last_input_time + pause);
}

// Dials gateways in order of preference until kTargetLinkCount of them respond.
void GatewaySelector::maintain_connections(MonotonicTime now) {
  int usable_count = 0;
  for (Link& link : links_) {
    const bool is_needed = usable_count < kTargetLinkCount || &link == active_;
    const bool is_expired = link.is_connected && now - link.last_input_time >= kRedialTimeout;
    if (link.dial_time != kNever && (!is_needed || is_expired)) close(link);
    if (link.dial_time == kNever && is_needed) dial(now, link);
    if (link.ack_sender.is_ack_due()) link.ack_sender.send_heartbeat(now, network_, link.gateway);

    const bool is_healthy = link.is_responsive(now) && !link.heartbeat->is_isolated;
    link.healthy_since = is_healthy ? std::min(link.healthy_since, now) : kNever;
    if (is_healthy || now - start_time_ < kResponseTimeout) ++usable_count;
  }
}

bool GatewaySelector::is_reported_unreachable(MonotonicTime now, const Link& link) const {
  return std::ranges::any_of(links_, [&](const Link& other) {
    return other.is_responsive(now) &&
           std::ranges::count(other.heartbeat->unreachable_gateways, link.gateway.index) > 0;
  });
}

// Returns null to keep the current choice.
GatewaySelector::Link* GatewaySelector::choose_replacement(MonotonicTime now) {
  const auto find_first = [&](auto predicate) -> Link* {
    const auto link = std::ranges::find_if(links_, predicate);
    return link == links_.end() ? nullptr : &*link;
  };
  Link* healthy = find_first([](const Link& link) { return link.healthy_since != kNever; });

  if (active_ == nullptr || (!active_->is_responsive(now) && is_reported_unreachable(now, *active_))) {
    Link* best = healthy != nullptr ? healthy : find_first([&](const Link& link) { return link.is_responsive(now); });
    const bool is_waiting_for_preferred = best != links_.data() && now - start_time_ < kResponseTimeout;
    return is_waiting_for_preferred ? nullptr : best;
  }
  if (healthy == nullptr) return nullptr;
  const bool is_failback_due = healthy < active_ && now - healthy->healthy_since >= kFailbackDelay;
  return active_->heartbeat->is_isolated || is_failback_due ? healthy : nullptr;
}

}  // namespace ridgeline
