#pragma once

#include <array>
#include <future>
#include <set>

#include "media/ffmpeg/slice_verifier.h"
#include "media/rtsp/rtp_depacketizer.h"
#include "media/rtsp/rtsp_session.h"

namespace ridgeline {

// Learns the constant bytes that a camera writes between its interleaved packets. Other stray bytes may be the
// displaced end of a packet, and no check of a single frame rules that out. A separator has followed several frames
// in slices that end differently, and are complete without it. Padding also qualifies by following every frame.
class SeparatorDetector {
 public:
  // With std::launch::async, no method waits for a decoder, though the destructor does. With std::launch::deferred,
  // the results do not depend on timing.
  SeparatorDetector(const SessionDescription& description, std::launch verification_policy);

  // Takes every packet of the session. Throws MediaError.
  void add_packet(ByteView packet);
  // Takes the whole run of stray bytes behind the last packet.
  void add_stray_bytes(const Bytes& stray_bytes);
  // Takes any part of that run from its start.
  void check_zero_padding(const Bytes& stray_bytes);
  // `has_marker` is that of the packet before `stray_bytes`.
  [[nodiscard]] bool is_separator(const Bytes& stray_bytes, bool has_marker) const;
  [[nodiscard]] const RtpDepacketizer& get_depacketizer() const { return depacketizer_; }
  // Of the last RTP packet.
  [[nodiscard]] bool has_marker() const { return has_marker_; }
  // The unwrapped timestamp of the last RTP packet.
  [[nodiscard]] std::int64_t get_packet_ticks() const { return packet_ticks_; }
  [[nodiscard]] bool has_start_point_after(std::int64_t ticks) const { return start_point_ticks_ > ticks; }

 private:
  void learn_candidate();
  void start_verification();
  void collect_verification();

  std::launch verification_policy_;
  RtpDepacketizer depacketizer_;
  Codec codec_;
  SliceVerifier verifier_;
  // Frames before the first may lack their parameter sets, and would use up the verifications.
  std::optional<std::int64_t> start_point_ticks_;
  Bytes separator_;
  // A camera may write either.
  std::set<Bytes> line_ends_;
  // In runs of any length, as for alignment.
  bool pads_with_zeros_ = false;

  bool is_rtp_packet_ = false;
  bool has_marker_ = false;
  bool lacks_stray_bytes_ = false;
  // By the marker bit: how many more packets in a row stray bytes must follow, to count as following every such packet.
  std::array<std::size_t, 2> missing_repeat_counts_{};
  std::int64_t packet_ticks_ = 0;
  // Counts the changes of packet_ticks_.
  std::uint64_t frame_index_ = 0;

  // The last stray bytes.
  Bytes candidate_;
  // The range of consecutive frames in which it has last occurred.
  std::uint64_t first_candidate_frame_index_ = 0;
  std::uint64_t last_candidate_frame_index_ = 0;
  // How many consecutive packets it has last followed.
  std::uint64_t candidate_packet_count_ = 0;
  // The last bytes of the last packet, and of the last one that a repeat of candidate_ followed.
  Bytes packet_suffix_;
  Bytes candidate_packet_suffix_;
  // The timestamps of that packet, and of verifier_'s frame.
  std::int64_t candidate_ticks_ = 0;
  std::int64_t frame_ticks_ = 0;
  // The last bytes of the slices that have proved complete before candidate_, and of the one that is being verified.
  std::vector<Bytes> verified_suffixes_;
  std::future<bool> verification_;
  int verification_count_ = 0;
};

}  // namespace ridgeline
