#pragma once

#include <map>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// Tells an archive node how far it is behind the gateways. A ping follows the blocks on its connection, so its delay
// includes every queue on their way: in the gateway, on the link, and behind this node's thread.
class GatewayMonitor {
 public:
  // If `is_repair_idle`, a persistent delay is not this node's doing, and slowly becomes the base delay.
  void handle_ping(MonotonicTime now, NodeId gateway, const Ping& ping, bool is_repair_idle);
  void handle_block(MonotonicTime now, NodeId gateway);
  void remove_gateway(NodeId gateway) { gateways_.erase(gateway); }

  // No block that a gateway had at this time is still on its way to this node.
  [[nodiscard]] MonotonicTime get_drained_time(MonotonicTime now) const;
  // The longest queueing delay among the gateways that are sending blocks.
  [[nodiscard]] Duration get_lag(MonotonicTime now) const;

 private:
  struct Gateway {
    MonotonicTime input_time = kDistantPast;
    MonotonicTime block_time = kDistantPast;
    MonotonicTime drained_time = kDistantPast;
    std::optional<Duration> base_delay;
    Duration lag{};
  };

  std::map<NodeId, Gateway> gateways_;
};

}  // namespace ridgeline::archive
