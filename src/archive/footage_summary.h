#pragma once

#include "archive/archive_client.h"

namespace ridgeline::archive {

// Collects the footage of a timeline in bounded memory. Beyond kMaxRangeCount ranges, it joins short ranges that are
// close together into partial ones, so a range that stays footage never contains a hole. The last range stays exact.
class FootageSummary {
 public:
  static constexpr std::size_t kMaxRangeCount = 4096;

  explicit FootageSummary(TimeRange bounds) : bounds_(bounds) {}

  // Requires sorted, disjoint `footage` inside the bounds and after that of earlier calls.
  void append_footage(const std::vector<TimeRange>& footage);
  // Consecutive ranges that cover the bounds. Gaps and partial ranges are kUnavailable unless `is_complete`.
  [[nodiscard]] std::vector<TimelineRange> list_ranges(bool is_complete) const;

 private:
  void join_short_ranges(Duration resolution);

  TimeRange bounds_;
  // kFootage or kPartial.
  std::vector<TimelineRange> ranges_;
};

}  // namespace ridgeline::archive
