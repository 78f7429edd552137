#include "gateway/peer_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "archive/archive_links.h"
#include "core/random.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

constexpr Duration kSilenceTimeout = 300ms;
// A tunnel then opens before the peer's routes are retracted.
constexpr Duration kSuspicionTimeout = 150ms;
// Each change of distributor repeats video on the link, so a keyframe that delays the heartbeats must not cause one.
constexpr Duration kLossTimeout = 1s;
// A relay has routes to three gateways, so the peers whose routes this gateway can retract are well within this count.
constexpr std::size_t kNearPeerCount = 9;
// An archive node does not answer during a slow sync.
constexpr Duration kArchiveSilenceTimeout = 600ms;
// A longer interval between polls means that this process did not run.
constexpr Duration kPauseThreshold = 200ms;
// Long enough to redial the connections that others closed meanwhile.
constexpr Duration kGracePeriod = 1s;
// Input this much later than a peer's last message proves that the peer's link failed, not this gateway's.
constexpr Duration kWitnessMargin = 150ms;
// A peer repeats its refusal at each probe.
constexpr Duration kRefusalTimeout = 1s;
// Gateways notice the failure and the return of the archive itself at different times.
constexpr Duration kMinHidingDuration = 2s;
// Covers the retransmissions and the redial of a congested connection.
constexpr Duration kCongestedSilenceTimeout = 5s;

}  // namespace

MonotonicTime PeerMonitor::Peer::get_silence_start() const {
  return std::clamp(monitoring_start_time, last_input_time, last_input_time + kIdleInterval);
}

bool PeerMonitor::Peer::is_reachable(MonotonicTime now) const {
  return is_connected && now - get_silence_start() < kSilenceTimeout;
}

PeerMonitor::PeerMonitor(const NodeContext& context, Position position, bool has_radio, std::uint32_t gateway_count,
                         std::uint32_t archive_count, std::set<NodeId> retired_nodes, CameraReceiver& receiver)
    : self_(context.id.index),
      position_(position),
      has_radio_(has_radio),
      get_node_info_(context.get_node_info),
      log_warning_(context.log_warning),
      boot_time_(context.boot_time),
      receiver_(receiver),
      peers_(gateway_count),
      archive_input_times_(archive_count, kDistantPast),
      retired_nodes_(std::move(retired_nodes)),
      pauses_(kPauseThreshold) {
  update_viewer_gateways();
}

void PeerMonitor::record_input(MonotonicTime now, NodeId node) {
  last_input_time_ = now;
  if (is_peer(node)) peers_[node.index].last_input_time = now;
  if (node.role == Role::kArchive && node.index < archive_input_times_.size()) archive_input_times_[node.index] = now;
}

void PeerMonitor::record_heartbeat(MonotonicTime now, GatewayId gateway, const GatewayHealth& health, Duration age) {
  Peer& peer = peers_[gateway];
  const bool has_changed =
      !std::exchange(peer.is_connected, true) || peer.health.own_delay.relief_level != health.own_delay.relief_level;
  peer.health = health;
  peer.inbound_path.add_sample(now, age);
  if (has_changed) update_viewer_gateways();
  // A viewer gateway shares no relays with a radio gateway, and must not displace one that does.
  const double distance_m = has_radio_ && !health.has_radio
                                ? HUGE_VAL
                                : std::hypot(health.position.x_m - position_.x_m, health.position.y_m - position_.y_m);
  if (std::exchange(peer.distance_m, distance_m) != distance_m) find_near_peers();
  for (const GatewayId suspect : health.suspects) monitor_peer(now, suspect);
}

void PeerMonitor::set_own_delay(OwnDelay delay, Duration mean_delay) {
  mean_delay_ = mean_delay;
  if (std::exchange(own_delay_, delay) == delay) return;
  has_urgent_change_ = true;
  update_viewer_gateways();
}

void PeerMonitor::update_viewer_gateways() {
  viewer_gateways_.clear();
  if (!has_radio_)
    viewer_gateways_.push_back({.id = self_, .position = position_, .relief_level = own_delay_.relief_level});
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    const GatewayHealth& health = peers_[gateway].health;
    if (peers_[gateway].is_connected && !health.has_radio)
      viewer_gateways_.push_back(
          {.id = gateway, .position = health.position, .relief_level = health.own_delay.relief_level});
  }
  assign_work_shares(viewer_gateways_);
  const double share = has_radio_ ? 1 : viewer_gateways_.front().work_share;
  if ((std::exchange(work_share_, share) == 1) == (share == 1)) return;
  log_warning_(share == 1 ? "this gateway takes its full share of cameras and viewers again"
                          : "this gateway is slow: moving cameras and viewers to other viewer gateways");
}

