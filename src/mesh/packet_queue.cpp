#include "mesh/packet_queue.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr int kInverseSourceShare = 4;
constexpr Duration kMaxSharePenalty = 1s;
// Each is less than a block's duration, or an essential keyframe would overtake the block before it. Blocks are longer
// where queues are.
constexpr Duration kPriorityAdvantage = 50ms;
constexpr Duration kCongestedEssentialAdvantage = 300ms;
constexpr Duration kCongestedDelay = 100ms;
// Longer than any live packet's time to due, so that backfill takes only spare airtime.
constexpr Duration kBackfillPenalty = 3s;

}  // namespace

Duration PacketQueue::get_advantage(Priority priority, DataRate radio_rate) const {
  if (priority == Priority::kNormal) return 0ms;
  const bool is_congested = compute_transmission_time(airtime_bytes_, radio_rate) > kCongestedDelay;
  return priority == Priority::kEssential && is_congested ? kCongestedEssentialAdvantage : kPriorityAdvantage;
}

MonotonicTime PacketQueue::compute_rank(MonotonicTime now, const Packet& packet, DataRate radio_rate) {
  if (packet.header.kind == PacketKind::kBackfill) return packet.due_time + kBackfillPenalty;
  if (packet.header.kind != PacketKind::kVideo) return packet.due_time - kMaxPacketLateness;

  MonotonicTime& virtual_clock = virtual_clocks_[packet.header.endpoint.index % virtual_clocks_.size()];
  virtual_clock = std::clamp(virtual_clock, now, now + kMaxSharePenalty);
  const MonotonicTime rank = packet.due_time - get_advantage(packet.header.priority, radio_rate);
  // A retry is older than the source's queued packets, and was charged on arrival.
  if (packet.transmission_count > 0) return rank;
  virtual_clock += std::chrono::duration_cast<Duration>(
      compute_transmission_time(packet.get_airtime_bytes() * kInverseSourceShare, radio_rate));
  return rank + (virtual_clock - now);
}

bool PacketQueue::push(MonotonicTime now, PacketPointer packet, DataRate radio_rate) {
  ++packet_count_;
  airtime_bytes_ += packet->get_airtime_bytes();
  const MonotonicTime rank = compute_rank(now, *packet, radio_rate);
  Subqueue& subqueue = subqueues_[packet->header.gateway];
  subqueue.insert(std::ranges::upper_bound(subqueue, rank, {}, &Entry::rank), {rank, std::move(packet)});
  if (packet_count_ <= kCapacity) return true;

  Subqueue& lowest = std::ranges::max_element(subqueues_, {}, [](const auto& entry) {
                       return entry.second.empty() ? kDistantPast : entry.second.back().rank;
                     })->second;
  extract(lowest, std::prev(lowest.end()));
  return false;
}

boost::container::small_vector<GatewayId, 4> PacketQueue::list_gateways() const {
  boost::container::small_vector<GatewayId, 4> gateways;
  for (const auto& [gateway, subqueue] : subqueues_) {
    if (!subqueue.empty()) gateways.push_back(gateway);
  }
  std::ranges::sort(gateways, {}, [&](GatewayId gateway) { return subqueues_.at(gateway).front().rank; });
  return gateways;
}

Packet* PacketQueue::peek(GatewayId gateway) const {
  const Subqueue& subqueue = subqueues_.at(gateway);
  return subqueue.empty() ? nullptr : subqueue.front().packet.get();
}

PacketPointer PacketQueue::pop(GatewayId gateway) {
  Subqueue& subqueue = subqueues_.at(gateway);
  return extract(subqueue, subqueue.begin());
}

const Packet* PacketQueue::find_lowest_bid() const {
  // All relays break ties alike, so that their drops fall on the same blocks.
  const auto get_order = [](const PacketHeader& header) { return std::pair{header.bid, header.endpoint.index}; };
  const Packet* lowest = nullptr;
  for (const auto& [gateway, subqueue] : subqueues_) {
    for (const auto& [rank, packet] : subqueue) {
      const PacketHeader& header = packet->header;
      if (header.kind > PacketKind::kBackfill || header.priority == Priority::kEssential) continue;
      if (!lowest || get_order(header) <= get_order(lowest->header)) lowest = packet.get();
    }
  }
  return lowest;
}

PacketPointer PacketQueue::remove(const Packet& packet) {
  Subqueue& subqueue = subqueues_.at(packet.header.gateway);
  return extract(subqueue, std::ranges::find(subqueue, &packet, [](const Entry& entry) { return entry.packet.get(); }));
}

PacketPointer PacketQueue::extract(Subqueue& subqueue, const Subqueue::iterator& position) {
  PacketPointer packet = std::move(position->packet);
  subqueue.erase(position);
  --packet_count_;
  airtime_bytes_ -= packet->get_airtime_bytes();
  return packet;
}

void PacketQueue::list_working_set(WorkingSet& set) const {
  for (const auto& entry : subqueues_) set.add_object(entry);
}

}  // namespace ridgeline
