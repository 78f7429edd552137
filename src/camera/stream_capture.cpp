#include "camera/stream_capture.h"

#include "camera/coding_plan.h"

namespace ridgeline {
namespace {

constexpr Duration kSourceSilenceTimeout = 1s;
constexpr Duration kMaxNormalLatency = kLiveDeadline / 2;
// With a higher latency, a block is too old by the time that it has filled.
constexpr Duration kMaxSourceLatency = kMaxReleaseAge - kBlockDuration;
// Longer than a usual GOP.
constexpr double kRateMemorySeconds = 6;

}  // namespace

MonotonicTime StreamCapture::poll(MonotonicTime now) {
  while (const std::optional<CapturedFrame> frame = source_->read_frame(now)) add_frame(now, *frame);
  if (now >= builder_.get_timeout()) close_block(now);
  MonotonicTime deadline = std::min(source_->get_next_read_time(now), builder_.get_timeout());
  for (const MonotonicTime time : {end_time_ + kMaxNormalLatency, get_pause_time()}) {
    if (now <= time) deadline = std::min(deadline, time + 1us);
  }
  return deadline;
}

void StreamCapture::close_block(MonotonicTime now) {
  if (builder_.is_open()) end_segment(now, {}, {}, true);
}

MonotonicTime StreamCapture::get_pause_time() const {
  return std::min(due_time_ + kSourceSilenceTimeout, end_time_ + kMaxSourceLatency);
}

std::optional<GapCause> StreamCapture::find_pause_cause(MonotonicTime now) const {
  return now > get_pause_time() ? std::optional(source_->get_pause_cause()) : std::nullopt;
}

std::optional<GapCause> StreamCapture::find_latency_cause(MonotonicTime now) const {
  return now - end_time_ > kMaxNormalLatency ? std::optional(source_->get_pause_cause()) : std::nullopt;
}

void StreamCapture::measure_frame(MonotonicTime now, const CapturedFrame& frame) {
  end_time_ = frame.capture_time + frame.duration;
  due_time_ = now + frame.duration;
  if (frame.frame.is_keyframe) gop_start_time_ = frame.capture_time;
  const double decay = kRateMemorySeconds / (kRateMemorySeconds + to_seconds(frame.duration));
  recent_bytes_ = decay * recent_bytes_ + static_cast<double>(frame.frame.data.size());
  recent_duration_s_ = decay * recent_duration_s_ + to_seconds(frame.duration);
}

void StreamCapture::add_frame(MonotonicTime now, const CapturedFrame& frame) {
  if (listener_.handle_frame(now, frame) || builder_.must_close_before(frame)) close_block(now);
  is_age_unverified_ = frame.is_age_unverified;
  // A still ends no pause, and says nothing about the bitrate.
  if (!frame.is_still) measure_frame(now, frame);
  const bool opens_block = !builder_.is_open();
  const ByteView record = builder_.add_frame(now, frame, frame.is_still ? 0us : listener_.choose_block_duration(frame));
  if (opens_block) listener_.open_block(now, builder_.get_header(), frame);
  end_segment(now, record, frame.capture_time - builder_.get_header().capture_time, builder_.is_full());
}

void StreamCapture::end_segment(MonotonicTime now, ByteView records, Duration capture_offset, bool is_last) {
  const BlockHeader& header = builder_.get_header();
  listener_.append_segment({records, header.frame_count, header.duration, capture_offset, is_last});
  if (is_last) listener_.close_block(now, builder_.close().media);
}

}  // namespace ridgeline
