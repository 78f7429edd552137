// The constants of the radio model, which the capacity limit and the test bed's emulator share.
#pragma once

#include <cmath>
#include <numbers>

#include "core/units.h"

namespace ridgeline {

inline constexpr double kMaxMeanLoss = 0.95;
// Outside fades, a frame of kReferenceFrameBytes is lost with this share of the link's mean loss.
inline constexpr double kGoodStateLossFactor = 0.3;
inline constexpr double kReferenceFrameBytes = 1250;
inline constexpr int kMaxAggregateFrameCount = 32;
// With a MAC scheduler, an aggregate ends with the frame that reaches this airtime.
inline constexpr std::chrono::nanoseconds kMaxAggregateAirtime = 4ms;

// The radio at `from` that reaches `to`. The sectors are equal, and count anticlockwise from the west.
inline std::uint32_t select_sector(Position from, Position to, std::uint32_t sector_count) {
  const double angle = std::atan2(to.y_m - from.y_m, to.x_m - from.x_m);
  return static_cast<std::uint32_t>((angle / (2 * std::numbers::pi) + 0.5) * sector_count) % sector_count;
}

}  // namespace ridgeline
