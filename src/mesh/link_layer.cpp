#include "mesh/link_layer.h"

#include "mesh/routing_table.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNeighborCount = 1024;
// The answer to an indirect probe cannot wait for a batch, so a saturated radio omits it.
constexpr Duration kMaxIndirectBacklog = 15ms;
// An ack waits for the airtime of this many frames, so that it covers the rest of a burst.
constexpr int kAckDelayFrames = 3;
constexpr Duration kMaxAckWait = 10ms;
// The common neighbor of the previous probe may be in a fade itself, so its links count as this much longer.
constexpr double kRepeatedViaFactor = 1.8;
// Longer than most fades, and leaves time for several probes before the link goes down.
constexpr Duration kLongSilence = 250ms;
constexpr Duration kLateAckDelay = 100ms;
constexpr Duration kNeighborTimeout = 120s;

double compute_distance_m(Position from, Position to) { return std::hypot(to.x_m - from.x_m, to.y_m - from.y_m); }

MonotonicTime get_test_time(const Neighbor& neighbor) {
  return neighbor.sender.is_up() ? neighbor.sender.get_health().get_test_time() : kNever;
}

}  // namespace

LinkLayer::LinkLayer(const NodeContext& context, const MeshConfig& config, Listener& listener)
    : radio_(*context.radio),
      listener_(listener),
      position_(config.position),
      random_(static_cast<std::uint64_t>(context.boot_id)),
      clock_origin_(random_()),
      codec_(context.id, config.mesh_key),
      transmitter_{Pacer(config.max_rate), config.protocol.link_retry_limit != 0},
      log_warning_(context.log_warning) {
  set_keys(config.get_keys());
}

LinkTime LinkLayer::get_link_time(MonotonicTime time) const {
  return clock_origin_ + time.time_since_epoch() / LinkTicks{1};
}

Neighbor* LinkLayer::find_neighbor(NodeId id) const {
  const auto match = std::ranges::find(neighbor_ids_, id);
  return match == neighbor_ids_.end() ? nullptr : neighbors_[match - neighbor_ids_.begin()].get();
}

Neighbor* LinkLayer::add_neighbor(NodeId id) {
  if (neighbors_.size() == kMaxNeighborCount) return nullptr;
  neighbor_ids_.push_back(id);
  return neighbors_.emplace_back(new Neighbor{id}).get();
}

void LinkLayer::remove_departed_neighbors(MonotonicTime now) {
  const auto is_gone = [&](const auto& neighbor) {
    return !neighbor->is_active && now - neighbor->last_heard_time > kNeighborTimeout;
  };
  for (const auto& neighbor : neighbors_) {
    if (is_gone(neighbor)) radio_.set_link_state(neighbor->id, /*is_up=*/false);
  }
  if (std::erase_if(neighbors_, is_gone) == 0) return;
  neighbor_ids_.clear();
  for (const auto& neighbor : neighbors_) neighbor_ids_.push_back(neighbor->id);
  listener_.handle_topology_change();
}

void LinkLayer::activate(Neighbor& neighbor) {
  if (!std::exchange(neighbor.is_active, true)) active_neighbors_.push_back(&neighbor);
}

void LinkLayer::request_probe(MonotonicTime now, Neighbor& neighbor) {
  neighbor.sender.request_probe(now);
  activate(neighbor);
}

void LinkLayer::reject_frame(MonotonicTime now, NodeId sender, const Neighbor* neighbor) {
  ++counters_.malformed;
  if (!mismatch_detector_.record_rejection(now, sender, neighbor ? neighbor->last_heard_time : kDistantPast)) return;
  log_warning_("mesh key or version mismatch: no frame from " + to_string(sender) + " is authentic");
}

