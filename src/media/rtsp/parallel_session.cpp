#include "media/rtsp/parallel_session.h"

#include "media/rtsp/rtp_depacketizer.h"

namespace ridgeline {
namespace {

// Covers the burst of a cached GOP.
constexpr Duration kReadingDuration = 400ms;

}  // namespace

ParallelSessionReading read_parallel_session(IngestSession& session) {
  const SessionDescription& description = session.get_rtsp_session().get_description();
  RtpDepacketizer depacketizer(description.codec, description.payload_type);
  const auto compute_lead_s = [&](const AccessUnit& unit) {
    return static_cast<double>(unit.presentation_ticks) / static_cast<double>(description.ticks_per_second) -
           to_seconds(unit.arrival_time.time_since_epoch());
  };
  std::optional<AccessUnit> soonest;
  for (MonotonicTime deadline = kNever; read_steady_clock() < deadline;) {
    const RtspSession::Input input = session.read_input();
    if (const auto* packet = std::get_if<ByteView>(&input)) depacketizer.push_packet(*packet, read_steady_clock());
    while (std::optional<AccessUnit> unit = depacketizer.pop_access_unit()) {
      session.record_picture();
      deadline = std::min(deadline, unit->arrival_time + kReadingDuration);
      if (!soonest || compute_lead_s(*unit) > compute_lead_s(*soonest)) soonest = std::move(unit);
    }
  }
  return {static_cast<std::uint32_t>(soonest.value().presentation_ticks), soonest.value().arrival_time};
}

}  // namespace ridgeline
