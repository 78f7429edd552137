#include "mesh/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

// An older packet's block can no longer be in time, and sending it would delay one that can.
constexpr Duration kMaxVideoAge = 1500ms;
// Nobody waits for backfill, and one missing packet voids its block. Its camera slows down long before this.
constexpr Duration kMaxBackfillAge = 3s;
// Essential backfill lets live video pass until it has waited this long at one node. With a strictly lower priority,
// one busy relay would void nearly every block.
constexpr Duration kBackfillYieldTime = 100ms;
// Covers a series of long fades, and fits into a packet's age field.
constexpr Duration kMaxLateVideoAge = 8s;
// A status or sequence request that waits longer has no route, and soon a successor. Those of an outage would take a
// slow radio's first second.
constexpr Duration kMaxRepeatedPacketWait = 250ms;
// A management reply of this age passes all video. Behind a queue in which video expires, it would always expire too.
constexpr Duration kOverdueReplyAge = 2 * kManagementYieldTime;
constexpr Duration kExpiryInterval = 50ms;
// In a queue that drains by itself, whole bids would make the lowest wait many times as long as the mean, and their
// blocks late or overtaken. So main video's bids count by this weight, which rises to 1 only as the standing delay
// nears the one at which some packets must be late: it is a power of their ratio.
constexpr double kMinBidWeight = 0.05;
constexpr Duration kFullOverloadDelay = 800ms;
constexpr double kBidWeightExponent = 4;
// Video that prevents a long freeze has no substream to replace it, so its bid counts sooner: by this power of the
// weight.
constexpr double kFreezeWeightExponent = 0.3;
// Longer than most fades.
constexpr Duration kRateSmoothingTime = 300ms;
// Of the smoothed rate to the busiest radio's. Smoothing alone would hide a queue for over 1 s after a large slowdown.
constexpr double kMaxRateRatio = 4;

constexpr auto is_later = [](const auto& left, const auto& right) {
  return std::tie(left.rank, left.arrival_index) > std::tie(right.rank, right.arrival_index);
};

bool is_backfill(const Packet& packet) { return packet.header.kind == PacketKind::kBackfill; }

bool is_management_reply(const Packet& packet) { return packet.header.kind == PacketKind::kManagementReply; }

std::size_t count_delaying_bytes(const Packet& packet) { return is_backfill(packet) ? 0 : packet.get_airtime_bytes(); }

// Watched video differs from the rest only by its bids. The other classes are further apart than any packet's age.
MonotonicTime compute_rank(MonotonicTime now, const Packet& packet, MonotonicTime push_time, double bid_weight) {
  const bool is_reply = is_management_reply(packet);
  if (is_reply && now - packet.origin_time < kOverdueReplyAge) return packet.origin_time + kManagementYieldTime;
  if (is_backfill(packet) && packet.header.priority == Priority::kEssential) return push_time + kBackfillYieldTime;
  TrafficClass traffic_class = is_reply ? TrafficClass::kControl : classify_packet(packet.header);
  if (traffic_class == TrafficClass::kWatched && packet.header.bid < std::chrono::floor<Bid>(kMinWatchedBid))
    bid_weight = std::pow(bid_weight, kFreezeWeightExponent);
  if (traffic_class == TrafficClass::kWatched) traffic_class = TrafficClass::kLive;
  if (traffic_class != TrafficClass::kLive) bid_weight = 1;
  return packet.origin_time - from_seconds(bid_weight * to_seconds(packet.header.bid)) +
         (static_cast<int>(traffic_class) - static_cast<int>(TrafficClass::kLive)) * 1min;
}

}  // namespace

template <typename Predicate>
std::size_t Scheduler::drop_packets(MonotonicTime now, const Predicate& should_drop) {
  const std::size_t previous_count = packet_count_;
  for (Destination& destination : destinations_) {
    packet_count_ -= std::erase_if(destination.heap, [&](const Entry& entry) {
      if (!should_drop(entry)) return false;
      airtime_bytes_ -= count_delaying_bytes(*entry.packet);
      backfill_count_ -= is_backfill(*entry.packet) ? 1 : 0;
      if (entry.packet->header.kind == PacketKind::kVideo) drop_time_ = now;
      return true;
    });
    std::ranges::make_heap(destination.heap, is_later);
  }
  return previous_count - packet_count_;
}

Scheduler::Scheduler() : bid_weight_(kMinBidWeight) {}

void Scheduler::push(MonotonicTime now, PacketPointer packet) {
  auto destination = std::ranges::find(destinations_, packet->header.gateway, &Destination::gateway);
  if (destination == destinations_.end()) destination = destinations_.insert(destination, {packet->header.gateway});
  ++packet_count_;
  airtime_bytes_ += count_delaying_bytes(*packet);
  if (is_backfill(*packet) && backfill_count_++ == 0) backfill_push_time_ = now;
  const MonotonicTime rank = compute_rank(now, *packet, now, bid_weight_);
  destination->heap.push_back({rank, arrival_count_++, std::move(packet), now});
  std::ranges::push_heap(destination->heap, is_later);
  if (packet_count_ > kCapacity) drop_last_packets(now);
}

