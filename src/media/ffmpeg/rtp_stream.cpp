#include "media/ffmpeg/rtp_stream.h"

namespace ridgeline {
namespace {

// A first frame that arrives this soon after a reply has not waited.
constexpr Duration kStartTolerance = 50ms;
// A longer interval between polls is a pause of this process.
constexpr Duration kMinPauseDuration = 2s;
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxPendingReadingCount = 16;

Bytes select_nal_units(Codec codec, ByteView stream, NalKind kind) {
  Bytes selected;
  for (const ByteView nal_unit : split_annex_b(stream)) {
    if (classify_nal_unit(codec, nal_unit) == kind) append_nal_unit(nal_unit, selected);
  }
  return selected;
}

}  // namespace

RtpStream::RtpStream(const SessionDescription& description, Ingest& ingest, std::launch verification_policy)
    : ingest_(ingest),
      depacketizer_(description.codec, description.payload_type),
      inspector_(description.codec),
      stray_bytes_filter_(description, verification_policy),
      ticks_per_second_(description.ticks_per_second),
      declared_parameter_sets_(description.parameter_sets) {
  if (description.has_other_tracks) ingest_.report_ignored_tracks();
}

bool RtpStream::push_input(MonotonicTime now, const RtspSession::Input& input) {
  if (const auto* packet = std::get_if<ByteView>(&input)) return push_packet(now, *packet);
  if (const auto* packet = std::get_if<RtspSession::UnverifiedPacket>(&input))
    stray_bytes_filter_.push_packet(now, packet->data, packet->stray_bytes);
  if (const auto* loss = std::get_if<RtspSession::Loss>(&input))
    stray_bytes_filter_.push_stray_bytes(now, loss->stray_bytes);
  if (const auto* round_trip = std::get_if<RtspSession::RoundTrip>(&input)) {
    ingest_.get_clock().add_round_trip(round_trip->duration);
    record_reply(now - round_trip->duration);
  }
  if (const auto* stream_clock = std::get_if<RtspSession::StreamClock>(&input)) {
    ingest_.get_clock().add_round_trip(stream_clock->duration);
    add_reading({stream_clock->is_start ? ClockReading::Kind::kStart : ClockReading::Kind::kProbe,
                 stream_clock->timestamp, (now - stream_clock->duration).time_since_epoch(), now},
                std::nullopt);
  }
  return release_packets(now);
}

bool RtpStream::push_packet(MonotonicTime now, ByteView packet) {
  stray_bytes_filter_.push_packet(now, packet, {});
  return release_packets(now);
}

bool RtpStream::release_packets(MonotonicTime now) {
  bool has_picture = false;
  while (const std::optional<StrayBytesFilter::Packet> packet = stray_bytes_filter_.pop_packet(now)) {
    if (packet->data.empty()) {
      depacketizer_.record_loss();
    } else {
      has_picture |= depacketize_packet(packet->arrival_time, packet->data);
    }
  }
  return has_picture;
}

bool RtpStream::depacketize_packet(MonotonicTime now, ByteView packet) {
  if (const std::optional<RtcpSenderReport> report = parse_sender_report(packet)) {
    add_reading({ClockReading::Kind::kSenderReport, report->timestamp, report->sender_time, now}, report->ssrc);
    return false;
  }
  depacketizer_.push_packet(packet, now);
  for (const PendingReading& pending : std::exchange(readings_, {})) add_reading(pending.reading, pending.ssrc);
  bool has_picture = false;
  while (std::optional<AccessUnit> unit = depacketizer_.pop_access_unit()) {
    add_access_unit(std::move(*unit));
    has_picture = true;
  }
  return has_picture;
}

void RtpStream::record_reply(MonotonicTime time) {
  if (is_first_unit_ && stray_bytes_filter_.get_held_arrival_time() == kNever)
    ingest_.get_clock().set_earliest_start(time + kStartTolerance);
}

void RtpStream::add_parallel_result(const ParallelSessionResult& result) {
  if (const std::optional<ParallelSessionReading>& reading = result.reading) {
    add_reading({ClockReading::Kind::kParallelSession, reading->timestamp, {}, reading->arrival_time}, std::nullopt);
  } else {
    ingest_.get_clock().end_parallel_session();
  }
  if (result.has_true_rate) ingest_.get_clock().record_true_parallel_rate();
}

std::vector<CapturedFrame> RtpStream::take_frames(MonotonicTime now) {
  SourceClock& clock = ingest_.get_clock();
  if (now - std::exchange(poll_time_, now) > kMinPauseDuration) clock.record_pause(now);
  // The clock has yet to observe the held packets.
  const MonotonicTime observed_time = std::min(now, stray_bytes_filter_.get_held_arrival_time());
  if (observed_time >= clock.get_hold_deadline() || held_bytes_ >= kMaxHeldBytes) release_frames();
  return std::exchange(frames_, {});
}

std::vector<CapturedFrame> RtpStream::take_held_frames() {
  release_packets(kNever);
  if (!ingest_.get_clock().is_undated_burst()) release_frames();
  if (depacketizer_.has_partial_frame()) ingest_.drop_until_keyframe();
  return std::exchange(frames_, {});
}

void RtpStream::release_frames() {
  held_bytes_ = 0;
  for (AcceptedFrame& accepted : std::exchange(held_frames_, {})) {
    if (std::optional<CapturedFrame> frame = ingest_.date_frame(std::move(accepted)))
      frames_.push_back(std::move(*frame));
  }
}

void RtpStream::add_reading(const ClockReading& reading, std::optional<std::uint32_t> ssrc) {
  if (!depacketizer_.get_ssrc()) {
    if (readings_.size() < kMaxPendingReadingCount) readings_.push_back({reading, ssrc});
  } else if (!ssrc || ssrc == depacketizer_.get_ssrc()) {
    ClockReading unwrapped = reading;
    unwrapped.source_ticks =
        convert_ticks(depacketizer_.unwrap_timestamp(static_cast<std::uint32_t>(reading.source_ticks)));
    ingest_.get_clock().add_reading(unwrapped);
  }
}

std::int64_t RtpStream::convert_ticks(std::int64_t rtp_ticks) const {
  return av_rescale(rtp_ticks, kTicksPerSecond, ticks_per_second_);
}

void RtpStream::add_access_unit(AccessUnit unit) {
  // A session that joins a running stream can start inside a frame.
  if (std::exchange(is_first_unit_, false) && unit.is_damaged) return;
  if (unit.codec != inspector_.get_codec()) {
    ingest_.report_undeclared_codec(unit.codec);
    inspector_ = PacketInspector(unit.codec);
    declared_parameter_sets_.clear();
    replaces_parameter_sets_ = true;
  }
  if (!unit.is_damaged && !declared_parameter_sets_.empty()) apply_declared_parameter_sets(unit);
  std::optional<SourcePacket> packet = inspector_.add_access_unit(
      {.data = std::move(unit.data),
       .timing = {.presentation_ticks = convert_ticks(unit.presentation_ticks), .arrival_time = unit.arrival_time},
       .is_damaged = unit.is_damaged,
       .follows_loss = unit.follows_loss,
       .replaces_parameter_sets = std::exchange(replaces_parameter_sets_, false)});
  std::optional<AcceptedFrame> accepted = packet ? ingest_.accept_packet(*packet) : std::nullopt;
  if (!accepted) return;
  held_bytes_ += accepted->frame.data.size();
  held_frames_.push_back(std::move(*accepted));
}

// The SDP's sets may be outdated or garbage, so they are dropped if the stream has a different sequence parameter set.
void RtpStream::apply_declared_parameter_sets(AccessUnit& unit) {
  Bytes prefix = has_applied_parameter_sets_ ? Bytes{} : declared_parameter_sets_;
  has_applied_parameter_sets_ = true;
  const Bytes sequence_sets = select_nal_units(unit.codec, unit.data, NalKind::kSequenceParameterSet);
  if (!sequence_sets.empty()) {
    const Bytes declared = std::exchange(declared_parameter_sets_, {});
    replaces_parameter_sets_ =
        contains_nal_kind(unit.codec, unit.data, NalKind::kPictureParameterSet) &&
        (unit.codec == Codec::kH264 || contains_nal_kind(unit.codec, unit.data, NalKind::kVideoParameterSet)) &&
        sequence_sets != select_nal_units(unit.codec, declared, NalKind::kSequenceParameterSet);
    if (replaces_parameter_sets_) prefix.clear();
  }
  unit.data.insert(unit.data.begin(), prefix.begin(), prefix.end());
}

}  // namespace ridgeline
