#include "mesh/forwarder.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxFeedbackPackets = 1024;
// Without retries, a fade takes a whole aggregate for good, and short ones are acked, or time out, sooner.
constexpr std::size_t kMaxUnprotectedFrameCount = 4;
// When blocked packets are tried again without any input.
constexpr Duration kBlockedRetryInterval = 20ms;
// A block that is this long gets the mark if any of its packets were dropped.
constexpr Duration kCongestionMarkDuration = 500ms;
constexpr double kMaxSpareUtilization = 0.8;
constexpr Duration kMaxCoalescingPrice = 15ms;
// The backlog of a shorter fade drains before it counts as a standing queue.
constexpr Duration kMinLongFade = 80ms;
// A queue that has not been empty for longer exceeds what its link carries between the fades.
constexpr Duration kMaxFadeBacklogDuration = 8s;
// With rarer beacons, a link would stay down long after its radio has recovered.
constexpr Duration kMaxNodeDelay = 100ms;

}  // namespace

Forwarder::Forwarder(NodeId self, const ProtocolOptions& options, LinkLayer& links, const RoutingTable& routing_table,
                     Router& router, const LoadMeter& load)
    : self_(self),
      link_retry_limit_(options.link_retry_limit),
      links_(links),
      routing_table_(routing_table),
      router_(router),
      load_(load) {}

void Forwarder::enqueue(MonotonicTime now, PacketPointer packet) {
  if (packet->header.kind == PacketKind::kNeighbor) return;
  if (!is_outbound(packet->header.kind)) {
    is_ready_ |= packet->previous_hop == self_ || packet->transmission_count > 0;
    // Without retries, cameras spread their packets so that one fade takes few.
    if (self_.role == Role::kRelay && link_retry_limit_ != 0) coalescer_.add_packet(now, *packet);
    scheduler_.push(now, std::move(packet));
  } else if (feedback_packets_.size() < kMaxFeedbackPackets) {
    feedback_packets_.push_back(std::move(packet));
  } else {
    ++counters_.dropped_feedback;
  }
}

void Forwarder::enqueue_retries(MonotonicTime now) {
  for (PacketPointer& packet : links_.get_retries()) {
    if (link_retry_limit_ >= 0 && packet->transmission_count > link_retry_limit_) {
      ++counters_.dropped_retry_limit;
    } else {
      enqueue(now, std::move(packet));
    }
  }
  links_.get_retries().clear();
}

// A slow radio can spare beacons and probes no more than a busy processor can.
Duration Forwarder::compute_node_delay() const {
  const Route* const route = routing_table_.find_nearest_route();
  return std::max(route ? route->cpu_delay : 0us,
                  std::min<Duration>(std::chrono::ceil<Duration>(2 * links_.get_busiest_channel().get_frame_airtime()),
                                     kMaxNodeDelay));
}

void Forwarder::handle_timeouts(MonotonicTime now) {
  const Route* const route = routing_table_.find_nearest_route();
  const Duration cpu_delay = route ? route->cpu_delay : 0us;
  links_.begin_batch(now, route ? route->price : 0us, cpu_delay);
  enqueue_retries(now);
  // Without retries, video waits out fades. Where airtime and CPU time are spare, sending it late delays nothing.
  const bool waits_out_fades = link_retry_limit_ == 0 && cpu_delay == 0us;
  scheduler_.drop_expired_packets(now, waits_out_fades && load_.get_utilization() < kMaxSpareUtilization);
  has_fade_backlog_ = waits_out_fades && load_.get_lasting_utilization() < kMaxSpareUtilization &&
                      fade_time_ != kNever && now - fade_time_ < kMaxFadeBacklogDuration;
}

void Forwarder::begin_batch(MonotonicTime now) { is_ready_ |= links_.send_acks(now); }

