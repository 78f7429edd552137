#include "gateway/peer_router.h"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeline {
namespace {

// A peer is probed after this much silence on its connection or tunnel.
constexpr Duration kProbeDelay = 150ms;
// Per silent peer and interval. The archive nodes take turns.
constexpr std::size_t kMaxProbeCount = 5;
// A tunnel then gives way to the direct link. Silence retracts routes after 300 ms.
constexpr Duration kTunnelSilenceTimeout = 250ms;
// A link that goes silent again this soon is lossy. After a longer time it was cut, and is better than a tunnel.
constexpr Duration kLossyLinkUptime = 2s;
// After a pause, this gateway reads old heartbeats and probes, and its peers report on the pause for a round trip.
constexpr Duration kPauseGracePeriod = 300ms;
// An archive node may drop a probe, or fail.
constexpr Duration kProbingTimeout = 3s;
constexpr Duration kRoundTripInterval = 10s;
// On a slow line, a keyframe or a retransmission is silence too, and each tunnel repeats video.
constexpr Duration kSlowLineSilenceTimeout = 1s;
// Only the retraction of routes makes a tunnel urgent. On busy hosts, shorter silences are common.
constexpr Duration kViewerGatewaySilenceTimeout = 500ms;
// Outlasts the longest interval between two probings.
constexpr Duration kSlowLineMemory = 90s;

std::uint64_t to_sequence(MonotonicTime time) { return time.time_since_epoch().count(); }

Message make_probe(MonotonicTime now, GatewayId gateway) {
  return encode_tunnel_message({TunnelMessageKind::kProbe, gateway, 0, to_sequence(now)});
}

}  // namespace

PeerRouter::PeerRouter(const NodeContext& context, std::uint32_t gateway_count, Listener& listener)
    : self_(context.id.index),
      transport_(*context.network),
      listener_(listener),
      peers_(gateway_count, Peer{context.boot_time}),
      histories_(gateway_count),
      next_tunnel_id_(static_cast<std::uint64_t>(context.boot_id)),
      pauses_(kProbeDelay),
      log_warning_(context.log_warning) {}

void PeerRouter::disconnect(NodeId node) {
  if (is_peer(node)) {
    peers_[node.index].tunnel.reset();
    peers_[node.index].needs_redial = false;
  }
  connected_archives_.erase(node);
  transport_.disconnect(node);
}

void PeerRouter::send(NodeId node, Message message) {
  if (!is_tunneled(node)) return transport_.send(node, std::move(message));
  Tunnel& tunnel = *peers_[node.index].tunnel;
  transport_.send(tunnel.archive, encode_tunnel_message({TunnelMessageKind::kData, node.index, tunnel.id,
                                                         tunnel.sent_count++, std::move(message)}));
}

std::size_t PeerRouter::get_backlog_bytes(NodeId node) const {
  return transport_.get_backlog_bytes(is_tunneled(node) ? peers_[node.index].tunnel->archive : node);
}

void PeerRouter::handle_connected(MonotonicTime now, NodeId node) {
  if (is_peer(node)) {
    if (is_tunneled(node)) log_warning_(fmt::format("the direct link to {} is in use again", to_string(node)));
    peers_[node.index] = {now};
    histories_[node.index].redial_delay.cancel_delay(now);
    histories_[node.index].path.record_state(now, std::nullopt);
  }
  if (node.role == Role::kArchive) connected_archives_.insert(node);
  listener_.handle_connected(now, node);
}

void PeerRouter::handle_disconnected(MonotonicTime now, NodeId node) {
  connected_archives_.erase(node);
  if (!is_tunneled(node)) listener_.handle_disconnected(now, node);
}

void PeerRouter::handle_message(MonotonicTime now, NodeId node, const Message& message) {
  if (is_tunneled(node)) return;
  if (is_peer(node)) peers_[node.index].last_input_time = now;
  const auto tunneled = node.role == Role::kArchive ? parse_tunnel_message(message) : std::nullopt;
  if (!tunneled) return listener_.handle_message(now, node, message);
  if (listener_.is_member(tunneled->gateway)) return handle_tunnel_message(now, node, *tunneled);
  if (tunneled->kind == TunnelMessageKind::kProbe)
    transport_.send(node, encode_tunnel_message({TunnelMessageKind::kRefusal, tunneled->gateway}));
}

