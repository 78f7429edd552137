#pragma once

#include <algorithm>
#include <vector>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// Clips `ranges` to `bounds`, sorts them, and joins those that are less than `resolution` apart.
inline std::vector<TimeRange> merge_time_ranges(std::vector<TimeRange> ranges, TimeRange bounds, Duration resolution) {
  std::ranges::sort(ranges, {}, &TimeRange::begin);
  std::vector<TimeRange> merged;
  for (const TimeRange& range : ranges) {
    if (!range.overlaps(bounds)) continue;
    const TimeRange clipped{std::max(range.begin, bounds.begin), std::min(range.end, bounds.end)};
    if (!merged.empty() && clipped.begin - merged.back().end < resolution) {
      merged.back().end = std::max(merged.back().end, clipped.end);
    } else {
      merged.push_back(clipped);
    }
  }
  return merged;
}

// The capture times that a time-lapse skips. Earlier ones are not among them: the clock has then stepped back.
inline TimeRange get_skipped_times(std::optional<UtcTime> previous_keyframe_utc, Duration spacing) {
  if (!previous_keyframe_utc) return kNoTimes;
  return {*previous_keyframe_utc, *previous_keyframe_utc + spacing};
}

}  // namespace ridgeline::archive
