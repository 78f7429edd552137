#include "mesh/mesh_node.h"

#include "core/byte_io.h"
#include "mesh/mesh_extension.h"

namespace ridgeline {
namespace {

// Reception rates change over seconds.
constexpr Duration kRescoreInterval = 200ms;
// Each hop delays a change of price by up to this.
constexpr Duration kRepriceInterval = 20ms;
// A lower price affects nothing, so an idle node does not wake to let it decay.
constexpr Duration kNegligiblePrice = 5ms;
// A shorter wait in the socket is for the node's next wake-up, and not behind other frames. Load does not lengthen it.
constexpr Duration kMaxWakeupDelay = 12ms;
// Most infeasible offers are updated by then, as a change spreads through the mesh.
constexpr Duration kFirstSequenceRequestDelay = 20ms;
constexpr Duration kMaxSequenceRequestInterval = 200ms;
// Longer than the detour around one relay, and shorter than the distance that an isolated gateway adds.
constexpr std::uint32_t kDrainPenaltyM = 50'000;

}  // namespace

MeshNode::MeshNode(const NodeContext& context, const MeshConfig& config, PacketHandler packet_handler)
    : self_(context.id),
      packet_handler_(std::move(packet_handler)),
      management_handler_(config.answer_management_request),
      extension_(config.extension),
      random_(mix_seed(static_cast<std::uint64_t>(context.boot_id), 7)),
      links_(context, config, *this),
      routing_table_(context.id),
      router_(context.id.role, config, random_()),
      beacon_scheduler_(context.id.role, context.boot_time, random_()),
      forwarder_(context.id, config.protocol, links_, routing_table_, router_, load_) {}

void MeshNode::handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) {
  if (!is_deferred_ack(frame)) socket_delay_ = std::max(socket_delay_, now - arrival_time);
  if (extension_ && !frame.empty() && frame.front() == kUnkeyedFrameMarker)
    return extension_->handle_unkeyed_frame(now, frame);
  if (links_.handle_frame(now, arrival_time, frame)) beacon_scheduler_.record_reception(now);
}

void MeshNode::handle_data(MonotonicTime now, MonotonicTime arrival_time, const Neighbor& sender, DataFrame& frame) {
  if (frame.header.kind == PacketKind::kNeighbor) {
    if (extension_) extension_->handle_neighbor_packet(now, sender.id, frame.payload);
    return;
  }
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

  if (header.kind == PacketKind::kManagementRequest) {
    if (header.endpoint == self_) return answer_management_request(now, frame);
    // After a detour, the route already names the next hop.
    if (std::ranges::count(header.route, self_) > 0 && !reverse_paths_.set_next_hop(header)) return;
  } else if (header.kind == PacketKind::kStatus || header.kind == PacketKind::kTelemetry ||
             header.kind == PacketKind::kManagementReply) {
    reverse_paths_.record_packet(now, frame, sender.id);
  }

  if (self_.role == Role::kRelay) {
    if (header.kind == PacketKind::kStatus) header.route.push_back(self_);
    if (header.kind == PacketKind::kSequenceRequest) {
      const auto stale_sequence = ByteReader(frame.payload).read<std::uint32_t>();
      routing_table_.record_forwarded_request(header.gateway, stale_sequence);
      is_routing_stale_ = true;
      if (!routing_table_.admit_request(now, header.gateway, stale_sequence)) return;
    }
    forwarder_.enqueue(
        now, make_packet(std::move(header), frame.payload, arrival_time - frame.age, frame.digest, sender.id));
  } else if (header.kind == PacketKind::kSequenceRequest && self_ == NodeId{Role::kGateway, header.gateway}) {
    routing_table_.handle_sequence_request(now, ByteReader(frame.payload).read<std::uint32_t>());
    is_routing_stale_ = true;
  } else {
    frame.age += now - arrival_time;
    packet_handler_(now, frame);
  }
}

void MeshNode::answer_management_request(MonotonicTime now, const DataFrame& frame) {
  const Route* route = routing_table_.find_route(frame.header.gateway);
  if (!route || !route->is_reachable()) route = routing_table_.find_nearest_route();
  if (!route || !management_handler_) return;
  if (const std::optional<Bytes> reply = management_handler_(now, frame.payload))
    send_packet(now, {.kind = PacketKind::kManagementReply, .gateway = route->gateway, .endpoint = self_}, *reply);
}

