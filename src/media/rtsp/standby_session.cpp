#include "media/rtsp/standby_session.h"

#include "media/rtsp/rtp_depacketizer.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxRecordedBytes = std::size_t{32} << 20;
// If both sessions share an encoder, an overlap is removed exactly, whereas a shortfall is lost.
constexpr Duration kOverlap = 50ms;
// A keyframe from this long before the request is cached, and so from a shared encoder.
constexpr Duration kMinCachedAge = 200ms;

}  // namespace

StandbySession::StandbySession(std::function<std::unique_ptr<IngestSession>()> open_session)
    : recording_(
          std::async(std::launch::async, [this, open = std::move(open_session)] { return record_session(open()); })) {}

StandbySession::Recording StandbySession::finish() {
  is_finishing_ = true;
  return recording_.get();
}

StandbySession::Recording StandbySession::record_session(std::unique_ptr<IngestSession> session) {
  const SessionDescription& description = session->get_rtsp_session().get_description();
  RtpDepacketizer depacketizer(description.codec, description.payload_type);
  std::vector<RecordedInput> inputs;
  std::optional<AccessUnit> keyframe;
  MonotonicTime capture_time = kNever;
  for (std::size_t size_bytes = 0; !is_finishing_ && size_bytes < kMaxRecordedBytes;) {
    const RtspSession::Input input = session->read_input();
    RecordedInput& recorded = inputs.emplace_back(RecordedInput{read_steady_clock(), input});
    if (const auto* packet = std::get_if<ByteView>(&input)) {
      recorded.packet.assign(packet->begin(), packet->end());
      depacketizer.push_packet(*packet, recorded.arrival_time);
    }
    if (const auto* packet = std::get_if<RtspSession::UnverifiedPacket>(&input)) {
      size_bytes += packet->data.size() + packet->stray_bytes.size();
      depacketizer.push_packet(packet->data, recorded.arrival_time);
    }
    size_bytes += sizeof(recorded) + recorded.packet.size();
    while (const std::optional<AccessUnit> unit = depacketizer.pop_access_unit()) {
      session->record_picture();
      if (!keyframe && is_start_point(*unit)) keyframe = unit;
      if (!keyframe) continue;
      // An encoder that starts late catches up, and each frame's arrival bounds the keyframe's capture time.
      const std::chrono::duration<double> offset(
          static_cast<double>(unit->presentation_ticks - keyframe->presentation_ticks) /
          static_cast<double>(description.ticks_per_second));
      capture_time = std::min(capture_time, unit->arrival_time - std::chrono::duration_cast<Duration>(offset));
      const bool is_cached = capture_time + kMinCachedAge < request_time_;
      handover_time_ = is_cached ? keyframe->arrival_time : std::min(keyframe->arrival_time, capture_time + kOverlap);
    }
  }
  return {std::move(session), std::move(inputs)};
}

}  // namespace ridgeline
