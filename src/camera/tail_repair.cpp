#include "camera/tail_repair.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// On a shorter route, the slowest blocks are neither late nor overtaken by their successors.
constexpr Duration kMinBaseRoundTrip = 120ms;
// Of the block's tail, whose packets can still be on their way when the others have arrived.
constexpr double kRepairShare = 0.8;
// The count falls to 0 between these ratios of a route's congestion surcharge to its distance. Half-duplex radios are
// then about 60% busy, and further symbols would delay the others by more than they save.
constexpr double kMinBusySurchargeRatio = 0.5;
constexpr double kMaxBusySurchargeRatio = 1;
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

TailRepair plan_tail_repair(MonotonicTime now, std::size_t tail_count, const RouteAdvertisement& route,
                            double spare_share) {
  if (route.base_round_trip < kMinBaseRoundTrip) return {};
  const double surcharge_ratio = route.congestion_surcharge_m / std::max<double>(1, route.distance_m);
  const double idle_share =
      (kMaxBusySurchargeRatio - surcharge_ratio) / (kMaxBusySurchargeRatio - kMinBusySurchargeRatio);
  const double symbol_count =
      std::clamp<double>(kRepairShare * static_cast<double>(tail_count), kBurstCount, kMaxSymbolCount);
  return {now, static_cast<std::size_t>(std::lround(std::clamp(idle_share, 0.0, spare_share) * symbol_count))};
}

}  // namespace ridgeline