bool LinkLayer::handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView bytes) {
  Neighbor* neighbor = find_neighbor(FrameCodec::peek_sender(bytes));
  const std::optional<LinkTime> clock_offset = neighbor ? neighbor->clock_offset : std::nullopt;
  const LinkTime own_time = get_link_time(arrival_time);
  const LinkTime expected_time = own_time + clock_offset.value_or(0);
  std::optional<RadioFrame> frame = codec_.decode(bytes, own_time, expected_time);
  if (!frame) {
    reject_frame(now, FrameCodec::peek_sender(bytes), neighbor);
    return false;
  }
  if (!neighbor) neighbor = add_neighbor(frame->sender);
  if (!neighbor) return true;
  neighbor->last_heard_time = now;

  // Unsigned, because the difference between the times of two boots can be any value.
  const bool is_recent =
      clock_offset && frame->time - expected_time + kMaxLinkTimeError.count() <= 2 * kMaxLinkTimeError.count();
  const Reception reception{now, arrival_time, *neighbor, frame->time, is_recent};
  if ((is_recent && !neighbor->replay_filter.accept_frame(*frame)) ||
      !std::visit([&](auto& body) { return handle_body(reception, body); }, frame->body)) {
    ++counters_.stale;
  } else if (!is_recent || subtract_link_times(frame->time, neighbor->clock_link_time) > 0us) {
    // Follows the drift between the clocks. A repeated frame would hold the neighbor's clock back, and never expire.
    neighbor->clock_offset = frame->time - own_time;
    neighbor->clock_link_time = frame->time;
  }
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, DataFrame& frame) {
  Neighbor& neighbor = reception.neighbor;
  if (!reception.is_recent ||
      !neighbor.receiver.record_frame(reception.arrival_time, reception.send_time, frame.request, true)) {
    return false;
  }
  // A camera with a route sends few beacons, so its data must restore a link that feedback needs.
  if (!neighbor.sender.is_up()) neighbor.sender.request_probe(reception.now);
  activate(neighbor);
  listener_.handle_data(reception.now, reception.arrival_time, neighbor, frame);
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, const ProbeFrame& frame) {
  Neighbor& neighbor = reception.neighbor;
  if (!reception.is_recent) {
    if (frame.via) return false;
    // A new neighbor, a new boot or a replay. The answer changes no state, and this node's own probe finds out which.
    LinkReceiver receiver;
    receiver.record_frame(reception.arrival_time, reception.send_time, frame.request, false);
    ++counters_.acks;
    send_frame(reception.now, neighbor.id,
               receiver.take_ack(reception.now, listener_.make_advertisement(reception.now, &neighbor)));
    request_probe(reception.now, neighbor);
    if (neighbor.link_length_m == 0) store_position(neighbor, frame.position);
    return false;
  }
  if (frame.via) {
    neighbor.common_neighbor = frame.via;
    if (transmitter_.pacer.get_backlog(reception.now) > kMaxIndirectBacklog) return true;
    send_indirectly(reception.now, *frame.via, neighbor.id,
                    neighbor.receiver.answer_indirect_probe(reception.send_time, frame.request,
                                                            listener_.make_advertisement(reception.now, &neighbor)));
    return true;
  }
  if (!neighbor.receiver.record_frame(reception.arrival_time, reception.send_time, frame.request, false)) return false;
  store_position(neighbor, frame.position);
  activate(neighbor);
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, const AckFrame& frame) {
  Neighbor& neighbor = reception.neighbor;
  if (!reception.is_recent) {
    // The neighbor's time is new only if the ack echoes a time after this node last set `clock_offset`.
    if (neighbor.clock_offset &&
        subtract_link_times(frame.echo_time + *neighbor.clock_offset, neighbor.clock_link_time) <= 0us) {
      return false;
    }
    neighbor.receiver = {};
    neighbor.replay_filter = {};
    neighbor.sender.reset_base_delay();
    neighbor.ack_link_time = neighbor.advertisement_link_time = reception.send_time;
    neighbor.base_link_offset = reception.send_time - frame.echo_time;
  }
  if (subtract_link_times(reception.send_time, neighbor.ack_link_time) < 0us) return false;
  neighbor.ack_link_time = reception.send_time;

  // The socket is read before any timeout is handled, so an ack's wait in it need not lengthen the timeout.
  ack_arrival_time_ = std::max(ack_arrival_time_, reception.arrival_time);
  const LinkSender::AckTiming timing{
      .now = ack_arrival_time_,
      .echo_time = reception.now - subtract_link_times(get_link_time(reception.now), frame.echo_time),
      .one_way_delay =
          subtract_link_times(reception.send_time - neighbor.base_link_offset, frame.echo_time) - frame.min_ack_delay};
  const bool was_up = neighbor.sender.is_up();
  const std::uint32_t penalty_m = neighbor.get_penalty_m();
  neighbor.sender.handle_ack(timing, frame, transmitter_);
  if (!frame.is_indirect && timing.now - timing.echo_time > neighbor.sender.get_base_round_trip() + kLateAckDelay)
    late_ack_time_ = reception.now;
  if (!frame.is_indirect && frame.answers_probe)
    neighbor.sender.get_health().record_echo(reception.now, frame.echo_time);
  if (get_test_time(neighbor) != kNever) activate(neighbor);
  if (was_up != neighbor.sender.is_up()) radio_.set_link_state(neighbor.id, /*is_up=*/true);
  if (was_up != neighbor.sender.is_up() || penalty_m != neighbor.get_penalty_m()) listener_.handle_topology_change();
  store_advertisement(reception, frame.advertisement, frame.is_indirect);
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, const BeaconFrame& frame) {
  Neighbor& neighbor = reception.neighbor;
  if (!reception.is_recent || !neighbor.sender.is_up()) request_probe(reception.now, neighbor);
  const bool is_new = reception.is_recent && store_advertisement(reception, frame.advertisement, /*is_indirect=*/false);
  if (is_new || neighbor.link_length_m == 0) store_position(neighbor, frame.position);
  if (!is_new) return false;
  neighbor.sender.get_estimator().add_beacon(frame.sequence);
  if (frame.is_solicitation) listener_.handle_solicitation(reception.now, neighbor.id);
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, const ForwardedFrame& frame) {
  if (!reception.is_recent || frame.frame.empty() || !find_neighbor(frame.destination)) return false;
  transmitter_.pacer.record_frame(reception.now, frame.frame.size());
  radio_.send(reception.now, frame.destination, frame.frame);
  return true;
}

