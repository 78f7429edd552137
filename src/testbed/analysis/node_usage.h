// What a runtime measures about each node for the report's `time_budget`.
#pragma once

#include <array>
#include <map>
#include <numeric>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// The first four count only the transmission that arrived.
enum class AirtimeUse : std::uint8_t {
  kMainStream,
  kSubstream,
  kBackfill,
  kControlPackets,
  kLostInFades,
  kLostAtRandom,
  kAcks,
  kProbes,
  kBeacons,
  kOtherFrames,
  kChannelAccess,
  kReception,
  // Other links' transmissions on a shared channel.
  kOtherLinks,
  // The radio has frames and is free, but their receiver is not.
  kWaitingForReceiver,
};

// Indexed by AirtimeUse.
inline constexpr std::array<const char*, 14> kAirtimeUseNames = {
    "main_stream",   "substream",           "backfill",       "control_packets",
    "lost_in_fades", "lost_at_random",      "acks",           "probes",
    "beacons",       "other_frames",        "channel_access", "reception",
    "other_links",   "waiting_for_receiver"};

struct RadioAirtime {
  // Indexed by AirtimeUse.
  std::array<std::int64_t, kAirtimeUseNames.size()> times_ns{};

  void add_time(AirtimeUse use, std::chrono::nanoseconds time) {
    times_ns[static_cast<std::size_t>(use)] += time.count();
  }
  void add_times(const RadioAirtime& other, int factor = 1) {
    for (std::size_t use = 0; use < times_ns.size(); ++use) times_ns[use] += factor * other.times_ns[use];
  }
  // The sum over the uses from `first` to `last`.
  [[nodiscard]] double sum_seconds(AirtimeUse first = AirtimeUse::kMainStream,
                                   AirtimeUse last = AirtimeUse::kWaitingForReceiver) const {
    const auto* const end = times_ns.begin() + static_cast<int>(last) + 1;
    return static_cast<double>(std::accumulate(times_ns.begin() + static_cast<int>(first), end, std::int64_t{})) / 1e9;
  }
};

// Cumulative over the node's boots. Times are summed over its threads.
struct NodeUsage {
  NodeId id;
  double cpu_seconds = 0;
  double run_queue_seconds = 0;
  double disk_wait_seconds = 0;
  double wired_sent_bytes = 0;
  // Indexed by RadioIndex.
  std::vector<RadioAirtime> radios;
  // Of a gateway only.
  std::map<std::string, double> counters;

  // `earlier` has as many radios.
  void subtract_usage(const NodeUsage& earlier) {
    cpu_seconds -= earlier.cpu_seconds;
    run_queue_seconds -= earlier.run_queue_seconds;
    disk_wait_seconds -= earlier.disk_wait_seconds;
    wired_sent_bytes -= earlier.wired_sent_bytes;
    for (const auto& [name, value] : earlier.counters) counters[name] -= value;
    for (std::size_t index = 0; index < radios.size(); ++index) radios[index].add_times(earlier.radios[index], -1);
  }
};

// A camera's fastest path to a gateway at the start, without loss or queues.
struct IdealRoute {
  // From the first relay to the gateway.
  std::vector<NodeId> nodes;
  // Of one full radio frame.
  Duration delay{};
  DataRate min_rate;
  // Of the camera's fastest link.
  DataRate max_first_rate;
};

}  // namespace ridgeline
