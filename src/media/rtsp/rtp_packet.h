// The packets of RFC 3550.
#pragma once

#include <optional>

#include "core/bytes.h"
#include "core/units.h"

namespace ridgeline {

struct RtpPacket {
  bool has_marker = false;
  unsigned payload_type = 0;
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;
  ByteView payload;
};

struct RtcpSenderReport {
  std::uint32_t ssrc = 0;
  // The sender's wall clock, from any origin, at the RTP timestamp `timestamp`.
  Duration sender_time{};
  std::uint32_t timestamp = 0;
};

// Empty if `bytes` is malformed, or is RTCP.
std::optional<RtpPacket> parse_rtp_packet(ByteView bytes);
// Empty unless `bytes` starts with a sender report that has a wall clock time.
std::optional<RtcpSenderReport> parse_sender_report(ByteView bytes);

}  // namespace ridgeline
