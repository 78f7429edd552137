#include "steering/ptz_driver.h"

namespace ridgeline {
namespace {

constexpr Duration kResultPollInterval = 5ms;
constexpr Duration kStopRetryInterval = 500ms;

bool is_motion(PtzAction action) {
  using enum PtzAction;
  return action == kMove || action == kStop || action == kAim || action == kGoToPreset;
}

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
  while (running_action_ || start_next_operation(now)) {
    std::optional<PtzResult> result = camera_.device->take_result(now);
    if (!result) return now + kResultPollInterval;
    finish_operation(now, *std::move(result));
  }
  return std::min(stop_time_, tracker_.get_next_sample_time());
}

bool PtzDriver::start_next_operation(MonotonicTime now) {
  if (now >= stop_time_) start_operation(now, {PtzAction::kStop});
  for (; !running_action_ && !queue_.empty(); queue_.pop_front()) start_command(now, queue_.front());
  if (!running_action_ && now >= tracker_.get_next_sample_time()) start_operation(now, {PtzAction::kReadPosition});
  return running_action_.has_value();
}

void PtzDriver::start_command(MonotonicTime now, const SteeringCommand& command) {
  PtzOperation operation{.action = command.action, .preset = command.preset};
  if (command.action == PtzAction::kRequestKeyframe) return start_operation(now, operation);
  if (now >= command.expiry_time) return on_result_(now, {command.id, SteeringOutcome::kExpired});

  const PtzCalibration& calibration = camera_.calibration;
  const std::optional<Pose> pose = tracker_.find_pose(now);
  if (command.action == PtzAction::kMove) {
    // A stop must not wait for the renewals that a slow device has yet to take.
    if (queue_.size() > 1 && is_motion(queue_.back().action)) {
      return on_result_(now, {command.id, SteeringOutcome::kSuperseded});
    }
    operation.vector =
        calibration.scale_velocity(command.velocity, pose ? pose->field_of_view_deg : calibration.field_of_view_deg);
    stop_time_ = now + kMoveDuration;
  } else if (command.action == PtzAction::kAim) {
    if (!pose) return on_result_(now, {command.id, SteeringOutcome::kFailed, position_error_});
    const AimTarget& target = command.target;
    const Pose origin{target.bearing_deg.value_or(pose->bearing_deg), target.tilt_deg.value_or(pose->tilt_deg),
                      target.field_of_view_deg.value_or(pose->field_of_view_deg)};
    operation.vector = calibration.compute_position(compute_centered_pose(origin, target.right, target.up));
  }
  running_command_ = command;
  start_operation(now, operation);
}

void PtzDriver::start_operation(MonotonicTime now, const PtzOperation& operation) {
  if (is_motion(operation.action) && operation.action != PtzAction::kStop) tracker_.expect_motion(now);
  running_action_ = operation.action;
  camera_.device->start_operation(now, operation);
}

void PtzDriver::finish_operation(MonotonicTime now, PtzResult result) {
  const PtzAction action = *std::exchange(running_action_, std::nullopt);
  const bool is_applied = result.error.empty();
  // A report may hold two errors.
  result.error.resize(std::min(result.error.size(), kMaxResultTextBytes / 3));
  if (action == PtzAction::kReadPosition) {
    position_error_ = result.error;
    tracker_.add_sample(now, is_applied ? std::optional(result.position) : std::nullopt);
  } else if (is_applied && is_motion(action) && action != PtzAction::kMove) {
    stop_time_ = kNever;
  } else if (action == PtzAction::kStop && stop_time_ != kNever) {
    stop_time_ = now + kStopRetryInterval;
  }
  if (const std::optional<SteeringCommand> command = std::exchange(running_command_, std::nullopt)) {
    SteeringResult reply{command->id, is_applied ? SteeringOutcome::kApplied : SteeringOutcome::kFailed, result.error};
    add_preset_page(result.presets, command->first_preset_index, reply);
    on_result_(now, reply);
  }
}

}  // namespace ridgeline
