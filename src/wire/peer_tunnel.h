// Messages between two gateways that travel through an archive node; see docs/wired-protocol.md.
#pragma once

#include <optional>

#include "core/wired_network.h"

namespace ridgeline {

// The gateway with the lower ID is the *dialer*, which alone opens tunnels.
enum class TunnelMessageKind : std::uint8_t {
  // The sender finds the link silent.
  kProbe,
  // The replies of a gateway that hears the dialer, that does not, and that has just been paused.
  kProbeReply,
  kData,
  kRefusal,
  kSilenceReply,
  kPauseReply,
  // Its body is padding, whose size the reply has in `tunnel_id`.
  kRateProbe,
  kRateProbeReply,
  // To the dialer. The sender's direction is slow, and a tunnel would be faster, or would not.
  kTunnelRequest,
  kSlowLineReport,
};

struct TunnelMessage {
  TunnelMessageKind kind = TunnelMessageKind::kProbe;
  // The destination on the way to the archive node, and the source on the way from it.
  GatewayId gateway = 0;
  std::uint64_t tunnel_id = 0;
  // Each direction of a tunnel numbers its kData from 0. A probe has its sender's time here, which the reply repeats.
  std::uint64_t sequence = 0;
  Message payload;
};

Message encode_tunnel_message(const TunnelMessage& message);
// Empty if `message` is malformed, or has another version or type.
std::optional<TunnelMessage> parse_tunnel_message(const Message& message);

// The archive node's part, which keeps no state. Returns false if `message` is not a tunnel message from a gateway.
// Drops it if the destination is not connected or does not read.
bool forward_tunnel_message(WiredNetwork& network, NodeId source, const Message& message);

}  // namespace ridgeline