MonotonicTime Forwarder::finish_batch(MonotonicTime now) {
  // An aggregate that is forwarded in parts stays in parts, each with a channel access, an ack and wake-ups of its own.
  // Beside a queue, the Router needs many draws to find other routes.
  const Route* const route = routing_table_.find_nearest_route();
  const bool is_coalescing = coalescer_.get_deadline() != kNever && now < coalescer_.get_deadline() && route &&
                             route->price < kMaxCoalescingPrice;
  const bool is_sending = is_ready_ && !is_coalescing;
  full_channels_.clear();
  bool has_sent = is_sending;
  while (has_sent && !scheduler_.empty()) {
    has_sent = std::ranges::any_of(scheduler_.list_gateways(), [&](GatewayId id) { return send_to_next_hop(now, id); });
  }
  is_ready_ &= !scheduler_.empty();
  if (scheduler_.empty()) {
    coalescer_.record_empty_queue(now);
    fade_time_ = kNever;
  }
  const ChannelScheduler& channel = links_.get_busiest_channel();
  if (is_sending && channel.is_open())
    scheduler_.record_batch(now,
                            kMaxFrameAirtimeBytes / std::chrono::duration<double>(channel.get_frame_airtime()).count());
  links_.finish_batch(now);

  MonotonicTime deadline = links_.get_retries().empty() ? kNever : now + 1ms;
  if (is_coalescing) deadline = std::min(deadline, coalescer_.get_deadline());
  if (is_ready_ || !feedback_packets_.empty()) deadline = std::min(deadline, now + kBlockedRetryInterval);
  for (ChannelScheduler* const full_channel : full_channels_)
    deadline = std::min(deadline, full_channel->defer_packets(now));
  return deadline;
}

void Forwarder::send_feedback_packets(MonotonicTime now) {
  std::erase_if(feedback_packets_, [&](PacketPointer& packet) {
    if (packet->is_acked) return true;
    if (packet->is_expired(now)) {
      ++counters_.dropped_no_route;
      return true;
    }
    if (packet->header.kind == PacketKind::kManagementRequest && scheduler_.get_delay() > 0us &&
        now - packet->origin_time < kManagementYieldTime) {
      return false;
    }
    Neighbor* const neighbor = find_feedback_hop(*packet);
    if (!neighbor) return false;
    if (is_clock_probe(packet->header) && packet->transmission_count == 0) send_probe_copy(now, *packet, *neighbor);
    links_.send_packet(now, *neighbor, std::move(packet), /*is_sole_link=*/false);
    return true;
  });
}

// The copy bypasses a fade on the link to `next_hop` sooner than a resend would. Each node forwards only one of them.
void Forwarder::send_probe_copy(MonotonicTime now, const Packet& packet, const Neighbor& next_hop) {
  Neighbor* const detour = links_.draw_common_neighbor(next_hop, packet.previous_hop);
  if (!detour || detour->sender.is_window_full()) return;
  PacketPointer copy =
      make_packet(packet.header, packet.get_payload(), packet.origin_time, packet.digest, packet.previous_hop);
  if (next_hop.id != packet.header.endpoint) copy->header.route.push_back(next_hop.id);
  links_.send_packet(now, *detour, std::move(copy), /*is_sole_link=*/false);
}

// Takes the node nearest the camera that answers, which also skips a fade or a dead relay. If none does, a neighbor of
// the next one probably has a link to a later one.
Neighbor* Forwarder::find_feedback_hop(Packet& packet) {
  PacketHeader& header = packet.header;
  header.route.erase(std::ranges::find(header.route, self_), header.route.end());
  Neighbor* silent_hop = nullptr;
  for (std::size_t index = 0; index <= header.route.size(); ++index) {
    Neighbor* const neighbor = links_.find_neighbor(index == 0 ? header.endpoint : header.route[index - 1]);
    if (!neighbor || neighbor->sender.is_window_full()) continue;
    if (neighbor->is_responsive()) {
      header.route.resize(index);
      return neighbor;
    }
    if (!silent_hop) silent_hop = neighbor;
  }
  // Its ack is probably only queued, and the copies would lengthen that queue.
  if (silent_hop && silent_hop->sender.is_up() && !silent_hop->sender.are_frames_cheap()) return nullptr;
  Neighbor* const detour = silent_hop && header.detour_count < kMaxDetourCount
                               ? links_.draw_common_neighbor(*silent_hop, packet.previous_hop)
                               : nullptr;
  if (!detour || detour->sender.is_window_full()) return nullptr;
  ++header.detour_count;
  return detour;
}

