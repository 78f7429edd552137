#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "wire/radio_frame.h"

namespace ridgeline {

// How long past its due time a packet is still forwarded. An overdue block can still be in time, or be archived.
inline constexpr Duration kMaxPacketLateness = 1200ms;

// A packet that this node is responsible for, until a neighbor acks it or it is dropped. It is one allocation, whose
// first cache line has all that an ack touches.
struct Packet : boost::intrusive_ref_counter<Packet, boost::thread_unsafe_counter> {
  int transmission_count = 0;
  // An ack that arrived after the timeout made the queued retry unnecessary.
  bool is_acked = false;
  PacketHeader header;
  // For video, when the stream's next block would overtake this one. Sets queue order and retry timeouts.
  MonotonicTime due_time;
  std::uint64_t digest = 0;
  NodeId previous_hop;
  // header.sole_link_wait leaves out the time since then.
  MonotonicTime wait_start_time;
  boost::container::static_vector<std::uint8_t, kMaxFrameBytes> payload;

  void add_sole_link_wait(MonotonicTime now) {
    const Duration wait = header.sole_link_wait + (now - std::exchange(wait_start_time, now));
    header.sole_link_wait = SoleLinkWait(std::min<Duration>(wait, SoleLinkWait::max()) / SoleLinkWait{1});
  }
  [[nodiscard]] ByteView get_payload() const { return {payload.data(), payload.size()}; }
  [[nodiscard]] bool is_expired(MonotonicTime now) const { return now > due_time + kMaxPacketLateness; }
  [[nodiscard]] std::size_t get_airtime_bytes() const {
    return payload.size() + kDataFrameOverheadBytes + kFrameOverheadBytes;
  }
};

// Shared between the queue and the link on which the packet timed out.
using PacketPointer = boost::intrusive_ptr<Packet>;

inline PacketPointer make_packet(PacketHeader header, ByteView payload, MonotonicTime due_time, std::uint64_t digest,
                                 NodeId previous_hop) {
  // Without parentheses, which would zero the payload's storage.
  PacketPointer packet(new Packet);
  packet->header = std::move(header);
  packet->due_time = due_time;
  packet->digest = digest;
  packet->previous_hop = previous_hop;
  packet->payload.assign(payload.data(), payload.data() + payload.size());
  return packet;
}

}  // namespace ridgeline
