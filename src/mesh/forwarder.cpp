#include "mesh/forwarder.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxFeedbackPackets = 1024;
// Packets that share one draw of the next hop, and so one aggregate.
constexpr int kMaxPacketsPerDraw = 32;
// When blocked packets are tried again without any input.
constexpr Duration kBlockedRetryInterval = 20ms;
// A block that is this long gets the mark if any of its packets were dropped.
constexpr Duration kCongestionMarkDuration = 500ms;
// A node with a higher price has no airtime to spare for a second copy.
constexpr Duration kMaxCopyPrice = 15ms;
constexpr Duration kLateAckMemory = 3s;
constexpr double kMaxSpareUtilization = 0.8;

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
  if (packet->header.kind != PacketKind::kFeedback) {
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
  return std::max(route ? route->cpu_delay : 0us, links_.get_pacer().compute_airtime(2 * kMaxFrameBytes));
}

void Forwarder::handle_timeouts(MonotonicTime now) {
  const Route* const route = routing_table_.find_nearest_route();
  const Duration cpu_delay = route ? route->cpu_delay : 0us;
  // Jitter also lowers an idle node's rate, so that counts only with a queue in a radio.
  const bool has_queue = now - links_.get_late_ack_time() < kLateAckMemory;
  links_.handle_timeouts(now, route ? route->price : 0us, has_queue ? compute_node_delay() : cpu_delay);
  enqueue_retries(now);
  // Without retries, video waits out fades. Where airtime and CPU time are spare, sending it late delays nothing.
  const bool has_spare_capacity = load_.get_utilization() < kMaxSpareUtilization && cpu_delay == 0us;
  scheduler_.drop_expired_packets(now, /*keeps_late_video=*/link_retry_limit_ == 0 && has_spare_capacity);
}

void Forwarder::begin_batch(MonotonicTime now) {
  links_.get_pacer().begin_batch(now);
  links_.send_acks(now);
}

MonotonicTime Forwarder::finish_batch(MonotonicTime now) {
  Pacer& pacer = links_.get_pacer();
  bool has_sent = true;
  while (has_sent && !scheduler_.empty() && pacer.has_room(now)) {
    has_sent = std::ranges::any_of(scheduler_.list_gateways(), [&](GatewayId id) { return send_to_next_hop(now, id); });
  }
  scheduler_.record_batch(now, pacer.get_bytes_per_second());
  links_.send_probes(now);

  MonotonicTime deadline = links_.get_retries().empty() ? kNever : now + 1ms;
  if (!has_sent || !feedback_packets_.empty()) deadline = std::min(deadline, now + kBlockedRetryInterval);
  return has_sent && !scheduler_.empty() ? std::min(deadline, pacer.defer_packets(now)) : deadline;
}

void Forwarder::send_feedback_packets(MonotonicTime now) {
  std::erase_if(feedback_packets_, [&](PacketPointer& packet) {
    if (packet->is_acked) return true;
    if (packet->is_expired(now)) {
      ++counters_.dropped_no_route;
      return true;
    }
    Neighbor* const neighbor = find_feedback_hop(*packet);
    if (neighbor) links_.send_packet(now, *neighbor, std::move(packet), /*is_sole_link=*/false);
    return neighbor != nullptr;
  });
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
  if (silent_hop && silent_hop->sender.is_up() && silent_hop->sender.is_slow()) return nullptr;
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

  const Pacer& pacer = links_.get_pacer();
  const Router::NextHop hop = router_.draw_next_hop(now, *scheduler_.peek(gateway), pacer);
  if (!hop.neighbor) return false;
  for (int count = 0; count < (hop.is_trial ? 1 : kMaxPacketsPerDraw) && !hop.neighbor->sender.is_window_full();
       ++count) {
    const Packet* const next = scheduler_.peek(gateway);
    // The draw holds for another packet unless that one's own detours rule it out.
    if (count > 0 &&
        (!next || !pacer.has_room(now) || next->previous_hop == hop.neighbor->id ||
         next->avoided_hop == hop.neighbor->id || (hop.is_detour && next->header.detour_count == kMaxDetourCount))) {
      break;
    }
    PacketPointer packet = scheduler_.pop(gateway);
    if (packet->is_acked) continue;
    packet->header.detour_count += hop.is_detour ? 1 : 0;
    counters_.detoured += hop.is_detour ? 1 : 0;
    packet->header.is_congested |=
        now - std::max(scheduler_.get_drop_time(), pacer.get_overflow_time()) < kCongestionMarkDuration;
    packet->avoided_hop.reset();
    if (needs_second_copy(*packet, hop)) {
      packet->avoided_hop = hop.neighbor->id;
      links_.get_retries().push_back(packet);
    }
    links_.send_packet(now, *hop.neighbor, std::move(packet), hop.is_sole_link);
  }
  return true;
}

// Each loss on a link with a long timeout takes so long to detect that a third one would make the packet's block late.
bool Forwarder::needs_second_copy(const Packet& packet, const Router::NextHop& hop) const {
  return packet.transmission_count == 2 && link_retry_limit_ < 0 && !hop.is_sole_link &&
         packet.header.kind == PacketKind::kVideo &&
         hop.neighbor->sender.has_long_timeout(links_.get_pacer(),
                                               routing_table_.find_route(packet.header.gateway)->price) &&
         load_.get_price() < kMaxCopyPrice;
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

Duration Forwarder::get_queue_delay(MonotonicTime now) const {
  return scheduler_.get_delay() + links_.get_pacer().get_backlog(now);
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