void PeerRouter::send_probes(MonotonicTime now) {
  pauses_.poll(now);
  const std::size_t archive_count = connected_archives_.size();
  for (std::size_t count = 0; count < std::min(kMaxProbeCount, archive_count); ++count) {
    const NodeId archive = get_archive(next_probe_index_++);
    for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
      if (needs_tunnel(now, gateway)) transport_.send(archive, make_probe(now, gateway));
    }
  }
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    if (gateway != self_) poll_peer(now, gateway);
  }
}

void PeerRouter::record_path_state(MonotonicTime now, GatewayId gateway, std::optional<DataRate> slow_rate) {
  // A gateway that is paused, slow or cut off acks late, whatever the link's rate.
  const bool is_current = now - peers_[gateway].last_input_time < kSlowLineSilenceTimeout && !has_paused(now) &&
                          !listener_.has_slow_end(gateway);
  histories_[gateway].path.record_state(now, is_current ? slow_rate : std::nullopt);
}

void PeerRouter::poll_peer(MonotonicTime now, GatewayId gateway) {
  History& history = histories_[gateway];
  const bool is_silent = needs_tunnel(now, gateway);
  if (history.path.is_probing() && now - history.probing_start_time >= kProbingTimeout)
    history.path.reset_connection(now);
  if (now >= history.round_trip_due_time && !is_silent && !connected_archives_.empty() &&
      listener_.is_member(gateway)) {
    history.round_trip_due_time = now + (history.round_trip == Duration::max() ? kProbeDelay : kRoundTripInterval);
    send_rate_probe(now, get_archive(next_probe_index_++), gateway, 0);
  }
  if (history.path.is_slow(now) && !is_silent && !connected_archives_.empty()) {
    if (const std::optional<Tunnel>& tunnel = peers_[gateway].tunnel) {
      handle_verdict(now, tunnel->archive, gateway, /*is_tunnel_faster=*/false);
    } else {
      start_probing(now, get_archive(next_probe_index_++), gateway);
    }
  }
  if (is_silent && now - peers_[gateway].last_input_time >= kTunnelSilenceTimeout) redial_peer(gateway);
  if (!history.redial_delay.is_waiting(now)) redial_peer(gateway);
}

void PeerRouter::redial_peer(GatewayId gateway) {
  if (std::exchange(peers_[gateway].needs_redial, false)) transport_.connect({Role::kGateway, gateway});
}

void PeerRouter::visit_metrics(const MetricVisitor& visitor) const {
  visitor("peer_tunnels",
          static_cast<double>(std::ranges::count_if(peers_, [](const Peer& peer) { return peer.tunnel.has_value(); })));
  visitor("peer_tunnels_opened_total", static_cast<double>(opened_tunnel_count_));
}

bool PeerRouter::is_peer(NodeId node) const {
  return node.role == Role::kGateway && node.index < peers_.size() && node.index != self_;
}

bool PeerRouter::needs_tunnel(MonotonicTime now, GatewayId gateway) const {
  const Peer& peer = peers_[gateway];
  return (listener_.is_suspect(gateway) || now - peer.probe_time < kProbeDelay) &&
         now - peer.last_input_time >= kProbeDelay;
}

// Whether this gateway has just been too busy to send heartbeats, which looks like a bad link to both sides.
bool PeerRouter::has_paused(MonotonicTime now) const { return pauses_.has_paused(now, kPauseGracePeriod); }

NodeId PeerRouter::get_archive(std::size_t index) const {
  return *std::next(connected_archives_.begin(), static_cast<std::ptrdiff_t>(index % connected_archives_.size()));
}

void PeerRouter::handle_probe(MonotonicTime now, NodeId archive, const TunnelMessage& probe) {
  using enum TunnelMessageKind;
  if (probe.gateway < self_) {
    const auto kind = has_paused(now) ? kPauseReply : needs_tunnel(now, probe.gateway) ? kSilenceReply : kProbeReply;
    return transport_.send(archive, encode_tunnel_message({kind, probe.gateway, 0, probe.sequence}));
  }
  Peer& peer = peers_[probe.gateway];
  if (now - std::exchange(peer.probe_time, now) >= kProbeDelay) peer.first_probe_time = now;
  transport_.send(archive, make_probe(now, probe.gateway));
}

