#include "management/fleet_controller.h"

#include "wire/message_codec.h"

namespace ridgeline {
namespace {

constexpr MessageFormat kPeerFormat{.version = 1, .first_type = 185};
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kPeerTimeout = 3s;
constexpr Duration kBusyTickInterval = 20ms;
// Each tick looks at every node.
constexpr Duration kIdleTickInterval = 100ms;
constexpr Duration kWaveInterval = 200ms;
// For each gateway. Requests bypass the mesh's congestion control, so the rate limits them on fast radios, and the
// window on slow ones.
constexpr DataRate kRequestRate{8'000'000};
constexpr std::size_t kWindowCallCount = 128;
// The hello and the packets' headers.
constexpr std::size_t kCallOverheadBytes = 300;
// A longer call waits for a path, and loads no radio.
constexpr Duration kWindowTimeout = 1500ms;

}  // namespace

FleetController::FleetController(GatewayId self, ChannelClient& channel, Host host)
    : self_(self), channel_(channel), host_(std::move(host)) {
  channel.set_notification_handler([this](NodeId node) {
    if (rollout_) rollout_->handle_notification(node);
  });
}

void FleetController::set_desired_state(MonotonicTime now, DesiredState state) {
  state_ = std::move(state);
  if (!state_.bundle) {
    election_time_ = tick_time_ = kNever;
    return rollout_.reset();
  }
  // A peer's update may have replaced the keys that came with this bundle. If it is still newer, the peer repeats it.
  if (const std::uint64_t serial = std::exchange(key_serial_, 0)) apply_key_update(make_key_update(self_), serial);
  std::map<GatewayId, Peer> peers;
  for (const BundleNode& node : state_.bundle->nodes) {
    if (node.id.role == Role::kGateway && node.id.index != self_) peers[node.id.index] = peers_[node.id.index];
  }
  peers_ = std::move(peers);
  if (rollout_) rollout_->set_desired_state(state_);
  election_time_ = std::min(election_time_, now + (peers_.empty() ? 0s : kHeartbeatInterval * 3 / 2));
  heartbeat_time_ = tick_time_ = wave_time_ = now;
}

FleetController::Heartbeat FleetController::make_heartbeat() const {
  return {state_.bundle ? state_.bundle->serial : 0,
          state_.release ? state_.release->manifest.serial : state_.cancellation_serial};
}

FleetController::KeyUpdate FleetController::make_key_update(GatewayId gateway) const {
  return {state_.bundle->gateway_ticket, list_gateway_tickets(*state_.bundle, gateway)};
}

void FleetController::apply_key_update(const KeyUpdate& update, std::uint64_t min_serial) {
  const std::optional<Key>& secret = channel_.get_management_secret();
  const std::optional<GatewayTicket> ticket =
      secret ? open_gateway_ticket(*secret, update.gateway_ticket) : std::nullopt;
  if (!ticket || ticket->serial < min_serial) return;
  key_serial_ = ticket->serial > state_.bundle->serial ? ticket->serial : 0;
  host_.replace_keys(ticket->mesh_keys, update.neighbor_tickets);
}

bool FleetController::handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message) {
  const std::optional<PeerMessage> parsed = parse_message<PeerMessage>(kPeerFormat, message);
  if (!parsed) return false;
  if (const auto* const heartbeat = std::get_if<Heartbeat>(&*parsed)) {
    peers_[peer] = {*heartbeat, now};
  } else if (state_.bundle) {
    apply_key_update(std::get<KeyUpdate>(*parsed), std::max(state_.bundle->serial, key_serial_) + 1);
  }
  return true;
}

void FleetController::elect_leader(MonotonicTime now) {
  const Heartbeat own = make_heartbeat();
  const auto is_live = [&](const Peer& peer) { return now - peer.time < kPeerTimeout; };
  const bool is_outranked = std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    return is_live(peer) && (peer.heartbeat > own || (peer.heartbeat == own && id < self_));
  });
  if (is_outranked || now < election_time_) return rollout_.reset();
  if (!rollout_) rollout_ = std::make_shared<Rollout>(now, state_, video_);
  rollout_->set_gateway_live(now, self_, true);
  for (const auto& [id, peer] : peers_) rollout_->set_gateway_live(now, id, is_live(peer));
}

bool FleetController::start_calls(MonotonicTime now) {
  const std::size_t gateway_count = peers_.size() + 1;
  std::erase_if(window_, [&](const auto& entry) { return now - entry.second > kWindowTimeout; });
  budget_time_ = std::max(budget_time_, now - kBusyTickInterval);
  while (budget_time_ < now && window_.size() < kWindowCallCount * gateway_count) {
    const auto call = rollout_->take_due_call(now);
    if (!call) return false;
    const NodeId node = call->first;
    Bytes request = encode_operation_request(call->second);
    if (request.size() > kMaxCallMessageBytes) {
      rollout_->finish_call(now, node, OperationError{"the node's files and tickets exceed the channel's 64 KiB"});
      continue;
    }
    budget_time_ += std::chrono::ceil<Duration>(
        compute_transmission_time(request.size() + kCallOverheadBytes, kRequestRate) / gateway_count);
    window_[node] = now;
    channel_.start_call(
        now, node, std::move(request),
        [this, node, rollout = std::weak_ptr(rollout_)](CallResult result) {
          window_.erase(node);
          if (!rollout.expired()) results_.emplace_back(node, std::move(result));
        },
        [node, rollout = std::weak_ptr(rollout_)] {
          if (const auto locked = rollout.lock()) locked->record_contact(node);
        });
  }
  return true;
}

MonotonicTime FleetController::poll(MonotonicTime now) {
  for (const auto& [node, result] : std::exchange(results_, {})) {
    const bool is_answered = result.outcome == CallOutcome::kAnswered;
    const OperationResponse unknown = OperationError{"the node's response has an unknown format"};
    if (!rollout_) break;
    tick_time_ = std::min(tick_time_, now + kBusyTickInterval);
    rollout_->finish_call(
        now, node,
        is_answered ? std::optional(parse_operation_response(result.response).value_or(unknown)) : std::nullopt);
  }
  if (now < tick_time_) return tick_time_;
  if (now >= heartbeat_time_) {
    heartbeat_time_ = now + kHeartbeatInterval;
    for (const auto& [id, peer] : peers_) {
      host_.send_to_peer(id, encode_message(kPeerFormat, PeerMessage(make_heartbeat())));
      if (now - peer.time < kPeerTimeout && peer.heartbeat.files_serial < state_.bundle->serial)
        host_.send_to_peer(id, encode_message(kPeerFormat, PeerMessage(make_key_update(id))));
    }
  }
  elect_leader(now);
  if (rollout_ && now >= sample_time_) {
    sample_time_ = now + VideoMonitor::kSampleInterval;
    video_.add_samples(now, host_.observe_cameras(now));
  }
  if (rollout_ && now >= wave_time_) {
    wave_time_ = now + kWaveInterval;
    rollout_->update_waves(now);
  }
  tick_time_ = now + (rollout_ && start_calls(now) ? kBusyTickInterval : kIdleTickInterval);
  return tick_time_;
}

FleetProgress FleetController::get_progress(MonotonicTime now) const {
  if (rollout_) return {true, rollout_->get_files_progress(now), rollout_->get_release_progress(now)};
  const Heartbeat own = make_heartbeat();
  return {false, {own.files_serial}, {state_.release ? own.release_serial : 0}};
}

}  // namespace ridgeline
