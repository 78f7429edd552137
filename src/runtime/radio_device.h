#pragma once

#include "core/node.h"
#include "runtime/udp_transport.h"

namespace ridgeline {

// A Radio on a UdpTransport, as an event loop sees it.
class RadioDevice : public Radio {
 public:
  explicit RadioDevice(UdpTransport& transport) : transport_(transport) {}

  // Passes the frames that have arrived to `node`. Returns whether the socket had any input.
  virtual bool deliver_frames(MonotonicTime now, Node& node) = 0;
  // Hands the frames that are due to the kernel. Returns when the device next has work, or kNever.
  virtual MonotonicTime flush(MonotonicTime now) = 0;

  [[nodiscard]] UdpTransport& get_transport() const { return transport_; }

 private:
  UdpTransport& transport_;
};

}  // namespace ridgeline