// The fastest archive node wins.
void PeerRouter::handle_probe_reply(MonotonicTime now, NodeId archive, const TunnelMessage& reply) {
  const Peer& peer = peers_[reply.gateway];
  const History& history = histories_[reply.gateway];
  if (reply.gateway < self_ || reply.sequence < to_sequence(peer.open_time) || reply.sequence > to_sequence(now))
    return;
  const MonotonicTime send_time{Duration{reply.sequence}};
  // After a pause of either gateway, a reply can overtake the overdue messages. The probes continue.
  if (has_paused(now) || reply.kind == TunnelMessageKind::kPauseReply) return;
  // Only a probe that was sent during the silence shows that a message is overdue, and not on its way.
  const bool is_input_silent = needs_tunnel(now, reply.gateway) && send_time >= peer.last_input_time + kProbeDelay;
  const bool may_be_bad_link = now - history.tunnel_failure_time >= kMaxRedialDelay;
  // Until its first message, the peer may still be reporting on the previous connection.
  const bool is_output_silent = may_be_bad_link && reply.kind == TunnelMessageKind::kSilenceReply &&
                                send_time >= peer.first_probe_time && now - peer.probe_time < kProbeDelay &&
                                peer.last_input_time > peer.open_time;
  if (!is_input_silent && !is_output_silent) return;
  if (!peer.tunnel) {
    // In a shared bottleneck, the padding itself can make the link seem silent.
    const bool may_be_slow_line = history.path.is_probing() || now - history.slow_line_time < kSlowLineMemory ||
                                  listener_.has_slow_end(reply.gateway);
    const Duration silence = now - peer.last_input_time;
    if (may_be_slow_line && silence < kSlowLineSilenceTimeout) return;
    if (is_input_silent && silence < kViewerGatewaySilenceTimeout && !listener_.have_radios(reply.gateway)) return;
    // A small probe overtakes a large message even in the link's own bottleneck.
    if (!is_input_silent) return start_probing(now, archive, reply.gateway);
    if (may_be_bad_link && start_backoff(now, reply.gateway, /*is_silent=*/true))
      start_probing(now, archive, reply.gateway);
  }
  open_tunnel(now, {Role::kGateway, reply.gateway}, {archive, next_tunnel_id_++});
}

void PeerRouter::start_probing(MonotonicTime now, NodeId archive, GatewayId gateway) {
  History& history = histories_[gateway];
  if (history.round_trip == Duration::max() || now - history.probing_start_time < kProbingTimeout) return;
  if (const auto size_bytes = history.path.start_probing(now, history.path.get_required_rate())) {
    history.probing_start_time = now;
    send_rate_probe(now, archive, gateway, *size_bytes);
  }
}

void PeerRouter::send_rate_probe(MonotonicTime now, NodeId archive, GatewayId gateway, std::uint32_t size_bytes) {
  const Message padding{.body = SharedBytes(Bytes(size_bytes))};
  transport_.send(archive,
                  encode_tunnel_message({TunnelMessageKind::kRateProbe, gateway, 0, to_sequence(now), padding}));
}

void PeerRouter::handle_rate_reply(MonotonicTime now, NodeId archive, const TunnelMessage& reply) {
  History& history = histories_[reply.gateway];
  PathMonitor& path = history.path;
  const MonotonicTime send_time{Duration{reply.sequence}};
  if (send_time > now || send_time < now - kRoundTripInterval) return;
  if (reply.tunnel_id == 0) history.round_trip = std::min(history.round_trip, now - send_time);
  if (reply.tunnel_id == 0 || !path.is_probing() || send_time < history.probing_start_time) return;
  if (const auto size_bytes = path.handle_reply(now, reply.tunnel_id, history.round_trip))
    return send_rate_probe(now, archive, reply.gateway, *size_bytes);
  const bool is_faster = path.has_shown_rate(now, path.get_required_rate());
  const bool is_bad = path.is_slow(now) || now - peers_[reply.gateway].probe_time < kProbeDelay;
  if (is_bad || !is_faster) handle_verdict(now, archive, reply.gateway, is_faster);
}

