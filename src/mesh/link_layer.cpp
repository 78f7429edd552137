#include "mesh/link_layer.h"

#include "mesh/routing_table.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNeighborCount = 1024;
// A copy of an ack cannot wait for a batch, so a saturated radio does not pass it on.
constexpr Duration kMaxForwardingBacklog = 15ms;
// The common neighbor of the previous probe may be in a fade itself, so its links count as this much longer.
constexpr double kRepeatedViaFactor = 1.8;
// Longer than most fades, and leaves time for several probes before the link goes down.
constexpr Duration kLongSilence = 250ms;
// A link with a lower LinkModel::get_steadiness() needs dense probes.
constexpr double kMinSteadiness = 0.6;
constexpr Duration kNeighborTimeout = 120s;
// A radio with this access time contends for its channel, and sends each neighbor a copy of a broadcast.
constexpr Duration kMinUnicastAccessTime = 50us;
// A frame waits longer only for the CPU. That stands for the route's CPU delay until it has risen.
constexpr Duration kMaxSocketWait = 7ms;
constexpr Duration kLateReadMemory = 500ms;
// A starved relay reports its CPU delay only now and then.
constexpr Duration kCpuShortageMemory = 3s;
// A node that is short of CPU time sends no train for this long.
constexpr Duration kTrainPause = 1s;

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
      node_state_{.has_retries = config.protocol.link_retry_limit != 0},
      max_rate_(config.max_rate),
      log_warning_(context.log_warning) {
  set_keys(config.get_keys());
  // So that there is a busiest one.
  get_channel(0);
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
  return neighbors_.emplace_back(std::make_unique<Neighbor>(id, get_channel(radio_.get_radio_index(id)), node_state_))
      .get();
}

const ChannelScheduler& LinkLayer::get_busiest_channel() const {
  return **std::ranges::max_element(channels_, {},
                                    [](const auto& channel) { return channel->get_meter().get_utilization(); });
}

ChannelScheduler& LinkLayer::get_channel(RadioIndex radio_index) {
  const auto match = std::ranges::find(channels_, radio_index, &ChannelScheduler::get_radio_index);
  if (match != channels_.end()) return **match;
  return *channels_.emplace_back(std::make_unique<ChannelScheduler>(radio_index, max_rate_));
}

void LinkLayer::record_reception(const Reception& reception) {
  const Neighbor& neighbor = reception.neighbor;
  const Airtime frame_airtime = neighbor.receiver.get_frame_airtime();
  const Airtime airtime = frame_airtime > 0ns ? scale_airtime(frame_airtime, reception.size_bytes)
                                              : neighbor.sender.get_model().compute_airtime(reception.size_bytes);
  neighbor.channel->get_meter().record_reception(reception.arrival_time, airtime,
                                                 reception.send_time != neighbor.clock_link_time);
}

// A node that is short of CPU time spaces its frames itself. Taken for airtime, that would slow it further.
bool LinkLayer::is_spacing_from_cpu(MonotonicTime now, const Neighbor& neighbor, Airtime frame_airtime) const {
  return (now - late_read_time_ < kLateReadMemory || node_state_.is_short_of_cpu_time()) &&
         frame_airtime > neighbor.sender.get_model().get_frame_airtime();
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
  if (now - arrival_time > kMaxSocketWait && !is_deferred_ack(bytes)) late_read_time_ = now;

  // Unsigned, because the difference between the times of two boots can be any value.
  const bool is_recent =
      clock_offset && frame->time - expected_time + kMaxLinkTimeError.count() <= 2 * kMaxLinkTimeError.count();
  const Reception reception{now, arrival_time, *neighbor, frame->time, bytes.size(), is_recent};
  record_reception(reception);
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
  if (!reception.is_recent || !neighbor.receiver.record_data_frame(
                                  {reception.arrival_time, reception.send_time, frame.request, reception.size_bytes})) {
    return false;
  }
  // A camera with a route sends few beacons, so its data must restore a link that feedback needs.
  if (!neighbor.sender.is_up()) neighbor.sender.request_probe(reception.now);
  activate(neighbor);
  listener_.handle_data(reception.now, reception.arrival_time, neighbor, frame);
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, const TrailerFrame& frame) {
  Neighbor& neighbor = reception.neighbor;
  if (!reception.is_recent ||
      !neighbor.receiver.record_trailer({reception.arrival_time, reception.send_time, frame.request}))
    return false;
  activate(neighbor);
  return true;
}

