// The part of MeshNode that hands frames to the radio.
#include "mesh/mesh_node.h"

namespace ridgeline {
namespace {

// Frames wait in the node's own queue, where they can be reordered and rerouted, and an ack waits behind at most this.
constexpr Duration kMaxRadioBacklog = 4ms;
constexpr int kMaxBatchSize = 16;
constexpr double kSaturatedUtilization = 0.35;
constexpr Duration kBlockedRecheckInterval = 10ms;
constexpr Duration kCongestedQueueDelay = 150ms;
constexpr Duration kCongestionMarkDuration = 500ms;

// A fade passes each frame with a small probability, so one of many copies of an ack usually arrives. That keeps a fade
// of the reverse direction from stalling the link or duplicating its packets. Copies take only spare airtime.
constexpr int kRelayAckCopyCount = 24;
constexpr int kGatewayAckCopyCount = 40;
constexpr int kProbeCopyCount = 48;
constexpr double kMaxAckCopyUtilization = 0.7;
constexpr Duration kMaxCopyBacklog = 1500us;

}  // namespace

void MeshNode::send_acks(MonotonicTime now) {
  std::optional<Advertisement> advertisement;
  for (Neighbor* const neighbor : active_neighbors_) {
    if (!neighbor->window.is_ack_pending()) continue;
    if (!advertisement) advertisement = make_advertisement(now);
    const bool is_gateway = self_.role == Role::kGateway;
    const bool has_spare_airtime = is_gateway || price_.get_utilization() < kMaxAckCopyUtilization;
    int copy_count = 0;
    if (has_spare_airtime && neighbor->window.take_copy_request(now)) {
      copy_count = is_gateway ? kGatewayAckCopyCount : kRelayAckCopyCount;
    }
    ++counters_.acks;
    transmit_frame(now, neighbor->id, neighbor->window.take_ack(*advertisement), copy_count);
  }
}

MonotonicTime MeshNode::send_probes(MonotonicTime now) {
  MonotonicTime deadline = kNever;
  std::erase_if(active_neighbors_, [&](Neighbor* neighbor) {
    if (neighbor->sender.get_probe_time() <= now) {
      ++counters_.probes;
      const ProbeFrame probe{neighbor->sender.record_probe(now + radio_.get_backlog(now))};
      transmit_frame(now, neighbor->id, probe, neighbor->sender.needs_probe_copies() ? kProbeCopyCount : 0);
    }
    deadline = std::min(deadline, neighbor->sender.get_probe_time());
    neighbor->is_active = !neighbor->sender.is_idle();
    return !neighbor->is_active;
  });
  return deadline;
}

MonotonicTime MeshNode::send_beacon(MonotonicTime now) {
  if (beacon_scheduler_.poll(now, routing_table_.find_nearest_route() != nullptr)) {
    ++counters_.beacons;
    transmit_frame(
        now, self_,
        BeaconFrame{beacon_sequence_++, beacon_scheduler_.is_soliciting(), static_cast<std::int32_t>(position_.x_m),
                    static_cast<std::int32_t>(position_.y_m), make_advertisement(now)});
    beacon_scheduler_.record_beacon(now, routing_table_.get_routes());
  }
  return beacon_scheduler_.get_deadline(now);
}

MonotonicTime MeshNode::send_feedback_packets(MonotonicTime now) {
  std::erase_if(feedback_packets_, [&](PacketPointer& packet) {
    if (packet->is_acked) return true;
    // Takes the relay nearest the camera that answers, which also skips a fade or a dead relay.
    std::vector<NodeId>& route = packet->header.route;
    route.erase(std::ranges::find(route, self_), route.end());
    for (std::size_t index = 0; index <= route.size(); ++index) {
      Neighbor* const neighbor = find_neighbor(index == 0 ? packet->header.endpoint : route[index - 1]);
      if (!neighbor || neighbor->sender.is_window_full()) continue;
      const bool is_next_in_route = index == route.size();
      if (neighbor->sender.get_silence(now) > 0us && !(is_next_in_route && link_retry_limit_ == 0)) continue;
      if (!is_next_in_route && index > 0 && !neighbor->sender.is_up()) continue;
      transmit_packet(now, *neighbor, std::move(packet));
      return true;
    }
    counters_.dropped_no_route += packet->is_expired(now) ? 1 : 0;
    return packet->is_expired(now);
  });
  return feedback_packets_.empty() ? kNever : now + kMaxPacketLateness;
}

MonotonicTime MeshNode::send_queued_packets(MonotonicTime now) {
  bool has_sent = true;
  while (has_sent && !queue_.empty() && radio_.get_backlog(now) < kMaxRadioBacklog) {
    has_sent = std::ranges::any_of(queue_.list_gateways(), [&](GatewayId gateway) { return send_batch(now, gateway); });
  }
  const bool is_blocked = !has_sent && !queue_.empty();
  blocked_since_ = is_blocked ? std::min(blocked_since_, now) : kNever;
  if (queue_.empty()) return kNever;
  return is_blocked ? now + kBlockedRecheckInterval : now + radio_.get_backlog(now) - kMaxRadioBacklog / 2;
}

Packet* MeshNode::peek_live_packet(MonotonicTime now, GatewayId gateway) {
  while (Packet* const packet = queue_.peek(gateway)) {
    if (!packet->is_acked) {
      if (!packet->is_expired(now)) return packet;
      const Route* const route = routing_table_.find_route(gateway);
      ++(route && route->is_reachable() ? counters_.dropped_expired : counters_.dropped_no_route);
      record_drop(now, *packet);
    }
    queue_.pop(gateway);
  }
  return nullptr;
}

bool MeshNode::send_batch(MonotonicTime now, GatewayId gateway) {
  Packet* packet = peek_live_packet(now, gateway);
  if (!packet) return false;
  const Route* const route = routing_table_.find_route(gateway);
  if (!route || route->is_retracted()) {
    const Route* const nearest = routing_table_.find_nearest_route();
    if (!nearest) return false;
    // Any gateway can decode video. The other kinds are meant for one gateway.
    PacketPointer redirected = queue_.pop(gateway);
    if (redirected->header.kind <= PacketKind::kBackfill) {
      redirected->header.gateway = nearest->gateway;
      redirected->header.detour_count = 0;
      enqueue(now, std::move(redirected));
    } else {
      ++counters_.dropped_no_route;
    }
    return true;
  }

  const Duration frame_time = compute_airtime(kMaxFrameBytes);
  // Without retries, whatever is sent into a fade is lost for good.
  const bool is_saturated = link_retry_limit_ != 0 && price_.get_utilization() > kSaturatedUtilization;
  const auto [neighbor, is_detour] = selector_.select(now, *route, *packet, neighbors_, is_saturated, frame_time);
  if (!neighbor) return false;
  const bool is_sole_link = selector_.has_sole_link(gateway);
  for (int count = 0; count < kMaxBatchSize && packet && !neighbor->sender.is_window_full(); ++count) {
    if (count > 0 && (is_detour || packet->header.detour_count > 0 || radio_.get_backlog(now) >= kMaxRadioBacklog))
      break;
    packet->header.detour_count += is_detour ? 1 : 0;
    counters_.detoured += is_detour ? 1 : 0;
    if (is_sole_link) packet->add_sole_link_wait(now);
    transmit_packet(now, *neighbor, queue_.pop(gateway));
    packet = peek_live_packet(now, gateway);
  }
  return true;
}

void MeshNode::transmit_packet(MonotonicTime now, Neighbor& neighbor, PacketPointer packet) {
  ++(packet->transmission_count++ == 0 ? counters_.forwarded : counters_.retried);
  ++neighbor.sent_count;
  packet->header.is_congested |=
      now - last_drop_time_ < kCongestionMarkDuration || get_queue_delay() > kCongestedQueueDelay;
  DataFrame frame{{}, packet->header, packet->due_time - now, packet->get_payload(), packet->digest};
  const MonotonicTime departure_time = now + radio_.get_backlog(now) + compute_airtime(packet->get_airtime_bytes());
  frame.request = neighbor.sender.record_transmission(departure_time, std::move(packet));
  activate(neighbor);
  transmit_frame(now, neighbor.id, frame);
}

void MeshNode::transmit_frame(MonotonicTime now, NodeId receiver, const FrameBody& body, int copy_count) {
  const ByteView frame = codec_.encode(receiver, body);
  const std::size_t airtime_bytes = frame.size() + kFrameOverheadBytes;
  const auto* const data = std::get_if<DataFrame>(&body);
  const bool is_video = data && data->header.kind <= PacketKind::kBackfill;
  for (int index = 0; index == 0 || (index <= copy_count && radio_.get_backlog(now) < kMaxCopyBacklog); ++index) {
    price_.add_busy_time(compute_transmission_time(airtime_bytes, radio_.get_rate()));
    (is_video ? counters_.data_airtime_bytes : counters_.control_airtime_bytes) += airtime_bytes;
    if (std::holds_alternative<BeaconFrame>(body)) {
      radio_.broadcast(now, frame);
    } else {
      radio_.send(now, receiver, frame);
    }
  }
}

}  // namespace ridgeline
