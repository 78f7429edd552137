#pragma once

#include "core/units.h"

namespace ridgeline {

// What the kernel has done with the bytes written to a TCP socket.
struct TcpProgress {
  std::uint64_t acknowledged_bytes = 0;
  // The peer's host has acknowledged all of them.
  bool is_acknowledged = false;
  // The connection has been reset or closed, so no more will be.
  bool is_closed = true;
  // Since the last transmission, if none is left unsent.
  Duration idle_duration{};
};

// Returns the defaults if `descriptor` is not open.
TcpProgress read_tcp_progress(int descriptor);

}  // namespace ridgeline