bool LinkLayer::handle_body(const Reception& reception, const ProbeFrame& frame) {
  Neighbor& neighbor = reception.neighbor;
  const LinkReceiver::Frame probe{reception.arrival_time, reception.send_time, frame.request, reception.size_bytes};
  if (!reception.is_recent) {
    // A new neighbor, a new boot or a replay. The answer changes no state, and this node's own probe finds out which.
    LinkReceiver receiver;
    receiver.record_probe(probe, 0);
    ++counters_.acks;
    send_control_frame(reception.now, neighbor,
                       receiver.take_ack(reception.now, listener_.make_advertisement(reception.now, &neighbor)));
    request_probe(reception.now, neighbor);
    if (neighbor.link_length_m == 0) store_position(neighbor, frame.position);
    return false;
  }
  if (!neighbor.receiver.record_probe(probe, frame.train_index)) return false;
  if (frame.via) neighbor.common_neighbor = frame.via;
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
    neighbor.sender.get_model().reset_base_delay();
    neighbor.ack_link_time = neighbor.advertisement_link_time = reception.send_time;
    neighbor.base_link_offset = reception.send_time - frame.echo_time;
  }
  if (subtract_link_times(reception.send_time, neighbor.ack_link_time) < 0us) return false;
  // The copy of a direct ack that has arrived.
  if (frame.is_indirect && reception.send_time == neighbor.ack_link_time) return true;
  neighbor.ack_link_time = reception.send_time;

  // Both sockets are read before any timeout is handled, so an ack's wait in it need not lengthen the timeout.
  ack_arrival_time_ = std::max(ack_arrival_time_, reception.arrival_time);
  const LinkSender::AckTiming timing{
      .now = ack_arrival_time_,
      .echo_time = reception.now - subtract_link_times(get_link_time(reception.now), frame.echo_time),
      .one_way_delay =
          subtract_link_times(reception.send_time - neighbor.base_link_offset, frame.echo_time) - frame.min_ack_delay};
  const bool was_up = neighbor.sender.is_up();
  const std::uint32_t penalty_m = neighbor.get_penalty_m();
  neighbor.sender.handle_ack(timing, frame);
  if (frame.frame_airtime > 0ns && !is_spacing_from_cpu(reception.now, neighbor, frame.frame_airtime))
    surveyor_.record_report(reception.now, neighbor, frame.frame_airtime, neighbors_);
  if (!was_up) {
    // The neighbor may have moved to another radio, and the link's rate may have changed.
    neighbor.channel = &get_channel(radio_.get_radio_index(neighbor.id));
    neighbor.sender.set_channel(*neighbor.channel);
    surveyor_.record_new_link();
  }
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
  const Neighbor* const destination = find_neighbor(frame.destination);
  if (!reception.is_recent || frame.frame.empty() || !destination) return false;
  ChannelMeter& meter = destination->channel->get_meter();
  if (meter.get_backlog(reception.now) > kMaxForwardingBacklog) return true;
  meter.record_transmission(reception.now, destination->id, write_frame(reception.now, *destination, frame.frame));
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

