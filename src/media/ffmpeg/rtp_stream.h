#pragma once

#include "media/ffmpeg/ingest.h"
#include "media/ffmpeg/stray_bytes_filter.h"
#include "media/rtsp/parallel_session.h"
#include "media/rtsp/rtp_depacketizer.h"
#include "media/rtsp/rtsp_session.h"

namespace ridgeline {

// Feeds the RTP and RTCP packets of one RTSP session to ingest. Reads no clock.
class RtpStream {
 public:
  // `ingest` must outlive this object.
  // `verification_policy` is SeparatorDetector's.
  RtpStream(const SessionDescription& description, Ingest& ingest,
            std::launch verification_policy = std::launch::async);

  // These return whether the input completed a picture, usable or not. They throw MediaError.
  bool push_input(MonotonicTime now, const RtspSession::Input& input);
  bool push_packet(MonotonicTime now, ByteView packet);
  // The camera has answered a request that was sent at `time`, so a first frame that is yet to come was not waiting.
  void record_reply(MonotonicTime time);
  void add_parallel_result(const ParallelSessionResult& result);
  // Returns the frames that are ready. Call it after each input.
  std::vector<CapturedFrame> take_frames(MonotonicTime now);
  // At the session's end, returns the frames that are still held. A first burst that lasted until then is discarded,
  // because it may be a cached GOP of any age.
  std::vector<CapturedFrame> take_held_frames();

 private:
  struct PendingReading {
    // source_ticks is the RTP timestamp.
    ClockReading reading;
    std::optional<std::uint32_t> ssrc;
  };

  void add_reading(const ClockReading& reading, std::optional<std::uint32_t> ssrc);
  bool release_packets(MonotonicTime now);
  bool depacketize_packet(MonotonicTime now, ByteView packet);
  void add_access_unit(AccessUnit unit);
  void apply_declared_parameter_sets(AccessUnit& unit);
  [[nodiscard]] std::int64_t convert_ticks(std::int64_t rtp_ticks) const;
  void release_frames();

  Ingest& ingest_;
  RtpDepacketizer depacketizer_;
  PacketInspector inspector_;
  StrayBytesFilter stray_bytes_filter_;
  std::int64_t ticks_per_second_;
  // Timestamps can be unwrapped only beside a packet's.
  std::vector<PendingReading> readings_;
  // From the SDP. Empty once the stream has sent a sequence parameter set.
  Bytes declared_parameter_sets_;
  bool has_applied_parameter_sets_ = false;
  // Applies to the next access unit.
  bool replaces_parameter_sets_ = false;
  bool is_first_unit_ = true;
  // Frames wait undated while the clock may still correct their dates.
  std::vector<AcceptedFrame> held_frames_;
  std::size_t held_bytes_ = 0;
  std::vector<CapturedFrame> frames_;
  MonotonicTime poll_time_ = kDistantPast;
};

}  // namespace ridgeline
