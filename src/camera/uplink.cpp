#include "camera/uplink.h"

namespace ridgeline {
namespace {

// A shorter block leaves more of the live deadline for the route, but is overtaken more often. A paced block's window
// does not depend on its duration.
constexpr Duration kMinLongRoundTrip = 120ms;
constexpr Duration kLongRouteBlockDuration = 333ms;
// A third of the usual GOP. Where delays vary by more, the live deadline leaves no room for a longer block.
constexpr Duration kMaxBlockDuration = 667ms;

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

// A block can be overtaken only if its delay exceeds its successor's duration. So blocks last as long as the slowest
// recent confirmation took, as far as that leaves them in time.
Duration Uplink::choose_block_duration(std::optional<Duration> peak_delay, Duration source_latency) const {
  if (!has_link_retries_) return kBlockDuration;
  const Duration min_duration =
      gateway_client.get_route().base_round_trip >= kMinLongRoundTrip ? kLongRouteBlockDuration : kBlockDuration;
  // In a shortage, the delay can rise by a second within one block.
  if (!peak_delay || allocation.get().main_share < 1) return min_duration;
  return std::max(min_duration, std::min(std::clamp(*peak_delay, kBlockDuration, kMaxBlockDuration),
                                         kMaxReleaseAge - source_latency - *peak_delay));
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
