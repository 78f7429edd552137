#include "steering/ptz_driver.h"

#include <fmt/format.h>

#include <cmath>

namespace ridgeline {
namespace {

constexpr Duration kResultPollInterval = 5ms;
constexpr Duration kStopRetryInterval = 500ms;
// Exceeds the time between two responses of the slowest device that does not time out.
constexpr Duration kMaxRecentPoseAge = 8s;
// An aim may exceed the pan or tilt range by this much, as a rounded pose does.
constexpr double kRangeToleranceDeg = 0.5;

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
  while (running_operation_ || start_next_operation(now)) {
    std::optional<PtzResult> result = camera_.device->take_result(now);
    if (!result) return now + kResultPollInterval;
    finish_operation(now, *std::move(result));
  }
  return std::min(stop_time_, tracker_.get_next_sample_time());
}

std::optional<Pose> PtzDriver::find_recent_pose(MonotonicTime now) const {
  return tracker_.find_pose(now, kMaxRecentPoseAge);
}

std::string PtzDriver::get_position_error(MonotonicTime now) const {
  return position_error_.empty() && !find_recent_pose(now) ? "waiting for the camera's position" : position_error_;
}

bool PtzDriver::start_next_operation(MonotonicTime now) {
  if (now >= stop_time_) start_operation(now, {PtzAction::kStop});
  for (; !running_operation_ && !queue_.empty(); queue_.pop_front()) start_command(now, queue_.front());
  if (!running_operation_ && now >= tracker_.get_next_sample_time()) start_operation(now, {PtzAction::kReadPosition});
  return running_operation_.has_value();
}

void PtzDriver::start_command(MonotonicTime now, const SteeringCommand& command) {
  if (command.action == PtzAction::kRequestKeyframe) return start_operation(now, {command.action});
  if (now >= command.expiry_time) return on_result_(now, {command.id, SteeringOutcome::kExpired});
  // A release ends a continuous move, but lets the camera reach an aim or a preset.
  if (command.ends_lease && stop_time_ == kNever) return on_result_(now, {command.id, SteeringOutcome::kApplied});

  PtzOperation operation{.action = command.action, .preset = command.preset, .expiry_time = command.expiry_time};
  if (command.action == PtzAction::kMove) {
    // A stop must not wait for the renewals that a slow device has yet to take.
    if (queue_.size() > 1 && is_motion(queue_.back().action)) {
      return on_result_(now, {command.id, SteeringOutcome::kSuperseded});
    }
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
  running_command_ = command;
  start_operation(now, operation);
}

std::variant<PtzVector, std::string> PtzDriver::compute_aim_position(MonotonicTime now, const AimTarget& target) const {
  const PtzCalibration& calibration = camera_.calibration;
  // An omitted angle is the one at which the camera would have come to rest.
  std::optional<Pose> rest_pose = find_recent_pose(now);
  if (!target.bearing_deg || !target.tilt_deg || !target.field_of_view_deg) {
    if (!rest_pose) return get_position_error(now);
    if (unfinished_motion_ && unfinished_motion_->action == PtzAction::kAim) {
      rest_pose = calibration.compute_pose(unfinished_motion_->vector);
    } else if (unfinished_motion_ && !target.bearing_deg) {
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

void PtzDriver::start_operation(MonotonicTime now, PtzOperation operation) {
  if (is_motion(operation.action) && operation.action != PtzAction::kStop) tracker_.expect_motion(now);
  operation.has_zoom = camera_.calibration.optical_zoom > 1;
  operation_time_ = now;
  camera_.device->start_operation(now, running_operation_.emplace(std::move(operation)));
}

void PtzDriver::finish_operation(MonotonicTime now, PtzResult result) {
  using enum SteeringOutcome;
  const PtzOperation operation = *std::exchange(running_operation_, std::nullopt);
  const bool is_applied = result.error.empty() && !result.is_expired;
  // A report may hold two errors.
  result.error.resize(std::min(result.error.size(), kMaxResultTextBytes / 3));
  if (operation.action == PtzAction::kReadPosition) {
    position_error_ = result.error;
    if (is_applied) last_position_ = result.position;
    tracker_.add_sample(now, is_applied ? std::optional(result.position) : std::nullopt,
                        {now - operation_time_, result.is_moving});
    if (const std::optional<Pose> pose = find_recent_pose(now); pose && !pose->is_moving) unfinished_motion_.reset();
  } else if (is_motion(operation.action) && !result.is_expired) {
    finish_motion(now, operation, is_applied);
  }
  if (const std::optional<SteeringCommand> command = std::exchange(running_command_, std::nullopt)) {
    SteeringResult reply{command->id, is_applied ? kApplied : result.is_expired ? kExpired : kFailed, result.error};
    add_preset_page(result.presets, command->first_preset_index, reply);
    on_result_(now, reply);
  }
}

// An operation that has failed, as by a timeout, may move the camera too.
void PtzDriver::finish_motion(MonotonicTime now, const PtzOperation& operation, bool is_applied) {
  using enum PtzAction;
  if (operation.action != kStop) tracker_.expect_motion(now);
  if (operation.action == kMove) {
    stop_time_ = operation_time_ + kMoveDuration;
  } else if (is_applied) {
    stop_time_ = kNever;
  } else if (operation.action == kStop && stop_time_ != kNever) {
    stop_time_ = now + kStopRetryInterval;
  }
  if (!is_applied) return;
  const bool is_aim = operation.action == kAim;
  unfinished_motion_ = is_aim || operation.action == kGoToPreset ? std::optional(operation) : std::nullopt;
  tracker_.set_target(now, is_aim ? std::optional(camera_.calibration.compute_pose(operation.vector)) : std::nullopt);
}

}  // namespace ridgeline
