#include "media/time_lapse.h"

#include "media/frame_record.h"

namespace ridgeline {

Block make_time_lapse_block(const Block& keyframe_block, std::int64_t frame_index) {
  const Duration time = frame_index * kTimeLapseFrameDuration;
  VideoFrame frame = parse_leading_keyframe(keyframe_block.media);
  frame.decode_ticks = frame.presentation_ticks = to_ticks(time);
  Bytes media;
  append_frame_record(frame, media);
  return {{.capture_utc = UtcTime{time}, .duration = kTimeLapseFrameDuration, .frame_count = 1, .is_keyframe = true},
          SharedBytes(std::move(media))};
}

}  // namespace ridgeline
