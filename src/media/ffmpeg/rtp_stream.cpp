#include "media/ffmpeg/rtp_stream.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Some servers start a session with the current GOP, which they have cached.
constexpr Duration kMaxBurstInterval = 15ms;
constexpr Duration kMaxBurstDuration = 1s;
// A larger step between two timestamps of a burst is a jump.
constexpr Duration kMaxBurstStep = 2s;
// Covers SourceClock's longer window, also at 1 frame per second, and ends before that clock asks for a reconnection.
constexpr Duration kMaxHoldDuration = 7s;
// A longer interval between polls is a pause of this process, after which the clock needs its whole window again.
constexpr Duration kMinPauseDuration = 2s;
constexpr std::size_t kMaxWaitingBytes = std::size_t{16} << 20;

Bytes select_nal_units(Codec codec, ByteView stream, NalKind kind) {
  Bytes selected;
  for (const ByteView nal_unit : split_annex_b(stream)) {
    if (classify_nal_unit(codec, nal_unit) == kind) append_nal_unit(nal_unit, selected);
  }
  return selected;
}

}  // namespace

RtpStream::RtpStream(const SessionDescription& description, Ingest& ingest)
    : ingest_(ingest),
      depacketizer_(description.codec, description.payload_type),
      inspector_(description.codec),
      declared_parameter_sets_(description.parameter_sets) {
  if (description.has_other_tracks) ingest_.report_ignored_tracks();
}

bool RtpStream::push_packet(MonotonicTime now, ByteView packet) {
  if (const std::optional<RtcpSenderReport> report = parse_sender_report(packet)) {
    const std::optional<std::int64_t> ticks = depacketizer_.unwrap_timestamp(report->ssrc, report->timestamp);
    if (ticks) ingest_.get_clock().add_sender_report(*ticks, report->sender_time);
    return false;
  }
  depacketizer_.push_packet(packet);
  bool has_picture = false;
  while (std::optional<AccessUnit> unit = depacketizer_.pop_access_unit()) {
    add_access_unit(now, std::move(*unit));
    has_picture = true;
  }
  return has_picture;
}

std::vector<CapturedFrame> RtpStream::take_frames(MonotonicTime now) {
  const bool was_paused = now - std::exchange(poll_time_, now) > kMinPauseDuration;
  if (was_paused && hold_deadline_ && !std::exchange(has_restarted_hold_, true)) {
    hold_deadline_ = now + kMaxHoldDuration;
  }
  if (is_starting_) {
    if (packets_.empty()) return {};
    const bool is_burst = now - *packets_.back().timing.arrival_time < kMaxBurstInterval &&
                          now - *packets_.front().timing.arrival_time < kMaxBurstDuration;
    if (is_burst && received_bytes_ < kMaxWaitingBytes) return {};
    is_starting_ = false;
    backdate_first_packet();
    hold_deadline_ = *packets_.back().timing.arrival_time + kMaxHoldDuration;
  }
  for (const SourcePacket& packet : std::exchange(packets_, {})) {
    std::optional<CapturedFrame> frame = ingest_.process_packet(packet);
    if (!frame) continue;
    if (hold_deadline_ && !ingest_.get_clock().is_start_uncertain()) end_hold();
    frames_.push_back(std::move(*frame));
  }
  if (hold_deadline_ && (now >= *hold_deadline_ || received_bytes_ >= kMaxWaitingBytes)) end_hold();
  if (hold_deadline_) return {};
  return std::exchange(frames_, {});
}

std::vector<CapturedFrame> RtpStream::take_held_frames() {
  end_hold();
  return std::exchange(frames_, {});
}

void RtpStream::end_hold() {
  hold_deadline_.reset();
  const Duration correction = ingest_.get_clock().get_start_correction();
  for (CapturedFrame& captured : frames_) {
    captured.capture_time += correction;
    captured.frame.decode_ticks += to_ticks(correction);
    captured.frame.presentation_ticks += to_ticks(correction);
  }
}

void RtpStream::add_access_unit(MonotonicTime now, AccessUnit unit) {
  // A session that joins a running stream can start inside a frame.
  if (std::exchange(is_first_unit_, false) && unit.is_damaged) return;
  if (unit.codec != inspector_.get_codec()) {
    ingest_.report_undeclared_codec(unit.codec);
    inspector_ = PacketInspector(unit.codec);
    declared_parameter_sets_.clear();
    replaces_parameter_sets_ = true;
  }
  if (!unit.is_damaged && !declared_parameter_sets_.empty()) apply_declared_parameter_sets(unit);
  received_bytes_ += unit.data.size();
  std::optional<SourcePacket> packet =
      inspector_.add_access_unit({.data = std::move(unit.data),
                                  .timing = {.presentation_ticks = unit.presentation_ticks},
                                  .is_damaged = unit.is_damaged,
                                  .follows_loss = unit.follows_loss,
                                  .replaces_parameter_sets = std::exchange(replaces_parameter_sets_, false)});
  if (!packet) return;
  packet->timing.arrival_time = now;
  packets_.push_back(std::move(*packet));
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

// The clock ties the timestamps to the first arrival, so that becomes the latest one that fits every packet.
void RtpStream::backdate_first_packet() {
  SourceTiming& first = packets_.front().timing;
  Duration offset{};
  for (std::size_t index = 1; index < packets_.size(); ++index) {
    const SourceTiming& timing = packets_[index].timing;
    const Duration step = from_ticks(*timing.presentation_ticks - *packets_[index - 1].timing.presentation_ticks);
    if (std::chrono::abs(step) <= kMaxBurstStep) offset += step;
    first.arrival_time = std::min(*first.arrival_time, *timing.arrival_time - offset);
  }
}

}  // namespace ridgeline
