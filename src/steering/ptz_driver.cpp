#include "steering/ptz_driver.h"

#include <fmt/format.h>

#include <cmath>

namespace ridgeline {
namespace {

constexpr Duration kResultPollInterval = 5ms;
constexpr Duration kStopRetryInterval = 500ms;
// Exceeds the time between two responses of the slowest device that does not time out.
constexpr Duration kMaxRecentPoseAge = 8s;
// From a lookup to the command that may use it. Another client may give the token to another preset meanwhile.
constexpr Duration kMaxLookupAge = 3s;
// The time for which a device is kept free for the repetition of a command that has expired in its lookup.
constexpr Duration kRepetitionTimeout = 1s;
// An aim may exceed the pan or tilt range by this much, as a rounded pose does.
constexpr double kRangeToleranceDeg = 0.5;

bool is_motion(PtzAction action) {
  using enum PtzAction;
  return action == kMove || action == kStop || action == kAim || action == kGoToPreset;
}

bool needs_lookup(PtzAction action) {
  using enum PtzAction;
  return action == kGoToPreset || action == kSavePreset || action == kRemovePreset;
}

// A report may hold two errors.
std::string shorten_error(const std::string& error) { return error.substr(0, kMaxResultTextBytes / 3); }

void add_preset_page(const std::vector<std::string>& presets, std::size_t first_index, SteeringResult& result) {
  std::size_t size_bytes = 0;
  for (std::size_t index = first_index; index < presets.size(); ++index) {
    size_bytes += sizeof(std::uint32_t) + presets[index].size();
    result.has_more_presets = size_bytes > kMaxResultTextBytes;
    if (result.has_more_presets) return;
    result.presets.push_back(presets[index]);
  }
}

}  // namespace

MonotonicTime PtzDriver::poll(MonotonicTime now) {
  for (;;) {
    if (take_results(now) || start_next_command(now) || start_probe_operation(now)) continue;
    const bool is_busy = running_operation_ || running_stop_;
    const MonotonicTime reserved_time = expired_lookup_ ? lookup_end_time_ + kRepetitionTimeout : now;
    MonotonicTime sample_time = reserved_time;
    if ((sampler_.can_overlap(now) && !must_stop_alone_) ||
        (!is_busy && now >= reserved_time && (!must_stop_alone_ || sampler_.is_idle()))) {
      sample_time = sampler_.start_requests(now, tracker_.get_next_sample_time(), *camera_.device, has_zoom());
      if (sample_time == now) continue;
    }
    return is_busy || !sampler_.is_idle() ? now + kResultPollInterval : std::min(stop_time_, sample_time);
  }
}

std::optional<Pose> PtzDriver::find_recent_pose(MonotonicTime now) const {
  return tracker_.find_pose(now, kMaxRecentPoseAge);
}

std::string PtzDriver::get_position_error(MonotonicTime now) const {
  if (!position_error_.empty() || find_recent_pose(now)) return position_error_;
  return verifier_.is_stale(now) ? "the position that the camera reports did not change when it was moved. It has no "
                                   "position feedback, or is at a limit; move it the other way"
                                 : "waiting for the camera's position";
}

bool PtzDriver::take_results(MonotonicTime now) {
  bool has_result = false;
  for (std::optional<RunningOperation>* running : {&running_stop_, &running_operation_}) {
    const std::optional<PtzResult> result = *running ? (*running)->take_result(now) : std::nullopt;
    if (result) finish_operation(now, std::exchange(*running, std::nullopt).value(), *result);
    has_result |= result.has_value();
  }
  const std::optional<PositionSampler::Sample> sample = sampler_.take_sample(now);
  if (sample) add_sample(now, *sample);
  return has_result || sample;
}

bool PtzDriver::start_next_command(MonotonicTime now) {
  using enum PtzAction;
  // A move whose response is overdue is stopped now, and again after the response.
  const bool is_move_running = running_operation_ && running_operation_->operation.action == kMove;
  if (now >= stop_time_ && (can_start(now, kStop) || (is_move_running && !running_stop_ && !must_stop_alone_))) {
    start_operation(now, {kStop});
    return true;
  }
  if (finished_lookup_ && can_start(now, finished_lookup_->command.action)) {
    start_preset_command(now, std::exchange(finished_lookup_, std::nullopt).value());
    return true;
  }
  if (queue_.empty()) return false;
  const SteeringCommand command = queue_.front();
  const std::optional<SteeringOutcome> outcome = find_early_outcome(now, command);
  const bool delays_stop = outcome && queue_.back().action == kStop && can_start(now, kStop);
  if (!delays_stop && !can_start(now, command.action)) return false;
  queue_.pop_front();
  if (outcome) {
    on_result_(now, {command.id, *outcome});
  } else {
    start_command(now, command);
  }
  return true;
}

bool PtzDriver::start_probe_operation(MonotonicTime now) {
  if (!queue_.empty() || finished_lookup_ || !can_start(now, PtzAction::kMove)) return false;
  const std::optional<PtzOperation> operation =
      probe_.take_next_operation(now, last_position_.pan, verifier_.has_pan_changed());
  if (operation) start_operation(now, *operation);
  return operation.has_value();
}

bool PtzDriver::can_start(MonotonicTime now, PtzAction action) const {
  if (running_stop_) return false;
  if (must_stop_alone_) return !running_operation_ && sampler_.is_idle();
  if (action == PtzAction::kStop) return !running_operation_ || !is_motion(running_operation_->operation.action);
  // A command that waited inside the device could start after its expiry.
  return !running_operation_ && (sampler_.is_idle() || sampler_.can_overlap(now));
}

std::optional<SteeringOutcome> PtzDriver::find_early_outcome(MonotonicTime now, const SteeringCommand& command) const {
  if (command.action == PtzAction::kRequestKeyframe) return std::nullopt;
  if (now >= command.expiry_time) return SteeringOutcome::kExpired;
  // A release ends a continuous move, but lets the camera reach an aim or a preset, and lets a probe finish.
  if (command.ends_lease && (stop_time_ == kNever || probe_.is_active())) return SteeringOutcome::kApplied;
  // A stop must not wait for the renewals that a slow device has yet to take.
  if (command.action == PtzAction::kMove && queue_.size() > 1 && is_motion(queue_.back().action)) {
    return SteeringOutcome::kSuperseded;
  }
  return std::nullopt;
}

void PtzDriver::start_command(MonotonicTime now, const SteeringCommand& command) {
  if (command.action == PtzAction::kRequestKeyframe) return start_operation(now, {command.action});
  if (needs_lookup(command.action)) {
    const std::optional<PresetLookup> lookup = std::exchange(expired_lookup_, std::nullopt);
    if (lookup && lookup->command.action == command.action && lookup->command.preset == command.preset &&
        now < lookup_end_time_ + kMaxLookupAge) {
      return start_preset_command(now, {command, lookup->token});
    }
    return start_operation(now, {PtzAction::kListPresets}, command);
  }
  if (command.action == PtzAction::kStop && !command.ends_lease) supersede_recall(now);

  PtzOperation operation{.action = command.action, .preset = command.preset, .expiry_time = command.expiry_time};
  if (command.action == PtzAction::kMove) {
    const PtzCalibration& calibration = camera_.calibration;
    operation.vector =
        calibration.scale_velocity(command.velocity, calibration.compute_pose(last_position_).field_of_view_deg);
  } else if (command.action == PtzAction::kAim) {
    const auto position = compute_aim_position(now, command.target);
    if (const auto* error = std::get_if<std::string>(&position)) {
      return on_result_(now, {command.id, SteeringOutcome::kFailed, *error});
    }
    operation.vector = std::get<PtzVector>(position);
  }
  start_operation(now, operation, command);
}

void PtzDriver::start_preset_command(MonotonicTime now, const PresetLookup& lookup) {
  const SteeringCommand& command = lookup.command;
  if (!lookup.token && command.action != PtzAction::kSavePreset) {
    return on_result_(now, {command.id, SteeringOutcome::kFailed, "the camera has no preset with this name"});
  }
  if (now >= command.expiry_time) return expire_lookup(now, lookup);
  start_operation(now, {command.action, {}, command.preset, lookup.token, command.expiry_time}, command);
}

void PtzDriver::expire_lookup(MonotonicTime now, const PresetLookup& lookup) {
  expired_lookup_ = lookup;
  on_result_(now, {lookup.command.id, SteeringOutcome::kExpired, "the camera took too long to look up the preset"});
}

// A recall whose lookup a stop has overtaken must not move the camera afterwards.
void PtzDriver::supersede_recall(MonotonicTime now) {
  std::optional<SteeringCommand> recall;
  if (finished_lookup_ && finished_lookup_->command.action == PtzAction::kGoToPreset) {
    recall = std::exchange(finished_lookup_, std::nullopt).value().command;
  } else if (running_operation_ && running_operation_->command &&
             running_operation_->command->action == PtzAction::kGoToPreset) {
    recall = std::exchange(running_operation_->command, std::nullopt);
  }
  if (recall) on_result_(now, {recall->id, SteeringOutcome::kSuperseded});
}

std::variant<PtzVector, std::string> PtzDriver::compute_aim_position(MonotonicTime now, const AimTarget& target) const {
  const PtzCalibration& calibration = camera_.calibration;
  // An omitted angle is the one at which the camera would have come to rest.
  std::optional<Pose> rest_pose = find_recent_pose(now);
  if (!target.bearing_deg || !target.tilt_deg || !target.field_of_view_deg) {
    // The camera then turns to the stale coordinates, which makes them right.
    if (!rest_pose && target.bearing_deg && position_error_.empty() && verifier_.is_stale(now)) {
      rest_pose = calibration.compute_pose(last_position_);
    }
    if (!rest_pose) return get_position_error(now);
    if (unfinished_motion_ && unfinished_motion_->action == PtzAction::kAim) {
      rest_pose = calibration.compute_pose(unfinished_motion_->vector);
    } else if ((unfinished_motion_ || probe_.is_active()) && !target.bearing_deg) {
      return "the camera is turning to a preset whose bearing is unknown; wait until it rests, or give bearing_deg";
    }
  }
  const Pose defaults = rest_pose.value_or(Pose{});
  const Pose origin{target.bearing_deg.value_or(defaults.bearing_deg), target.tilt_deg.value_or(defaults.tilt_deg),
                    target.field_of_view_deg.value_or(defaults.field_of_view_deg)};
  const Pose requested = compute_centered_pose(origin, target.right, target.up);
  const PtzVector position = calibration.compute_position(requested);
  const double reached_bearing_deg = calibration.compute_pose(position).bearing_deg;
  if (compute_angle_difference(reached_bearing_deg, requested.bearing_deg) > kRangeToleranceDeg) {
    return fmt::format("the bearing {:.1f} is beyond the camera's pan range, which ends at {:.1f} degrees",
                       std::fmod(requested.bearing_deg + 360, 360), reached_bearing_deg);
  }
  // The nearest tilt will do if the picture, which is at least half as high as wide, shows the requested one.
  const Pose reached = calibration.compute_pose(calibration.compute_position(origin));
  if (std::abs(reached.tilt_deg - origin.tilt_deg) > std::max(reached.field_of_view_deg / 4, kRangeToleranceDeg)) {
    return fmt::format("the tilt {:.1f} is beyond the camera's tilt range, which ends at {:.1f} degrees",
                       origin.tilt_deg, reached.tilt_deg);
  }
  return position;
}

void PtzDriver::start_operation(MonotonicTime now, PtzOperation operation, std::optional<SteeringCommand> command) {
  const bool is_stop = operation.action == PtzAction::kStop;
  if (is_motion(operation.action) && !is_stop) tracker_.expect_motion(now);
  if (operation.action == PtzAction::kMove) stop_time_ = now + kMoveDuration;
  if (command && is_motion(operation.action)) probe_.cancel();
  if (operation.action == PtzAction::kRemovePreset) probe_.cancel_for_preset(operation.preset);
  operation.has_zoom = has_zoom();
  std::optional<RunningOperation>& running = is_stop ? running_stop_ : running_operation_;
  // GCC 12 miscompiles the assignment of a braced list to a conditional expression.
  const bool is_overlapping = running_operation_ || !sampler_.is_idle();
  running = RunningOperation{operation, now, camera_.device->start_operation(now, operation), std::move(command),
                             is_overlapping};
}

void PtzDriver::add_sample(MonotonicTime now, const PositionSampler::Sample& sample) {
  const PtzResult& result = sample.result;
  position_error_ = shorten_error(result.error);
  if (result.error.empty()) {
    last_position_ = result.position;
    verifier_.add_sample(now, result);
  }
  if (running_operation_ && is_motion(running_operation_->operation.action)) tracker_.expect_motion(now);
  tracker_.add_sample(now, result.error.empty() ? std::optional(result.position) : std::nullopt,
                      {sample.latency, result.is_moving, verifier_.is_stale(now)});
  const std::optional<Pose> pose = find_recent_pose(now);
  if (pose ? !pose->is_moving : result.error.empty()) unfinished_motion_.reset();
}

void PtzDriver::finish_operation(MonotonicTime now, const RunningOperation& running, const PtzResult& result) {
  using enum SteeringOutcome;
  const bool is_applied = result.error.empty() && !result.is_expired;
  if (running.operation.action == PtzAction::kStop) {
    must_stop_alone_ = running.is_overlapping && !result.error.empty();
    if (must_stop_alone_) {
      // The automatic stop follows even if the command expires first.
      stop_time_ = now;
      if (running.command) queue_.push_front(*running.command);
      return;
    }
  }
  if (is_motion(running.operation.action) && !result.is_expired) finish_motion(now, running, is_applied);
  if (!running.command) return probe_.add_result(now, running.operation.action, result);
  const SteeringCommand& command = *running.command;
  if (is_applied && needs_lookup(command.action) && running.operation.action == PtzAction::kListPresets) {
    const auto match = result.preset_tokens.find(command.preset);
    finished_lookup_ = {command, match == result.preset_tokens.end() ? std::nullopt : std::optional(match->second)};
    lookup_end_time_ = now;
  } else if (result.is_expired && needs_lookup(command.action)) {
    expire_lookup(now, {command, running.operation.preset_token});
  } else {
    SteeringResult reply{command.id,
                         is_applied          ? kApplied
                         : result.is_expired ? kExpired
                                             : kFailed,
                         shorten_error(result.error)};
    add_preset_page(result.presets, command.first_preset_index, reply);
    on_result_(now, reply);
  }
}

// An operation that has failed, as by a timeout, may move the camera too.
void PtzDriver::finish_motion(MonotonicTime now, const RunningOperation& running, bool is_applied) {
  using enum PtzAction;
  const PtzOperation& operation = running.operation;
  if (operation.action != kStop) tracker_.expect_motion(now);
  if (operation.action == kMove) {
    stop_time_ = running.start_time + kMoveDuration;
    move_end_time_ = now;
  } else if (is_applied) {
    // A stop that overlapped a move may have taken effect first.
    if (running.start_time >= move_end_time_) stop_time_ = kNever;
  } else if (operation.action == kStop && stop_time_ != kNever) {
    stop_time_ = now + kStopRetryInterval;
  }
  if (!is_applied) return;
  verifier_.add_motion(now, running.start_time, operation);
  if (running.command && operation.action == kGoToPreset && position_error_.empty() && !verifier_.has_pan_changed()) {
    probe_.schedule(now, operation.preset, now - running.start_time);
  }
  const bool is_aim = operation.action == kAim;
  unfinished_motion_ = is_aim || operation.action == kGoToPreset ? std::optional(operation) : std::nullopt;
  tracker_.set_target(now, is_aim ? std::optional(camera_.calibration.compute_pose(operation.vector)) : std::nullopt);
}

}  // namespace ridgeline
