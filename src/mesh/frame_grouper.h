#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "core/radio.h"

namespace ridgeline {

// Collects a batch's small frames and sends them grouped by receiver, because a radio needs only one channel access for
// consecutive frames to one neighbor. Each receiver's frames keep their order.
class FrameGrouper {
 public:
  void add_frame(NodeId receiver, ByteView frame) {
    entries_.push_back({receiver, bytes_.size(), frame.size()});
    bytes_.insert(bytes_.end(), frame.begin(), frame.end());
  }

  // The frames for `next_receiver` leave last, so that the caller's next frame joins them.
  void flush_frames(MonotonicTime now, Radio& radio, NodeId next_receiver) {
    std::ranges::sort(entries_, {}, [&](const Entry& entry) {
      return std::tuple(entry.receiver == next_receiver, entry.receiver, entry.offset);
    });
    for (const Entry& entry : entries_) {
      radio.send(now, entry.receiver, ByteView(bytes_).subspan(entry.offset, entry.size_bytes));
    }
    entries_.clear();
    bytes_.clear();
  }

 private:
  struct Entry {
    NodeId receiver;
    std::size_t offset = 0;
    std::size_t size_bytes = 0;
  };

  std::vector<Entry> entries_;
  Bytes bytes_;
};

}  // namespace ridgeline
