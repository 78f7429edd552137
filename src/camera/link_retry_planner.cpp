#include "camera/link_retry_planner.h"

#include <algorithm>
#include <bit>

namespace ridgeline {
namespace {

constexpr int kMinLossyBlocksOf32 = 12;
// Blocks grow from 200 to 400 ms as the price goes from kLoadedPrice to twice that.
constexpr Duration kBaseBlockDuration = 200ms;
constexpr double kLoadedPrice = 4;
constexpr double kBlockSecondsPerPrice = 0.05;
// Lets a block decode without its slowest symbol. A second one costs more in congestion than it saves.
constexpr int kExtraSymbolCount = 1;

}  // namespace

void LinkRetryPlanner::record_loss(double loss) { lossy_history_ = lossy_history_ << 1 | (loss > 0 ? 1 : 0); }

bool LinkRetryPlanner::is_loss_persistent() const { return std::popcount(lossy_history_) >= kMinLossyBlocksOf32; }

CodingPlan LinkRetryPlanner::make_plan(double price) {
  const double added_s = kBlockSecondsPerPrice * std::clamp(price - kLoadedPrice, 0.0, kLoadedPrice);
  return {.block_duration = kBaseBlockDuration + from_seconds(added_s), .extra_symbol_count = kExtraSymbolCount};
}

}  // namespace ridgeline