void LinkLayer::begin_batch(MonotonicTime now, Duration price, Duration cpu_delay) {
  node_state_.price = price;
  const double decay = 1 / (1 + to_seconds(now - std::exchange(batch_time_, now)) / to_seconds(kCpuShortageMemory));
  node_state_.cpu_delay = std::max(cpu_delay, std::chrono::floor<Duration>(decay * node_state_.cpu_delay));
  for (const auto& channel : channels_) channel->begin_batch(now);
  for (Neighbor* const neighbor : active_neighbors_) {
    if (!neighbor->channel->is_open()) continue;
    const bool was_up = neighbor->sender.is_up();
    neighbor->sender.handle_timeout(now);
    if (!was_up || neighbor->sender.is_up()) continue;
    radio_.set_link_state(neighbor->id, /*is_up=*/false);
    counters_.link_failures += neighbor->sent_count > 0 ? 1 : 0;
    listener_.handle_topology_change();
  }
}

MonotonicTime LinkLayer::get_deadline() const {
  MonotonicTime deadline = surveyor_.get_deadline();
  for (const Neighbor* const neighbor : active_neighbors_) {
    const MonotonicTime link_deadline =
        std::min({neighbor->receiver.get_ack_time(), neighbor->sender.get_deadline(), get_test_time(*neighbor)});
    deadline = std::min(deadline, std::max(link_deadline, neighbor->channel->get_batch_time()));
  }
  return deadline;
}

bool LinkLayer::send_acks(MonotonicTime now) {
  is_grouping_ = true;
  bool has_complete_aggregate = false;
  bool has_incomplete_aggregate = false;
  for (Neighbor* const neighbor : active_neighbors_) {
    const LinkReceiver& receiver = neighbor->receiver;
    if (!receiver.is_ack_pending()) continue;
    (receiver.is_receiving_aggregate(now) ? has_incomplete_aggregate : has_complete_aggregate) = true;
    if (now >= receiver.get_ack_time() && neighbor->channel->is_open()) send_ack(now, *neighbor);
  }
  return has_complete_aggregate || !has_incomplete_aggregate;
}

void LinkLayer::send_ack(MonotonicTime now, Neighbor& neighbor) {
  const bool needs_copy = neighbor.receiver.needs_ack_copy() && neighbor.common_neighbor;
  AckFrame ack = neighbor.receiver.take_ack(now, listener_.make_advertisement(now, &neighbor));
  ++counters_.acks;
  send_control_frame(now, neighbor, ack);
  if (ack.frame_airtime > 0ns && !is_spacing_from_cpu(now, neighbor, ack.frame_airtime))
    surveyor_.record_measurement(now, neighbor, ack.frame_airtime, neighbors_);
  const Neighbor* via = needs_copy ? find_neighbor(*neighbor.common_neighbor) : nullptr;
  if (needs_copy && (!via || !via->is_responsive())) via = draw_common_neighbor(neighbor);
  if (!via) return;
  ack.is_indirect = true;
  ++counters_.ack_copies;
  const ByteView encoded = codec_.encode(neighbor.id, get_link_time(now), ack);
  const boost::container::static_vector<std::uint8_t, kMaxFrameBytes> copy(encoded.begin(), encoded.end());
  send_control_frame(now, *via, ForwardedFrame{neighbor.id, {copy.data(), copy.size()}});
}

