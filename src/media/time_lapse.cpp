#include "media/time_lapse.h"

#include "media/frame_record.h"
#include "media/nal_unit.h"

namespace ridgeline {

bool TimeLapseSampler::admit_keyframe(UtcTime time) {
  // The clock has stepped back.
  if (time < std::exchange(previous_time_, time)) next_interval_start_.reset();
  if (next_interval_start_ && time < *next_interval_start_) return false;
  if (!next_interval_start_ || time >= *next_interval_start_ + interval_) next_interval_start_ = time - kMaxJitter;
  *next_interval_start_ += interval_;
  return true;
}

std::optional<std::pair<UtcTime, UtcTime>> TimeLapseSampler::find_hidden_times(std::optional<UtcTime> next_time) const {
  if (!next_interval_start_) return std::nullopt;
  const bool is_continued = next_time >= previous_time_ && next_time < *next_interval_start_ + interval_;
  const UtcTime end = previous_time_ + get_keyframe_spacing();
  if (is_continued || end <= *next_interval_start_) return std::nullopt;
  return std::pair(*next_interval_start_, end);
}

std::optional<VideoFrame> make_independent_keyframe(VideoFrame keyframe) {
  if (keyframe.codec == Codec::kSynthetic) return keyframe;
  Bytes data;
  for (const ByteView nal_unit : split_annex_b(keyframe.data.view())) {
    const NalKind kind = classify_nal_unit(keyframe.codec, nal_unit);
    if (kind == NalKind::kIdrSlice) return keyframe;
    if (kind == NalKind::kOtherSlice) return std::nullopt;
    append_nal_unit(nal_unit, data);
  }
  convert_to_broken_link(keyframe.codec, data);
  keyframe.data = SharedBytes(std::move(data));
  return keyframe;
}

Block make_time_lapse_block(VideoFrame keyframe, std::int64_t frame_index) {
  const Duration time = frame_index * kTimeLapseFrameDuration;
  keyframe.decode_ticks = keyframe.presentation_ticks = to_ticks(time);
  Bytes media;
  append_frame_record(keyframe, media);
  return {{.capture_utc = UtcTime{time}, .duration = kTimeLapseFrameDuration, .frame_count = 1, .is_keyframe = true},
          SharedBytes(std::move(media))};
}

}  // namespace ridgeline