void PeerMonitor::monitor_peer(MonotonicTime now, GatewayId gateway) {
  if (is_peer({Role::kGateway, gateway})) peers_[gateway].monitoring_end_time = now + kSuspicionTimeout;
}

void PeerMonitor::find_near_peers() {
  std::vector<Peer*> others;
  for (Peer& peer : peers_) {
    if (&peer != &peers_[self_]) others.push_back(&peer);
  }
  std::ranges::stable_sort(others, {}, &Peer::distance_m);
  for (std::size_t rank = 0; rank < others.size(); ++rank) others[rank]->is_near = rank < kNearPeerCount;
}

void PeerMonitor::update_monitoring(MonotonicTime now) {
  suspects_.clear();
  lost_peers_.clear();
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    if (!is_peer({Role::kGateway, gateway})) continue;
    Peer& peer = peers_[gateway];
    // Only input ends the monitoring, so that a failure that was noticed is never forgotten.
    const bool is_monitored = peer.is_near || peer.last_input_time <= peer.monitoring_end_time;
    // The peer learns of it with the next heartbeat.
    peer.monitoring_start_time = is_monitored ? std::min(peer.monitoring_start_time, now + kInterval) : kNever;
    const bool is_suspect = now - std::max(peer.get_silence_start(), boot_time_) >= kSuspicionTimeout;
    has_urgent_change_ |= !std::exchange(peer.is_suspect, is_suspect) && is_suspect;
    if (is_suspect) suspects_.push_back(gateway);
    if (now - peer.get_silence_start() >= kLossTimeout) lost_peers_.push_back(gateway);
  }
}

void PeerMonitor::record_disconnection(GatewayId gateway) {
  peers_[gateway].is_connected = false;
  update_viewer_gateways();
}

void PeerMonitor::detect_pause(MonotonicTime now) {
  const MonotonicTime previous_time = pauses_.get_poll_time();
  if (pauses_.poll(now) == Duration::zero()) return;
  if (previous_time != kDistantPast) pause_start_time_ = previous_time;
  grace_end_time_ = now + kGracePeriod;
  peers_[self_].outage_time = now;
}

bool PeerMonitor::poll(MonotonicTime now) {
  detect_pause(now);
  if (peers_.size() <= 1) return false;

  const bool was_isolated = viewer_heartbeat_.is_isolated;
  update_monitoring(now);
  update_isolation(now);
  std::vector<GatewayId> unreachable;
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    if (!is_peer({Role::kGateway, gateway})) continue;
    update_peer(now, gateway);
    if (has_failed(gateway)) peers_[gateway].outage_time = now;
    if (peers_[gateway].is_unreachable) unreachable.push_back(gateway);
  }
  std::swap(unreachable, viewer_heartbeat_.unreachable_gateways);
  return was_isolated != viewer_heartbeat_.is_isolated || unreachable != viewer_heartbeat_.unreachable_gateways;
}

std::ptrdiff_t PeerMonitor::count_gateways() const {
  return std::ssize(peers_) - std::ranges::count(retired_nodes_, Role::kGateway, &NodeId::role);
}

std::ptrdiff_t PeerMonitor::count_reachable_gateways(MonotonicTime now) const {
  return 1 + std::ranges::count_if(peers_, [&](const Peer& peer) { return peer.is_reachable(now); });
}

std::ptrdiff_t PeerMonitor::count_archives() const {
  return std::ssize(archive_input_times_) - std::ranges::count(retired_nodes_, Role::kArchive, &NodeId::role);
}

std::ptrdiff_t PeerMonitor::count_reachable_archives(MonotonicTime now) const {
  const Duration timeout = kArchiveSilenceTimeout + archive::get_idle_ping_delay(archive_input_times_.size());
  return std::ranges::count_if(archive_input_times_, [&](MonotonicTime time) { return now - time < timeout; });
}

bool PeerMonitor::reaches_archive_majority(MonotonicTime now) const {
  return 2 * count_reachable_archives(now) > count_archives();
}

