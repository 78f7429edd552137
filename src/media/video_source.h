#pragma once

#include <optional>

#include "core/block.h"
#include "core/bytes.h"
#include "core/units.h"

namespace ridgeline {

enum class Codec : std::uint8_t { kSynthetic, kH264, kH265 };

inline constexpr std::int64_t kTicksPerSecond = 90'000;

constexpr std::int64_t to_ticks(Duration duration) { return (duration.count() * 9 + 50) / 100; }
constexpr Duration from_ticks(std::int64_t ticks) { return Duration{ticks * 100 / 9}; }

// One access unit, in decode order.
struct VideoFrame {
  Codec codec = Codec::kSynthetic;
  // Decoding can start here, and `data` starts with every parameter set that the GOP needs. Usually an IDR; see
  // LeadingPictureFilter for the start of an open GOP.
  bool is_keyframe = false;
  // In 90 kHz ticks. decode_ticks increases strictly within a boot, and follows the capture time whatever the source's
  // timestamps do.
  std::int64_t decode_ticks = 0;
  std::int64_t presentation_ticks = 0;
  // Annex B. At most kMaxVideoFrameBytes.
  SharedBytes data;
};

struct CapturedFrame {
  VideoFrame frame;
  // Increases strictly. Seconds in the past if the frame has waited in the IP camera or its connection.
  MonotonicTime capture_time;
  // The expected interval to the next frame.
  Duration duration{};
  // Frames just before this one were damaged or lost at ingest, and were dropped. Implies frame.is_keyframe.
  bool follows_damage = false;
  // kCameraSilent if they were lost only because the source's connection had ended.
  GapCause damage_cause = GapCause::kSourceDamaged;
  // No reading of the source's clock bounds the frame's age, so it may be older than capture_time says.
  bool is_age_unverified = false;
  // capture_time is one of two explanations that differ by over 1 s.
  bool is_date_estimated = false;
  // A keyframe of the reserve mode, without the frames around it. It is archived, and never shown as live.
  bool is_still = false;
};

// kSwitching: the camera is booting or about to lose its power, so a failure to reach it is expected.
enum class SourcePower : std::uint8_t { kOn, kSwitching, kOff };

// Never blocks. Capture starts at the first read_frame() call, and the first frame is a keyframe.
class VideoSource {
 public:
  virtual ~VideoSource() = default;

  // Returns the next frame whose capture time is not after `now`.
  virtual std::optional<CapturedFrame> read_frame(MonotonicTime now) = 0;
  // When read_frame() should next be called.
  [[nodiscard]] virtual MonotonicTime get_next_read_time(MonotonicTime now) const = 0;
  // Why read_frame() returns no recent frame. Meaningful only once that has lasted longer than a frame interval.
  [[nodiscard]] virtual GapCause get_pause_cause() const { return GapCause::kCameraSilent; }
  virtual void set_power(SourcePower /*power*/) {}
};

}  // namespace ridgeline