void LinkLayer::store_position(Neighbor& neighbor, Position position) {
  neighbor.position = position;
  const auto length_m = static_cast<std::uint32_t>(
      std::clamp<double>(std::ceil(compute_distance_m(position_, position)), 1, kInfiniteDistance));
  if (std::exchange(neighbor.link_length_m, length_m) != length_m) listener_.handle_topology_change();
}

bool LinkLayer::store_advertisement(const Reception& reception, const Advertisement& advertisement, bool is_indirect) {
  Neighbor& neighbor = reception.neighbor;
  if (subtract_link_times(reception.send_time, neighbor.advertisement_link_time) < 0us) return false;
  if (!has_same_topology(neighbor.advertisement.routes, advertisement.routes, 0)) listener_.handle_topology_change();
  neighbor.advertisement = advertisement;
  neighbor.is_advertisement_indirect = is_indirect;
  neighbor.advertisement_time = reception.now;
  neighbor.advertisement_link_time = reception.send_time;
  return true;
}

void LinkLayer::handle_timeouts(MonotonicTime now, Duration price, Duration node_delay) {
  node_delay_ = node_delay;
  for (Neighbor* const neighbor : active_neighbors_) {
    neighbor->sender.set_node_delay(node_delay);
    const bool was_up = neighbor->sender.is_up();
    neighbor->sender.handle_timeout(now, price, transmitter_);
    if (!was_up || neighbor->sender.is_up()) continue;
    radio_.set_link_state(neighbor->id, /*is_up=*/false);
    counters_.link_failures += neighbor->sent_count > 0 ? 1 : 0;
    listener_.handle_topology_change();
  }
}

