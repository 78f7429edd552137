#include "gateway/peer_router.h"

#include <algorithm>

namespace ridgeline {
namespace {

// A peer is probed after this much silence on its connection or tunnel.
constexpr Duration kProbeDelay = 150ms;
// Per silent peer and interval. The archive nodes take turns.
constexpr std::size_t kMaxProbeCount = 5;

std::uint64_t to_sequence(MonotonicTime time) { return time.time_since_epoch().count(); }

Message make_probe(MonotonicTime now, GatewayId gateway) {
  return encode_tunnel_message({.kind = TunnelMessageKind::kProbe, .gateway = gateway, .sequence = to_sequence(now)});
}

}  // namespace

PeerRouter::PeerRouter(const NodeContext& context, std::uint32_t gateway_count, Listener& listener)
    : self_(context.id.index),
      transport_(*context.network),
      listener_(listener),
      peers_(gateway_count, Peer{context.boot_time}),
      next_tunnel_id_(static_cast<std::uint64_t>(context.boot_id)) {}

void PeerRouter::disconnect(NodeId node) {
  if (is_peer(node)) peers_[node.index].tunnel.reset();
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
  if (is_peer(node)) peers_[node.index] = {now};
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
  const std::size_t archive_count = connected_archives_.size();
  for (std::size_t count = 0; count < std::min(kMaxProbeCount, archive_count); ++count) {
    const auto index = static_cast<std::ptrdiff_t>(next_probe_index_++ % archive_count);
    const NodeId archive = *std::next(connected_archives_.begin(), index);
    for (GatewayId gateway = 0; gateway < peers_.size(); ++gateway) {
      if (needs_tunnel(now, gateway)) transport_.send(archive, make_probe(now, gateway));
    }
  }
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

void PeerRouter::open_tunnel(MonotonicTime now, NodeId node, const Tunnel& tunnel) {
  peers_[node.index] = {now, tunnel};
  listener_.handle_connected(now, node);
}

void PeerRouter::handle_tunnel_message(MonotonicTime now, NodeId archive, const TunnelMessage& message) {
  switch (message.kind) {
    case TunnelMessageKind::kProbe:
      if (message.gateway < self_)
        return transport_.send(
            archive, encode_tunnel_message({TunnelMessageKind::kProbeReply, message.gateway, 0, message.sequence}));
      peers_[message.gateway].probe_time = now;
      return transport_.send(archive, make_probe(now, message.gateway));
    case TunnelMessageKind::kProbeReply:
      // The fastest archive node wins. A peer that was only paused has been heard directly by now.
      if (message.gateway < self_ || !needs_tunnel(now, message.gateway)) return;
      // Only a probe that was sent during the silence shows that the peer's message is overdue, and not on its way.
      if (message.sequence < to_sequence(peers_[message.gateway].last_input_time + kProbeDelay)) return;
      return open_tunnel(now, {Role::kGateway, message.gateway}, {archive, next_tunnel_id_++});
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
  if (message.sequence == 0) {
    // Only now has the peer switched too, so that it does not take the close for a crash.
    transport_.disconnect(node);
    if (is_dialer) transport_.connect(node);
  }
  listener_.handle_message(now, node, message.payload);
}

}  // namespace ridgeline
