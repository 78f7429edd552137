#include "media/rtsp/parallel_session.h"

#include "media/rtsp/rtp_depacketizer.h"

namespace ridgeline {
namespace {

// The early frames cover the burst of a cached GOP.
constexpr Duration kEarlyDuration = 800ms;
constexpr Duration kMeasurementDuration = 1100ms;
// Timestamps that are slow by 17% lose over twice as much in kEarlyDuration.
constexpr Duration kMaxLeadLoss = 50ms;

}  // namespace

bool ParallelSessionMeter::add_frame(std::int64_t presentation_ticks, MonotonicTime arrival_time) {
  start_time_ = std::min(start_time_, arrival_time);
  const double lead_s = static_cast<double>(presentation_ticks) / static_cast<double>(ticks_per_second_) -
                        to_seconds(arrival_time - start_time_);
  min_lead_s_ = std::min(min_lead_s_, lead_s);
  if (arrival_time < start_time_ + kEarlyDuration) {
    early_lead_s_ = std::max(early_lead_s_, lead_s);
  } else if (lead_s > late_lead_s_) {
    late_lead_s_ = lead_s;
    reading_ = {static_cast<std::uint32_t>(presentation_ticks), arrival_time};
  }
  return arrival_time >= start_time_ + kMeasurementDuration;
}

std::optional<ParallelSessionReading> ParallelSessionMeter::get_reading() const {
  return late_lead_s_ > early_lead_s_ - to_seconds(kMaxLeadLoss) ? std::optional(reading_) : std::nullopt;
}

bool ParallelSessionMeter::has_true_rate() const {
  return std::max(early_lead_s_, late_lead_s_) - min_lead_s_ < to_seconds(kMaxLeadLoss);
}

ParallelSessionResult read_parallel_session(IngestSession& session) {
  const SessionDescription& description = session.get_rtsp_session().get_description();
  RtpDepacketizer depacketizer(description.codec, description.payload_type);
  ParallelSessionMeter meter(description.ticks_per_second);
  while (true) {
    const RtspSession::Input input = session.read_input();
    if (const auto* packet = std::get_if<ByteView>(&input)) depacketizer.push_packet(*packet, read_steady_clock());
    // No picture is decoded, so a packet's end need not be intact.
    if (const auto* packet = std::get_if<RtspSession::UnverifiedPacket>(&input)) {
      depacketizer.push_packet(packet->data, read_steady_clock());
    }
    while (const std::optional<AccessUnit> unit = depacketizer.pop_access_unit()) {
      session.record_picture();
      if (meter.add_frame(unit->presentation_ticks, unit->arrival_time))
        return {meter.get_reading(), meter.has_true_rate()};
    }
  }
}

}  // namespace ridgeline