Neighbor* LinkLayer::draw_common_neighbor(const Neighbor& target, std::optional<NodeId> excluded) {
  Neighbor* best = nullptr;
  double best_length_m = std::numeric_limits<double>::max();
  for (const auto& neighbor : neighbors_) {
    if (neighbor.get() == &target || neighbor->id == excluded || neighbor->id.role != Role::kRelay ||
        !neighbor->is_responsive())
      continue;
    // While the link is down, the target's probes are the best evidence.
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

void LinkLayer::send_aggregate(MonotonicTime now, Neighbor& neighbor, std::span<PacketPointer> packets,
                               bool is_sole_link) {
  if (!is_outbound(packets.front()->header.kind) && std::exchange(is_grouping_, false))
    frame_grouper_.flush_frames(now, radio_, neighbor.id);
  LinkSender& sender = neighbor.sender;
  // Where frames wait for the CPU, copies and trailers add more delay than they save.
  const bool is_punctual = now - late_read_time_ >= kLateReadMemory;
  const bool needs_ack_copy = neighbor.last_probe_via && is_punctual && sender.needs_ack_copy(now, packets);
  const bool needs_trailer = is_punctual && sender.needs_trailer(packets);
  const bool allows_deferred_ack = sender.allows_deferred_ack(packets.size());
  const ChannelScheduler::Aggregate aggregate{neighbor.id, sender.get_timeout(), sender.get_model().get_steadiness(),
                                              is_outbound(packets.front()->header.kind)};
  for (PacketPointer& packet : packets) {
    ++(packet->transmission_count++ == 0 ? counters_.forwarded : counters_.retried);
    ++neighbor.sent_count;
    if (packet->header.kind <= PacketKind::kBackfill) {
      counters_.data_airtime_bytes += packet->get_airtime_bytes();
      surveyor_.record_video(now);
    }
    DataFrame frame{sender.make_data_request(), packet->header, now - packet->origin_time, packet->get_payload(),
                    packet->digest};
    frame.request.has_successor = needs_trailer || &packet != &packets.back();
    frame.request.needs_ack_copy = needs_ack_copy;
    frame.request.allows_deferred_ack = allows_deferred_ack;
    const Airtime airtime =
        write_frame(now, neighbor, codec_.encode(neighbor.id, get_link_time(now), std::move(frame)));
    sender.record_transmission(neighbor.channel->reserve_airtime(now, aggregate, airtime), std::move(packet),
                               is_sole_link, needs_ack_copy);
  }
  if (needs_trailer) {
    TrailerFrame trailer{sender.make_probe_request()};
    trailer.request.allows_deferred_ack = allows_deferred_ack;
    send_control_frame(now, neighbor, trailer);
  }
  activate(neighbor);
}

void LinkLayer::send_beacon(MonotonicTime now, bool is_solicitation) {
  ++counters_.beacons;
  const ByteView frame = codec_.encode(
      {}, get_link_time(now),
      BeaconFrame{beacon_sequence_++, is_solicitation, position_, listener_.make_advertisement(now, nullptr)});
  for (const auto& neighbor : neighbors_) {
    ChannelMeter& meter = neighbor->channel->get_meter();
    if (meter.get_access_time() > kMinUnicastAccessTime || neighbor == neighbors_.front())
      meter.record_transmission(now, neighbor->id, neighbor->sender.get_model().compute_airtime(frame.size()));
  }
  counters_.airtime_bytes += frame.size() + kFrameOverheadBytes;
  radio_.broadcast(now, frame);
}

void LinkLayer::finish_batch(MonotonicTime now) {
  std::erase_if(active_neighbors_, [&](Neighbor* neighbor) {
    LinkSender& sender = neighbor->sender;
    if (!neighbor->channel->is_open()) return false;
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
  if (node_state_.is_short_of_cpu_time()) surveyor_.postpone_trains(now + kTrainPause);
  if (Neighbor* const neighbor = surveyor_.take_due_link(now, neighbors_)) send_train(now, *neighbor);
  if (std::exchange(is_grouping_, false)) frame_grouper_.flush_frames(now, radio_, {});
  for (const auto& channel : channels_) channel->finish_batch(now);
}

// A silence does not say which direction has faded, or which frames arrived before it. A common neighbor's links fade
// independently, so an answer that also returns through it settles that without duplicates.
void LinkLayer::send_probe(MonotonicTime now, Neighbor& neighbor) {
  LinkSender& sender = neighbor.sender;
  // A last hop has no equal, no link should go down for lack of probes, and an unsteady one answers few of them.
  const bool is_long_silence = sender.get_silence(now) > kLongSilence;
  const bool needs_link = neighbor.id.role == Role::kGateway || is_long_silence ||
                          (sender.get_in_flight_count() > 0 && sender.get_model().get_steadiness() < kMinSteadiness);
  if (needs_link && !node_state_.is_short_of_cpu_time()) sender.await_link();
  ProbeFrame probe{sender.make_probe_request(), position_};
  // On any other link, an answer does not matter once every packet has been resent.
  const std::size_t frame_count = needs_link ? sender.get_unacked_count() : sender.get_in_flight_count();
  probe.request.needs_ack_copy =
      frame_count > 0 && (sender.are_frames_cheap() || (is_long_silence && !node_state_.is_short_of_cpu_time()));
  if (const Neighbor* const via =
          probe.request.needs_ack_copy || !neighbor.last_probe_via ? draw_common_neighbor(neighbor) : nullptr)
    probe.via = neighbor.last_probe_via = via->id;
  ++counters_.probes;
  sender.record_probe(now, send_control_frame(now, neighbor, probe));
}

void LinkLayer::send_train(MonotonicTime now, const Neighbor& neighbor) {
  ProbeFrame probe{neighbor.sender.make_probe_request(), position_};
  for (probe.train_index = 1; probe.train_index <= LinkSurveyor::kTrainProbeCount; ++probe.train_index) {
    probe.request.has_successor = probe.train_index < LinkSurveyor::kTrainProbeCount;
    send_control_frame(now, neighbor, probe);
    probe.padded_bytes = LinkSurveyor::kTrainProbeBytes;
  }
}

void LinkLayer::continue_test(MonotonicTime now, Neighbor& neighbor) {
  LinkSender& sender = neighbor.sender;
  // Short probes take the link down if the neighbor is gone, which ends the tests.
  const bool had_size_limit = sender.get_health().has_size_limit();
  if (sender.get_health().end_failed_test(now)) {
    if (!had_size_limit && sender.get_health().has_size_limit() && log_warning_) {
      log_warning_("the link to " + to_string(neighbor.id) +
                   " carries short frames but loses long frames; check that its radios and hosts have an MTU of 1500");
    }
    return sender.request_probe(now);
  }
  ++counters_.probes;
  const MonotonicTime departure_time = send_control_frame(
      now, neighbor,
      ProbeFrame{.request = sender.make_probe_request(), .position = position_, .padded_bytes = kMaxFrameBytes});
  sender.get_health().record_test_probe(get_link_time(now), departure_time + sender.get_base_round_trip());
}

MonotonicTime LinkLayer::send_control_frame(MonotonicTime now, const Neighbor& receiver, const FrameBody& body) {
  const Airtime airtime = write_frame(now, receiver, codec_.encode(receiver.id, get_link_time(now), body));
  return receiver.channel->get_meter().record_transmission(now, receiver.id, airtime).departure_time;
}

Airtime LinkLayer::write_frame(MonotonicTime now, const Neighbor& receiver, ByteView frame) {
  if (is_grouping_) {
    frame_grouper_.add_frame(receiver.id, frame);
  } else {
    radio_.send(now, receiver.id, frame);
  }
  counters_.airtime_bytes += frame.size() + kFrameOverheadBytes;
  return receiver.sender.get_model().compute_airtime(frame.size());
}

void LinkLayer::visit_metrics(const MetricVisitor& visitor) const {
  const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
  visit("frames_forwarded_total", counters_.forwarded);
  visit("frames_retried_total", counters_.retried);
  visit("frames_timed_out_total", node_state_.speculative_resend_count);
  visit("frames_resent_spuriously_total", node_state_.spurious_resend_count);
  visit("frames_malformed_total", counters_.malformed);
  visit("frames_stale_total", counters_.stale);
  visit("link_failures_total", counters_.link_failures);
  visit("acks_sent_total", counters_.acks);
  visit("ack_copies_sent_total", counters_.ack_copies);
  visit("probes_sent_total", counters_.probes);
  visit("beacons_sent_total", counters_.beacons);
  visit("data_airtime_bytes_total", counters_.data_airtime_bytes);
  visit("control_airtime_bytes_total", counters_.airtime_bytes - counters_.data_airtime_bytes);
}

}  // namespace ridgeline
