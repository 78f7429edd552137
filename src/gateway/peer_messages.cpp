#include "gateway/peer_messages.h"

#include "wire/message_codec.h"

namespace ridgeline {
namespace {

// Lower types belong to the viewer protocol, which shares the connection.
constexpr MessageFormat kPeerFormat{.version = 2, .first_type = 128};
using PeerMessage = std::variant<PeerHeartbeat>;

}  // namespace

Message encode_peer_heartbeat(PeerHeartbeat heartbeat) {
  return encode_message(kPeerFormat, PeerMessage(std::move(heartbeat)));
}

std::optional<PeerHeartbeat> parse_peer_heartbeat(const Message& message) {
  std::optional<PeerMessage> parsed = parse_message<PeerMessage>(kPeerFormat, message);
  if (!parsed) return std::nullopt;
  return std::get<PeerHeartbeat>(std::move(*parsed));
}

}  // namespace ridgeline
