#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// A block older than this, counted from the capture of its first frame, is never shown as live.
inline constexpr Duration kLiveDeadline = 2s;
// A gateway releases no older block. A viewer would discard it, and blame its own connection.
inline constexpr Duration kMaxReleaseAge = kLiveDeadline - 50ms;
// An interval without video of at least this duration is a hole, and no block spans one. A shorter one is jitter.
inline constexpr Duration kMinHoleDuration = 100ms;
inline constexpr std::size_t kMaxVideoFrameBytes = std::size_t{2} << 20;
inline constexpr std::size_t kMaxBlockBytes = std::size_t{3} << 20;

enum class GapCause : std::uint8_t {
  kRadioLoss,
  kCongestion,
  // The camera node is reachable, but its video source sends nothing.
  kCameraSilent,
  // Nothing arrives from the camera node.
  kNoRoute,
  kSlowConnection,
  // Frames were damaged between the IP camera and ingest.
  kSourceDamaged,
  kGatewayFailover,
  // The IP camera sends undamaged frames, but has sent no keyframe since ingest connected. Only stalls have this cause.
  kWaitingForKeyframe,
  // The IP camera rejects the configured user or password. Only stalls have this cause.
  kLoginRejected,
  // The IP camera's frames reach the camera node too late to be live. Only stalls have this cause.
  kSourceLate,
  // The camera node has switched its IP camera off, to spare a low battery. Never in a BlockHeader.
  kReserve,
  // It has switched the camera on again, and waits for video. Never in a BlockHeader.
  kReserveWaking,
};
inline constexpr GapCause kLastGapCause = GapCause::kReserveWaking;

constexpr bool is_reserve_cause(std::optional<GapCause> cause) {
  return cause == GapCause::kReserve || cause == GapCause::kReserveWaking;
}

// Returns the snake_case name used in the API.
std::string_view to_string(GapCause cause);

// The substream is the IP camera's second, low-rate stream. It shares the main stream's epochs, has sequence numbers of
// its own, and is live only.
enum class StreamKind : std::uint8_t { kMain, kSubstream };
inline constexpr std::array kStreamKinds = {StreamKind::kMain, StreamKind::kSubstream};

template <typename Value>
struct PerStream {
  Value main;
  Value substream;

  Value& operator[](StreamKind stream) { return stream == StreamKind::kMain ? main : substream; }
  const Value& operator[](StreamKind stream) const { return stream == StreamKind::kMain ? main : substream; }
};

struct BlockHeader {
  CameraId camera = 0;
  BlockId id;
  BootId boot_id{};
  // The first frame's capture time on the camera's monotonic clock, and in UTC by the anchor from a gateway.
  MonotonicTime capture_time;
  UtcTime capture_utc;
  // From the first frame's capture to the expected capture of the frame after the last.
  Duration duration{};
  std::uint16_t frame_count = 0;
  // The first frame is an IDR with its parameter sets, so decoding can start here.
  bool is_keyframe = false;
  // How many blocks immediately before this one the camera did not send live, and why.
  std::uint16_t skipped_count = 0;
  GapCause skipped_cause = GapCause::kRadioLoss;
  // Not part of the 46-byte encoding. A format that carries both streams stores it beside the header.
  StreamKind stream = StreamKind::kMain;

  bool operator==(const BlockHeader&) const = default;
};

// Consecutive video frames of one camera: the unit of coding, delivery and storage. Immutable once captured.
struct Block {
  BlockHeader header;
  // Frame records; see media/frame_record.h.
  SharedBytes media;
};

// One authenticated frame of a block that is not complete yet.
struct EarlyFrame {
  // The block's final header, except that `frame_count` and `duration` cover only the frames up to this one.
  BlockHeader header;
  // This frame's record. The block's media starts with the records of its early frames.
  SharedBytes record;
  // From the capture of the block's first frame to that of this one.
  Duration capture_offset{};

  [[nodiscard]] int get_index() const { return header.frame_count - 1; }
};

}  // namespace ridgeline
