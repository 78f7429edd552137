#include "gateway/peer_router.h"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeline {
namespace {

// A peer is probed after this much silence on its connection or tunnel.
constexpr Duration kProbeDelay = 150ms;
// Per silent peer and interval. The archive nodes take turns.
constexpr std::size_t kMaxProbeCount = 5;
// A saturated connection queues its whole window, which adds at least this much to the round trip; see Subscriber.
constexpr Duration kMinLag = 200ms;
// Half of the backlog after which Subscriber drops video.
constexpr Duration kMaxDirectLagDuration = 500ms;
// Of an EventRun. Each archive node in turn gets a probe, and some may not answer.
constexpr Duration kMaxEventInterval = 300ms;
// A tunnel then gives way to the direct link. Silence retracts routes after 300 ms.
constexpr Duration kTunnelSilenceTimeout = 250ms;
constexpr Duration kTunnelLagTimeout = 2 * kMaxDirectLagDuration;
// A link that goes silent again this soon is lossy. After a longer time it was cut, and is better than a tunnel.
constexpr Duration kLossyLinkUptime = 2s;
// After a pause, this gateway reads old heartbeats and probes, and its peers report on the pause for a round trip.
constexpr Duration kPauseGracePeriod = 300ms;
constexpr Duration kTrafficInterval = 1s;
// A padded probe and its reply each carry what their sender sends the peer in this time. In the link's own bottleneck
// they take at least as long, and delay the video by as much.
constexpr Duration kPaddingDuration = 125ms;
constexpr Duration kMaxPaddingDelay = 75ms;
// A test also passes while a slow line is idle, so its result soon expires.
constexpr Duration kCapacityTestTimeout = 1s;
// One failure may be a pause of the archive node.
constexpr Duration kFirstCapacityRetryDelay = 3s;
constexpr Duration kCapacityRetryDelay = 30s;
// After a failed test. On a slow line, a keyframe or a retransmission is silence too, and each tunnel repeats video.
constexpr Duration kSlowLineSilenceTimeout = 1s;
constexpr Duration kSlowLineMemory = 2 * kCapacityRetryDelay;
// In a probe reply, instead of a lag.
constexpr std::uint64_t kSilenceMarker = UINT64_MAX;
constexpr std::uint64_t kPauseMarker = 1;

std::uint64_t to_sequence(MonotonicTime time) { return time.time_since_epoch().count(); }

Message make_probe(MonotonicTime now, GatewayId gateway, Duration lag = {}) {
  return encode_tunnel_message(
      {TunnelMessageKind::kProbe, gateway, static_cast<std::uint64_t>(lag.count()), to_sequence(now)});
}

bool is_padded(const TunnelMessage& probe) { return !probe.payload.body.empty(); }

}  // namespace

Duration PeerRouter::EventRun::record_event(MonotonicTime now) {
  if (now - std::exchange(last_time, now) > kMaxEventInterval) first_time = now;
  return now - first_time;
}

PeerRouter::PeerRouter(const NodeContext& context, std::uint32_t gateway_count, Listener& listener)
    : self_(context.id.index),
      transport_(*context.network),
      listener_(listener),
      peers_(gateway_count, Peer{context.boot_time}),
      backoffs_(gateway_count),
      capacity_tests_(gateway_count),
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
  if (is_peer(node)) capacity_tests_[node.index].sent_bytes += message.header.size() + message.body.size();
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
    backoffs_[node.index].delay.cancel_delay(now);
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
  if (now - traffic_interval_start_time_ >= kTrafficInterval) {
    traffic_interval_start_time_ = now;
    for (CapacityTest& test : capacity_tests_) test.previous_sent_bytes = std::exchange(test.sent_bytes, 0);
  }
  const std::size_t archive_count = connected_archives_.size();
  for (std::size_t count = 0; count < std::min(kMaxProbeCount, archive_count); ++count) {
    const NodeId archive = get_archive(next_probe_index_++);
    for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
      if (needs_tunnel(now, gateway)) transport_.send(archive, make_probe(now, gateway));
    }
  }
  ++lag_probe_index_;
  for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
    if (gateway != self_) poll_peer(now, gateway);
  }
}

