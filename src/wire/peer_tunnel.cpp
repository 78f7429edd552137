#include "wire/peer_tunnel.h"

#include "core/byte_io.h"

namespace ridgeline {
namespace {

constexpr std::uint8_t kVersion = 2;
// Above the types of the archive protocol, which shares the connection.
constexpr std::uint8_t kType = 192;
constexpr std::size_t kMaxBacklogBytes = std::size_t{64} << 20;

}  // namespace

Message encode_tunnel_message(const TunnelMessage& message) {
  Message encoded{.body = message.payload.body};
  ByteWriter writer(encoded.header);
  writer.write(kVersion);
  writer.write(kType);
  writer.write(message.kind);
  writer.write(message.gateway);
  writer.write(message.tunnel_id);
  writer.write(message.sequence);
  writer.write_bytes(message.payload.header);
  return encoded;
}

std::optional<TunnelMessage> parse_tunnel_message(const Message& message) {
  ByteReader reader(message.header);
  if (reader.read<std::uint8_t>() != kVersion || reader.read<std::uint8_t>() != kType) return std::nullopt;
  TunnelMessage parsed{reader.read_enum(TunnelMessageKind::kSlowLineReport), reader.read<GatewayId>(),
                       reader.read<std::uint64_t>(), reader.read<std::uint64_t>()};
  if (!reader.is_valid()) return std::nullopt;
  const ByteView header = reader.read_remaining();
  parsed.payload = {Bytes(header.begin(), header.end()), message.body};
  return parsed;
}

bool forward_tunnel_message(WiredNetwork& network, NodeId source, const Message& message) {
  std::optional<TunnelMessage> parsed = parse_tunnel_message(message);
  if (!parsed || source.role != Role::kGateway) return false;
  const NodeId destination{Role::kGateway, std::exchange(parsed->gateway, source.index)};
  if (network.get_backlog_bytes(destination) <= kMaxBacklogBytes) {
    network.send(destination, encode_tunnel_message(*parsed));
  }
  return true;
}

}  // namespace ridgeline
