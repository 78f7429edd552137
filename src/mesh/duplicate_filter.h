#pragma once

#include <array>

#include "mesh/packet.h"
#include "wire/radio_node_id.h"

namespace ridgeline {

// Recognizes the copies that a lost ack creates. Direct-mapped, so it can miss a copy.
class DuplicateFilter {
 public:
  // Records `frame`, and returns whether a copy of it was recorded earlier.
  bool check_and_insert(MonotonicTime now, const DataFrame& frame) {
    Entry& entry = entries_[frame.digest % entries_.size()];
    // Two relays can report the same telemetry.
    const auto fingerprint = static_cast<std::uint32_t>(frame.digest >> 32) ^ pack_radio_node_id(frame.header.endpoint);
    const auto second = static_cast<std::uint8_t>(now.time_since_epoch() / 1s);
    // After a detour or a route change, the only copy can return to a node, at least two hops later.
    const bool may_have_returned =
        frame.header.detour_count > entry.detour_count || frame.header.hop_count >= entry.hop_count + 2 ||
        (frame.header.detour_count < entry.detour_count && frame.header.hop_count > entry.hop_count);
    if (entry.fingerprint == fingerprint && static_cast<std::uint8_t>(second - entry.second) <= kRetentionSeconds &&
        (!may_have_returned || is_clock_probe(frame.header))) {
      return true;
    }
    entry = {fingerprint, second, frame.header.hop_count, frame.header.detour_count};
    return false;
  }

 private:
  static constexpr int kRetentionSeconds = 2;

  struct Entry {
    std::uint32_t fingerprint = 0;
    std::uint8_t second = 0;
    std::uint8_t hop_count = 0;
    std::uint8_t detour_count = 0;
  };
  std::array<Entry, 2048> entries_{};
};

}  // namespace ridgeline
