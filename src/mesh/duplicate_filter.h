#pragma once

#include <algorithm>
#include <array>
#include <boost/circular_buffer.hpp>

#include "mesh/packet.h"
#include "wire/radio_node_id.h"

namespace ridgeline {

// Recognizes the copies that a lost ack creates. Direct-mapped, so it can miss a copy.
class DuplicateFilter {
 public:
  // Records `frame`, and returns whether a copy of it was recorded earlier.
  bool check_and_insert(MonotonicTime now, const DataFrame& frame) {
    if (is_clock_probe(frame.header)) return check_and_insert_probe(frame.digest);
    Entry& entry = entries_[frame.digest % entries_.size()];
    // Two relays can report the same telemetry.
    const auto fingerprint = static_cast<std::uint32_t>(frame.digest >> 32) ^ pack_radio_node_id(frame.header.endpoint);
    const auto second = static_cast<std::uint8_t>(now.time_since_epoch() / 1s);
    // After a detour or a route change, the only copy can return to a node, at least two hops later.
    const bool may_have_returned =
        frame.header.detour_count > entry.detour_count || frame.header.hop_count >= entry.hop_count + 2 ||
        (frame.header.detour_count < entry.detour_count && frame.header.hop_count > entry.hop_count);
    if (entry.fingerprint == fingerprint && static_cast<std::uint8_t>(second - entry.second) <= kRetentionSeconds &&
        !may_have_returned) {
      return true;
    }
    entry = {fingerprint, second, frame.header.hop_count, frame.header.detour_count};
    return false;
  }

 private:
  static constexpr int kRetentionSeconds = 2;

  static constexpr std::size_t kProbeCount = 256;

  // Every node sends a clock probe twice. Two that displaced each other from one entry would double at every hop.
  bool check_and_insert_probe(std::uint64_t digest) {
    if (std::ranges::find(probe_digests_, digest) != probe_digests_.end()) return true;
    probe_digests_.push_back(digest);
    return false;
  }

  struct Entry {
    std::uint32_t fingerprint = 0;
    std::uint8_t second = 0;
    std::uint8_t hop_count = 0;
    std::uint8_t detour_count = 0;
  };
  std::array<Entry, 2048> entries_{};
  boost::circular_buffer_space_optimized<std::uint64_t> probe_digests_{kProbeCount};
};

}  // namespace ridgeline
