#include "camera/tail_repair.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// On a shorter route, the slowest blocks are neither late nor overtaken by their successors.
constexpr Duration kMinBaseRoundTrip = 120ms;
// The packets of a block's second half are those that can still be on their way when the others have arrived.
constexpr double kRepairShare = 0.5;
// Bounds the coding time, which grows with both counts. Half of a block of 5.5 Mbit/s.
constexpr double kMaxSymbolCount = 128;
constexpr std::size_t kBurstCount = 3;
// Longer than a typical fade, and short against a link timeout.
constexpr Duration kBurstInterval = 30ms;

}  // namespace

TailRepair::TailRepair(MonotonicTime start_time, std::size_t symbol_count)
    : burst_time_(start_time + kBurstInterval), symbol_count_(symbol_count), burst_count_(kBurstCount) {}

std::size_t TailRepair::take_due_symbols(MonotonicTime now) {
  if (now < get_deadline()) return 0;
  const std::size_t due_count = (symbol_count_ + burst_count_ - 1) / burst_count_;
  symbol_count_ -= due_count;
  --burst_count_;
  burst_time_ = now + kBurstInterval;
  return due_count;
}

TailRepair plan_tail_repair(MonotonicTime now, std::size_t source_count, Duration base_round_trip, double spare_share) {
  if (base_round_trip < kMinBaseRoundTrip) return {};
  const double symbol_count =
      std::clamp<double>(kRepairShare * static_cast<double>(source_count), kBurstCount, kMaxSymbolCount);
  return {now, static_cast<std::size_t>(std::lround(spare_share * symbol_count))};
}

}  // namespace ridgeline