void MeshNode::handle_solicitation(MonotonicTime now, NodeId sender) {
  // A camera offers no route, but a gateway solicits to find out whether its radio works.
  if (self_.role == Role::kCamera && sender.role != Role::kGateway) return;
  if (!routing_table_.get_routes().empty()) beacon_scheduler_.answer_solicitation(now);
}

void MeshNode::send_packet(MonotonicTime now, PacketHeader header, ByteView payload) {
  if (header.kind == PacketKind::kManagementRequest && !reverse_paths_.set_next_hop(header)) return;
  forwarder_.enqueue(now, make_packet(std::move(header), payload, now, links_.compute_digest(payload), self_));
}

MonotonicTime MeshNode::poll(MonotonicTime now) {
  ++counters_.polls;
  load_.add_sample(now, socket_delay_, get_queue_delay(now),
                   links_.get_busiest_channel().get_meter().get_utilization());
  beacon_scheduler_.set_cpu_delay(forwarder_.compute_node_delay());
  forwarder_.handle_timeouts(now);
  // The order matters: each step may give the next one work.
  MonotonicTime deadline = update_routes(now);
  deadline = std::min(deadline, send_batch(now));
  socket_delay_ = 0us;
  return std::min(deadline, links_.get_deadline());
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
  if (has_changed || is_rescore_due || now >= reprice_time_) {
    reprice_time_ = now + kRepriceInterval;
    for (const auto& channel : links_.get_channels()) prices_.update_price(now, *channel, load_.get_price());
    beacon_scheduler_.set_neighbor_count(links_.get_neighbors().size());
    const auto virtual_level = static_cast<float>(to_seconds(virtual_delay_) / to_seconds(kDelayPerShortageLevel));
    const ShortageLevels shortage = forwarder_.get_shortage();
    router_.update_prices(
        now, routes, prices_,
        {load_.get_price(), load_.get_cpu_delay(), {shortage.live + virtual_level, shortage.backfill + virtual_level}},
        beacon_scheduler_.get_periodic_interval());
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
  forwarder_.begin_batch(now);
  if (beacon_scheduler_.poll(now, routing_table_.find_nearest_route() != nullptr)) {
    links_.send_beacon(now, beacon_scheduler_.is_soliciting());
    beacon_scheduler_.record_beacon(now, routing_table_.get_routes());
  }
  forwarder_.send_feedback_packets(now);
  const MonotonicTime request_time = request_sequences(now);
  const MonotonicTime extension_time = poll_extension(now);
  return std::min({request_time, extension_time, beacon_scheduler_.get_deadline(now), forwarder_.finish_batch(now)});
}

Duration MeshNode::get_queue_delay(MonotonicTime now) const {
  return std::max(0us, socket_delay_ - kMaxWakeupDelay) + forwarder_.get_queue_delay(now) + virtual_delay_;
}

Duration MeshNode::get_route_cpu_delay() const {
  const Route* const route = routing_table_.find_nearest_route();
  return route ? route->cpu_delay : 0us;
}

Advertisement MeshNode::make_advertisement(MonotonicTime now, const Neighbor* receiver) const {
  // Nothing is routed through a camera.
  if (self_.role == Role::kCamera) return {};
  const RoutingTable::Routes& routes = routing_table_.get_routes();
  Advertisement result{get_queue_delay(now),
                       {routes.begin(), routes.end()},
                       prices_.compute_reception_price(receiver),
                       static_cast<float>(load_.get_utilization())};
  if (!is_draining_) return result;
  for (RouteAdvertisement& route : result.routes)
    route.distance_m = std::min(route.distance_m + kDrainPenaltyM, kInfiniteDistance);
  return result;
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
  forwarder_.visit_metrics(visitor);
  const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
  visit("frames_duplicate_total", counters_.duplicate);
  visit("frames_dropped_hop_limit_total", counters_.dropped_hop_limit);
  visit("sequence_requests_total", counters_.sequence_requests);
  visit("mesh_polls_total", counters_.polls);
}

}  // namespace ridgeline
