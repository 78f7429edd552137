#include "runtime/platform.h"

#include "runtime/udp_radio.h"

namespace ridgeline {

std::unique_ptr<RadioDevice> Platform::make_radio(UdpTransport& transport, DataRate rate) {
  return std::make_unique<UdpRadio>(transport, rate);
}

NodeContext Platform::make_context(NodeId id) {
  return {.id = id,
          .boot_id = boot_id_,
          .boot_time = get_clock().get_now(),
          .wall_clock = &get_clock(),
          .observer = &get_observer()};
}

}  // namespace ridgeline