Duration LinkLayer::compute_ack_delay() const {
  return std::min(kMaxAckWait, transmitter_.pacer.compute_airtime(kAckDelayFrames * kMaxFrameBytes));
}

MonotonicTime LinkLayer::get_deadline() const {
  const Duration ack_delay = compute_ack_delay();
  MonotonicTime deadline = kNever;
  for (const Neighbor* const neighbor : active_neighbors_) {
    deadline = std::min({deadline, neighbor->receiver.get_ack_time(ack_delay), neighbor->sender.get_deadline(),
                         get_test_time(*neighbor)});
  }
  return deadline;
}

void LinkLayer::send_acks(MonotonicTime now) {
  is_grouping_ = true;
  const Duration ack_delay = compute_ack_delay();
  for (Neighbor* const neighbor : active_neighbors_) {
    if (now < neighbor->receiver.get_ack_time(ack_delay)) continue;
    ++counters_.acks;
    send_frame(now, neighbor->id, neighbor->receiver.take_ack(now, listener_.make_advertisement(now, neighbor)));
  }
}

void LinkLayer::send_indirectly(MonotonicTime now, NodeId via, NodeId destination, const FrameBody& body) {
  const ByteView encoded = codec_.encode(destination, get_link_time(now), body);
  const Bytes frame(encoded.begin(), encoded.end());
  send_frame(now, via, ForwardedFrame{destination, frame});
}

Neighbor* LinkLayer::draw_common_neighbor(const Neighbor& target, std::optional<NodeId> excluded) {
  Neighbor* best = nullptr;
  double best_length_m = std::numeric_limits<double>::max();
  for (const auto& neighbor : neighbors_) {
    if (neighbor.get() == &target || neighbor->id == excluded || neighbor->id.role != Role::kRelay ||
        !neighbor->is_responsive())
      continue;
    // While the link is down, the target's indirect probes are the best evidence.
    if (!target.sender.is_up() && neighbor->id == target.common_neighbor) return neighbor.get();
    // The longer of the two links is the one that may not exist. The noise varies the choice among similar relays.
    const double length_m =
        std::max<double>(neighbor->link_length_m, compute_distance_m(neighbor->position, target.position));
    const double noisy_length_m =
        length_m * (neighbor->id == target.last_probe_via ? kRepeatedViaFactor : random_.draw_uniform(1, 1.5));
    if (noisy_length_m < best_length_m) {
      best = neighbor.get();
      best_length_m = noisy_length_m;
    }
  }
  return best;
}

void LinkLayer::send_packet(MonotonicTime now, Neighbor& neighbor, PacketPointer packet, bool is_sole_link) {
  ++(packet->transmission_count++ == 0 ? counters_.forwarded : counters_.retried);
  ++neighbor.sent_count;
  if (packet->header.kind <= PacketKind::kBackfill) counters_.data_airtime_bytes += packet->get_airtime_bytes();
  const Pacer::Prediction prediction =
      send_frame(now, neighbor.id,
                 DataFrame{neighbor.sender.make_data_request(), packet->header, now - packet->origin_time,
                           packet->get_payload(), packet->digest});
  neighbor.sender.set_node_delay(node_delay_);
  neighbor.sender.record_transmission(prediction, std::move(packet), is_sole_link);
  activate(neighbor);
}

void LinkLayer::send_beacon(MonotonicTime now, bool is_solicitation) {
  ++counters_.beacons;
  const ByteView frame = codec_.encode(
      {}, get_link_time(now),
      BeaconFrame{beacon_sequence_++, is_solicitation, position_, listener_.make_advertisement(now, nullptr)});
  transmitter_.pacer.record_frame(now, frame.size());
  radio_.broadcast(now, frame);
}

void LinkLayer::send_probes(MonotonicTime now) {
  std::erase_if(active_neighbors_, [&](Neighbor* neighbor) {
    LinkSender& sender = neighbor->sender;
    // An ack could not tell apart two probes of one batch.
    if (sender.is_probe_due(now)) {
      send_probe(now, *neighbor);
    } else if (now >= get_test_time(*neighbor)) {
      continue_test(now, *neighbor);
    }
    neighbor->is_active =
        !sender.is_idle() || neighbor->receiver.is_ack_pending() || get_test_time(*neighbor) != kNever;
    return !neighbor->is_active;
  });
  if (std::exchange(is_grouping_, false)) frame_grouper_.flush_frames(now, radio_, {});
}

