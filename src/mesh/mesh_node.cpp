#include "mesh/mesh_node.h"

#include "core/byte_io.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxFeedbackPackets = 1024;
// Packets that share one draw of the next hop, and so one aggregate.
constexpr int kMaxPacketsPerDraw = 32;
// Reception rates change over seconds.
constexpr Duration kRescoreInterval = 200ms;
// Each hop delays a change of price by up to this. It is also when blocked packets are tried again without any input.
constexpr Duration kRepriceInterval = 20ms;
// A lower price affects nothing, so an idle node does not wake to let it decay.
constexpr Duration kNegligiblePrice = 5ms;
// A shorter wait in the socket is for the node's next wake-up, and not behind other frames. Load does not lengthen it.
constexpr Duration kMaxWakeupDelay = 12ms;
// Most infeasible offers are updated by then, as a change spreads through the mesh.
constexpr Duration kFirstSequenceRequestDelay = 20ms;
constexpr Duration kMaxSequenceRequestInterval = 200ms;
// A block that is this long gets the mark if any of its packets were dropped.
constexpr Duration kCongestionMarkDuration = 500ms;
// A node with a higher price has no airtime to spare for a second copy.
constexpr Duration kMaxCopyPrice = 15ms;
constexpr Duration kLateAckMemory = 3s;
constexpr double kMaxSpareUtilization = 0.8;

}  // namespace

MeshNode::MeshNode(const NodeContext& context, const MeshConfig& config, PacketHandler packet_handler)
    : self_(context.id),
      link_retry_limit_(config.protocol.link_retry_limit),
      packet_handler_(std::move(packet_handler)),
      random_(mix_seed(static_cast<std::uint64_t>(context.boot_id), 7)),
      links_(context, config, *this),
      routing_table_(context.id),
      router_(config.protocol, random_()),
      beacon_scheduler_(context.id.role, context.boot_time, random_()) {}

void MeshNode::handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) {
  socket_delay_ = std::max(socket_delay_, now - arrival_time);
  if (links_.handle_frame(now, arrival_time, frame)) beacon_scheduler_.record_reception(now);
}

void MeshNode::handle_data(MonotonicTime now, MonotonicTime arrival_time, const Neighbor& sender, DataFrame& frame) {
  if (duplicate_filter_.check_and_insert(now, frame)) {
    ++counters_.duplicate;
    return;
  }
  PacketHeader& header = frame.header;
  if (header.hop_count >= kMaxHopCount) {
    ++counters_.dropped_hop_limit;
    return;
  }
  ++header.hop_count;

  if (self_.role == Role::kRelay) {
    if (header.kind == PacketKind::kStatus) header.route.push_back(self_);
    if (header.kind == PacketKind::kSequenceRequest) {
      const auto stale_sequence = ByteReader(frame.payload).read<std::uint32_t>();
      routing_table_.record_forwarded_request(header.gateway, stale_sequence);
      is_routing_stale_ = true;
      if (!routing_table_.admit_request(now, header.gateway, stale_sequence)) return;
    }
    enqueue(now, make_packet(std::move(header), frame.payload, arrival_time - frame.age, frame.digest, sender.id));
  } else if (header.kind == PacketKind::kSequenceRequest && self_ == NodeId{Role::kGateway, header.gateway}) {
    routing_table_.handle_sequence_request(now, ByteReader(frame.payload).read<std::uint32_t>());
    is_routing_stale_ = true;
  } else {
    frame.age += now - arrival_time;
    packet_handler_(now, frame);
  }
}

void MeshNode::handle_solicitation(MonotonicTime now, NodeId sender) {
  // A camera offers no route, but a gateway solicits to find out whether its radio works.
  if (self_.role == Role::kCamera && sender.role != Role::kGateway) return;
  if (!routing_table_.get_routes().empty()) beacon_scheduler_.answer_solicitation(now);
}

void MeshNode::send_packet(MonotonicTime now, PacketHeader header, ByteView payload) {
  enqueue(now, make_packet(std::move(header), payload, now, links_.compute_digest(payload), self_));
}

void MeshNode::enqueue(MonotonicTime now, PacketPointer packet) {
  if (packet->header.kind != PacketKind::kFeedback) {
    scheduler_.push(now, std::move(packet));
  } else if (feedback_packets_.size() < kMaxFeedbackPackets) {
    feedback_packets_.push_back(std::move(packet));
  } else {
    ++counters_.dropped_feedback;
  }
}

