#pragma once

#include <boost/container/devector.hpp>
#include <vector>

#include "mesh/packet.h"

namespace ridgeline {

// The packets that a neighbor has acked but may not have passed on. If it fails, they take another route.
class RetainedPackets {
 public:
  // How long the node that sent `advertisement` may hold a packet. Zero if its packets are not to be retained.
  [[nodiscard]] static Duration estimate_hold_time(const Advertisement& advertisement);

  void add(MonotonicTime now, PacketPointer packet) { entries_.push_back({std::move(packet), now}); }
  // The neighbor was alive `hold_time` after it acked these packets, so it has passed them on.
  void release(MonotonicTime now, Duration hold_time);

  [[nodiscard]] bool has_timely_packet(MonotonicTime now) const {
    return !entries_.empty() && now <= entries_.back().packet->due_time;
  }
  // Appends the packets that are not yet overdue to `unacked`, and releases the rest.
  void reclaim(MonotonicTime now, std::vector<PacketPointer>& unacked);

 private:
  struct Entry {
    PacketPointer packet;
    MonotonicTime ack_time;
  };

  // Oldest first.
  boost::container::devector<Entry> entries_;
};

}  // namespace ridgeline
