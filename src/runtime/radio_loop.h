#pragma once

#include "runtime/process_clock.h"
#include "runtime/udp_radio_device.h"
#include "runtime/wakeup_throttle.h"

namespace ridgeline {

// Drives a node whose only input is its radio: a relay or a camera. Its CPU time follows its wake-ups, so it wakes only
// on ticks that are aligned across the host, and while frames keep arriving it does not also wait on the socket.
// journal/runtime.md has the measurements.
class RadioLoop {
 public:
  // The references must outlive the loop. Input and deadlines are handled up to `tick_interval` late, or later
  // while the host or the route is short of CPU time.
  RadioLoop(Node& node, UdpRadioDevice& device, const ProcessClock& clock, Duration tick_interval)
      : node_(node), device_(device), clock_(clock), tick_interval_(tick_interval) {}

  // Delivers input, polls the node if it has work, and sleeps until there may be more to do or a signal handler has
  // run.
  void run_once();

 private:
  Node& node_;
  UdpRadioDevice& device_;
  const ProcessClock& clock_;
  Duration tick_interval_;
  WakeupThrottle throttle_;
  MonotonicTime node_deadline_ = kDistantPast;
  MonotonicTime idle_time_ = kDistantPast;
};

}  // namespace ridgeline
