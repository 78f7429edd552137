#include "camera/block_builder.h"

#include <algorithm>
#include <cmath>

#include "media/frame_record.h"

namespace ridgeline {
namespace {

// After a block's first frame. Bounds the coding cost, which is quadratic in block size, and leaves room for the
// largest first frame and the records' headers.
constexpr std::size_t kMaxFilledBytes = kMaxBlockBytes - kMaxVideoFrameBytes - 64;
constexpr int kMaxFrameCount = 1000;
// Tolerates a source that delivers frames in bursts.
constexpr Duration kCloseTolerance = 100ms;
// In blocks. A GOP is divided into fewer and longer blocks if it exceeds a multiple of the target by at most this.
constexpr double kMaxExcess = 0.25;

}  // namespace

bool BlockBuilder::must_close_before(const CapturedFrame& frame) const {
  const bool follows_hole = frame.capture_time - (header_.capture_time + header_.duration) >= kMinHoleDuration;
  return is_open() && (frame.frame.is_keyframe || follows_hole ||
                       media_.size() - first_record_size_ + frame.frame.data.size() > kMaxFilledBytes);
}

int BlockBuilder::plan_frame_count(Duration target_duration) const {
  const double target_count =
      std::clamp<double>(to_seconds(target_duration) / to_seconds(frame_duration_), 1, kMaxFrameCount);
  const int remaining_count = gop_frame_count_ - (frames_since_keyframe_ - header_.frame_count);
  if (remaining_count <= 0) return static_cast<int>(std::lround(target_count));
  const double block_count = std::max(1.0, std::ceil(remaining_count / target_count - kMaxExcess));
  return static_cast<int>(std::lround(remaining_count / block_count));
}

ByteView BlockBuilder::add_frame(MonotonicTime now, const CapturedFrame& frame, Duration target_duration) {
  frame_duration_ = std::clamp<Duration>(frame.duration, 1ms, 60s);
  if (frame.frame.is_keyframe) {
    if (!frame.follows_damage) gop_frame_count_ = frames_since_keyframe_;
    frames_since_keyframe_ = 0;
  } else {
    mean_delta_frame_bytes_ += (static_cast<double>(frame.frame.data.size()) - mean_delta_frame_bytes_) / 16;
  }
  if (!is_open()) {
    header_ = {.capture_time = frame.capture_time, .is_keyframe = frame.frame.is_keyframe};
    open_time_ = now;
    planned_frame_count_ = plan_frame_count(target_duration);
    media_.reserve(frame.frame.data.size() + estimate_final_size() * 5 / 4);
  }
  ++frames_since_keyframe_;
  ++header_.frame_count;
  header_.duration = frame.capture_time + frame_duration_ - header_.capture_time;
  const std::size_t previous_size = media_.size();
  append_frame_record(frame.frame, media_);
  if (previous_size == 0) first_record_size_ = media_.size();
  return ByteView(media_).subspan(previous_size);
}

MonotonicTime BlockBuilder::get_planned_close_time() const {
  return std::max(open_time_, header_.capture_time + (planned_frame_count_ - 1) * frame_duration_);
}

MonotonicTime BlockBuilder::get_timeout() const {
  return is_open() ? open_time_ + (planned_frame_count_ - 1) * frame_duration_ + kCloseTolerance : kNever;
}

std::size_t BlockBuilder::estimate_final_size() const {
  return media_.size() +
         static_cast<std::size_t>(mean_delta_frame_bytes_ * (planned_frame_count_ - header_.frame_count));
}

Block BlockBuilder::close() { return {std::exchange(header_, {}), SharedBytes(std::exchange(media_, {}))}; }

}  // namespace ridgeline
