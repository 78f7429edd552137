#pragma once

#include <deque>
#include <limits>

#include "core/random.h"
#include "media/source_clock.h"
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

// The connection from the simulated IP camera to ingest.
struct SourceConnection {
  // The most seconds of video that it delivers in a second: 0 is a stall, 0.9 a slow link, and 1.2 a slow catch-up.
  double speed = std::numeric_limits<double>::infinity();
  // The IP camera drops new frames while this much video is waiting.
  Duration buffer_duration = 10s;

  bool operator==(const SourceConnection&) const = default;
};

// When a synthetic frame was really captured, on the clock that read_frame() was given. Empty for other frames.
std::optional<MonotonicTime> read_true_capture_time(const VideoFrame& frame);

// Seeded incompressible frames with the sizes of real video: a keyframe is 25% of its GOP's bytes, and every size is
// log-normal with sigma 0.3 around its mean. Ingest learns their capture times as it does an RTSP camera's: from
// timestamps and arrival times, through a SourceClock.
class SyntheticSource final : public VideoSource {
 public:
  // Throws ConfigError.
  explicit SyntheticSource(const SyntheticSourceConfig& config);

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override;

  // Multiplies the configured bitrate from the next frame on. Frames stay within kMaxVideoFrameBytes.
  void set_bitrate_factor(double factor) { bitrate_factor_ = factor; }
  // Applies from the next read_frame() call on, which a stalled source still requests once per frame interval.
  void set_connection(const SourceConnection& connection) { next_connection_ = connection; }
  [[nodiscard]] GapCause get_pause_cause() const override;

 private:
  struct QueuedFrame {
    VideoFrame frame;
    MonotonicTime capture_time;
  };

  void capture_frame();
  CapturedFrame deliver_frame();
  [[nodiscard]] MonotonicTime get_next_capture_time() const {
    return *start_time_ + compute_frame_offset(frame_index_);
  }
  [[nodiscard]] MonotonicTime get_next_arrival_time() const;
  [[nodiscard]] Duration compute_frame_offset(std::int64_t frame_index) const;
  std::size_t draw_frame_size(bool is_keyframe);

  SyntheticSourceConfig config_;
  std::int64_t gop_frame_count_;
  std::int64_t phase_frame_count_;
  double bitrate_factor_ = 1;
  Random random_;
  std::optional<MonotonicTime> start_time_;
  std::int64_t frame_index_ = 0;
  bool is_keyframe_due_ = true;

  SourceConnection connection_;
  SourceConnection next_connection_;
  std::deque<QueuedFrame> queue_;
  // The earliest arrival of the next frame that the connection's speed allows.
  MonotonicTime connection_free_time_ = kDistantPast;
  SourceClock clock_;
  bool has_reconnected_ = false;
};

}  // namespace ridgeline
