#pragma once

#include <memory>

#include "camera/block_builder.h"
#include "wire/sealed_block.h"

namespace ridgeline {

// Reads one video source, and passes on its blocks while they fill.
class StreamCapture {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Precedes the calls that `frame` causes. Returns true to make it start a block.
    virtual bool handle_frame(MonotonicTime now, const CapturedFrame& frame) = 0;
    // For a block that starts with `frame`. 0 makes the frame a block by itself.
    [[nodiscard]] virtual Duration choose_block_duration(const CapturedFrame& frame) const = 0;
    // `header` has the fields that describe the first frame.
    virtual void open_block(MonotonicTime now, BlockHeader header, const CapturedFrame& first_frame) = 0;
    virtual void append_segment(const MediaSegment& segment) = 0;
    // Follows the last segment. `media` is the whole block's.
    virtual void close_block(MonotonicTime now, SharedBytes media) = 0;
  };

  StreamCapture(std::unique_ptr<VideoSource> source, MonotonicTime boot_time, Listener& listener)
      : source_(std::move(source)), listener_(listener), end_time_(boot_time), due_time_(boot_time) {}

  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);
  // Closes the open block, if there is one.
  void close_block(MonotonicTime now);

  [[nodiscard]] const BlockBuilder& get_builder() const { return builder_; }
  // Of the newest frame.
  [[nodiscard]] bool is_age_unverified() const { return is_age_unverified_; }
  // Where the newest frame ends, or the boot time.
  [[nodiscard]] MonotonicTime get_end_time() const { return end_time_; }
  // The mean over the last several seconds.
  [[nodiscard]] double get_bytes_per_second() const {
    return recent_duration_s_ > 0 ? recent_bytes_ / recent_duration_s_ : 0;
  }
  // That of the newest keyframe.
  [[nodiscard]] MonotonicTime get_gop_start_time() const { return gop_start_time_; }
  // Empty while the source delivers frames that are recent enough for their blocks to be live.
  [[nodiscard]] std::optional<GapCause> find_pause_cause(MonotonicTime now) const;
  // Empty unless the newest frame's age takes over half of kLiveDeadline, as it does in every pause.
  [[nodiscard]] std::optional<GapCause> find_latency_cause(MonotonicTime now) const;

 private:
  [[nodiscard]] MonotonicTime get_pause_time() const;
  void measure_frame(MonotonicTime now, const CapturedFrame& frame);
  void add_frame(MonotonicTime now, const CapturedFrame& frame);
  void end_segment(MonotonicTime now, ByteView records, Duration capture_offset, bool is_last);

  std::unique_ptr<VideoSource> source_;
  Listener& listener_;
  BlockBuilder builder_;
  MonotonicTime end_time_;
  // When the next frame is expected to arrive.
  MonotonicTime due_time_;
  bool is_age_unverified_ = false;
  MonotonicTime gop_start_time_ = kNever;
  // Sums that decay.
  double recent_bytes_ = 0;
  double recent_duration_s_ = 0;
};

}  // namespace ridgeline
