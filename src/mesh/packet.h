#pragma once

#include <memory>

#include "wire/radio_frame.h"

namespace ridgeline {

// How long past its due time a packet is still forwarded. An overdue block can still be in time, or be archived.
inline constexpr Duration kMaxPacketLateness = 1200ms;

// A packet that this node is responsible for, until a neighbor acks it or it is dropped.
struct Packet {
  PacketHeader header;
  Bytes payload;
  // For video, when the stream's next block would overtake this one. Sets queue order and retry timeouts.
  MonotonicTime due_time;
  std::uint64_t digest = 0;
  NodeId previous_hop;
  int transmission_count = 0;
  // An ack that arrived after the timeout made the queued retry unnecessary.
  bool is_acked = false;

  [[nodiscard]] bool is_expired(MonotonicTime now) const { return now > due_time + kMaxPacketLateness; }
  [[nodiscard]] std::size_t get_airtime_bytes() const {
    return payload.size() + kDataFrameOverheadBytes + kFrameOverheadBytes;
  }
};

// Shared between the queue and the link on which the packet timed out.
using PacketPointer = std::shared_ptr<Packet>;

}  // namespace ridgeline
