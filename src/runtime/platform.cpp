#include "runtime/platform.h"

namespace ridgeline {

std::unique_ptr<UdpRadioDevice> Platform::make_radio_device(UdpTransport& transport) {
  transport.bypass_routes();
  return std::make_unique<UdpRadioDevice>(transport);
}

NodeContext Platform::make_context(NodeId id) {
  return {.id = id,
          .boot_id = boot_id_,
          .boot_time = get_clock().get_now(),
          .wall_clock = &get_clock(),
          .observer = &get_observer()};
}

}  // namespace ridgeline
