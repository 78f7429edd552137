#include "runtime/udp_radio.h"

namespace ridgeline {

void UdpRadio::send(MonotonicTime now, NodeId neighbor, ByteView frame) {
  const Duration backlog = get_backlog(now);
  if (backlog > kMaxBacklog) return;
  idle_time_ = std::max<decltype(idle_time_)>(idle_time_, now) +
               compute_transmission_time(frame.size() + kFrameOverheadBytes, rate_);
  if (queue_.empty() && backlog <= kSendAhead) {
    get_transport().queue_datagram(neighbor, frame);
  } else {
    queue_.push_back({now + backlog, neighbor, Bytes(frame.begin(), frame.end())});
  }
}

void UdpRadio::broadcast(MonotonicTime now, ByteView frame) {
  for (const NodeId neighbor : get_transport().get_neighbors()) send(now, neighbor, frame);
}

Duration UdpRadio::get_backlog(MonotonicTime now) const {
  return std::max(std::chrono::ceil<Duration>(idle_time_) - now, Duration::zero());
}

RadioDevice::Input UdpRadio::deliver_frames(MonotonicTime now, Node& node) {
  const bool has_input = get_transport().receive_datagrams([&](ByteView frame) { node.handle_frame(now, now, frame); });
  return {has_input, has_input};
}

MonotonicTime UdpRadio::flush(MonotonicTime now) {
  for (; !queue_.empty() && queue_.front().transmit_time <= now + kSendAhead; queue_.pop_front()) {
    get_transport().queue_datagram(queue_.front().neighbor, queue_.front().bytes);
  }
  get_transport().flush();
  return queue_.empty() ? kNever : queue_.front().transmit_time - kSendAhead / 2;
}

}  // namespace ridgeline
