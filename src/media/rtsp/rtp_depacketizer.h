#pragma once

#include <deque>

#include "media/rtsp/rtp_packet.h"
#include "media/video_source.h"

namespace ridgeline {

struct AccessUnit {
  Codec codec = Codec::kH264;
  // Annex B.
  Bytes data;
  // The RTP timestamp, unwrapped.
  std::int64_t presentation_ticks = 0;
  // Of the frame's first packet with slice data.
  MonotonicTime arrival_time;
  // A packet that may belong to this frame was lost or malformed.
  bool is_damaged = false;
  // This keyframe is intact, but frames before it were lost.
  bool follows_loss = false;
};

// Whether `unit` is an undamaged keyframe.
bool is_start_point(const AccessUnit& unit);

// Assembles access units from the RTP packets of H.264 (RFC 6184) or H.265 (RFC 7798), which arrive in order.
// It follows the stream if its codec or payload type is not the declared one.
class RtpDepacketizer {
 public:
  RtpDepacketizer(Codec codec, unsigned payload_type)
      : unit_{.codec = codec}, declared_payload_type_(payload_type), payload_type_(payload_type) {}

  // Throws MediaError if an access unit grows far beyond the largest frame.
  void push_packet(ByteView packet, MonotonicTime arrival_time = {});
  // The last packet may have been cut short, so the next one is treated as if it followed a loss.
  void record_loss() { has_recorded_loss_ = true; }
  // Whether a frame has begun, and is known to lack its end.
  [[nodiscard]] bool has_partial_frame() const {
    return !fragment_.empty() || (has_slice_ && marker_reliability_ == MarkerReliability::kReliable);
  }
  std::optional<AccessUnit> pop_access_unit();
  [[nodiscard]] Codec get_codec() const { return unit_.codec; }
  // Whether the last packet was a duplicate, or no video.
  [[nodiscard]] bool has_ignored_packet() const { return has_ignored_packet_; }
  // The NAL unit that the last packet has ended with. Empty if that is a slice, or incomplete.
  [[nodiscard]] ByteView get_trailing_nal_unit() const { return trailing_nal_unit_; }
  // Empty before the first packet.
  [[nodiscard]] std::optional<std::uint32_t> get_ssrc() const { return ssrc_; }
  // Unwraps `timestamp` as AccessUnit::presentation_ticks is.
  [[nodiscard]] std::int64_t unwrap_timestamp(std::uint32_t timestamp) const {
    return ticks_ + static_cast<std::int32_t>(timestamp - static_cast<std::uint32_t>(ticks_));
  }

 private:
  // Some cameras never set the marker bit, and some set it after every slice.
  enum class MarkerReliability : std::uint8_t { kUnknown, kReliable, kUnreliable };

  bool select_packet(const RtpPacket& packet);
  void check_sequence(const RtpPacket& packet);
  void handle_payload(ByteView payload);
  void handle_aggregate(ByteView entries);
  void handle_fragment(ByteView payload);
  void handle_nal_units(ByteView nal_unit);
  void handle_nal_unit(ByteView nal_unit);
  void discard_fragment();
  void finish_access_unit();

  AccessUnit unit_;
  unsigned declared_payload_type_;
  unsigned payload_type_;
  bool has_declared_payload_type_ = false;
  std::deque<AccessUnit> finished_units_;
  // The NAL unit that is being reassembled. Empty between NAL units.
  Bytes fragment_;
  std::optional<std::uint32_t> ssrc_;
  std::uint16_t next_sequence_number_ = 0;
  // How many packets of other payload types have since continued the track's numbers.
  std::uint16_t foreign_packet_count_ = 0;
  // The sequence numbers and timestamps of the last packets.
  std::deque<std::pair<std::uint16_t, std::uint32_t>> recent_packets_;
  bool has_recorded_loss_ = false;
  // Of the current packet.
  MonotonicTime arrival_time_;
  std::int64_t ticks_ = 0;
  bool follows_loss_ = false;
  bool has_ignored_packet_ = false;
  Bytes trailing_nal_unit_;

  // The current frame follows a break in the sequence numbers, which only a keyframe survives.
  bool needs_keyframe_ = false;
  bool has_slice_ = false;
  bool has_keyframe_slice_ = false;
  // The marker bit has been set since the last slice.
  bool has_marker_ = false;
  MarkerReliability marker_reliability_ = MarkerReliability::kUnknown;
};

}  // namespace ridgeline
