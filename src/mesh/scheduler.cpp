#include "mesh/scheduler.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

// By TrafficClass. Watched video passes the standing queue of an overload, which is as long as the bids of other
// video. A strict priority would starve that queue, and make its delay too sensitive to the load to serve as a price.
constexpr std::array<Duration, 5> kClassOffsets = {3s, 1500ms, 400ms, 0ms, -3s};
// A price is a mean over paths, and reaches the camera late. So a packet may wait this much longer than it bid.
constexpr Duration kBidTolerance = 200ms;
// Longer than most fades.
constexpr Duration kRateSmoothingTime = 300ms;

constexpr auto is_later = [](const auto& left, const auto& right) {
  return std::tie(left.rank, left.arrival_index) > std::tie(right.rank, right.arrival_index);
};

std::size_t count_delaying_bytes(const Packet& packet) {
  return packet.header.kind == PacketKind::kBackfill ? 0 : packet.get_airtime_bytes();
}

}  // namespace

std::size_t Scheduler::Destination::find_first_heap() const {
  std::size_t first = heaps.size();
  for (std::size_t index = 0; index < heaps.size(); ++index) {
    if (!heaps[index].empty() && (first == heaps.size() || is_later(heaps[first][0], heaps[index][0]))) first = index;
  }
  return first;
}

void Scheduler::push(MonotonicTime now, PacketPointer packet) {
  auto destination = std::ranges::find(destinations_, packet->header.gateway, &Destination::gateway);
  if (destination == destinations_.end()) destination = destinations_.insert(destination, {packet->header.gateway});
  const auto class_index = static_cast<std::size_t>(classify_packet(packet->header));
  ++packet_count_;
  airtime_bytes_ += count_delaying_bytes(*packet);
  Heap& heap = destination->heaps[class_index];
  const MonotonicTime rank = packet->origin_time - kClassOffsets[class_index];
  heap.push_back({rank, arrival_count_++, std::move(packet)});
  std::ranges::push_heap(heap, is_later);
  if (packet_count_ > kCapacity) drop_from_last_class(now);
}

void Scheduler::drop_from_last_class(MonotonicTime now) {
  for (std::size_t index = kClassOffsets.size(); index-- > 0;) {
    Heap& heap = std::ranges::max_element(destinations_, {}, [&](const Destination& destination) {
                   return destination.heaps[index].size();
                 })->heaps[index];
    if (heap.empty()) continue;
    pop_heap(heap);
    ++dropped_count_;
    drop_time_ = now;
    return;
  }
}

PacketPointer Scheduler::pop_heap(Heap& heap) {
  std::ranges::pop_heap(heap, is_later);
  PacketPointer packet = std::move(heap.back().packet);
  heap.pop_back();
  --packet_count_;
  airtime_bytes_ -= count_delaying_bytes(*packet);
  return packet;
}

void Scheduler::drop_excess(MonotonicTime now) {
  if (empty()) return;
  for (Destination& destination : destinations_) {
    for (Heap& heap : destination.heaps) {
      while (!heap.empty()) {
        const Packet& packet = *heap[0].packet;
        if (!packet.is_acked) {
          const bool is_outbid = classify_packet(packet.header) > TrafficClass::kEssential &&
                                 get_delay() > packet.header.bid + kBidTolerance;
          if (!is_outbid && !packet.is_expired(now)) break;
          ++(is_outbid ? dropped_count_ : expired_count_);
          if (packet.header.kind == PacketKind::kVideo) drop_time_ = now;
        }
        pop_heap(heap);
      }
    }
  }
}

boost::container::small_vector<GatewayId, 4> Scheduler::list_gateways() const {
  boost::container::small_vector<std::pair<MonotonicTime, GatewayId>, 4> ranks;
  for (const Destination& destination : destinations_) {
    const std::size_t index = destination.find_first_heap();
    if (index < destination.heaps.size()) ranks.emplace_back(destination.heaps[index][0].rank, destination.gateway);
  }
  std::ranges::sort(ranks);
  boost::container::small_vector<GatewayId, 4> gateways;
  for (const auto& [rank, gateway] : ranks) gateways.push_back(gateway);
  return gateways;
}

Packet* Scheduler::peek(GatewayId gateway) const {
  const auto destination = std::ranges::find(destinations_, gateway, &Destination::gateway);
  if (destination == destinations_.end()) return nullptr;
  const std::size_t index = destination->find_first_heap();
  return index < destination->heaps.size() ? destination->heaps[index][0].packet.get() : nullptr;
}

PacketPointer Scheduler::pop(GatewayId gateway) {
  Destination& destination = *std::ranges::find(destinations_, gateway, &Destination::gateway);
  PacketPointer packet = pop_heap(destination.heaps.at(destination.find_first_heap()));
  served_bytes_ += packet->transmission_count == 0 ? packet->get_airtime_bytes() : 0;
  return packet;
}

void Scheduler::record_batch(MonotonicTime now, double radio_bytes_per_second) {
  const double elapsed_s = to_seconds(now - std::exchange(batch_time_, now));
  // Only a batch that left packets waiting, like the one before it, shows the rate. Otherwise nothing limits it.
  const bool is_limited = std::exchange(was_backlogged_, !empty()) && !empty();
  const double served_bytes = is_limited ? static_cast<double>(served_bytes_) : radio_bytes_per_second * elapsed_s;
  served_bytes_ = 0;
  bytes_per_second_ += (served_bytes - bytes_per_second_ * elapsed_s) / (elapsed_s + to_seconds(kRateSmoothingTime));
}

Duration Scheduler::get_delay() const {
  if (airtime_bytes_ == 0) return 0us;
  return from_seconds(std::min(static_cast<double>(airtime_bytes_) / bytes_per_second_, to_seconds(kLiveDeadline)));
}

}  // namespace ridgeline
