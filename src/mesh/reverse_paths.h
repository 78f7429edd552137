#pragma once

#include <unordered_map>

#include "wire/radio_frame.h"

namespace ridgeline {

// The neighbor from which each source's last packet came. Management requests follow these back to the source, so
// reaching a node costs no frame until somebody calls it.
class ReversePaths {
 public:
  void record_packet(MonotonicTime now, const DataFrame& frame, NodeId sender) {
    if (now - rotation_time_ > kMinRetention || entries_.size() >= kMaxEntryCount) {
      previous_entries_ = std::exchange(entries_, {});
      rotation_time_ = now;
    }
    Entry& entry = entries_[frame.header.endpoint];
    // Among packets that are in flight together, the shortest path counts. Otherwise two that cross on a link, or one
    // that returns from a detour, would close a loop.
    if (frame.header.hop_count <= entry.hop_count || now - entry.time > kMaxPacketLifetime)
      entry = {sender, frame.header.hop_count, now};
  }

  // Sets header.route to the next hop toward header.endpoint. Returns false if that is unknown.
  bool set_next_hop(PacketHeader& header) const {
    for (const auto* entries : {&entries_, &previous_entries_}) {
      const auto entry = entries->find(header.endpoint);
      if (entry == entries->end()) continue;
      header.route = {entry->second.sender};
      // A route lists only relays, and the endpoint is tried first.
      std::erase(header.route, header.endpoint);
      return true;
    }
    return false;
  }

 private:
  // Two of a relay's telemetry intervals, and a margin.
  static constexpr Duration kMinRetention = 70s;
  static constexpr Duration kMaxPacketLifetime = 2s;
  // Bounds the memory that forged sources can take.
  static constexpr std::size_t kMaxEntryCount = 16384;

  struct Entry {
    NodeId sender;
    std::uint8_t hop_count = 0;
    MonotonicTime time = kDistantPast;
  };

  std::unordered_map<NodeId, Entry> entries_;
  std::unordered_map<NodeId, Entry> previous_entries_;
  MonotonicTime rotation_time_ = kDistantPast;
};

}  // namespace ridgeline