void PeerRouter::handle_verdict(MonotonicTime now, NodeId archive, GatewayId gateway, bool is_tunnel_faster) {
  using enum TunnelMessageKind;
  if (gateway < self_)
    return transport_.send(archive,
                           encode_tunnel_message({is_tunnel_faster ? kTunnelRequest : kSlowLineReport, gateway}));
  History& history = histories_[gateway];
  if (!is_tunnel_faster) {
    history.slow_line_time = now;
    if (!peers_[gateway].needs_redial) return;
    // The tunnel probably shares the link's bottleneck, where it carries less video than the link does.
    history.tunnel_failure_time = now;
    redial_peer(gateway);
  } else if (!peers_[gateway].tunnel && now - history.tunnel_failure_time >= kMaxRedialDelay) {
    start_backoff(now, gateway, /*is_silent=*/!history.path.is_slow(now) && needs_tunnel(now, gateway));
    open_tunnel(now, {Role::kGateway, gateway}, {archive, next_tunnel_id_++});
  }
}

bool PeerRouter::start_backoff(MonotonicTime now, GatewayId gateway, bool is_silent) {
  History& history = histories_[gateway];
  const bool is_repeated = std::exchange(history.has_failed, true) &&
                           now - peers_[gateway].open_time < (is_silent ? kLossyLinkUptime : kMinRedialDelay);
  if (!is_repeated) history.redial_delay = History{}.redial_delay;
  // A dead link accepts no redial until it works again.
  if (is_repeated || !is_silent) history.redial_delay.record_failure(now);
  return is_repeated;
}

void PeerRouter::open_tunnel(MonotonicTime now, NodeId node, const Tunnel& tunnel) {
  if (!is_tunneled(node))
    log_warning_(fmt::format("the link to {} is silent or slow: tunneling through {}", to_string(node),
                             to_string(tunnel.archive)));
  ++opened_tunnel_count_;
  histories_[node.index].path.record_state(now, std::nullopt);
  peers_[node.index] = {.last_input_time = now, .tunnel = tunnel, .needs_redial = peers_[node.index].needs_redial};
  listener_.handle_connected(now, node);
}

void PeerRouter::handle_tunnel_message(MonotonicTime now, NodeId archive, const TunnelMessage& message) {
  switch (message.kind) {
    case TunnelMessageKind::kProbe:
      return handle_probe(now, archive, message);
    case TunnelMessageKind::kProbeReply:
    case TunnelMessageKind::kSilenceReply:
    case TunnelMessageKind::kPauseReply:
      return handle_probe_reply(now, archive, message);
    case TunnelMessageKind::kRateProbe:
      return transport_.send(archive, encode_tunnel_message({TunnelMessageKind::kRateProbeReply, message.gateway,
                                                             message.payload.body.size(), message.sequence}));
    case TunnelMessageKind::kRateProbeReply:
      return handle_rate_reply(now, archive, message);
    case TunnelMessageKind::kTunnelRequest:
    case TunnelMessageKind::kSlowLineReport:
      if (message.gateway < self_) return;
      return handle_verdict(now, archive, message.gateway, message.kind == TunnelMessageKind::kTunnelRequest);
    case TunnelMessageKind::kData:
      return handle_tunnel_data(now, archive, message);
    case TunnelMessageKind::kRefusal:
      return listener_.handle_refusal(now);
  }
}

void PeerRouter::handle_tunnel_data(MonotonicTime now, NodeId archive, const TunnelMessage& message) {
  const NodeId node{Role::kGateway, message.gateway};
  const bool is_dialer = self_ < node.index;
  if (!is_dialer && message.sequence == 0) open_tunnel(now, node, {archive, message.tunnel_id});
  Peer& peer = peers_[node.index];
  // After a lost message the tunnel delivers nothing, and that silence makes the dialer open another.
  if (!peer.tunnel || peer.tunnel->id != message.tunnel_id || peer.tunnel->received_count != message.sequence) return;
  ++peer.tunnel->received_count;
  peer.last_input_time = now;
  if (is_dialer && message.sequence == 0) {
    // Only now has the peer switched too, so that it does not take the close for a crash. A close by the peer would
    // make the transport redial, regardless of the backoff.
    transport_.disconnect(node);
    peer.needs_redial = true;
  }
  listener_.handle_message(now, node, message.payload);
}

}  // namespace ridgeline
