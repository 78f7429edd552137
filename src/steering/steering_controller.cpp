#include "steering/steering_controller.h"

#include <algorithm>

#include "steering/pose_sei.h"

namespace ridgeline {
namespace {

// Reports are not acked. Their interval doubles from the minimum after each change.
constexpr Duration kMinReportInterval = 100ms;
// A tour never ends, and each report goes to every gateway.
constexpr Duration kMinTouringReportInterval = 2s;
constexpr Duration kMaxReportInterval = 5s;
constexpr std::size_t kMaxClientCount = 1024;
constexpr Duration kMinClientRetention = 60s;
// Exceeds SteeringRouter::kResultTimeout.
constexpr Duration kMinAnonymousRetention = 5s;
// No client's: their IDs are hashes, and only an anonymous one has this sequence.
constexpr CommandId kPatrolCommandId{0, kAnonymousSequence};
constexpr Duration kPatrolAimLifetime = 3s;

}  // namespace

SteeringController::SteeringController(const SteeringCipher& cipher, BootId boot_id, PtzCamera camera,
                                       PacketSender send_packet)
    : cipher_(cipher),
      nonce_{boot_id},
      send_packet_(std::move(send_packet)),
      driver_(std::move(camera), std::bind_front(&SteeringController::handle_result, this)) {}

std::unique_ptr<VideoSource> SteeringController::attach_source(std::unique_ptr<VideoSource> source) {
  return add_pose_sei(std::move(source), [this](MonotonicTime capture_time) {
    has_video_ = true;
    return driver_.find_pose(capture_time);
  });
}

void SteeringController::handle_packet(MonotonicTime now, GatewayId gateway, ByteView payload) {
  const std::optional<SteeringCommand> command = cipher_.open_command(nonce_.sender_boot_id, payload);
  if (!command) return;
  if (command->patrol) {
    if (now < command->expiry_time) patrol_.set_orders(*command->patrol);
    return;
  }
  if (command->action == PtzAction::kRequestKeyframe) {
    if (now >= command->expiry_time) return;
    gap_report_time_ = now;
    return request_keyframe(now);
  }
  const auto match = clients_.find(command->id.client);
  Client* const client = match == clients_.end() ? nullptr : &match->second;
  if (client && command->id.sequence == client->sequence) {
    client->gateway = gateway;
    if (client->result) send_report(now, gateway, client->result);
  } else if (client && command->id.sequence < client->sequence) {
    send_report(now, gateway, SteeringResult{command->id, SteeringOutcome::kSuperseded});
  } else if (now >= command->expiry_time) {
    send_report(now, gateway, SteeringResult{command->id, SteeringOutcome::kExpired});
  } else if (client || reserve_client_entry(now)) {
    accept_command(now, gateway, *command);
  }
}

void SteeringController::request_keyframe(MonotonicTime now) {
  if (!has_video_ || now < next_keyframe_time_) return;
  next_keyframe_time_ = now + kMinKeyframeInterval;
  gap_report_time_ = kDistantPast;
  driver_.enqueue_command({.action = PtzAction::kRequestKeyframe});
}

MonotonicTime SteeringController::poll_patrol(MonotonicTime now) {
  if (is_patrol_aim_pending_) return kNever;
  if (const std::optional<Pose> target = patrol_.take_target(now, conditions_.utc)) {
    is_patrol_aim_pending_ = true;
    needs_stop_keyframe_ = false;
    driver_.enqueue_command({.id = kPatrolCommandId,
                             .action = PtzAction::kAim,
                             .target = {target->bearing_deg, target->tilt_deg, target->field_of_view_deg},
                             .expiry_time = now + kPatrolAimLifetime});
  }
  // A stop's picture is a keyframe, and a long GOP may have none before the next turn.
  const std::optional<Pose> pose = needs_stop_keyframe_ ? driver_.find_recent_pose(now) : std::nullopt;
  if (pose && !pose->is_moving) {
    needs_stop_keyframe_ = false;
    request_keyframe(now);
  }
  return patrol_.get_deadline(now, conditions_.utc);
}

void SteeringController::accept_command(MonotonicTime now, GatewayId gateway, const SteeringCommand& command) {
  clients_[command.id.client] = {command.id.sequence, now, gateway};
  has_new_history_ = true;
  command_time_ = now;
  if (!has_video_ && conditions_.power != SourcePower::kOn) {
    return handle_result(now, {command.id, SteeringOutcome::kFailed,
                               "the camera is waking from reserve mode; repeat the command once it is live"});
  }
  if (!has_video_) return handle_result(now, {command.id, SteeringOutcome::kFailed, driver_.get_position_error(now)});
  if (command.action != PtzAction::kListPresets) {
    if (now < lease_end_time_ && command.operator_name != holder_) {
      return handle_result(now, {command.id, SteeringOutcome::kHeld});
    }
    holder_ = command.operator_name;
    lease_end_time_ = command.ends_lease ? now : now + kLeaseDuration;
    patrol_.yield_to_operator(lease_end_time_);
    is_patrol_aim_pending_ = is_patrol_aim_pending_ && !driver_.cancel_command(kPatrolCommandId);
  }
  driver_.enqueue_command(command);
}

void SteeringController::handle_result(MonotonicTime now, const SteeringResult& result) {
  if (result.id == kPatrolCommandId) {
    is_patrol_aim_pending_ = false;
    needs_stop_keyframe_ = result.outcome == SteeringOutcome::kApplied;
    if (!needs_stop_keyframe_) patrol_.record_failure(now);
    return;
  }
  const auto match = clients_.find(result.id.client);
  if (match == clients_.end()) return;
  Client& client = match->second;
  if (client.sequence == result.id.sequence) client.result = result;
  has_new_history_ = true;
  send_report(now, client.gateway, result);
}

bool SteeringController::reserve_client_entry(MonotonicTime now) {
  if (clients_.size() < kMaxClientCount) return true;
  const auto evict_clients = [&](std::uint64_t min_sequence, Duration retention) {
    return std::erase_if(clients_, [&](const auto& entry) {
      return entry.second.sequence >= min_sequence && now - entry.second.arrival_time > retention;
    });
  };
  return evict_clients(kAnonymousSequence, kMinAnonymousRetention) > 0 || evict_clients(0, kMinClientRetention) > 0;
}

MonotonicTime SteeringController::poll(MonotonicTime now, const Conditions& conditions) {
  const Conditions previous = std::exchange(conditions_, conditions);
  if (conditions.power == SourcePower::kOff) has_video_ = false;
  if (conditions.is_congested || (conditions.is_shedding && !previous.is_shedding)) {
    next_keyframe_time_ = now + kMinKeyframeInterval;
  }
  // A gateway stops asking once an overtaken block arrives, which only some viewers can use. A report early in a GOP
  // may concern the previous one.
  if (gap_report_time_ > conditions.gop_start_time + kLiveDeadline) request_keyframe(now);
  // No later block reveals these gaps to the gateway.
  if (conditions.is_watched && (conditions.is_shedding || conditions.is_source_waiting)) request_keyframe(now);
  // Video proves the password. Trying a wrong one here as well would double the failed logins, and lock the camera.
  MonotonicTime deadline = kNever;
  if (has_video_) {
    deadline = poll_patrol(now);
    deadline = std::min(deadline, driver_.poll(now));
  }
  if (!conditions.primary || conditions.epoch == 0) return deadline;

  SteeringState state = get_state(now);
  if (state != reported_state_ || conditions.primary != previous.primary || conditions.epoch != previous.epoch) {
    const bool is_routine = state.patrol_mode == PatrolMode::kTouring &&
                            state.patrol_mode == reported_state_.patrol_mode &&
                            state.patrol_id == reported_state_.patrol_id && conditions.primary == previous.primary;
    report_interval_ = is_routine ? std::min(report_interval_, kMinTouringReportInterval) : kMinReportInterval;
  }
  if (now >= report_time_ + report_interval_) {
    send_report(now, *conditions.primary, std::nullopt);
    reported_state_ = std::move(state);
    report_time_ = now;
    report_interval_ = std::min(2 * report_interval_, kMaxReportInterval);
  }
  return std::min(deadline, report_time_ + report_interval_);
}

bool SteeringController::is_in_use(MonotonicTime now) const {
  return now < command_time_ + kLeaseDuration || patrol_.get_mode(now) == PatrolMode::kOnIncident;
}

bool SteeringController::is_turning(MonotonicTime now) const {
  const std::optional<Pose> pose = driver_.find_recent_pose(now);
  return !pose || pose->is_moving || is_patrol_aim_pending_;
}

void SteeringController::restore_history(MonotonicTime now, UtcTime utc, const SteeringHistory& history) {
  for (const SteeringResult& result : history.results) {
    clients_[result.id.client] = {.sequence = result.id.sequence, .arrival_time = kDistantPast, .result = result};
  }
  // Any other value means that the lease has ended, or that the clock has stepped.
  const Duration remaining_lease = history.lease_end_utc - utc;
  if (remaining_lease <= 0s || remaining_lease > kLeaseDuration) return;
  holder_ = history.holder;
  lease_end_time_ = now + remaining_lease;
  patrol_.yield_to_operator(lease_end_time_);
}

SteeringHistory SteeringController::take_history(MonotonicTime now, UtcTime utc) {
  has_new_history_ = false;
  SteeringHistory history;
  if (now < lease_end_time_) history = {.holder = holder_, .lease_end_utc = utc + (lease_end_time_ - now)};
  for (const auto& [id, client] : clients_) {
    if (client.sequence == kAnonymousSequence) continue;
    history.results.push_back(client.result.value_or(
        SteeringResult{{id, client.sequence},
                       SteeringOutcome::kFailed,
                       "the camera node has restarted, and may or may not have applied the command"}));
    history.results.back().presets.clear();
  }
  return history;
}

SteeringState SteeringController::get_state(MonotonicTime now) const {
  return {driver_.find_recent_pose(now), driver_.get_position_error(now), now < lease_end_time_ ? holder_ : "",
          patrol_.get_mode(now), patrol_.get_orders().id};
}

void SteeringController::send_report(MonotonicTime now, GatewayId gateway,
                                     const std::optional<SteeringResult>& result) {
  ++nonce_.counter;
  send_packet_(now, gateway,
               cipher_.seal_report(nonce_, {conditions_.epoch, now, get_state(now), lease_end_time_, result}));
}

}  // namespace ridgeline
