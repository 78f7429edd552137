#pragma once

#include <deque>
#include <map>

#include "media/ffmpeg/source_packet.h"

namespace ridgeline {

// Gives the packets of a stream without timestamps evenly spaced presentation times, in the order of their picture
// order counts. Packets leave in decode order, after a delay of at least kMaxReorderDepth packets or at an IDR.
class DisplayOrderQueue {
 public:
  void push_packet(SourcePacket packet);
  // Makes every packet available, at the end of the stream.
  void flush();
  std::optional<SourcePacket> pop_packet();

 private:
  void stamp_next_packet();

  std::deque<SourcePacket> packets_;
  // The elements of packets_ that have no timestamp yet, by order count.
  std::multimap<int, SourcePacket*> unstamped_packets_;
  std::optional<int> last_stamped_order_count_;
  std::int64_t next_ticks_ = 0;
};

}  // namespace ridgeline
