#include "camera/link_retry_planner.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// Loss becomes persistent after 2.4 s in which every block has some, and stops being so at a lower share.
constexpr double kLossyShareTimeConstantSeconds = 5;
constexpr double kEnterLossyShare = 0.38;
constexpr double kLeaveLossyShare = 0.2;
// As the price goes from kIdlePrice to kLoadedPrice, blocks grow to kLoadedBlockDuration.
constexpr double kIdlePrice = 7;
constexpr double kLoadedPrice = 9;
constexpr double kMaxHeldPrice = 12;
// Keeps blocks at their longest for 2 s, a typical GOP, after a warning.
constexpr double kLateVideoPrice = 10;
// Shortens each block by under a tenth of the one before.
constexpr double kPriceDecayPerSecond = 0.5;
constexpr Duration kLoadedBlockDuration = 400ms;
// A keyframe block has three times the symbols that can be delayed, and its loss costs the whole GOP.
constexpr double kKeyframeSendRatio = 1.025;
// Blocks last this many times the longest recent wait on sole links, since a longer one follows sooner or later.
constexpr double kDurationPerWait = 1.4;
// That minimum duration falls by 1 ms per this many ms of video: over minutes, because long fades are rare.
constexpr int kInverseDurationDecay = 1500;

}  // namespace

void LinkRetryPlanner::record_block(bool has_loss, Duration duration) {
  lossy_share_ =
      std::lerp(has_loss ? 1.0 : 0.0, lossy_share_, std::exp(-to_seconds(duration) / kLossyShareTimeConstantSeconds));
  is_loss_persistent_ = lossy_share_ > (is_loss_persistent_ ? kLeaveLossyShare : kEnterLossyShare);
}

void LinkRetryPlanner::record_sole_link_wait(Duration wait, Duration duration) {
  const Duration required_duration = std::min(kLoadedBlockDuration, from_seconds(kDurationPerWait * to_seconds(wait)));
  min_duration_ = std::max(required_duration, min_duration_ - duration / kInverseDurationDecay);
}

double LinkRetryPlanner::hold_price(double held_price, double price, Duration elapsed) {
  return std::max(std::min(price, kMaxHeldPrice), held_price - kPriceDecayPerSecond * to_seconds(elapsed));
}

double LinkRetryPlanner::raise_price_for_late_video(double held_price) { return std::max(held_price, kLateVideoPrice); }

CodingPlan LinkRetryPlanner::make_plan(const Switches& switches, double price) const {
  const double load = std::clamp((price - kIdlePrice) / (kLoadedPrice - kIdlePrice), 0.0, 1.0);
  const Duration idle_duration = switches.idle_block_duration;
  const Duration duration = idle_duration + from_seconds(load * to_seconds(kLoadedBlockDuration - idle_duration));
  // One repair symbol lets a block decode without its slowest symbol. More are worth only spare airtime.
  const bool has_spare_repair = switches.has_spare_repair && load < 0.5;
  return {.block_duration = std::max(duration, min_duration_),
          .keyframe_send_ratio = has_spare_repair ? kKeyframeSendRatio : 1,
          .extra_symbol_count = 1};
}

}  // namespace ridgeline
