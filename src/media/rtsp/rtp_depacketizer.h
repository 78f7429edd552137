#pragma once

#include <deque>

#include "media/video_source.h"

namespace ridgeline {

struct AccessUnit {
  Codec codec = Codec::kH264;
  // Annex B.
  Bytes data;
  // The RTP timestamp, unwrapped.
  std::int64_t presentation_ticks = 0;
  // A packet of this frame, or a whole frame before it, was lost or malformed.
  bool is_damaged = false;
};

// Assembles access units from the RTP packets of H.264 (RFC 6184) or H.265 (RFC 7798), which arrive in order.
class RtpDepacketizer {
 public:
  RtpDepacketizer(Codec codec, unsigned payload_type) : unit_{.codec = codec}, payload_type_(payload_type) {}

  // Throws MediaError if an access unit grows far beyond the largest frame.
  void push_packet(ByteView packet);
  std::optional<AccessUnit> pop_access_unit();

 private:
  // Some cameras never set the marker bit, and some set it after every slice.
  enum class MarkerReliability : std::uint8_t { kUnknown, kReliable, kUnreliable };

  void handle_payload(ByteView payload);
  void handle_aggregate(ByteView entries);
  void handle_fragment(ByteView payload);
  void handle_nal_units(ByteView nal_unit);
  void handle_nal_unit(ByteView nal_unit);
  void discard_fragment();
  void finish_access_unit();

  AccessUnit unit_;
  unsigned payload_type_;
  std::deque<AccessUnit> finished_units_;
  // The NAL unit that is being reassembled. Empty between NAL units.
  Bytes fragment_;
  std::optional<std::uint16_t> next_sequence_number_;
  // Of the current packet.
  std::int64_t ticks_ = 0;
  bool follows_loss_ = false;

  bool has_slice_ = false;
  bool has_keyframe_slice_ = false;
  // The marker bit has been set since the last slice.
  bool has_marker_ = false;
  MarkerReliability marker_reliability_ = MarkerReliability::kUnknown;
};

}  // namespace ridgeline