bool Forwarder::send_to_next_hop(MonotonicTime now, GatewayId gateway) {
  const Route* const route = routing_table_.find_route(gateway);
  if (!route || route->is_retracted()) return redirect_packet(now, gateway);

  // A draw costs more than this check.
  if (links_.get_channels().size() == 1 && !links_.get_channels()[0]->has_room(now, /*is_link_silent=*/false)) {
    full_channels_.push_back(links_.get_channels()[0].get());
    return false;
  }
  const Router::NextHop hop = router_.draw_next_hop(now, *scheduler_.peek(gateway));
  if (!hop.neighbor) return false;
  Neighbor& neighbor = *hop.neighbor;
  if (hop.is_sole_link && neighbor.sender.get_silence(now) > kMinLongFade) fade_time_ = std::min(fade_time_, now);
  // Video would queue for a link that never carries it, and viewers would be told of congestion.
  if (neighbor.sender.get_health().has_size_limit() && scheduler_.peek(gateway)->header.kind <= PacketKind::kBackfill) {
    scheduler_.pop(gateway);
    ++counters_.dropped_no_route;
    return true;
  }
  ChannelScheduler& channel = *neighbor.channel;
  neighbor.sender.await_link();
  if (!neighbor.can_send(now)) {
    if (!channel.has_room(now, neighbor.sender.is_silent())) full_channels_.push_back(&channel);
    return false;
  }

  const std::size_t max_count =
      std::min(std::max(channel.begin_aggregate(neighbor.sender.get_model()), neighbor.sender.get_min_aggregate_size()),
               std::min(kAckWindowSize - neighbor.sender.get_unacked_count(),
                        link_retry_limit_ == 0 ? kMaxUnprotectedFrameCount : SIZE_MAX));
  const bool is_congested =
      now - std::max(scheduler_.get_drop_time(), channel.get_overflow_time()) < kCongestionMarkDuration;
  boost::container::small_vector<PacketPointer, 32> packets;
  while (packets.size() < max_count) {
    const Packet* const next = scheduler_.peek(gateway);
    // The draw holds for another packet unless that one's own detours rule it out.
    if (!packets.empty() && (!next || next->previous_hop == neighbor.id ||
                             (hop.is_detour && next->header.detour_count == kMaxDetourCount))) {
      break;
    }
    PacketPointer packet = scheduler_.pop(gateway);
    if (packet->is_acked && packets.empty()) return true;
    if (packet->is_acked) continue;
    packet->header.detour_count += hop.is_detour ? 1 : 0;
    counters_.detoured += hop.is_detour ? 1 : 0;
    packet->header.is_congested |= is_congested;
    packets.push_back(std::move(packet));
  }
  links_.send_aggregate(now, neighbor, {packets.data(), packets.size()}, hop.is_sole_link);
  return true;
}

// Any gateway can decode video. The other kinds are meant for one gateway.
bool Forwarder::redirect_packet(MonotonicTime now, GatewayId gateway) {
  const Route* const nearest = routing_table_.find_nearest_route();
  if (!nearest) return false;
  PacketPointer packet = scheduler_.pop(gateway);
  if (packet->header.kind <= PacketKind::kBackfill) {
    packet->header.gateway = nearest->gateway;
    packet->header.detour_count = 0;
    scheduler_.push(now, std::move(packet));
  } else {
    ++counters_.dropped_no_route;
  }
  return true;
}

ShortageLevels Forwarder::get_shortage() const {
  ShortageLevels shortage = scheduler_.get_shortage();
  // Shedding would not shorten a fade.
  if (has_fade_backlog_) shortage.live = 0;
  return shortage;
}

Duration Forwarder::get_queue_delay(MonotonicTime now) const {
  return scheduler_.get_delay() + links_.get_busiest_channel().get_meter().get_backlog(now);
}

void Forwarder::visit_metrics(const MetricVisitor& visitor) const {
  const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
  visit("frames_dropped_retry_limit_total", counters_.dropped_retry_limit);
  visit("frames_dropped_queue_total", scheduler_.get_dropped_count() + counters_.dropped_feedback);
  visit("frames_dropped_expired_total", scheduler_.get_expired_count());
  visit("frames_dropped_no_route_total", counters_.dropped_no_route);
  visit("frames_detoured_total", counters_.detoured);
}

}  // namespace ridgeline