// Drops a sixteenth at once, so that the search costs each packet constant time.
void Scheduler::drop_last_packets(MonotonicTime now) {
  std::vector<Entry> entries;
  for (const Destination& destination : destinations_) {
    entries.insert(entries.end(), destination.heap.begin(), destination.heap.end());
  }
  const auto last_kept = entries.begin() + kCapacity / 16;
  std::ranges::nth_element(entries, last_kept, is_later);
  dropped_count_ += drop_packets(now, [&](const Entry& entry) { return is_later(entry, *last_kept); });
}

PacketPointer Scheduler::pop_first(Destination& destination) {
  std::ranges::pop_heap(destination.heap, is_later);
  PacketPointer packet = std::move(destination.heap.back().packet);
  if (is_backfill(*packet)) {
    --backfill_count_;
    backfill_push_time_ = destination.heap.back().push_time;
  }
  destination.heap.pop_back();
  --packet_count_;
  airtime_bytes_ -= count_delaying_bytes(*packet);
  return packet;
}

// The caller restores the heaps.
void Scheduler::update_ranks(MonotonicTime now) {
  const double overload = to_seconds(live_queue_.get_delay()) / to_seconds(kFullOverloadDelay);
  const double weight = std::clamp(std::pow(overload, kBidWeightExponent), kMinBidWeight, 1.0);
  const bool has_new_weight = std::exchange(bid_weight_, weight) != weight;
  for (Destination& destination : destinations_) {
    for (Entry& entry : destination.heap) {
      if (has_new_weight || is_management_reply(*entry.packet))
        entry.rank = compute_rank(now, *entry.packet, entry.push_time, weight);
    }
  }
}

void Scheduler::drop_expired_packets(MonotonicTime now, bool keeps_late_video) {
  if (empty() || now < expiry_time_) return;
  expiry_time_ = now + kExpiryInterval;
  update_ranks(now);
  expired_count_ += drop_packets(now, [&](const Entry& entry) {
    const Packet& packet = *entry.packet;
    const bool is_repeated =
        packet.header.kind == PacketKind::kStatus || packet.header.kind == PacketKind::kSequenceRequest;
    if (is_repeated && !keeps_late_video && now - entry.push_time > kMaxRepeatedPacketWait) return true;
    if (is_backfill(packet)) return now - packet.origin_time > kMaxBackfillAge;
    if (keeps_late_video && packet.header.kind == PacketKind::kVideo)
      return now - packet.origin_time > kMaxLateVideoAge;
    return classify_packet(packet.header) <= TrafficClass::kEssential ? packet.is_expired(now)
                                                                      : now - packet.origin_time > kMaxVideoAge;
  });
}

boost::container::small_vector<GatewayId, 4> Scheduler::list_gateways() const {
  boost::container::small_vector<std::pair<MonotonicTime, GatewayId>, 4> ranks;
  for (const Destination& destination : destinations_) {
    if (!destination.heap.empty()) ranks.emplace_back(destination.heap[0].rank, destination.gateway);
  }
  std::ranges::sort(ranks);
  boost::container::small_vector<GatewayId, 4> gateways;
  for (const auto& [rank, gateway] : ranks) gateways.push_back(gateway);
  return gateways;
}

Packet* Scheduler::peek(GatewayId gateway) const {
  const auto destination = std::ranges::find(destinations_, gateway, &Destination::gateway);
  return destination == destinations_.end() || destination->heap.empty() ? nullptr : destination->heap[0].packet.get();
}

PacketPointer Scheduler::pop(GatewayId gateway) {
  PacketPointer packet = pop_first(*std::ranges::find(destinations_, gateway, &Destination::gateway));
  served_bytes_ += packet->transmission_count == 0 ? packet->get_airtime_bytes() : 0;
  return packet;
}

void Scheduler::record_batch(MonotonicTime now, double radio_bytes_per_second) {
  const double elapsed_s = to_seconds(now - std::exchange(batch_time_, now));
  // Only a batch that left packets waiting, like the one before it, shows the rate. Otherwise nothing limits it.
  const bool is_limited = std::exchange(was_backlogged_, !empty()) && !empty();
  const double served_bytes = is_limited ? static_cast<double>(served_bytes_) : radio_bytes_per_second * elapsed_s;
  const bool is_served = std::exchange(served_bytes_, 0) > 0;
  bytes_per_second_ += (served_bytes - bytes_per_second_ * elapsed_s) / (elapsed_s + to_seconds(kRateSmoothingTime));
  bytes_per_second_ = std::min(bytes_per_second_, kMaxRateRatio * radio_bytes_per_second);
  live_queue_.add_sample(now, get_delay(), is_served);
  backfill_queue_.add_sample(now, backfill_count_ > 0 ? now - backfill_push_time_ : 0us, is_served);
}

ShortageLevels Scheduler::get_shortage() const {
  const auto to_level = [](const StandingQueue& queue) {
    return static_cast<float>(to_seconds(std::min(queue.get_delay(), kLiveDeadline)) /
                              to_seconds(kDelayPerShortageLevel));
  };
  return {to_level(live_queue_), to_level(backfill_queue_)};
}

Duration Scheduler::get_delay() const {
  if (airtime_bytes_ == 0) return 0us;
  return from_seconds(std::min(static_cast<double>(airtime_bytes_) / bytes_per_second_, to_seconds(kLiveDeadline)));
}

}  // namespace ridgeline
