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

// The parts of `ranges` outside `removed`. Both must be sorted and disjoint.
inline std::vector<TimeRange> subtract_time_ranges(const std::vector<TimeRange>& ranges,
                                                   const std::vector<TimeRange>& removed) {
  std::vector<TimeRange> parts;
  for (TimeRange range : ranges) {
    auto other = std::ranges::upper_bound(removed, range.begin, {}, &TimeRange::end);
    for (; other != removed.end() && other->begin < range.end; ++other) {
      if (range.begin < other->begin) parts.push_back({range.begin, other->begin});
      range.begin = other->end;
    }
    if (range.begin < range.end) parts.push_back(range);
  }
  return parts;
}

// The capture times that a time-lapse skips. Earlier ones are not among them: the clock has then stepped back.
inline TimeRange get_skipped_times(std::optional<UtcTime> previous_keyframe_utc, Duration spacing) {
  if (!previous_keyframe_utc) return kNoTimes;
  return {*previous_keyframe_utc, *previous_keyframe_utc + spacing};
}

}  // namespace ridgeline::archive
