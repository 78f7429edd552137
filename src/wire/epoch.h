#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline {

// Precedes every release, so an earlier wall clock is wrong.
inline constexpr std::chrono::sys_days kEpochOrigin{std::chrono::January / 1 / 2026};
// In 2094. Bounds an epoch from a source that may be wrong, so that the higher ones remain.
inline constexpr std::uint32_t kMaxSuggestedEpoch = 0x80000000;

// Epochs start from the time, so that they still increase when every node that knew the last one is down.
inline std::uint32_t convert_to_epoch(UtcTime utc) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>((utc - kEpochOrigin) / 1s, 1, 0xF0000000));
}

// Whether to accept `epoch` from a source that may be wrong. If it is over 30 days ahead of a possible `gateway_utc`,
// the source is taken for the wrong one of the two.
inline bool is_epoch_plausible(std::uint32_t epoch, UtcTime gateway_utc) {
  return epoch < (gateway_utc < kEpochOrigin ? kMaxSuggestedEpoch : convert_to_epoch(gateway_utc + 30 * 24h));
}

}  // namespace ridgeline