void MeshNode::enqueue_retries(MonotonicTime now) {
  for (PacketPointer& packet : links_.get_retries()) {
    if (link_retry_limit_ >= 0 && packet->transmission_count > link_retry_limit_) {
      ++counters_.dropped_retry_limit;
    } else {
      enqueue(now, std::move(packet));
    }
  }
  links_.get_retries().clear();
}

MonotonicTime MeshNode::poll(MonotonicTime now) {
  ++counters_.polls;
  load_.add_sample(now, socket_delay_, get_queue_delay(now), links_.get_pacer().get_busy_time());
  const MonotonicTime batch_time = links_.get_pacer().get_batch_time();
  if (now < batch_time) {
    socket_delay_ = 0us;
    return batch_time;
  }
  const Route* const route = routing_table_.find_nearest_route();
  const Duration cpu_delay = route ? route->cpu_delay : 0us;
  // A slow radio can spare beacons and probes no more than a busy processor can.
  const Duration node_delay = std::max(cpu_delay, links_.get_pacer().compute_airtime(2 * kMaxFrameBytes));
  beacon_scheduler_.set_cpu_delay(node_delay);
  // Jitter also lowers an idle node's rate, so that counts only with a queue in a radio.
  const bool has_queue = now - links_.get_late_ack_time() < kLateAckMemory;
  links_.handle_timeouts(now, route ? route->price : 0us, has_queue ? node_delay : cpu_delay);
  enqueue_retries(now);
  // Without retries, video waits out fades. Where airtime and CPU time are spare, sending it late delays nothing.
  const bool has_spare_capacity = load_.get_utilization() < kMaxSpareUtilization && cpu_delay == 0us;
  scheduler_.drop_expired_packets(now, /*keeps_late_video=*/link_retry_limit_ == 0 && has_spare_capacity);
  // The order matters: each step may give the next one work.
  MonotonicTime deadline = update_routes(now);
  deadline = std::min(deadline, send_batch(now));
  socket_delay_ = 0us;
  return std::max(links_.get_pacer().get_batch_time(), std::min(deadline, links_.get_deadline()));
}

MonotonicTime MeshNode::update_routes(MonotonicTime now) {
  const bool is_rescore_due = now >= rescore_time_;
  if (is_rescore_due) {
    rescore_time_ = now + kRescoreInterval;
    links_.remove_departed_neighbors(now);
  }
  const bool has_changed = std::exchange(is_routing_stale_, false);
  if (has_changed) routing_table_.update(links_.get_neighbors());
  RoutingTable::Routes& routes = routing_table_.get_routes();
  if (has_changed || is_rescore_due) router_.update_candidates(now, routes, links_.get_neighbors());
  if (has_changed || now >= reprice_time_) {
    reprice_time_ = now + kRepriceInterval;
    for (Route& route : routes) {
      if (route.is_reachable()) router_.update_costs(route, load_, links_.get_pacer());
    }
    beacon_scheduler_.announce_changes(now, routes);
  }
  return load_.get_price() > kNegligiblePrice ? now + kRescoreInterval : kNever;
}

// As in Babel, a request goes to the neighbor whose offer it would make feasible. That also tests the link to it.
MonotonicTime MeshNode::request_sequences(MonotonicTime now) {
  if (!std::ranges::any_of(routing_table_.get_routes(), &Route::needs_sequence)) {
    sequence_request_time_ = kNever;
    return kNever;
  }
  if (sequence_request_time_ == kNever) {
    sequence_request_interval_ = kFirstSequenceRequestDelay;
    sequence_request_time_ = now + sequence_request_interval_;
  }
  if (now < sequence_request_time_) return sequence_request_time_;
  for (const Route& route : routing_table_.get_routes()) {
    Neighbor* const neighbor = route.needs_sequence ? links_.find_neighbor(route.request.next_hop) : nullptr;
    if (!neighbor || neighbor->sender.is_window_full()) continue;
    Bytes payload;
    ByteWriter writer(payload);
    writer.write(route.request.stale_sequence);
    // Distinguishes this request from earlier ones in duplicate filters.
    writer.write(random_(), 4);
    ++counters_.sequence_requests;
    links_.send_packet(now, *neighbor,
                       make_packet({.kind = PacketKind::kSequenceRequest, .gateway = route.gateway, .endpoint = self_},
                                   payload, now, links_.compute_digest(payload), self_),
                       /*is_sole_link=*/false);
  }
  sequence_request_interval_ = std::min(2 * sequence_request_interval_, kMaxSequenceRequestInterval);
  sequence_request_time_ = now + sequence_request_interval_;
  return sequence_request_time_;
}

