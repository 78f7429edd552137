#pragma once

#include "core/units.h"

namespace ridgeline {

// What the kernel has done with the bytes of a TCP socket.
struct TcpProgress {
  std::uint64_t acknowledged_bytes = 0;
  // Including those. It is too high if an acknowledgement has arrived during the reading.
  std::uint64_t written_bytes = 0;
  // Each has been transmitted at least once.
  bool is_sent = false;
  // The peer's host has acknowledged all of them.
  bool is_acknowledged = false;
  // The connection has been reset or closed, so no more will be.
  bool is_closed = true;
  // Since the last byte from the peer arrived, read or not.
  Duration input_age{};
  Duration min_round_trip_time{};
};

// Returns the defaults if `descriptor` is not open.
TcpProgress read_tcp_progress(int descriptor);

}  // namespace ridgeline
