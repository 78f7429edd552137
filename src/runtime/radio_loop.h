#pragma once

#include "runtime/poll_request.h"
#include "runtime/process_clock.h"
#include "runtime/udp_radio_device.h"
#include "runtime/wakeup_policy.h"

namespace ridgeline {

// Drives a relay or a camera. Its CPU time follows its wake-ups, so its timers expire only on ticks that are aligned
// across the host, and while frames keep arriving it does not also wait on the socket. journal/runtime.md has the
// measurements.
class RadioLoop {
 public:
  // The references and the optional `poll_request` must outlive the loop. Input and deadlines are handled up to a tick
  // late, or later while the host or the route is short of CPU time.
  RadioLoop(Node& node, UdpRadioDevice& device, const ProcessClock& clock, WakeupPolicy policy,
            PollRequest* poll_request = nullptr)
      : node_(node), device_(device), clock_(clock), policy_(policy), poll_request_(poll_request) {}

  // Delivers input, polls the node if it has work, and sleeps until there may be more to do or a signal handler has
  // run.
  void run_once();

 private:
  // Both take a time on the host's steady clock.
  void sleep_until(Duration wake_time);
  void wait_for_input(Duration wake_time);
  void accept_poll_request();

  Node& node_;
  UdpRadioDevice& device_;
  const ProcessClock& clock_;
  WakeupPolicy policy_;
  PollRequest* poll_request_;
  MonotonicTime node_deadline_ = kDistantPast;
};

}  // namespace ridgeline
