#pragma once

#include "camera/gateway_client.h"
#include "camera/outgoing_block.h"
#include "camera/redundancy_controller.h"
#include "camera/send_scheduler.h"

namespace ridgeline {

// What a camera's live streams and its backfill share in order to send blocks.
class Uplink {
 public:
  Uplink(const NodeContext& context, const MeshConfig& config, const Key& camera_key,
         MeshNode::PacketHandler packet_handler);

  // `peak_delay` is that of the stream's confirmations, and `source_latency` the age of its frames at the camera.
  // Without the former, the result depends only on the route's length.
  [[nodiscard]] Duration choose_block_duration(std::optional<Duration> peak_delay = {},
                                               Duration source_latency = {}) const;
  // The only source of block nonces in a boot, so none repeats.
  BlockSealer make_sealer(const BlockHeader& header, std::uint8_t attempt, std::size_t expected_media_size);
  // The result adds the size of the symbols that it sends to `sent_bytes`.
  OutgoingBlock::SymbolSink make_sink(MonotonicTime now, GatewayId gateway, const PacketClass& packet_class,
                                      std::uint64_t& sent_bytes);

  MeshNode mesh;
  GatewayClient gateway_client;
  RedundancyController redundancy;
  CameraAllocation allocation;
  SendScheduler scheduler;

 private:
  bool has_link_retries_;
  NodeId self_;
  BootId boot_id_;
  Key camera_key_;
  std::uint64_t seal_counter_ = 0;
};

}  // namespace ridgeline
