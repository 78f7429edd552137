#pragma once

#include <future>

#include "media/ffmpeg/slice_verifier.h"
#include "media/rtsp/rtp_depacketizer.h"
#include "media/rtsp/rtsp_session.h"

namespace ridgeline {

// Learns the constant bytes that a camera writes between its interleaved packets. Other stray bytes may be the
// displaced end of a packet, and no check of a single frame rules that out. A separator has followed several frames
// that end differently, and whose last slices are complete without it.
class SeparatorDetector {
 public:
  // With std::launch::async, no method waits for a decoder, though the destructor does. With std::launch::deferred,
  // the results do not depend on timing.
  SeparatorDetector(const SessionDescription& description, std::launch verification_policy);

  // Takes every packet of the session. Throws MediaError.
  void add_packet(ByteView packet);
  // Takes the whole run of stray bytes behind the last packet.
  void add_stray_bytes(const Bytes& stray_bytes);
  [[nodiscard]] bool is_separator(const Bytes& stray_bytes) const {
    return !separator_.empty() && stray_bytes == separator_;
  }

 private:
  void start_verification();
  void collect_verification();

  std::launch verification_policy_;
  RtpDepacketizer depacketizer_;
  Codec codec_;
  SliceVerifier verifier_;
  // Packets are ignored until the session's first stray bytes.
  bool is_active_ = false;
  // Frames before it may lack their parameter sets, and would use up the verifications.
  bool has_start_point_ = false;
  Bytes separator_;

  // The last stray bytes.
  Bytes candidate_;
  // The last bytes of the last packet, of the last one that a repeat of candidate_ followed, and of verifier_'s frame.
  Bytes packet_suffix_;
  Bytes candidate_packet_suffix_;
  Bytes frame_suffix_;
  // Of the frames that have proved complete before candidate_, and of the one that is being verified.
  std::vector<Bytes> verified_suffixes_;
  std::future<bool> verification_;
  int verification_count_ = 0;
};

}  // namespace ridgeline
