#include "media/ffmpeg/ingest.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/block.h"

namespace ridgeline {
namespace {

constexpr Duration kLongGopDuration = 5s;
constexpr Duration kKeyframeTimeout = 10s;
constexpr Duration kMinLateDelay = 500ms;
constexpr Duration kMinReportedDelay = 1s;
constexpr Duration kWarningInterval = 60s;
constexpr std::string_view kEncoderAdvice =
    "set a closed GOP of 1 to 2 s, and turn off smart codec and intra refresh modes";

std::string_view get_codec_name(Codec codec) { return codec == Codec::kH264 ? "H.264" : "H.265"; }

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
  if (packet.replaces_parameter_sets) parameter_sets_ = {};
  std::optional<VideoFrame> frame = packet.is_damaged ? std::nullopt : build_frame(packet);
  if (!frame && !packet.is_damaged) return std::nullopt;

  // Dropped frames take up time too.
  const FrameTimes times = clock_.date_frame(packet.timing);
  const FrameTimestamps& timestamps = times.timestamps;
  report_delay(timestamps.decode_ticks);
  report_timestamp_repair(timestamps);
  check_keyframe_interval(timestamps.decode_ticks, frame && frame->is_keyframe);
  // A step that corrects the dates is not a hole.
  FrameTimes uncorrected_times = times;
  uncorrected_times.capture_time -= clock_.get_total_correction();
  const bool has_skip = packet.timing.arrival_time && declared_reorder_depth_.value_or(0) == 0 &&
                        skip_detector_.add_frame(uncorrected_times, packet.order_count, packet.is_flagged_key);
  const bool follows_loss = (has_skip || packet.follows_loss) && state_ == State::kRunning;
  if (!frame || follows_loss) report_damage(timestamps.decode_ticks);
  if (!frame) return std::nullopt;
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
  if (state_ != State::kRunning) leading_pictures_.resume();
  if (!leading_pictures_.filter_frame(*frame)) return std::nullopt;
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
  skip_detector_ = {};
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

void Ingest::report_undeclared_codec(Codec codec) {
  warn_once(Warning::kUndeclaredCodec,
            fmt::format("the camera declares {} but sends {}",
                        get_codec_name(codec == Codec::kH264 ? Codec::kH265 : Codec::kH264), get_codec_name(codec)));
}

GapCause Ingest::get_pause_cause() const {
  if (state_ == State::kRunning)
    return clock_.get_delay() >= kMinLateDelay ? GapCause::kSourceLate : GapCause::kCameraSilent;
  return has_stream_damage_ ? GapCause::kSourceDamaged : GapCause::kWaitingForKeyframe;
}

// Empty if the packet holds no picture.
std::optional<VideoFrame> Ingest::build_frame(const SourcePacket& packet) {
  const std::vector<ByteView> nal_units = split_annex_b(packet.data);
  if (parameter_sets_.update(packet.codec, nal_units)) declared_reorder_depth_.reset();
  const std::optional<NalKind> kind = classify_picture(packet.codec, nal_units);
  if (!kind) return std::nullopt;

  // An H.264 recovery point is an I picture that starts an open GOP, or a P picture that starts an intra refresh.
  const bool is_recovery_point = kind == NalKind::kOtherSlice && packet.codec == Codec::kH264 && packet.is_flagged_key;
  bool is_keyframe = false;
  if (is_recovery_point && !packet.is_intra) {
    is_keyframe = true;
    warn_once(Warning::kIntraRefresh,
              fmt::format("the source uses intra refresh, which is saved but which browsers cannot start to show; {}",
                          kEncoderAdvice));
  } else if (is_recovery_point || kind != NalKind::kOtherSlice) {
    is_keyframe = probe_sequence(packet.codec, nal_units);
  }
  Bytes data = assemble_access_unit(packet.codec, nal_units, is_keyframe);
  // Without reordering there are no leading pictures, so a CRA picture can be made as good as an IDR.
  if (kind == NalKind::kOpenGopSlice && declared_reorder_depth_ == 0U) convert_to_broken_link(packet.codec, data);
  return VideoFrame{.codec = packet.codec, .is_keyframe = is_keyframe, .data = SharedBytes(std::move(data))};
}

Bytes Ingest::assemble_access_unit(Codec codec, const std::vector<ByteView>& nal_units, bool is_keyframe) const {
  Bytes data;
  if (is_keyframe) parameter_sets_.append_to(data);
  for (const ByteView nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    if (kind != NalKind::kPadding && !(is_keyframe && is_parameter_set(kind))) append_nal_unit(nal_unit, data);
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
                          get_codec_name(codec)));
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
    warn_once(Warning::kNoKeyframe, fmt::format("no keyframe for {:.0f} s, and video can start only at one; {}",
                                                to_seconds(elapsed), kEncoderAdvice));
  }
  // Damage can hide a keyframe, which would make the GOP seem longer.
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
  on_warning_(fmt::format("the source lost data; dropping frames up to the next keyframe (damaged frames so far: {})",
                          damage_count_));
}

void Ingest::warn_once(Warning warning, const std::string& message) {
  if (issued_warnings_.insert(warning).second) on_warning_(message);
}

}  // namespace ridgeline
