#include "camera/link_retry_planner.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// Loss becomes persistent after 2.4 s in which every block has some, and stops being so at a lower share.
constexpr double kLossyShareTimeConstantSeconds = 5;
constexpr double kEnterLossyShare = 0.38;
constexpr double kLeaveLossyShare = 0.2;
// As the price goes from kIdlePrice to kLoadedPrice, blocks grow to kLoadedBlockDuration and spare repair ends.
constexpr double kIdlePrice = 4;
constexpr double kLoadedPrice = 8;
constexpr double kPriceDecayPerSecond = 1;
constexpr Duration kLoadedBlockDuration = 400ms;
// Lets a block decode without its slowest symbol.
constexpr int kExtraSymbolCount = 1;
// Covers most of the symbols that a relay holds when it fails (journal/mesh.md).
constexpr double kSpareRepairRatio = 0.07;

}  // namespace

void LinkRetryPlanner::record_block(bool has_loss, Duration duration) {
  lossy_share_ =
      std::lerp(has_loss ? 1.0 : 0.0, lossy_share_, std::exp(-to_seconds(duration) / kLossyShareTimeConstantSeconds));
  is_loss_persistent_ = lossy_share_ > (is_loss_persistent_ ? kLeaveLossyShare : kEnterLossyShare);
}

double LinkRetryPlanner::hold_price(double held_price, double price, Duration elapsed) {
  return std::max(std::min(price, kLoadedPrice), held_price - kPriceDecayPerSecond * to_seconds(elapsed));
}

CodingPlan LinkRetryPlanner::make_plan(const Switches& switches, double price, double dependent_share) {
  const double load = std::clamp((price - kIdlePrice) / (kLoadedPrice - kIdlePrice), 0.0, 1.0);
  const double send_ratio = 1 + (switches.has_spare_repair ? kSpareRepairRatio * dependent_share * (1 - load) : 0);
  const Duration idle_duration = switches.idle_block_duration;
  return {.block_duration = idle_duration + from_seconds(load * to_seconds(kLoadedBlockDuration - idle_duration)),
          .send_ratio = send_ratio,
          .keyframe_send_ratio = send_ratio,
          .extra_symbol_count = kExtraSymbolCount};
}

}  // namespace ridgeline