// Two gateways that both reach a majority of the archive nodes share one, through which PeerRouter connects them.
bool PeerMonitor::is_in_minority(MonotonicTime now) const {
  return 2 * count_reachable_gateways(now) <= count_gateways() && !reaches_archive_majority(now);
}

// A camera chooses a gateway that can save, but only among the few that it has routes to.
bool PeerMonitor::may_hide_saving_gateway(MonotonicTime now) const {
  const int count_without_quorum = peer_count_without_quorum_ + 1;
  if (std::cmp_less(count_without_quorum, kMaxReachableRoutes)) return false;
  if (!reaches_archive_majority(now)) return count_without_quorum < count_gateways();
  // Two nodes are the quorum of some cameras. Since they may simply be down, a peer must be known to have them.
  return count_archives() - count_reachable_archives(now) >= 2 && count_without_quorum < count_reachable_gateways(now);
}

void PeerMonitor::update_isolation(MonotonicTime now) {
  const bool is_silent = now - last_input_time_ >= kSilenceTimeout;
  if (is_offline_ && !is_silent) grace_end_time_ = now + kGracePeriod;
  is_offline_ = is_silent && (is_offline_ || !is_in_grace_period(now));

  const bool is_refused = now - refusal_time_ < kRefusalTimeout;
  hiding_start_time_ = may_hide_saving_gateway(now) ? std::min(hiding_start_time_, now) : kNever;
  Isolation isolation = hiding_start_time_ <= now - kMinHidingDuration ? Isolation::kNoArchive : Isolation::kNone;
  if (is_refused || is_uplink_too_slow_ || is_in_minority(now)) isolation = Isolation::kMinority;
  if (is_offline_) isolation = Isolation::kOffline;
  if (isolation == isolation_ || (!viewer_heartbeat_.is_isolated && is_in_grace_period(now) && !is_refused)) return;
  isolation_ = isolation;
  const char* cause = "it reaches neither most gateways nor most archive nodes";
  if (is_uplink_too_slow_) cause = "its wired link carries under half of its cameras";
  if (is_refused) cause = "a peer's configuration lacks it";
  if (isolation == Isolation::kNoArchive) cause = "it lacks an archive quorum that a peer may have";
  if (is_offline_) cause = "it hears no wired node";
  log_warning_(isolation == Isolation::kNone ? "this gateway is no longer avoided"
                                             : fmt::format("cameras now avoid this gateway: {}", cause));
  viewer_heartbeat_.is_isolated = isolation >= Isolation::kMinority;
  receiver_.set_isolation(now, isolation);
}

void PeerMonitor::update_peer(MonotonicTime now, GatewayId gateway) {
  Peer& peer = peers_[gateway];
  const bool is_reachable = peer.is_reachable(now);
  if (is_reachable && std::exchange(peer.is_unreachable, false))
    log_warning_(fmt::format("gateway:{} is reachable again", gateway));
  if (is_reachable && (peer.health.is_radio_working || !peer.health.has_radio)) {
    peer.is_retracted = false;
    return;
  }
  if (is_in_grace_period(now)) return;
  if (!is_reachable && !std::exchange(peer.is_unreachable, true)) {
    ++unreachable_count_;
    log_warning_(fmt::format("gateway:{} is unreachable", gateway));
  }
  const bool has_evidence =
      is_reachable || !peer.is_connected || last_input_time_ - peer.get_silence_start() >= kWitnessMargin;
  if (peer.is_retracted || !has_evidence || is_offline_) return;
  peer.is_retracted = true;
  if (peer.health.has_radio) receiver_.retract_gateway(now, gateway);
}

GatewayHealth PeerMonitor::make_health(MonotonicTime now, GatewayId receiver) const {
  // A gateway that has just started, resumed or been cut off suspects everyone.
  const bool is_reliable = !is_in_grace_period(now) && !viewer_heartbeat_.is_isolated;
  return {.has_radio = has_radio_,
          .is_radio_working = receiver_.is_radio_working(now),
          .is_isolated = viewer_heartbeat_.is_isolated,
          .is_monitoring = peers_[receiver].monitoring_start_time != kNever,
          .position = position_,
          .suspects = is_reliable ? suspects_ : std::vector<GatewayId>(),
          .lost_peers = lost_peers_,
          .queue_delay = peers_[receiver].inbound_path.get_queue_delay(now),
          .own_delay = own_delay_,
          .mean_delay = mean_delay_};
}

