#include "mesh/mesh_node.h"

#include "core/byte_io.h"
#include "core/prefetch.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNeighborCount = 1024;
constexpr double kWaitSecondsPerPrice = 0.005;
constexpr double kUnloadedPrice = 3;
constexpr double kMaxWaitPrice = 12;
constexpr Duration kNeighborTimeout = 120s;
constexpr std::size_t kMaxFeedbackPackets = 1024;
constexpr Duration kRescoreInterval = 200ms;
constexpr Duration kSequenceRequestInterval = 200ms;
// Added to the advertised queue delay, with the time so far, while packets cannot leave or the exit link is silent.
constexpr Duration kBlockedPenalty = 20ms;

}  // namespace

MeshNode::MeshNode(const NodeContext& context, const MeshConfig& config, PacketHandler packet_handler)
    : self_(context.id),
      radio_(*context.radio, config.max_rate),
      position_(config.position),
      link_retry_limit_(config.protocol.link_retry_limit),
      packet_handler_(std::move(packet_handler)),
      random_(static_cast<std::uint64_t>(context.boot_id)),
      codec_(context.id, config.mesh_key),
      routing_table_(context.id),
      selector_(config.protocol, random_()),
      price_(context.boot_time),
      beacon_scheduler_(context.id.role, context.boot_time, random_()),
      last_poll_time_(context.boot_time) {}

Neighbor* MeshNode::find_neighbor(NodeId id) {
  const auto match = std::ranges::find(neighbor_ids_, id);
  return match == neighbor_ids_.end() ? nullptr : neighbors_[match - neighbor_ids_.begin()].get();
}

Neighbor* MeshNode::find_or_add_neighbor(NodeId id) {
  if (Neighbor* const neighbor = find_neighbor(id)) return neighbor;
  if (neighbors_.size() == kMaxNeighborCount) return nullptr;
  neighbor_ids_.push_back(id);
  return neighbors_
      .emplace_back(new Neighbor{id, LinkSender(static_cast<std::uint16_t>(random_()), link_retry_limit_ != 0)})
      .get();
}

void MeshNode::activate(Neighbor& neighbor) {
  if (!std::exchange(neighbor.is_active, true)) active_neighbors_.push_back(&neighbor);
}

void MeshNode::handle_frame(MonotonicTime now, MonotonicTime /*arrival_time*/, ByteView frame) {
  // A relay wakes with a cold cache. These load while the frame is hashed.
  prefetch_elements(neighbor_ids_);
  prefetch_elements(neighbors_);
  std::optional<RadioFrame> decoded = codec_.decode(frame);
  if (!decoded) {
    ++counters_.malformed;
    return;
  }
  Neighbor* const neighbor = find_or_add_neighbor(decoded->sender);
  if (!neighbor) return;
  prefetch_bytes(neighbor, sizeof *neighbor);
  neighbor->last_heard_time = now;
  beacon_scheduler_.record_reception(now);
  std::visit([&](auto& body) { handle_body(now, *neighbor, body); }, decoded->body);
}

void MeshNode::store_advertisement(MonotonicTime now, Neighbor& neighbor, const Advertisement& advertisement) {
  is_routing_stale_ |= !has_same_topology(neighbor.advertisement.routes, advertisement.routes, 0);
  neighbor.advertisement = advertisement;
  neighbor.advertisement_time = now;
}

void MeshNode::handle_body(MonotonicTime now, Neighbor& neighbor, DataFrame& frame) {
  neighbor.window.record(now, frame.request, true);
  activate(neighbor);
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
    forward_packet(now,
                   make_packet(std::move(header), frame.payload, now + frame.time_to_due, frame.digest, neighbor.id));
  } else if (header.kind == PacketKind::kSequenceRequest && self_ == NodeId{Role::kGateway, header.gateway}) {
    routing_table_.handle_sequence_request(now, ByteReader(frame.payload).read<std::uint32_t>());
    is_routing_stale_ = true;
  } else {
    packet_handler_(now, frame);
  }
}

