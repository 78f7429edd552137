#pragma once

#include "core/node.h"
#include "runtime/udp_transport.h"

namespace ridgeline {

// A Radio on a UdpTransport, as an event loop sees it.
class RadioDevice : public Radio {
 public:
  explicit RadioDevice(UdpTransport& transport) : transport_(transport) {}

  struct Input {
    bool has_read_socket = false;
    bool has_delivered_frame = false;
  };

  // Reads the socket, and passes the frames that have arrived to `node`.
  virtual Input deliver_frames(MonotonicTime now, Node& node) = 0;
  // The least time between a datagram's reaching the socket and its frame's arrival.
  [[nodiscard]] virtual Duration get_lookahead() const { return Duration::zero(); }
  // Hands the frames that are due to the kernel. Returns when the device next has work, or kNever.
  virtual MonotonicTime flush(MonotonicTime now) = 0;

  // As Node::list_working_set().
  virtual void list_working_set(WorkingSet& set) const { transport_.list_working_set(set); }

  [[nodiscard]] UdpTransport& get_transport() const { return transport_; }

 private:
  UdpTransport& transport_;
};

}  // namespace ridgeline
