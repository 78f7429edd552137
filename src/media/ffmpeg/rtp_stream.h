#pragma once

#include "media/ffmpeg/ingest.h"
#include "media/rtsp/rtp_depacketizer.h"
#include "media/rtsp/rtsp_text.h"

namespace ridgeline {

// Feeds the RTP and RTCP packets of one RTSP session to ingest. Reads no clock.
class RtpStream {
 public:
  // `ingest` must outlive this object.
  RtpStream(const SessionDescription& description, Ingest& ingest);

  // Returns whether the packet completed a picture, usable or not. Throws MediaError.
  bool push_packet(MonotonicTime now, ByteView packet);
  // Returns the frames that are ready. Call it after each packet, and whenever the connection is idle.
  std::vector<CapturedFrame> take_frames(MonotonicTime now);
  // At the session's end, returns the frames that are still held. A first burst that lasted until then is discarded,
  // because it may be a cached GOP of any age.
  std::vector<CapturedFrame> take_held_frames();

 private:
  void add_access_unit(MonotonicTime now, AccessUnit unit);
  void apply_declared_parameter_sets(AccessUnit& unit);
  void backdate_first_packet();
  void end_hold();

  Ingest& ingest_;
  RtpDepacketizer depacketizer_;
  PacketInspector inspector_;
  // From the SDP. Empty once the stream has sent a sequence parameter set.
  Bytes declared_parameter_sets_;
  bool has_applied_parameter_sets_ = false;
  // Applies to the next access unit.
  bool replaces_parameter_sets_ = false;
  bool is_first_unit_ = true;
  // The first packets wait while they arrive in a burst, because only its end shows how old they are.
  bool is_starting_ = true;
  std::size_t received_bytes_ = 0;
  std::vector<SourcePacket> packets_;
  // The first frames are then held while the clock may still correct their dates, at most until this time.
  std::optional<MonotonicTime> hold_deadline_;
  bool has_restarted_hold_ = false;
  std::vector<CapturedFrame> frames_;
  MonotonicTime poll_time_ = kDistantPast;
};

}  // namespace ridgeline
