// The constants of the radio model, which the capacity limit and the test bed's emulator share.
#pragma once

#include "core/units.h"

namespace ridgeline {

inline constexpr double kMaxMeanLoss = 0.95;
// Outside fades, a frame of kReferenceFrameBytes is lost with this share of the link's mean loss.
inline constexpr double kGoodStateLossFactor = 0.3;
inline constexpr double kReferenceFrameBytes = 1250;
inline constexpr int kMaxAggregateFrameCount = 32;
// With a MAC scheduler, an aggregate ends with the frame that reaches this airtime.
inline constexpr std::chrono::nanoseconds kMaxAggregateAirtime = 4ms;

}  // namespace ridgeline
