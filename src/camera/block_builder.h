#pragma once

#include "core/block.h"
#include "media/video_source.h"

namespace ridgeline {

// Groups frames into blocks. It divides each GOP evenly, because a short block before a keyframe would overtake its
// predecessor, and it closes a block on its last frame rather than on the next block's first.
class BlockBuilder {
 public:
  [[nodiscard]] bool is_open() const { return header_.frame_count > 0; }
  // Whether the open block must be closed before `frame` is added.
  [[nodiscard]] bool must_close_before(const CapturedFrame& frame) const;

  // Returns the bytes that `frame` added to the block. `target_duration` applies if the frame opens a block.
  ByteView add_frame(MonotonicTime now, const CapturedFrame& frame, Duration target_duration);
  [[nodiscard]] bool is_full() const { return header_.frame_count >= planned_frame_count_; }
  // When to close the block although frames are missing.
  [[nodiscard]] MonotonicTime get_timeout() const;
  // Sets the header's fields that describe the media.
  Block close();

  // Describes the frames of the open block.
  [[nodiscard]] const BlockHeader& get_header() const { return header_; }
  // When the open block's last frame is expected.
  [[nodiscard]] MonotonicTime get_planned_close_time() const;
  [[nodiscard]] std::size_t estimate_final_size() const;
  // 0 until two keyframes have been seen.
  [[nodiscard]] Duration get_gop_duration() const { return gop_frame_count_ * frame_duration_; }
  // 0 until a frame has been added.
  [[nodiscard]] Duration get_frame_interval() const { return frame_duration_; }

 private:
  [[nodiscard]] int plan_frame_count(Duration target_duration) const;

  BlockHeader header_;
  Bytes media_;
  // Later than the capture time if the source has stalled.
  MonotonicTime open_time_;
  std::size_t first_record_size_ = 0;
  int planned_frame_count_ = 0;
  int frames_since_keyframe_ = 0;
  int gop_frame_count_ = 0;
  Duration frame_duration_{};
  double mean_delta_frame_bytes_ = 0;
};

}  // namespace ridgeline