void PeerRouter::poll_peer(MonotonicTime now, GatewayId gateway) {
  const bool is_silent = needs_tunnel(now, gateway);
  if (const Duration lag = get_lag(now, gateway); lag > 0us && !is_silent) {
    record_lag(now, gateway);
    if (!connected_archives_.empty()) transport_.send(get_archive(lag_probe_index_), make_probe(now, gateway, lag));
  }
  if (is_silent && now - peers_[gateway].last_input_time >= kTunnelSilenceTimeout) redial_peer(gateway);
  if (!backoffs_[gateway].delay.is_waiting(now)) redial_peer(gateway);
}

void PeerRouter::record_lag(MonotonicTime now, GatewayId gateway) {
  if (peers_[gateway].lag.record_event(now) < kTunnelLagTimeout || !peers_[gateway].needs_redial) return;
  // The tunnel probably shares the link's bottleneck, where it carries less video than the link does.
  backoffs_[gateway] = {.tunnel_failure_time = now};
  redial_peer(gateway);
}

void PeerRouter::redial_peer(GatewayId gateway) {
  if (std::exchange(peers_[gateway].needs_redial, false)) transport_.connect({Role::kGateway, gateway});
}

int PeerRouter::count_tunnels() const {
  return static_cast<int>(std::ranges::count_if(peers_, [](const Peer& peer) { return peer.tunnel.has_value(); }));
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

// The age of the peer's last heartbeat, or zero if that is usual for the connection, or out of date.
Duration PeerRouter::get_lag(MonotonicTime now, GatewayId gateway) const {
  const Peer& peer = peers_[gateway];
  const bool is_current = now - peer.last_input_time < kProbeDelay && !has_paused(now);
  return is_current && peer.path.get_queue_delay(now) >= kMinLag ? peer.path.get_latest_delay() : 0us;
}

NodeId PeerRouter::get_archive(std::size_t index) const {
  return *std::next(connected_archives_.begin(), static_cast<std::ptrdiff_t>(index % connected_archives_.size()));
}

void PeerRouter::handle_probe(MonotonicTime now, NodeId archive, const TunnelMessage& probe) {
  if (probe.gateway < self_) {
    std::uint64_t lag = needs_tunnel(now, probe.gateway) ? kSilenceMarker : get_lag(now, probe.gateway).count();
    if (has_paused(now)) lag = kPauseMarker;
    const Message padding = is_padded(probe) ? make_padding(probe.gateway) : Message{};
    return transport_.send(
        archive, encode_tunnel_message({TunnelMessageKind::kProbeReply, probe.gateway, lag, probe.sequence, padding}));
  }
  Peer& peer = peers_[probe.gateway];
  record_lag(now, probe.gateway);
  const bool reports_silence = probe.tunnel_id == 0;
  if (reports_silence && now - std::exchange(peer.probe_time, now) >= kProbeDelay) peer.first_probe_time = now;
  transport_.send(archive, make_probe(now, probe.gateway));
}

// The fastest archive node wins.
void PeerRouter::handle_probe_reply(MonotonicTime now, NodeId archive, const TunnelMessage& reply) {
  if (reply.gateway < self_) return;
  Peer& peer = peers_[reply.gateway];
  CapacityTest& test = capacity_tests_[reply.gateway];
  if (is_padded(reply) && reply.sequence == to_sequence(test.start_time)) {
    test.has_passed = now <= test.reply_deadline;
    if (!*test.has_passed) test.failure_time = now;
  }
  // In a shared bottleneck, the padding itself can make the link seem silent.
  if (!peer.tunnel && !test.has_passed.has_value() && now - test.start_time < kCapacityTestTimeout) return;
  if (reply.sequence < to_sequence(peer.open_time) || reply.sequence > to_sequence(now)) return;
  const MonotonicTime send_time{Duration{reply.sequence}};
  // Only a probe that was sent during the silence shows that a message is overdue, and not on its way. After a mere
  // pause of either gateway, the message has usually arrived by now.
  const bool is_input_silent = needs_tunnel(now, reply.gateway) && send_time >= peer.last_input_time + kProbeDelay;
  const bool may_be_bad_link = !has_paused(now) && reply.tunnel_id != kPauseMarker &&
                               now - backoffs_[reply.gateway].tunnel_failure_time >= kMaxRedialDelay;
  if (!may_be_bad_link && !is_input_silent) return;
  // Until its first message, the peer may still be reporting on the previous connection.
  const bool is_output_silent = reply.tunnel_id == kSilenceMarker && send_time >= peer.first_probe_time &&
                                now - peer.probe_time < kProbeDelay && peer.last_input_time > peer.open_time;
  const bool is_silent = is_input_silent || is_output_silent;
  if (is_silent && !peer.tunnel && now - test.failure_time < kSlowLineMemory &&
      now - peer.last_input_time < kSlowLineSilenceTimeout)
    return;
  if (!is_silent) {
    const auto lag = std::max<std::uint64_t>(reply.tunnel_id, get_lag(now, reply.gateway).count());
    if (std::cmp_less(lag, (now - send_time + kMinLag).count())) return;
    if (peer.tunnel || peer.faster_replies.record_event(now) < kMaxDirectLagDuration) return;
  }
  // After a pause or in a shared bottleneck, a reply can overtake the heartbeat of a healthy link.
  if (!peer.tunnel && may_be_bad_link) {
    const bool is_cut = is_input_silent && !is_repeated_failure(now, reply.gateway, is_silent);
    if (is_cut || check_capacity(now, archive, reply.gateway, now - send_time)) {
      start_backoff(now, reply.gateway, is_silent);
    } else if (!is_input_silent) {
      return;
    }
  }
  open_tunnel(now, {Role::kGateway, reply.gateway}, {archive, next_tunnel_id_++});
}

Message PeerRouter::make_padding(GatewayId gateway) const {
  const CapacityTest& test = capacity_tests_[gateway];
  const std::size_t size_bytes =
      std::max(test.sent_bytes, test.previous_sent_bytes) / (kTrafficInterval / kPaddingDuration);
  return {.body = SharedBytes(Bytes(std::clamp<std::size_t>(size_bytes, 1, kMaxMessageBodyBytes)))};
}

// Returns whether a recent test has passed, and starts one if it is due. `round_trip` is that of a small probe.
bool PeerRouter::check_capacity(MonotonicTime now, NodeId archive, GatewayId gateway, Duration round_trip) {
  CapacityTest& test = capacity_tests_[gateway];
  const bool has_passed = test.has_passed.value_or(false);
  if (now - test.start_time < (has_passed ? kCapacityTestTimeout : test.retry_delay)) return has_passed;
  test.retry_delay = now - test.failure_time < kSlowLineMemory ? kCapacityRetryDelay : kFirstCapacityRetryDelay;
  test.start_time = now;
  test.reply_deadline = now + round_trip + kMaxPaddingDelay;
  test.has_passed.reset();
  transport_.send(
      archive, encode_tunnel_message({TunnelMessageKind::kProbe, gateway, 0, to_sequence(now), make_padding(gateway)}));
  return false;
}

bool PeerRouter::is_repeated_failure(MonotonicTime now, GatewayId gateway, bool is_silent) const {
  return backoffs_[gateway].has_failed &&
         now - peers_[gateway].open_time < (is_silent ? kLossyLinkUptime : kMinRedialDelay);
}

void PeerRouter::start_backoff(MonotonicTime now, GatewayId gateway, bool is_silent) {
  RedialBackoff& backoff = backoffs_[gateway];
  const bool is_repeated = is_repeated_failure(now, gateway, is_silent);
  if (!is_repeated) backoff.delay = RedialBackoff{}.delay;
  // A dead link accepts no redial until it works again.
  if (is_repeated || !is_silent) backoff.delay.record_failure(now);
  backoff.has_failed = true;
}

void PeerRouter::open_tunnel(MonotonicTime now, NodeId node, const Tunnel& tunnel) {
  if (!is_tunneled(node))
    log_warning_(fmt::format("the link to {} is silent or slow: tunneling through {}", to_string(node),
                             to_string(tunnel.archive)));
  peers_[node.index] = {.last_input_time = now, .tunnel = tunnel, .needs_redial = peers_[node.index].needs_redial};
  listener_.handle_connected(now, node);
}

void PeerRouter::handle_tunnel_message(MonotonicTime now, NodeId archive, const TunnelMessage& message) {
  switch (message.kind) {
    case TunnelMessageKind::kProbe:
      return handle_probe(now, archive, message);
    case TunnelMessageKind::kProbeReply:
      return handle_probe_reply(now, archive, message);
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
