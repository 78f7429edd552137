#include "media/ffmpeg/stray_bytes_filter.h"

namespace ridgeline {
namespace {

// Leaves a held frame half of its time to be live.
constexpr Duration kMaxHoldDuration = kLiveDeadline / 2;
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20;

}  // namespace

void StrayBytesFilter::push_packet(MonotonicTime now, ByteView data, const Bytes& stray_bytes) {
  if (data.empty()) return;
  detector_.add_packet(data);
  detector_.check_zero_padding(stray_bytes);
  held_bytes_ += data.size();
  held_packets_.push_back(
      {{now, {data.begin(), data.end()}}, stray_bytes, detector_.get_packet_ticks(), detector_.has_marker()});
}

void StrayBytesFilter::push_stray_bytes(MonotonicTime now, const Bytes& stray_bytes) {
  detector_.add_stray_bytes(stray_bytes);
  if (held_packets_.empty()) held_packets_.push_back({{now}, {}, detector_.get_packet_ticks(), detector_.has_marker()});
  held_packets_.back().stray_bytes = stray_bytes;
}

std::optional<StrayBytesFilter::Packet> StrayBytesFilter::pop_packet(MonotonicTime now) {
  while (!held_packets_.empty()) {
    const HeldPacket& held = held_packets_.front();
    const bool is_kept = is_intact(held);
    // A later keyframe does not need this packet, and must not wait for it.
    if (!is_kept && now < held.packet.arrival_time + kMaxHoldDuration && held_bytes_ < kMaxHeldBytes &&
        !detector_.has_start_point_after(held.presentation_ticks)) {
      break;
    }
    Packet packet = std::move(held_packets_.front().packet);
    held_packets_.pop_front();
    held_bytes_ -= packet.data.size();
    // The next sequence number shows the loss of a removed packet.
    if (is_kept != packet.data.empty()) return packet;
  }
  return std::nullopt;
}

bool StrayBytesFilter::is_intact(const HeldPacket& held) const {
  if (held.stray_bytes.empty() || detector_.is_separator(held.stray_bytes, held.has_marker)) return true;
  // A camera may pad only its RTCP, which holds no video.
  return is_padding(held.stray_bytes) && parse_sender_report(held.packet.data);
}

}  // namespace ridgeline