// A silence does not say which direction has faded, or which frames arrived before it. A common neighbor's links fade
// independently, so asking through it settles that in two round trips, as SWIM's indirect ping does, without
// duplicates.
void LinkLayer::send_probe(MonotonicTime now, Neighbor& neighbor) {
  ProbeFrame probe{neighbor.sender.make_probe_request(), position_};
  ++counters_.probes;
  neighbor.sender.record_probe(send_frame(now, neighbor.id, probe));
  // Once every packet has been resent, an answer matters only on a last hop, or to keep a one-way link from going down.
  const LinkSender& sender = neighbor.sender;
  const bool needs_link = neighbor.id.role == Role::kGateway || sender.get_silence(now) > kLongSilence;
  const std::size_t frame_count = needs_link ? sender.get_unacked_count() : sender.get_in_flight_count();
  const Neighbor* const via = frame_count > 0 && !sender.is_slow() ? draw_common_neighbor(neighbor) : nullptr;
  if (!via) return;
  probe.via = neighbor.last_probe_via = via->id;
  ++counters_.indirect_probes;
  send_indirectly(now, via->id, neighbor.id, probe);
}

void LinkLayer::continue_test(MonotonicTime now, Neighbor& neighbor) {
  LinkSender& sender = neighbor.sender;
  // Short probes take the link down if the neighbor is gone, which ends the tests.
  if (sender.get_health().end_failed_test(now)) {
    if (sender.get_health().is_size_limit_proven() && log_warning_) {
      log_warning_("the link to " + to_string(neighbor.id) +
                   " carries short frames but loses long frames; check that its radios and hosts have an MTU of 1500");
    }
    return sender.request_probe(now);
  }
  ++counters_.probes;
  const Pacer::Prediction prediction = send_frame(
      now, neighbor.id, ProbeFrame{.request = sender.make_probe_request(), .position = position_, .is_padded = true});
  sender.get_health().record_test_probe(get_link_time(now), prediction.departure_time + sender.get_base_round_trip());
}

Pacer::Prediction LinkLayer::send_frame(MonotonicTime now, NodeId receiver, const FrameBody& body) {
  const ByteView frame = codec_.encode(receiver, get_link_time(now), body);
  const auto* const data = std::get_if<DataFrame>(&body);
  if (data && data->header.kind != PacketKind::kFeedback && std::exchange(is_grouping_, false)) {
    frame_grouper_.flush_frames(now, radio_, receiver);
  }
  if (is_grouping_) {
    frame_grouper_.add_frame(receiver, frame);
  } else {
    radio_.send(now, receiver, frame);
  }
  return transmitter_.pacer.record_frame(now, frame.size());
}

void LinkLayer::visit_metrics(const MetricVisitor& visitor) const {
  const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
  visit("frames_forwarded_total", counters_.forwarded);
  visit("frames_retried_total", counters_.retried);
  visit("frames_timed_out_total", transmitter_.speculative_resend_count);
  visit("frames_resent_spuriously_total", transmitter_.spurious_resend_count);
  visit("frames_malformed_total", counters_.malformed);
  visit("frames_stale_total", counters_.stale);
  visit("link_failures_total", counters_.link_failures);
  visit("acks_sent_total", counters_.acks);
  visit("indirect_probes_sent_total", counters_.indirect_probes);
  visit("probes_sent_total", counters_.probes);
  visit("beacons_sent_total", counters_.beacons);
  visit("data_airtime_bytes_total", counters_.data_airtime_bytes);
  visit("control_airtime_bytes_total", transmitter_.pacer.get_total_bytes() - counters_.data_airtime_bytes);
}

}  // namespace ridgeline
