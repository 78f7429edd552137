#pragma once

#include "core/random.h"
#include "media/video_source.h"

namespace ridgeline {

struct SyntheticSourceConfig {
  std::uint64_t seed = 0;
  DataRate bitrate{1'500'000};
  double frame_rate = 30;
  Duration gop_duration = 2s;
  // The fraction of a GOP that has elapsed at the first frame, in [0, 1). The first frame is always a keyframe; the
  // second keyframe follows after (1 - keyframe_phase) * gop_duration. Cameras that start together with equal phases
  // have synchronized keyframes, and uniformly drawn phases stagger them.
  double keyframe_phase = 0;
};

// Seeded incompressible frames with the sizes of real video: a keyframe is 25% of its GOP's bytes, and every size is
// log-normal with sigma 0.3 around its mean.
class SyntheticSource final : public VideoSource {
 public:
  // Throws ConfigError.
  explicit SyntheticSource(const SyntheticSourceConfig& config);

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override;

  // Multiplies the configured bitrate from the next frame on. Frames stay within kMaxVideoFrameBytes.
  void set_bitrate_factor(double factor) { bitrate_factor_ = factor; }

 private:
  [[nodiscard]] Duration compute_frame_offset(std::int64_t frame_index) const;
  std::size_t draw_frame_size(bool is_keyframe);

  SyntheticSourceConfig config_;
  std::int64_t gop_frame_count_;
  std::int64_t phase_frame_count_;
  double bitrate_factor_ = 1;
  Random random_;
  std::optional<MonotonicTime> start_time_;
  std::int64_t frame_index_ = 0;
};

}  // namespace ridgeline
