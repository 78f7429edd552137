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

std::optional<AcceptedFrame> Ingest::accept_packet(const SourcePacket& packet) {
  if (packet.replaces_parameter_sets) parameter_sets_ = {};
  std::optional<VideoFrame> frame = packet.is_damaged ? std::nullopt : build_frame(packet);
  if (!frame && !packet.is_damaged) return std::nullopt;

  // Dropped frames take up time too.
  const UndatedFrame timing = clock_.add_frame(packet.timing);
  const FrameTimestamps& timestamps = timing.timestamps;
  now_ticks_ = timing.arrival_time ? to_ticks(timing.arrival_time->time_since_epoch()) : timestamps.decode_ticks;
  report_delay();
  report_timestamp_repair(timestamps.jump_ticks);
  check_keyframe_interval(timestamps.decode_ticks, frame && frame->is_keyframe);
  const bool has_skip = frame && detect_skip(packet, timing);
  const bool follows_loss = (has_skip || packet.follows_loss) && state_ == State::kRunning;
  if (!frame || follows_loss) report_damage();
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
  return AcceptedFrame{std::move(*frame), timing, packet.timing.presentation_ticks,
                       std::exchange(state_, State::kRunning) == State::kDamaged};
}

std::optional<CapturedFrame> Ingest::date_frame(AcceptedFrame accepted) {
  GapCause damage_cause = GapCause::kSourceDamaged;
  if (accepted.timing.arrival_time) {
    // If so, the frames that the previous stream lost at its end follow now.
    const bool has_rejoined = repeats_.has_rejoined();
    has_unreported_damage_ = (has_unreported_damage_ && !has_rejoined) || accepted.follows_damage;
    const MonotonicTime capture_time = clock_.estimate_capture_time(accepted.timing);
    if (!repeats_.filter_frame(accepted.frame,
                               {capture_time, clock_.precedes_stream(capture_time), accepted.source_ticks})) {
      return std::nullopt;
    }
    // Any keyframe but an IDR needs the gap, at which viewers reset their decoders.
    const bool follows_outage = std::exchange(is_new_stream_, false) && end_time_ && !has_rejoined &&
                                (capture_time - *end_time_ >= kMinHoleDuration || !accepted.timing.is_idr);
    if (!has_unreported_damage_) damage_cause = GapCause::kCameraSilent;
    accepted.follows_damage = std::exchange(has_unreported_damage_, false) || follows_outage;
  }
  const FrameTimes times = clock_.assign_times(accepted.timing);
  end_time_ = times.capture_time + times.duration;
  accepted.frame.decode_ticks = times.timestamps.decode_ticks;
  accepted.frame.presentation_ticks = times.timestamps.presentation_ticks;
  return CapturedFrame{
      std::move(accepted.frame), times.capture_time, times.duration,
      accepted.follows_damage,   damage_cause,       accepted.timing.arrival_time && !clock_.is_age_verified(),
      clock_.is_date_estimated()};
}

std::optional<CapturedFrame> Ingest::process_packet(const SourcePacket& packet) {
  std::optional<AcceptedFrame> accepted = accept_packet(packet);
  return accepted ? date_frame(std::move(*accepted)) : std::nullopt;
}

// Returns whether the current packet's picture may refer to frames that the source has omitted.
bool Ingest::detect_skip(const SourcePacket& packet, const UndatedFrame& timing) {
  if (!references_) return false;
  const std::int64_t presentation_ticks = timing.timestamps.presentation_ticks;
  // A file's timestamps can be anything, so only its slice headers count.
  const bool has_skip = timing.arrival_time
                            ? skip_detector_.add_frame({presentation_ticks, timing.interval_ticks, packet.order_count,
                                                        packet.is_flagged_key, *references_})
                            : references_->has_missing_reference;
  // Leading pictures lack their references after a gap, and are dropped anyway.
  return has_skip && (packet.is_flagged_key || !leading_pictures_.is_leading(presentation_ticks));
}

void Ingest::restart_stream() {
  if (state_ == State::kRunning) state_ = State::kStarting;
  has_stream_damage_ = false;
  clock_.restart();
  // A new stream that sends no parameter sets must not be decoded with the old ones.
  parameter_sets_ = {};
  declared_reorder_depth_.reset();
  reference_tracker_.reset();
  skip_detector_ = {};
  repeats_.restart();
  is_new_stream_ = true;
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
  if (!reference_tracker_ || reference_tracker_->get_codec() != packet.codec || packet.replaces_parameter_sets) {
    reference_tracker_ = packet.codec == Codec::kH264 ? make_h264_reference_tracker() : make_h265_reference_tracker();
  }
  references_ = reference_tracker_->add_frame(nal_units);
  const std::optional<NalKind> kind = classify_picture(packet.codec, nal_units);
  if (!kind) return std::nullopt;

  // An H.264 recovery point is an I picture that starts an open GOP, or a P picture that starts an intra refresh.
  const bool is_recovery_point = kind == NalKind::kOtherSlice && packet.codec == Codec::kH264 && packet.is_flagged_key;
  bool is_keyframe = false;
  if (is_recovery_point && !references_) {
    warn_once(Warning::kUndecodableKeyframe, "cannot decode the keyframe; it lacks parameter sets");
  } else if (is_recovery_point && !packet.is_intra) {
    is_keyframe = true;
    warn_once(Warning::kIntraRefresh,
              fmt::format("the source uses intra refresh, which is saved but which browsers cannot start to show; {}",
                          kEncoderAdvice));
  } else if (is_recovery_point || kind != NalKind::kOtherSlice) {
    is_keyframe = probe_sequence(packet.codec, nal_units);
  }
  Bytes data = assemble_access_unit(packet.codec, nal_units, is_keyframe);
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

void Ingest::report_timestamp_repair(std::int64_t jump_ticks) {
  if (clock_.get_repair_count() == 0) return;
  if (std::abs(jump_ticks) < kTicksPerSecond) {
    if (next_jump_warning_ticks_ == 0)
      warn_once(Warning::kTimestamps, "the source's timestamps were irregular or absent, and were repaired");
  } else if (now_ticks_ >= next_jump_warning_ticks_) {
    next_jump_warning_ticks_ = now_ticks_ + to_ticks(kWarningInterval);
    on_warning_(fmt::format("the source's timestamps jumped by {:+.1f} s, and were repaired",
                            static_cast<double>(jump_ticks) / kTicksPerSecond));
  }
}

void Ingest::report_delay() {
  if (clock_.get_scale() != 1) {
    warn_once(Warning::kTimestampScale,
              fmt::format("the source's timestamps run too {}; frames are dated by their measured rate instead",
                          clock_.get_scale() > 1 ? "slowly" : "fast"));
  }
  if (clock_.get_delay() < kMinReportedDelay || now_ticks_ < next_delay_warning_ticks_) return;
  next_delay_warning_ticks_ = now_ticks_ + to_ticks(kWarningInterval);
  on_warning_(fmt::format("video arrives {:.1f} s late; check the camera's cable, or lower its bitrate",
                          to_seconds(clock_.get_delay())));
}

void Ingest::report_damage() {
  drop_until_keyframe();
  ++damage_count_;
  if (now_ticks_ < next_damage_warning_ticks_) return;
  next_damage_warning_ticks_ = now_ticks_ + to_ticks(kWarningInterval);
  on_warning_(fmt::format("the source lost data; dropping frames up to the next keyframe (damaged frames so far: {})",
                          damage_count_));
}

void Ingest::warn_once(Warning warning, const std::string& message) {
  if (issued_warnings_.insert(warning).second) on_warning_(message);
}

}  // namespace ridgeline
