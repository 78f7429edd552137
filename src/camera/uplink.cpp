#include "camera/uplink.h"

namespace ridgeline {
namespace {

// A shorter block leaves more of the live deadline for the route, but is overtaken more often. A paced block's window
// does not depend on its duration.
constexpr Duration kMinLongRoundTrip = 120ms;
constexpr Duration kLongRouteBlockDuration = 333ms;

}  // namespace

Uplink::Uplink(const NodeContext& context, const MeshConfig& config, const Key& camera_key,
               MeshNode::PacketHandler packet_handler)
    : mesh(context, config, std::move(packet_handler)),
      gateway_client(context, camera_key, config.protocol, mesh),
      redundancy(config.protocol),
      allocation(parse_switches(config.protocol).allocation == Switches::Allocation::kGateway),
      scheduler(config.protocol, mix_seed(static_cast<std::uint64_t>(context.boot_id), 2)),
      has_link_retries_(config.protocol.link_retry_limit < 0),
      self_(context.id),
      boot_id_(context.boot_id),
      camera_key_(camera_key) {}

Duration Uplink::get_block_duration() const {
  return has_link_retries_ && gateway_client.get_route().base_round_trip >= kMinLongRoundTrip ? kLongRouteBlockDuration
                                                                                              : kBlockDuration;
}

BlockSealer Uplink::make_sealer(const BlockHeader& header, std::uint8_t attempt, std::size_t expected_media_size) {
  return {camera_key_, {boot_id_, seal_counter_++}, header, attempt, expected_media_size};
}

OutgoingBlock::SymbolSink Uplink::make_sink(MonotonicTime now, GatewayId gateway, const PacketClass& packet_class,
                                            std::uint64_t& sent_bytes) {
  return [this, now, gateway, packet_class, &sent_bytes](const Symbol& symbol) {
    const Bytes payload = encode_symbol(symbol);
    sent_bytes += payload.size() - kSymbolHeaderBytes;
    mesh.send_packet(now,
                     {.kind = packet_class.kind,
                      .priority = packet_class.priority,
                      .bid = packet_class.bid,
                      .gateway = gateway,
                      .endpoint = self_},
                     payload);
  };
}

}  // namespace ridgeline
