#pragma once

#include "media/h264_header_parser.h"
#include "media/video_source.h"

namespace ridgeline {

// Lets a running H.264 decoder continue at a recovery point after a gap. Only an IDR clears its pictures, and the
// counters in the slice headers wrap, so it would take old pictures for later ones and predict from them. Up to the
// next IDR, this shifts the counters so that they continue from before the gap. The decoded pictures stay the same.
// An intra refresh does need the missing pictures, so there the decoder is made to restart instead.
class PictureRenumberer {
 public:
  // A hole in the dates alone may be a pause of the encoder.
  enum class Gap : std::uint8_t { kNone, kPossible, kCertain };

  // Takes every frame of one output. A `gap` before it requires a keyframe.
  void renumber_frame(VideoFrame& frame, Gap gap);

 private:
  [[nodiscard]] bool is_continuous(H264SliceHeader header) const;
  void continue_numbers(const H264SliceHeader& header);
  void record_picture(const H264SliceHeader& header);

  H264HeaderParser parser_;
  std::int64_t frame_number_shift_ = 0;
  std::int64_t order_count_shift_ = 0;
  bool varies_aspect_ratio_ = false;
  // Of the last reference picture, as it was written.
  std::optional<H264SliceHeader> reference_;
  // How far the highest order count so far is ahead of that picture's.
  std::int64_t order_count_lead_ = 0;
};

}  // namespace ridgeline