MonotonicTime MeshNode::send_batch(MonotonicTime now) {
  Pacer& pacer = links_.get_pacer();
  pacer.begin_batch(now);
  links_.send_acks(now);
  if (beacon_scheduler_.poll(now, routing_table_.find_nearest_route() != nullptr)) {
    links_.send_beacon(now, beacon_scheduler_.is_soliciting());
    beacon_scheduler_.record_beacon(now, routing_table_.get_routes());
  }
  send_feedback_packets(now);
  const MonotonicTime request_time = request_sequences(now);
  bool has_sent = true;
  while (has_sent && !scheduler_.empty() && pacer.has_room(now)) {
    has_sent = std::ranges::any_of(scheduler_.list_gateways(), [&](GatewayId id) { return send_to_next_hop(now, id); });
  }
  scheduler_.record_batch(now, pacer.get_bytes_per_second());
  links_.send_probes(now);

  MonotonicTime deadline = std::min(request_time, beacon_scheduler_.get_deadline(now));
  if (!links_.get_retries().empty()) deadline = std::min(deadline, now + 1ms);
  if (!has_sent || !feedback_packets_.empty()) deadline = std::min(deadline, now + kRepriceInterval);
  return has_sent && !scheduler_.empty() ? std::min(deadline, pacer.defer_packets(now)) : deadline;
}

void MeshNode::send_feedback_packets(MonotonicTime now) {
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
Neighbor* MeshNode::find_feedback_hop(Packet& packet) {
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

bool MeshNode::send_to_next_hop(MonotonicTime now, GatewayId gateway) {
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
bool MeshNode::needs_second_copy(const Packet& packet, const Router::NextHop& hop) const {
  return packet.transmission_count == 2 && link_retry_limit_ < 0 && !hop.is_sole_link &&
         packet.header.kind == PacketKind::kVideo &&
         hop.neighbor->sender.has_long_timeout(links_.get_pacer(),
                                               routing_table_.find_route(packet.header.gateway)->price) &&
         load_.get_price() < kMaxCopyPrice;
}

// Any gateway can decode video. The other kinds are meant for one gateway.
bool MeshNode::redirect_packet(MonotonicTime now, GatewayId gateway) {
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

Duration MeshNode::get_queue_delay(MonotonicTime now) const {
  return std::max(0us, socket_delay_ - kMaxWakeupDelay) + scheduler_.get_delay() + links_.get_pacer().get_backlog(now);
}

Duration MeshNode::get_route_cpu_delay() const {
  const Route* const route = routing_table_.find_nearest_route();
  return route ? route->cpu_delay : 0us;
}

Advertisement MeshNode::make_advertisement(MonotonicTime now) const {
  // Nothing is routed through a camera.
  if (self_.role == Role::kCamera) return {};
  const RoutingTable::Routes& routes = routing_table_.get_routes();
  return {get_queue_delay(now), {routes.begin(), routes.end()}};
}

void MeshNode::retract_gateway(GatewayId gateway) {
  routing_table_.retract_gateway(gateway, links_.get_neighbors());
  is_routing_stale_ = true;
}

void MeshNode::set_isolation(Isolation isolation) {
  routing_table_.set_isolation(isolation);
  is_routing_stale_ = true;
}

void MeshNode::visit_metrics(const MetricVisitor& visitor) const {
  links_.visit_metrics(visitor);
  const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
  visit("frames_duplicate_total", counters_.duplicate);
  visit("frames_dropped_retry_limit_total", counters_.dropped_retry_limit);
  visit("frames_dropped_queue_total", scheduler_.get_dropped_count() + counters_.dropped_feedback);
  visit("frames_dropped_expired_total", scheduler_.get_expired_count());
  visit("frames_dropped_no_route_total", counters_.dropped_no_route);
  visit("frames_dropped_hop_limit_total", counters_.dropped_hop_limit);
  visit("frames_detoured_total", counters_.detoured);
  visit("sequence_requests_total", counters_.sequence_requests);
  visit("mesh_polls_total", counters_.polls);
}

}  // namespace ridgeline
