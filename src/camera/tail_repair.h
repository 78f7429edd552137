#pragma once

#include "wire/radio_frame.h"

namespace ridgeline {

// A block waits for its slowest packet. On a route with long links each loss costs a packet a whole link timeout, and
// a repair on request takes longer than the block's deadline. So where such a route has airtime to spare, repair
// symbols follow each block at once, and replace the packets that are still being retried. They leave in a few bursts,
// so that they meet different fades.
class TailRepair {
 public:
  TailRepair() = default;
  TailRepair(MonotonicTime start_time, std::size_t symbol_count);

  std::size_t take_due_symbols(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_deadline() const { return symbol_count_ > 0 ? burst_time_ : kNever; }

 private:
  MonotonicTime burst_time_ = kNever;
  // Those that remain.
  std::size_t symbol_count_ = 0;
  std::size_t burst_count_ = 0;
};

// For a block whose last source symbol has just left. Load can only lower the result: the route's base round trip has
// no waits in queues or for the CPU, `spare_share` falls with both, and its surcharge rises with the radios'
// utilization.
TailRepair plan_tail_repair(MonotonicTime now, std::size_t tail_count, const RouteAdvertisement& route,
                            double spare_share);

}  // namespace ridgeline
