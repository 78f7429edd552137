#include "media/ffmpeg/display_order.h"

namespace ridgeline {
namespace {

// Bounds the queue if a malformed stream keeps one picture waiting for display.
constexpr std::size_t kMaxQueuedPacketCount = 256;

}  // namespace

void DisplayOrderQueue::push_packet(SourcePacket packet) {
  // H.264 can also reset the order count without an IDR, by memory management control operation 5.
  if (packet.timing.is_idr || packet.order_count < last_stamped_order_count_ ||
      packets_.size() >= kMaxQueuedPacketCount) {
    flush();
  }
  packet.timing.presentation_ticks.reset();
  SourcePacket& queued = packets_.emplace_back(std::move(packet));
  unstamped_packets_.emplace(queued.order_count, &queued);
  if (unstamped_packets_.size() > kMaxReorderDepth) stamp_next_packet();
}

void DisplayOrderQueue::flush() {
  while (!unstamped_packets_.empty()) stamp_next_packet();
  last_stamped_order_count_.reset();
}

std::optional<SourcePacket> DisplayOrderQueue::pop_packet() {
  if (packets_.empty() || !packets_.front().timing.presentation_ticks) return std::nullopt;
  SourcePacket packet = std::move(packets_.front());
  packets_.pop_front();
  return packet;
}

void DisplayOrderQueue::stamp_next_packet() {
  SourcePacket& packet = *unstamped_packets_.extract(unstamped_packets_.begin()).mapped();
  packet.timing.presentation_ticks = next_ticks_;
  next_ticks_ += packet.timing.nominal_interval_ticks;
  last_stamped_order_count_ = packet.order_count;
}

}  // namespace ridgeline