std::optional<GatewayId> PeerMonitor::find_distributor(CameraId camera, std::optional<GatewayId> source) const {
  if (viewer_gateways_.empty()) return std::nullopt;
  const auto is_cut_off = [&](bool is_isolated, const std::vector<GatewayId>& lost_peers) {
    return is_isolated || std::ranges::count(lost_peers, source) > 0;
  };
  std::vector<ViewerGateway> gateways;
  gateways.reserve(viewer_gateways_.size());
  for (const ViewerGateway& gateway : viewer_gateways_) {
    const Peer& peer = peers_[gateway.id];
    if (peer.is_unreachable) continue;
    gateways.emplace_back(gateway).is_cut_off = gateway.id == self_
                                                    ? is_cut_off(viewer_heartbeat_.is_isolated, lost_peers_)
                                                    : is_cut_off(peer.health.is_isolated, peer.health.lost_peers);
  }
  // A radio gateway can do without them.
  if (has_radio_) std::erase_if(gateways, [](const ViewerGateway& gateway) { return gateway.is_cut_off; });
  const Position source_position = source == self_                     ? position_
                                   : source && *source < peers_.size() ? peers_[*source].health.position
                                                                       : Position{};
  return choose_distributor(self_, position_, camera, source_position, gateways);
}

Duration PeerMonitor::find_typical_delay() const {
  std::vector<Duration> delays;
  for (const ViewerGateway& gateway : viewer_gateways_) {
    if (gateway.id != self_) delays.push_back(peers_[gateway.id].health.mean_delay);
  }
  std::ranges::sort(delays);
  return delays.empty() ? Duration::zero() : delays[(delays.size() - 1) / 2];
}

std::optional<GatewayId> PeerMonitor::find_substitute(std::uint64_t key) const {
  const std::uint64_t hash = mix_seed(key, self_);
  if (Random(hash).draw_unit() < work_share_) return std::nullopt;
  // The rank for an arbitrary camera follows the work shares.
  const std::optional<GatewayId> substitute = find_distributor(static_cast<CameraId>(hash), self_);
  if (!substitute || !is_same_site(peers_[*substitute].health.position, position_)) return std::nullopt;
  return substitute;
}

bool PeerMonitor::needs_frequent_heartbeats(GatewayId gateway) const {
  return peers_[gateway].health.is_monitoring || peers_[gateway].monitoring_start_time != kNever;
}

void PeerMonitor::visit_metrics(const MetricVisitor& visitor) const {
  visitor("peers_monitored",
          static_cast<double>(std::ssize(peers_) - std::ranges::count(peers_, kNever, &Peer::monitoring_start_time)));
  visitor("peer_outages_total", static_cast<double>(unreachable_count_));
  visitor("host_work_share", work_share_);
}

bool PeerMonitor::is_peer(NodeId node) const {
  return node.role == Role::kGateway && node.index < peers_.size() && node.index != self_ &&
         !retired_nodes_.contains(node);
}

bool PeerMonitor::has_failed(GatewayId gateway) const {
  return is_peer({Role::kGateway, gateway}) && (peers_[gateway].is_unreachable || peers_[gateway].is_retracted);
}

std::vector<GatewayId> PeerMonitor::list_working_peers(MonotonicTime now) const {
  std::vector<GatewayId> gateways;
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    const Peer& peer = peers_[gateway];
    if (peer.health.is_radio_working && now - peer.last_input_time < kCongestedSilenceTimeout)
      gateways.push_back(gateway);
  }
  return gateways;
}

MonotonicTime PeerMonitor::get_outage_time(GatewayId gateway) const {
  return gateway < peers_.size() ? peers_[gateway].outage_time : kDistantPast;
}

bool PeerMonitor::has_heard_all_peers() const { return std::ranges::all_of(get_peers(), &WiredNodeSnapshot::is_up); }

std::vector<WiredNodeSnapshot> PeerMonitor::get_peers() const {
  std::vector<WiredNodeSnapshot> snapshots;
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    const Peer& peer = peers_[gateway];
    if (is_peer({Role::kGateway, gateway}))
      snapshots.push_back({{Role::kGateway, gateway}, peer.is_connected && !peer.is_unreachable, {}, peer.info});
  }
  return snapshots;
}

}  // namespace ridgeline
