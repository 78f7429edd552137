#include "gateway/peer_monitor.h"

#include <algorithm>

#include "archive/archive_links.h"

namespace ridgeline {
namespace {

constexpr Duration kSilenceTimeout = 300ms;
// An archive node does not answer during a slow sync.
constexpr Duration kArchiveSilenceTimeout = 600ms;
// A longer interval between polls means that this process did not run.
constexpr Duration kPauseThreshold = 200ms;
// Long enough to redial the connections that others closed meanwhile.
constexpr Duration kGracePeriod = 1s;
// Input this much later than a peer's last message proves that the peer's link failed, not this gateway's.
constexpr Duration kWitnessMargin = 150ms;

}  // namespace

bool PeerMonitor::Peer::is_reachable(MonotonicTime now) const {
  return is_connected && now - last_input_time < kSilenceTimeout;
}

PeerMonitor::PeerMonitor(const NodeContext& context, std::uint32_t gateway_count, std::uint32_t archive_count,
                         std::set<NodeId> retired_nodes, CameraReceiver& receiver)
    : self_(context.id.index),
      boot_time_(context.boot_time),
      receiver_(receiver),
      peers_(gateway_count),
      archive_input_times_(archive_count, kDistantPast),
      retired_nodes_(std::move(retired_nodes)) {}

void PeerMonitor::record_input(MonotonicTime now, NodeId node) {
  last_input_time_ = now;
  if (is_peer(node)) peers_[node.index].last_input_time = now;
  if (node.role == Role::kArchive && node.index < archive_input_times_.size()) archive_input_times_[node.index] = now;
}

void PeerMonitor::record_heartbeat(GatewayId gateway, bool is_radio_working) {
  peers_[gateway].is_connected = true;
  peers_[gateway].is_radio_working = is_radio_working;
}

void PeerMonitor::record_disconnection(GatewayId gateway) { peers_[gateway].is_connected = false; }

void PeerMonitor::detect_pause(MonotonicTime now) {
  if (now - std::exchange(last_poll_time_, now) <= kPauseThreshold) return;
  grace_end_time_ = now + kGracePeriod;
  peers_[self_].outage_time = now;
}

bool PeerMonitor::poll(MonotonicTime now) {
  detect_pause(now);
  if (peers_.size() <= 1) return false;

  const bool was_isolated = viewer_heartbeat_.is_isolated;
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

// Two gateways that both reach a majority of the archive nodes share one, through which PeerRouter connects them.
bool PeerMonitor::is_in_minority(MonotonicTime now) const {
  const auto peer_count = std::ranges::count_if(peers_, [&](const Peer& peer) { return peer.is_reachable(now); });
  const Duration timeout = kArchiveSilenceTimeout + archive::get_idle_ping_delay(archive_input_times_.size());
  const auto archive_count =
      std::ranges::count_if(archive_input_times_, [&](MonotonicTime input_time) { return now - input_time < timeout; });
  const auto count_retired = [&](Role role) { return std::ranges::count(retired_nodes_, role, &NodeId::role); };
  return 2 * (peer_count + 1) <= std::ssize(peers_) - count_retired(Role::kGateway) &&
         2 * archive_count <= std::ssize(archive_input_times_) - count_retired(Role::kArchive);
}

void PeerMonitor::update_isolation(MonotonicTime now) {
  const bool is_silent = now - last_input_time_ >= kSilenceTimeout;
  if (is_offline_ && !is_silent) grace_end_time_ = now + kGracePeriod;
  is_offline_ = is_silent && (is_offline_ || !is_in_grace_period(now));

  Isolation isolation = is_in_minority(now) ? Isolation::kMinority : Isolation::kNone;
  if (is_offline_) isolation = Isolation::kOffline;
  if (isolation == isolation_ || (isolation_ == Isolation::kNone && is_in_grace_period(now))) return;
  isolation_ = isolation;
  viewer_heartbeat_.is_isolated = isolation != Isolation::kNone;
  receiver_.set_isolation(now, isolation);
}

void PeerMonitor::update_peer(MonotonicTime now, GatewayId gateway) {
  Peer& peer = peers_[gateway];
  const bool is_reachable = peer.is_reachable(now);
  if (is_reachable) peer.is_unreachable = false;
  if (is_reachable && peer.is_radio_working) {
    peer.is_retracted = false;
    return;
  }
  if (is_in_grace_period(now)) return;
  peer.is_unreachable = !is_reachable;
  const bool has_evidence =
      is_reachable || !peer.is_connected || last_input_time_ - peer.last_input_time >= kWitnessMargin;
  if (peer.is_retracted || !has_evidence || is_offline_) return;
  peer.is_retracted = true;
  receiver_.retract_gateway(now, gateway);
}

bool PeerMonitor::is_peer(NodeId node) const {
  return node.role == Role::kGateway && node.index < peers_.size() && node.index != self_ &&
         !retired_nodes_.contains(node);
}

bool PeerMonitor::has_failed(GatewayId gateway) const {
  return is_peer({Role::kGateway, gateway}) && (peers_[gateway].is_unreachable || peers_[gateway].is_retracted);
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
      snapshots.push_back({{Role::kGateway, gateway}, peer.is_connected && !peer.is_unreachable});
  }
  return snapshots;
}

}  // namespace ridgeline
