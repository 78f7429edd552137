#pragma once

#include "media/ffmpeg/separator_detector.h"

namespace ridgeline {

// Removes a session's packets that stray bytes follow, unless those are the camera's separator. Such a packet and the
// later ones are held while the separator may still be learned, since they do not decode without it. Reads no clock.
class StrayBytesFilter {
 public:
  struct Packet {
    MonotonicTime arrival_time;
    // Empty if the previous packet may have been incomplete.
    Bytes data;
  };

  // `verification_policy` is SeparatorDetector's.
  StrayBytesFilter(const SessionDescription& description, std::launch verification_policy)
      : detector_(description, verification_policy), parameter_sets_(description.parameter_sets) {}

  // `stray_bytes` are those that have arrived with the packet. Throws MediaError.
  void push_packet(MonotonicTime now, ByteView data, const Bytes& stray_bytes);
  // Takes the whole run of stray bytes behind the last packet.
  void push_stray_bytes(MonotonicTime now, const Bytes& stray_bytes);
  // With a `now` of kNever, no packet stays held.
  std::optional<Packet> pop_packet(MonotonicTime now);
  // Of the oldest held packet, or kNever.
  [[nodiscard]] MonotonicTime get_held_arrival_time() const {
    return held_packets_.empty() ? kNever : held_packets_.front().packet.arrival_time;
  }

 private:
  struct HeldPacket {
    Packet packet;
    Bytes stray_bytes;
    std::int64_t presentation_ticks = 0;
    bool has_marker = false;
    bool has_verified_end = false;
  };

  // Whether the last packet is no video, or ends with a complete NAL unit other than a slice. No decoder verifies
  // those.
  bool verify_packet_end(std::optional<std::uint32_t> previous_ssrc);
  // Returns whether the SDP or an earlier packet had `parameter_set`, which damage would not give.
  bool record_parameter_set(ByteView parameter_set);
  [[nodiscard]] bool is_intact(const HeldPacket& held) const;

  SeparatorDetector detector_;
  // Annex B.
  Bytes parameter_sets_;
  // Of the last packet.
  bool has_verified_end_ = false;
  std::deque<HeldPacket> held_packets_;
  std::size_t held_bytes_ = 0;
};

}  // namespace ridgeline