void MeshNode::handle_body(MonotonicTime now, Neighbor& neighbor, const ProbeFrame& frame) {
  neighbor.window.record(now, frame.request, false);
  activate(neighbor);
}

void MeshNode::handle_body(MonotonicTime now, Neighbor& neighbor, const AckFrame& frame) {
  const bool was_up = neighbor.sender.is_up();
  neighbor.sender.handle_ack(now, frame, neighbor.estimator, unacked_);
  update_link_state(now, neighbor, was_up);
  store_advertisement(now, neighbor, frame.advertisement);
}

void MeshNode::handle_body(MonotonicTime now, Neighbor& neighbor, const BeaconFrame& frame) {
  const double length_m = std::hypot(frame.x_m - position_.x_m, frame.y_m - position_.y_m);
  const auto link_length_m = static_cast<std::uint32_t>(std::clamp<double>(std::ceil(length_m), 1, kInfiniteDistance));
  is_routing_stale_ |= std::exchange(neighbor.link_length_m, link_length_m) != link_length_m;
  neighbor.estimator.add_beacon(frame.sequence);
  store_advertisement(now, neighbor, frame.advertisement);

  if (frame.is_solicitation && !routing_table_.get_routes().empty()) beacon_scheduler_.answer_solicitation(now);
  if (!neighbor.sender.is_up() && !frame.advertisement.routes.empty() && self_.role != Role::kGateway) {
    neighbor.sender.request_confirmation(now);
    activate(neighbor);
  }
}

void MeshNode::send_packet(MonotonicTime now, PacketHeader header, ByteView payload, MonotonicTime due_time) {
  const std::uint64_t digest = codec_.compute_digest(payload);
  enqueue(now, make_packet(std::move(header), payload, due_time, digest, self_));
}

void MeshNode::forward_packet(MonotonicTime now, PacketPointer packet) {
  const Duration queue_delay = queue_.empty() ? 0us : get_queue_delay();
  enqueue(now, std::move(packet));
  const PacketPointer dropped = drop_policy_.take_excess_packet(now, queue_, queue_delay);
  if (!dropped || dropped->is_acked) return;
  ++counters_.dropped_queue;
  record_drop(now, *dropped);
  if (dropped->header.kind != PacketKind::kVideo) return;
  // Without the notice, the camera would take the drop for radio loss and add repair.
  PacketHeader header = dropped->header;
  header.kind = PacketKind::kDropNotice;
  const ByteView payload = dropped->get_payload();
  send_packet(now, std::move(header), payload.first(std::min(payload.size(), kDropNoticeBytes)), dropped->due_time);
}

void MeshNode::record_drop(MonotonicTime now, const Packet& packet) {
  last_drop_time_ = now;
  const Route* const route = routing_table_.find_route(packet.header.gateway);
  if (packet.header.kind != PacketKind::kVideo || !route || !route->is_reachable()) return;
  price_.add_drop(packet.header.bid * kPricePerBid - route->price);
}

void MeshNode::enqueue(MonotonicTime now, PacketPointer packet) {
  if (packet->transmission_count == 0) packet->wait_start_time = now;
  if (packet->header.kind == PacketKind::kFeedback) {
    if (feedback_packets_.size() < kMaxFeedbackPackets) return feedback_packets_.push_back(std::move(packet));
  } else if (queue_.push(now, std::move(packet), radio_.get_rate())) {
    return;
  }
  ++counters_.dropped_queue;
  last_drop_time_ = now;
}

void MeshNode::retry_unacked(MonotonicTime now) {
  for (PacketPointer& packet : unacked_) {
    if (link_retry_limit_ >= 0 && packet->transmission_count > link_retry_limit_) {
      ++counters_.dropped_retry_limit;
    } else {
      enqueue(now, std::move(packet));
    }
  }
  unacked_.clear();
}

