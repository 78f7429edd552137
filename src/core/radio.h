#pragma once

#include "core/bytes.h"
#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

inline constexpr std::size_t kMaxFrameBytes = 1400;
// Airtime that every frame costs on top of its size.
inline constexpr std::size_t kFrameOverheadBytes = 28;

// Numbers one node's transmitters from 0.
using RadioIndex = std::uint8_t;

// A node's transmitters. Each has a FIFO queue, whose rate, backlog and drops are unknown to the node. Frames may be
// lost, duplicated or corrupted. `frame` is copied during the call.
class Radio {
 public:
  virtual ~Radio() = default;

  virtual void send(MonotonicTime now, NodeId neighbor, ByteView frame) = 0;
  virtual void broadcast(MonotonicTime now, ByteView frame) = 0;
  // The transmitter that reaches `neighbor`. Links with the same index share its airtime.
  [[nodiscard]] virtual RadioIndex get_radio_index(NodeId /*neighbor*/) const { return 0; }
  // Whether `neighbor` acks this node's frames, which proves that its hardware address is right. Initially false.
  virtual void set_link_state(NodeId /*neighbor*/, bool /*is_up*/) {}
};

}  // namespace ridgeline
