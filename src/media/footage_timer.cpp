#include "media/footage_timer.h"

#include <algorithm>

#include "media/frame_record.h"
#include "media/media_error.h"

namespace ridgeline {
namespace {

// Below kMinHoleDuration, so that correcting a drift never declares a hole.
constexpr Duration kMaxTimeError = 40ms;
// A source that catches up at 1.2 times real time after a stall of 5 s is late for 25 s.
constexpr Duration kMaxLookahead = 30s;
constexpr std::size_t kMaxLookaheadBytes = std::size_t{16} << 20;
// A camera node slews its UTC by at most 1/1000, and steps it by at least 500 ms.
constexpr Duration kMinClockStep = 250ms;
constexpr int kInverseSlewRate = 1000;

std::vector<TimedBlock::Interval> find_intervals(const BlockHeader& header, const std::vector<VideoFrame>& frames) {
  const Duration frame_duration = header.duration / std::ssize(frames);
  std::vector<TimedBlock::Interval> intervals;
  for (const VideoFrame& frame : frames) {
    const UtcTime time{from_ticks(frame.decode_ticks)};
    if (intervals.empty() || time - intervals.back().end >= kMinHoleDuration) intervals.push_back({time, time});
    intervals.back().end = std::max(intervals.back().end, time + frame_duration);
  }
  if (intervals.size() == 1) intervals.back().end = intervals.back().begin + header.duration;
  return intervals;
}

}  // namespace

void FootageTimer::add_block(Block block) {
  const std::optional<std::vector<VideoFrame>> frames = parse_frame_records(block.media);
  if (!frames || frames->empty()) throw MediaError("the block's frame records are malformed or of a newer version");
  const BlockHeader header = block.header;
  pending_step_ += measure_clock_step(header);
  const bool follows_clock_step = header.is_keyframe && std::exchange(pending_step_, 0s) != 0s;
  const std::int64_t ticks = frames->front().decode_ticks;
  entries_.push_back({.timed = {std::move(block), find_intervals(header, *frames), follows_clock_step},
                      .offset = header.capture_utc.time_since_epoch() - pending_step_ - from_ticks(ticks),
                      .is_continuation = previous_header_ && previous_header_->boot_id == header.boot_id &&
                                         ticks > previous_ticks_ && !follows_clock_step});
  previous_header_ = header;
  previous_ticks_ = frames->back().decode_ticks;
}

std::optional<TimedBlock> FootageTimer::take_block() {
  const std::optional<Duration> offset = entries_.empty() ? std::nullopt : choose_offset();
  if (!offset) return std::nullopt;
  offset_ = *offset;
  TimedBlock timed = std::move(entries_.front().timed);
  entries_.pop_front();
  for (TimedBlock::Interval& interval : timed.intervals) interval = {interval.begin + offset_, interval.end + offset_};
  return timed;
}

// Across a reboot, only a step back can be told from an outage.
Duration FootageTimer::measure_clock_step(const BlockHeader& header) const {
  if (!previous_header_) return 0s;
  const Duration utc_interval = header.capture_utc - previous_header_->capture_utc;
  if (header.boot_id != previous_header_->boot_id) return utc_interval <= -kMinClockStep ? utc_interval : 0s;
  const Duration interval = header.capture_time - previous_header_->capture_time;
  const Duration step = utc_interval - interval;
  return std::chrono::abs(step) >= kMinClockStep + std::chrono::abs(interval) / kInverseSlewRate ? step : 0s;
}

std::optional<Duration> FootageTimer::choose_offset() const {
  const Entry& first = entries_.front();
  if (!first.is_continuation || first.offset < offset_ - kMaxTimeError) return first.offset;
  Duration min_offset = first.offset;
  std::size_t size_bytes = 0;
  for (const Entry& entry : entries_) {
    const Duration distance = entry.timed.intervals.front().begin - first.timed.intervals.front().begin;
    if (!entry.is_continuation || distance > kMaxLookahead || size_bytes > kMaxLookaheadBytes) return min_offset;
    min_offset = std::min(min_offset, entry.offset);
    if (min_offset <= offset_ + kMaxTimeError) return offset_;
    size_bytes += entry.timed.block.media.size();
  }
  return is_finished_ ? std::optional(min_offset) : std::nullopt;
}

}  // namespace ridgeline
