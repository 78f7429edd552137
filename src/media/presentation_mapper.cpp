#include "media/presentation_mapper.h"

#include <algorithm>
#include <cmath>

#include "media/source_timeline.h"

namespace ridgeline {
namespace {

// A step may shrink by this factor, which leaves room for the frames that are displayed inside it.
constexpr std::int64_t kMaxCompression = 16;

}  // namespace

std::int64_t PresentationMapper::map_ticks(std::int64_t source_ticks, std::int64_t preferred_ticks,
                                           std::int64_t decode_ticks) {
  std::int64_t ticks = preferred_ticks;
  const auto next = output_ticks_.upper_bound(source_ticks);
  if (next == output_ticks_.end()) {
    const std::int64_t step_ticks = output_ticks_.empty() ? 0 : source_ticks - output_ticks_.rbegin()->first;
    ticks = std::max(ticks, max_output_ticks_ + 1 + step_ticks / kMaxCompression);
  } else if (next == output_ticks_.begin()) {
    ticks = std::min(ticks, next->second - 1);
  } else {
    const auto previous = std::prev(next);
    const double position =
        static_cast<double>(source_ticks - previous->first) / static_cast<double>(next->first - previous->first);
    ticks = previous->second + std::llround(position * static_cast<double>(next->second - previous->second));
  }
  ticks = std::max(ticks, decode_ticks);
  if (output_ticks_.size() > 2 * kMaxReorderDepth) output_ticks_.erase(output_ticks_.begin());
  output_ticks_[source_ticks] = ticks;
  max_output_ticks_ = std::max(max_output_ticks_, ticks);
  return ticks;
}

}  // namespace ridgeline