MonotonicTime MeshNode::poll(MonotonicTime now) {
  ++counters_.polls;
  if (blocked_since_ != kNever) price_.add_busy_time(now - last_poll_time_);
  last_poll_time_ = now;
  MonotonicTime deadline = poll_link_timeouts(now);
  retry_unacked(now);
  update_routes(now);
  deadline = std::min({deadline, request_sequences(now), price_.get_deadline()});
  send_acks(now);
  deadline = std::min(deadline, send_beacon(now));
  deadline = std::min(deadline, send_feedback_packets(now));
  deadline = std::min(deadline, send_queued_packets(now));
  return std::min(deadline, send_probes(now));
}

MonotonicTime MeshNode::poll_link_timeouts(MonotonicTime now) {
  // Duplicates add to congestion, so packets wait longer for evidence when the route is loaded.
  const Route* const route = routing_table_.find_nearest_route();
  const Duration min_wait =
      route ? from_seconds(kWaitSecondsPerPrice * std::clamp(route->price - kUnloadedPrice, 0.0, kMaxWaitPrice)) : 0us;
  MonotonicTime deadline = kNever;
  const std::size_t lost_count = unacked_.size();
  for (Neighbor* const neighbor : active_neighbors_) {
    const bool was_up = neighbor->sender.is_up();
    deadline = std::min(deadline, neighbor->sender.handle_timeout(now, min_wait, unacked_));
    update_link_state(now, *neighbor, was_up);
  }
  counters_.timed_out += unacked_.size() - lost_count;
  return deadline;
}

// Until routes avoid a failed relay, packets collect in front of it, and later ones overtake them. So a suspicion
// suffices, except on a sole link, whose fades must be waited out. A failed gateway's routes are retracted instead.
void MeshNode::update_link_state(MonotonicTime now, Neighbor& neighbor, bool was_up) {
  const bool is_up = neighbor.sender.is_up();
  const bool is_avoided = neighbor.id.role == Role::kRelay && neighbor.sender.is_failure_suspected(now) &&
                          (neighbor.is_avoided || !selector_.is_sole_link(neighbor));
  is_routing_stale_ |= std::exchange(neighbor.is_avoided, is_avoided) != is_avoided || was_up != is_up;
  counters_.link_failures += was_up && !is_up && neighbor.sent_count > 0 ? 1 : 0;
}

void MeshNode::remove_departed_neighbors(MonotonicTime now) {
  const auto is_gone = [&](const auto& neighbor) {
    return !neighbor->is_active && now - neighbor->last_heard_time > kNeighborTimeout;
  };
  if (std::erase_if(neighbors_, is_gone) == 0) return;
  neighbor_ids_.clear();
  for (const auto& neighbor : neighbors_) neighbor_ids_.push_back(neighbor->id);
  is_routing_stale_ = true;
}

void MeshNode::update_routes(MonotonicTime now) {
  const bool is_rescore_due = now >= next_rescore_time_;
  if (is_rescore_due) {
    next_rescore_time_ = now + kRescoreInterval;
    remove_departed_neighbors(now);
  }
  const bool has_changed = std::exchange(is_routing_stale_, false);
  if (has_changed) routing_table_.update(neighbors_);
  // A gateway forwards nothing, so it has no next hops and no price.
  const bool has_new_prices = self_.role != Role::kGateway && update_prices(now, has_changed, is_rescore_due);
  if (has_changed || has_new_prices) beacon_scheduler_.announce_changes(now, routing_table_.get_routes());
}

bool MeshNode::update_prices(MonotonicTime now, bool have_routes_changed, bool is_rescore_due) {
  const bool is_price_due = price_.is_update_due(now);
  if (is_price_due) price_.update(now, get_queue_delay());
  if (have_routes_changed || is_rescore_due) selector_.update(now, routing_table_.get_routes(), neighbors_);
  if (!have_routes_changed && !is_price_due) return false;
  for (Route& route : routing_table_.get_routes()) {
    route.price = static_cast<float>(price_.get_price() + selector_.compute_onward_price(route.gateway));
    route.is_last_hop = selector_.find_direct_link(route.gateway) != nullptr;
  }
  return true;
}

