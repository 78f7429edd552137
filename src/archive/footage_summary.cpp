#include "archive/footage_summary.h"

namespace ridgeline::archive {

void FootageSummary::append_footage(const std::vector<TimeRange>& footage) {
  for (const auto& [begin, end] : footage) {
    if (!ranges_.empty() && begin - ranges_.back().end_utc < kMinHoleDuration) {
      ranges_.back().end_utc = end;
    } else {
      ranges_.push_back({begin, end, FootageState::kFootage});
    }
  }
  // The finest resolution that fits keeps the most detail.
  for (Duration resolution = 2 * kMinHoleDuration; ranges_.size() > kMaxRangeCount; resolution *= 2) {
    join_short_ranges(resolution);
  }
}

void FootageSummary::join_short_ranges(Duration resolution) {
  const auto is_joinable = [&](const TimelineRange& range) {
    return range.state == FootageState::kPartial || range.end_utc - range.start_utc < resolution;
  };
  std::vector<TimelineRange> joined;
  for (const TimelineRange& range : ranges_) {
    if (!joined.empty() && &range != &ranges_.back() && is_joinable(joined.back()) && is_joinable(range) &&
        range.start_utc - joined.back().end_utc < resolution) {
      joined.back() = {joined.back().start_utc, range.end_utc, FootageState::kPartial};
    } else {
      joined.push_back(range);
    }
  }
  ranges_ = std::move(joined);
}

std::vector<TimelineRange> FootageSummary::list_ranges(bool is_complete) const {
  const FootageState gap_state = is_complete ? FootageState::kNoFootage : FootageState::kUnavailable;
  std::vector<TimelineRange> ranges;
  UtcTime position = bounds_.begin;
  for (const TimelineRange& range : ranges_) {
    if (!is_complete && range.state == FootageState::kPartial) continue;
    if (position < range.start_utc) ranges.push_back({position, range.start_utc, gap_state});
    ranges.push_back(range);
    position = range.end_utc;
  }
  if (position < bounds_.end) ranges.push_back({position, bounds_.end, gap_state});
  return ranges;
}

}  // namespace ridgeline::archive
