#pragma once

#include <memory>

#include "media/synthetic_camera.h"
#include "runtime/process_clock.h"
#include "runtime/udp_radio_device.h"

namespace ridgeline {

// The parts of a node's process that the test bed replaces. This base class is what a deployed node uses.
class Platform {
 public:
  virtual ~Platform() = default;

  [[nodiscard]] BootId get_boot_id() const { return boot_id_; }
  [[nodiscard]] virtual const ProcessClock& get_clock() const { return clock_; }
  virtual Observer& get_observer() { return observer_; }
  virtual std::unique_ptr<UdpRadioDevice> make_radio_device(UdpTransport& transport);
  // Return what the node and the event loop use in place of the argument, which must outlive that use.
  virtual WiredNetwork& wrap_network(WiredNetwork& network) { return network; }
  virtual Node& wrap_node(Node& node) { return node; }
  // For a synthetic video source.
  virtual SourceConditions get_source_conditions() { return {}; }

  // Without a radio, a network or a file system.
  NodeContext make_context(NodeId id);

 private:
  BootId boot_id_ = draw_boot_id();
  ProcessClock clock_;
  Observer observer_;
};

}  // namespace ridgeline