MonotonicTime MeshNode::request_sequences(MonotonicTime now) {
  if (!std::ranges::any_of(routing_table_.get_routes(), &Route::needs_sequence)) return kNever;
  if (now < next_sequence_request_time_) return next_sequence_request_time_;
  for (const Route& route : routing_table_.get_routes()) {
    if (!route.needs_sequence) continue;
    Bytes payload;
    ByteWriter writer(payload);
    writer.write(route.sequence);
    // Distinguishes this request from earlier ones in duplicate filters.
    writer.write(random_(), 4);
    ++counters_.sequence_requests;
    send_packet(now, {.kind = PacketKind::kSequenceRequest, .gateway = route.gateway, .endpoint = self_}, payload, now);
  }
  next_sequence_request_time_ = now + kSequenceRequestInterval;
  return next_sequence_request_time_;
}

Duration MeshNode::compute_airtime(std::size_t airtime_bytes) const {
  return std::chrono::duration_cast<Duration>(compute_transmission_time(airtime_bytes, radio_.get_rate()));
}

Duration MeshNode::get_queue_delay() const { return compute_airtime(queue_.get_airtime_bytes()); }

Advertisement MeshNode::make_advertisement(MonotonicTime now) const {
  if (self_.role == Role::kCamera) return {};
  Advertisement advertisement{.queue_delay = get_queue_delay()};
  if (blocked_since_ != kNever) advertisement.queue_delay += kBlockedPenalty + (now - blocked_since_);
  for (const Route& route : routing_table_.get_routes()) {
    advertisement.routes.push_back(route);
    // Packets that are sent into a fade leave the queue, but make no progress.
    const Duration silence = self_.role == Role::kRelay ? selector_.get_exit_silence(now, route.gateway) : 0us;
    if (silence > 0us) advertisement.queue_delay += kBlockedPenalty + silence;
  }
  return advertisement;
}

void MeshNode::reset_link_counts() {
  for (const auto& neighbor : neighbors_) neighbor->sent_count = 0;
}

void MeshNode::retract_gateway(GatewayId gateway) {
  routing_table_.retract_gateway(gateway, neighbors_);
  is_routing_stale_ = true;
}

void MeshNode::set_isolation(Isolation isolation) {
  routing_table_.set_isolation(isolation);
  is_routing_stale_ = true;
}

void MeshNode::list_working_set(WorkingSet& set) const {
  set.add_bytes(this, reinterpret_cast<const char*>(&duplicate_filter_) - reinterpret_cast<const char*>(this));
  set.add_elements(neighbor_ids_);
  set.add_elements(neighbors_);
  set.add_address(active_neighbors_.data());
  codec_.list_working_set(set);
  selector_.list_working_set(set);
  queue_.list_working_set(set);
  for (const Neighbor* const neighbor : active_neighbors_) {
    set.add_object(*neighbor);
    neighbor->sender.list_working_set(set);
  }
}

void MeshNode::visit_metrics(const MetricVisitor& visitor) const {
  const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
  visit("frames_forwarded_total", counters_.forwarded);
  visit("frames_malformed_total", counters_.malformed);
  visit("frames_duplicate_total", counters_.duplicate);
  visit("frames_dropped_retry_limit_total", counters_.dropped_retry_limit);
  visit("frames_dropped_queue_total", counters_.dropped_queue);
  visit("frames_dropped_expired_total", counters_.dropped_expired);
  visit("frames_dropped_no_route_total", counters_.dropped_no_route);
  visit("frames_dropped_hop_limit_total", counters_.dropped_hop_limit);
  visit("frames_retried_total", counters_.retried);
  visit("frames_timed_out_total", counters_.timed_out);
  visit("frames_detoured_total", counters_.detoured);
  visit("link_failures_total", counters_.link_failures);
  visit("acks_sent_total", counters_.acks);
  visit("probes_sent_total", counters_.probes);
  visit("beacons_sent_total", counters_.beacons);
  visit("sequence_requests_total", counters_.sequence_requests);
  visit("data_airtime_bytes_total", counters_.data_airtime_bytes);
  visit("control_airtime_bytes_total", counters_.control_airtime_bytes);
  visit("mesh_polls_total", counters_.polls);
}

}  // namespace ridgeline
