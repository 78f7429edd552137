#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <deque>

#include "core/prefetch.h"
#include "mesh/packet.h"

namespace ridgeline {

// Packets waiting for the transmitter, earliest due first, with one subqueue per gateway so that a blocked route does
// not delay the others. A source that exceeds its share of the transmitter is ranked later, and is dropped first.
class PacketQueue {
 public:
  // Holds a 2 MB frame at the camera, or about 0.8 s at 60 Mbit/s.
  static constexpr std::size_t kCapacity = 4096;

  // Returns false if the queue was full, in which case the lowest-ranked packet has been dropped.
  bool push(MonotonicTime now, PacketPointer packet, DataRate radio_rate);

  // The gateways that have packets, ordered by the rank of their first packet.
  [[nodiscard]] boost::container::small_vector<GatewayId, 4> list_gateways() const;
  // Null if `gateway` has no packet.
  [[nodiscard]] Packet* peek(GatewayId gateway) const;
  PacketPointer pop(GatewayId gateway);
  // The video or backfill packet with the lowest bid, essential ones aside, or null. Takes linear time.
  [[nodiscard]] const Packet* find_lowest_bid() const;
  // `packet` must be queued.
  PacketPointer remove(const Packet& packet);

  [[nodiscard]] bool empty() const { return packet_count_ == 0; }
  [[nodiscard]] std::size_t get_airtime_bytes() const { return airtime_bytes_; }

  void list_working_set(WorkingSet& set) const;

 private:
  struct Entry {
    MonotonicTime rank;
    PacketPointer packet;
  };
  // Sorted by rank, and then by arrival. Most packets join at or near one end. Boost 1.81's devector would abort on
  // some insertions before its only element.
  using Subqueue = std::deque<Entry>;

  [[nodiscard]] Duration get_advantage(Priority priority, DataRate radio_rate) const;
  MonotonicTime compute_rank(MonotonicTime now, const Packet& packet, DataRate radio_rate);
  PacketPointer extract(Subqueue& subqueue, const Subqueue::iterator& position);

  boost::container::flat_map<GatewayId, Subqueue> subqueues_;
  // Per source, hashed: when it would finish sending at its share of the transmitter.
  std::array<MonotonicTime, 64> virtual_clocks_{};
  std::size_t packet_count_ = 0;
  std::size_t airtime_bytes_ = 0;
};

}  // namespace ridgeline
