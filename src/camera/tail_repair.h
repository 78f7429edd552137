#pragma once

#include "core/units.h"

namespace ridgeline {

// A block waits for its slowest packet. On a route with long links each loss costs a packet a whole link timeout, and
// a repair on request takes longer than the block's deadline. So where such a route has airtime to spare, repair
// symbols follow each block at once, and replace the packets that are still being retried.
class TailRepair {
 public:
  // When one block's repair symbols leave: in a few bursts, so that they meet different fades.
  class Schedule {
   public:
    Schedule() = default;
    Schedule(MonotonicTime start_time, std::size_t symbol_count);

    std::size_t take_due_symbols(MonotonicTime now);
    [[nodiscard]] MonotonicTime get_deadline() const { return symbol_count_ > 0 ? burst_time_ : kNever; }

   private:
    MonotonicTime burst_time_ = kNever;
    // Those that remain.
    std::size_t symbol_count_ = 0;
    std::size_t burst_count_ = 0;
  };

  // `delay` is from a block's last source symbol to its confirmation.
  void add_confirmation_delay(Duration delay);
  // Call once for each block, when its last source symbol has left. `routing_cost` is that of its route.
  Schedule plan_repair(MonotonicTime now, std::size_t source_count, double routing_cost);

 private:
  // Of the recent confirmations.
  double slow_share_ = 0;
  Duration min_delay_ = Duration::max();
  double mean_routing_cost_ = 0;
};

}  // namespace ridgeline
