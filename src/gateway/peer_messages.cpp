#include "gateway/peer_messages.h"

#include "wire/message_codec.h"

namespace ridgeline {

template <>
inline constexpr SaveState kLastEnumValue<SaveState> = SaveState::kTooSlow;
template <>
inline constexpr ChainState kLastEnumValue<ChainState> = ChainState::kWaiting;

namespace {

// Lower types belong to the viewer protocol, which shares the connection.
constexpr MessageFormat kPeerFormat{.version = 3, .first_type = 128};

}  // namespace

void DirectoryUpdate::append_reports(const DirectoryUpdate& other) {
  cameras.insert(cameras.end(), other.cameras.begin(), other.cameras.end());
  pins.insert(pins.end(), other.pins.begin(), other.pins.end());
  relays.insert(relays.end(), other.relays.begin(), other.relays.end());
}

Message encode_peer_message(const PeerMessage& message) { return encode_message(kPeerFormat, message); }

std::optional<PeerMessage> parse_peer_message(const Message& message) {
  return parse_message<PeerMessage>(kPeerFormat, message);
}

}  // namespace ridgeline
