#include "mesh/retained_packets.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Covers the neighbor's wait for a silent next hop. Beside a gateway, the advertised queue delay includes that wait.
constexpr Duration kHoldTime = 80ms;
constexpr Duration kLastHopHoldTime = 50ms;
constexpr Duration kMaxHoldTime = 250ms;
// A saturated neighbor has no airtime to show that it is alive, and the duplicates would cost a tenth of its capacity.
constexpr float kMaxPrice = 12;

}  // namespace

Duration RetainedPackets::estimate_hold_time(const Advertisement& advertisement) {
  const auto nearest = std::ranges::min_element(advertisement.routes, {}, &RouteAdvertisement::distance_m);
  // A camera has no route and a gateway no distance; neither forwards.
  if (nearest == advertisement.routes.end() || nearest->distance_m == 0 || nearest->price > kMaxPrice) return 0us;
  return std::min(kMaxHoldTime, 2 * advertisement.queue_delay + (nearest->is_last_hop ? kLastHopHoldTime : kHoldTime));
}

void RetainedPackets::release(MonotonicTime now, Duration hold_time) {
  while (!entries_.empty() && entries_.front().ack_time + hold_time <= now) entries_.pop_front();
}

void RetainedPackets::reclaim(MonotonicTime now, std::vector<PacketPointer>& unacked) {
  for (Entry& entry : entries_) {
    if (now > entry.packet->due_time) continue;
    entry.packet->is_acked = false;
    unacked.push_back(std::move(entry.packet));
  }
  entries_.clear();
}

}  // namespace ridgeline
