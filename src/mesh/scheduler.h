#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "mesh/packet.h"
#include "mesh/standing_queue.h"

namespace ridgeline {

// The packets that wait for the radio on their way to a gateway. Each gateway has queues of its own, because the next
// hops toward one can be blocked while those toward another are not. Classes leave in strict order, and each class
// oldest first, where a packet counts as older by its bid. So an excess of load falls on the lowest bids, which expire.
// Without such an excess, the bids of main video count little.
class Scheduler {
 public:
  // About a second of a fast radio.
  static constexpr std::size_t kCapacity = 8192;

  Scheduler();

  // A full scheduler drops the packets that would leave last.
  void push(MonotonicTime now, PacketPointer packet);
  // If `keeps_late_video`, a block that is too late to be shown may still be decoded and saved.
  void drop_expired_packets(MonotonicTime now, bool keeps_late_video = false);

  [[nodiscard]] bool empty() const { return packet_count_ == 0; }
  // The gateways that have packets, in the order of their first packets.
  [[nodiscard]] boost::container::small_vector<GatewayId, 4> list_gateways() const;
  // Null if `gateway` has no packet.
  [[nodiscard]] Packet* peek(GatewayId gateway) const;
  // Requires peek(gateway).
  PacketPointer pop(GatewayId gateway);

  // Call after each batch of pop() calls.
  void record_batch(MonotonicTime now, double radio_bytes_per_second);
  // The time that the queued packets need, at the rate at which packets have been leaving, as in PIE (RFC 8033). That
  // rate reflects retries, full windows and a slow processor too. Backfill delays nothing else, and does not count.
  [[nodiscard]] Duration get_delay() const;
  // The standing queues, from which cameras derive their rates.
  [[nodiscard]] ShortageLevels get_shortage() const;

  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }
  [[nodiscard]] std::uint64_t get_expired_count() const { return expired_count_; }
  [[nodiscard]] MonotonicTime get_drop_time() const { return drop_time_; }

 private:
  struct Entry {
    // The origin time, less the bid, plus the offset of the class.
    MonotonicTime rank;
    // Keeps the order of packets of equal rank.
    std::uint64_t arrival_index = 0;
    PacketPointer packet;
    MonotonicTime push_time;
  };
  struct Destination {
    GatewayId gateway = 0;
    // A min-heap.
    std::vector<Entry> heap;
  };

  PacketPointer pop_first(Destination& destination);
  // Returns how many packets it dropped.
  template <typename Predicate>
  std::size_t drop_packets(MonotonicTime now, const Predicate& should_drop);
  void drop_last_packets(MonotonicTime now);
  void update_ranks(MonotonicTime now);

  std::vector<Destination> destinations_;
  double bid_weight_;
  std::size_t packet_count_ = 0;
  std::size_t airtime_bytes_ = 0;
  std::size_t backfill_count_ = 0;
  // When the backfill packet that left last was queued, or else the first one. No other has waited much longer.
  MonotonicTime backfill_push_time_;
  StandingQueue live_queue_;
  StandingQueue backfill_queue_;
  // Of first transmissions, in the current batch.
  std::size_t served_bytes_ = 0;
  MonotonicTime batch_time_ = kDistantPast;
  bool was_backlogged_ = false;
  double bytes_per_second_ = 1e9;
  std::uint64_t arrival_count_ = 0;
  std::uint64_t dropped_count_ = 0;
  std::uint64_t expired_count_ = 0;
  MonotonicTime expiry_time_ = kDistantPast;
  MonotonicTime drop_time_ = kDistantPast;
};

}  // namespace ridgeline
