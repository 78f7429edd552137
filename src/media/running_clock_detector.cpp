#include "media/running_clock_detector.h"

#include <algorithm>
#include <cstdlib>
#include <span>

namespace ridgeline {
namespace {

constexpr std::int64_t kMaxRoundingTicks = 2;
// A probe may be derived from any of this many frames, because of reordering or a frame in transit.
constexpr std::size_t kMaxOriginFrameCount = 6;

}  // namespace

bool RunningClockDetector::is_running() const {
  for (std::size_t index = 1; index < probes_.size(); ++index) {
    const Probe& first = probes_[index - 1];
    const Probe& second = probes_[index];
    if (lies_between_frames(first) && lies_between_frames(second) && !have_common_offset(first, second)) return true;
  }
  return false;
}

bool RunningClockDetector::lies_between_frames(const Probe& probe) const {
  const auto is_before = [&](std::int64_t ticks) { return ticks < probe.ticks; };
  const auto is_equal = [&](std::int64_t ticks) { return std::abs(ticks - probe.ticks) <= kMaxRoundingTicks; };
  return std::ranges::any_of(frame_ticks_, is_before) && !std::ranges::all_of(frame_ticks_, is_before) &&
         std::ranges::none_of(frame_ticks_, is_equal);
}

bool RunningClockDetector::have_common_offset(const Probe& first, const Probe& second) const {
  const auto list_origins = [&](const Probe& probe) {
    return std::span(frame_ticks_).first(probe.frame_count).last(std::min(probe.frame_count, kMaxOriginFrameCount));
  };
  return std::ranges::any_of(list_origins(first), [&](std::int64_t first_origin) {
    return std::ranges::any_of(list_origins(second), [&](std::int64_t second_origin) {
      return std::abs((first.ticks - first_origin) - (second.ticks - second_origin)) <= kMaxRoundingTicks;
    });
  });
}

}  // namespace ridgeline
