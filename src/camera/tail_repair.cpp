#include "camera/tail_repair.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// Where a tenth of the confirmations take this long, the slowest blocks are overtaken by their successors or late.
constexpr Duration kSlowDelay = 300ms;
constexpr double kMinSlowShare = 0.1;
// The averages' time constants, in blocks.
constexpr int kSlowShareBlockCount = 32;
constexpr int kMinDelayBlockCount = 64;
constexpr int kCostBlockCount = 16;
// The packets of a block's second half are those that can still be on their way when the others have arrived.
constexpr double kRepairShare = 0.5;
// Bounds the coding time, which grows with both counts. Half of a block of 5.5 Mbit/s.
constexpr double kMaxSymbolCount = 128;
constexpr std::size_t kBurstCount = 3;
// Longer than a typical fade, and short against a link timeout.
constexpr Duration kBurstInterval = 30ms;
// Each hop adds to a route's least delay and to its cost, so their ratio tells a long route from a loaded one, on which
// more packets would only add delay. The repair ends at this cost, and starts to shrink at half of it.
constexpr double kMaxCostPerDelaySecond = 12;
// Below the cost of a saturated route.
constexpr double kMaxCost = 10;

}  // namespace

TailRepair::Schedule::Schedule(MonotonicTime start_time, std::size_t symbol_count)
    : burst_time_(start_time + kBurstInterval), symbol_count_(symbol_count), burst_count_(kBurstCount) {}

std::size_t TailRepair::Schedule::take_due_symbols(MonotonicTime now) {
  if (now < get_deadline()) return 0;
  const std::size_t due_count = (symbol_count_ + burst_count_ - 1) / burst_count_;
  symbol_count_ -= due_count;
  --burst_count_;
  burst_time_ = now + kBurstInterval;
  return due_count;
}

void TailRepair::add_confirmation_delay(Duration delay) {
  slow_share_ += ((delay > kSlowDelay ? 1 : 0) - slow_share_) / kSlowShareBlockCount;
  min_delay_ = delay < min_delay_ ? delay : min_delay_ + (delay - min_delay_) / kMinDelayBlockCount;
}

TailRepair::Schedule TailRepair::plan_repair(MonotonicTime now, std::size_t source_count, double routing_cost) {
  mean_routing_cost_ += (routing_cost - mean_routing_cost_) / kCostBlockCount;
  const double max_cost = std::min(kMaxCost, kMaxCostPerDelaySecond * to_seconds(min_delay_));
  if (slow_share_ < kMinSlowShare || mean_routing_cost_ >= max_cost) return {};
  const double spare_share = std::min(2 * (1 - mean_routing_cost_ / max_cost), 1.0);
  const double symbol_count =
      std::clamp<double>(kRepairShare * static_cast<double>(source_count), kBurstCount, kMaxSymbolCount);
  return {now, static_cast<std::size_t>(std::lround(spare_share * symbol_count))};
}

}  // namespace ridgeline
