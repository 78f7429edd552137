#include "media/ffmpeg/ingest.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/block.h"

namespace ridgeline {
namespace {

constexpr Duration kLongGopDuration = 5s;
constexpr Duration kKeyframeTimeout = 10s;
constexpr Duration kMinReportedDelay = 1s;
constexpr Duration kWarningInterval = 60s;
constexpr std::string_view kEncoderAdvice =
    "set a closed GOP of 1 to 2 s, and turn off smart codec and intra refresh modes";

// Returns the kind of the picture's first slice, kOtherSlice if that slice is absent, or empty if there is no slice.
std::optional<NalKind> classify_picture(Codec codec, const std::vector<ByteView>& nal_units) {
  std::optional<NalKind> picture_kind;
  for (const ByteView nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    if (!is_slice(kind)) continue;
    if (is_first_slice(codec, nal_unit)) return kind;
    picture_kind = NalKind::kOtherSlice;
  }
  return picture_kind;
}

}  // namespace

Ingest::Ingest(WarningHandler on_warning, std::size_t reorder_depth) : on_warning_(std::move(on_warning)) {
  clock_.reserve_reorder_depth(reorder_depth);
}

std::optional<CapturedFrame> Ingest::process_packet(const SourcePacket& packet) {
  std::optional<VideoFrame> frame = packet.is_damaged ? std::nullopt : build_frame(packet);
  if (!frame && !packet.is_damaged) return std::nullopt;

  // Dropped frames take up time too.
  const FrameTimes times = clock_.date_frame(packet.timing);
  const FrameTimestamps& timestamps = times.timestamps;
  report_delay(timestamps.decode_ticks);
  report_timestamp_repair(timestamps);
  check_keyframe_interval(timestamps.decode_ticks, frame && frame->is_keyframe);
  if (!frame) {
    report_damage(timestamps.decode_ticks);
    return std::nullopt;
  }
  if (frame->data.size() > kMaxVideoFrameBytes) {
    warn_once(Warning::kOversizedFrame,
              fmt::format("dropped a frame of {} bytes, above the limit of {}; lower the bitrate or resolution",
                          frame->data.size(), kMaxVideoFrameBytes));
    drop_until_keyframe();
    return std::nullopt;
  }
  if (state_ != State::kRunning && !frame->is_keyframe) return std::nullopt;

  frame->decode_ticks = timestamps.decode_ticks;
  frame->presentation_ticks = timestamps.presentation_ticks;
  has_output_ = true;
  return CapturedFrame{.frame = std::move(*frame),
                       .capture_time = times.capture_time,
                       .duration = times.duration,
                       .follows_damage = std::exchange(state_, State::kRunning) == State::kDamaged};
}

void Ingest::restart_stream() {
  if (state_ == State::kRunning) state_ = State::kStarting;
  has_stream_damage_ = false;
  clock_.restart();
  // A new stream that sends no parameter sets must not be decoded with the old ones.
  parameter_sets_ = {};
  declared_reorder_depth_.reset();
  last_keyframe_ticks_.reset();
  stream_start_ticks_.reset();
}

void Ingest::drop_until_keyframe() {
  has_stream_damage_ = true;
  if (has_output_) state_ = State::kDamaged;
}

void Ingest::report_ignored_tracks() {
  warn_once(Warning::kIgnoredTracks, "only the first video track is carried; audio and other tracks are ignored");
}

// Empty if the packet holds no picture.
std::optional<VideoFrame> Ingest::build_frame(const SourcePacket& packet) {
  const std::vector<ByteView> nal_units = split_annex_b(packet.data);
  if (parameter_sets_.update(packet.codec, nal_units)) declared_reorder_depth_.reset();
  const std::optional<NalKind> kind = classify_picture(packet.codec, nal_units);
  if (!kind) return std::nullopt;

  bool is_keyframe = false;
  if (kind != NalKind::kOtherSlice && probe_sequence(packet.codec, nal_units)) {
    // Without reordering there are no leading pictures, so an open-GOP picture is as good as an IDR.
    is_keyframe = kind == NalKind::kIdrSlice || declared_reorder_depth_ == 0U;
  }
  if (packet.is_flagged_key && !packet.timing.is_idr && !is_keyframe) {
    warn_once(
        Warning::kFalseKeyframe,
        fmt::format("the source has keyframes that are not IDRs, where viewers cannot start; {}", kEncoderAdvice));
  }
  return VideoFrame{.codec = packet.codec,
                    .is_keyframe = is_keyframe,
                    .data = SharedBytes(assemble_access_unit(packet.codec, nal_units, is_keyframe))};
}

Bytes Ingest::assemble_access_unit(Codec codec, const std::vector<ByteView>& nal_units, bool is_keyframe) const {
  Bytes data;
  if (is_keyframe) parameter_sets_.append_to(data);
  for (const ByteView nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    if (kind == NalKind::kPadding || (is_keyframe && is_parameter_set(kind))) continue;
    append_nal_unit(nal_unit, data);
    if (is_keyframe && kind == NalKind::kOpenGopSlice) {
      convert_to_broken_link_slice(MutableByteView(data).last(nal_unit.size()));
    }
  }
  return data;
}

// Decodes one keyframe per change of the sequence parameter sets. Returns false if it does not decode.
bool Ingest::probe_sequence(Codec codec, const std::vector<ByteView>& nal_units) {
  if (declared_reorder_depth_) return true;
  try {
    declared_reorder_depth_ = decode_keyframe(codec, assemble_access_unit(codec, nal_units, true)).reorder_depth;
  } catch (const MediaError& error) {
    warn_once(Warning::kUndecodableKeyframe,
              fmt::format("{}; it is damaged, lacks parameter sets, or is not {} as the source declares", error.what(),
                          codec == Codec::kH264 ? "H.264" : "H.265"));
    drop_until_keyframe();
    return false;
  }
  clock_.reserve_reorder_depth(*declared_reorder_depth_);
  return true;
}

void Ingest::check_keyframe_interval(std::int64_t decode_ticks, bool is_keyframe) {
  if (!stream_start_ticks_) stream_start_ticks_ = decode_ticks;
  const Duration elapsed = from_ticks(decode_ticks - last_keyframe_ticks_.value_or(*stream_start_ticks_));
  if (!is_keyframe && elapsed > kKeyframeTimeout) {
    warn_once(Warning::kNoKeyframe, fmt::format("no IDR for {:.0f} s, and video can start only at an IDR; {}",
                                                to_seconds(elapsed), kEncoderAdvice));
  }
  // Damage can hide an IDR, which would make the GOP seem longer.
  if (is_keyframe && last_keyframe_ticks_ && state_ == State::kRunning && elapsed > kLongGopDuration) {
    warn_once(Warning::kLongGop, fmt::format("the GOP is {:.1f} s long, so one lost block can cost that much video; {}",
                                             to_seconds(elapsed), kEncoderAdvice));
  }
  if (is_keyframe) last_keyframe_ticks_ = decode_ticks;
}

void Ingest::report_timestamp_repair(const FrameTimestamps& timestamps) {
  if (clock_.get_repair_count() == 0) return;
  if (std::abs(timestamps.jump_ticks) < kTicksPerSecond) {
    if (next_jump_warning_ticks_ == 0)
      warn_once(Warning::kTimestamps, "the source's timestamps were irregular or absent, and were repaired");
  } else if (timestamps.decode_ticks >= next_jump_warning_ticks_) {
    next_jump_warning_ticks_ = timestamps.decode_ticks + to_ticks(kWarningInterval);
    on_warning_(fmt::format("the source's timestamps jumped by {:+.1f} s, and were repaired",
                            static_cast<double>(timestamps.jump_ticks) / kTicksPerSecond));
  }
}

void Ingest::report_delay(std::int64_t decode_ticks) {
  if (clock_.get_scale() != 1) {
    warn_once(Warning::kTimestampScale,
              fmt::format("the source's timestamps run too {}; frames are dated by their measured rate instead",
                          clock_.get_scale() > 1 ? "slowly" : "fast"));
  }
  if (clock_.get_delay() < kMinReportedDelay || decode_ticks < next_delay_warning_ticks_) return;
  next_delay_warning_ticks_ = decode_ticks + to_ticks(kWarningInterval);
  on_warning_(fmt::format("video arrives {:.1f} s late; check the camera's cable, or lower its bitrate",
                          to_seconds(clock_.get_delay())));
}

void Ingest::report_damage(std::int64_t decode_ticks) {
  drop_until_keyframe();
  ++damage_count_;
  if (decode_ticks < next_damage_warning_ticks_) return;
  next_damage_warning_ticks_ = decode_ticks + to_ticks(kWarningInterval);
  on_warning_(fmt::format("the source lost data; dropping frames up to the next IDR (damaged frames so far: {})",
                          damage_count_));
}

void Ingest::warn_once(Warning warning, const std::string& message) {
  if (issued_warnings_.insert(warning).second) on_warning_(message);
}

}  // namespace ridgeline
