#include "steering/simulated_ptz_device.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr PtzVector kContinuousSpeeds{0.25, 1, 0.3};
constexpr PtzVector kPositioningSpeeds{0.6, 3, 1};

}  // namespace

PendingPtzResult SimulatedPtzDevice::start_operation(MonotonicTime now, const PtzOperation& operation) {
  PtzResult result{.position = compute_position(now)};
  run_operation(now, operation, result);
  return [result = std::move(result)](MonotonicTime /*now*/) { return result; };
}

void SimulatedPtzDevice::run_operation(MonotonicTime now, const PtzOperation& operation, PtzResult& result) {
  const PtzVector position = result.position;
  const auto aim_at = [&](PtzVector target) {
    target.pan = position.pan + std::remainder(target.pan - position.pan, 2);
    start_move(now, target, kPositioningSpeeds);
  };
  switch (operation.action) {
    case PtzAction::kMove: {
      PtzVector target = position;
      PtzVector speeds = kContinuousSpeeds;
      for (const auto axis : {&PtzVector::pan, &PtzVector::tilt, &PtzVector::zoom}) {
        target.*axis += operation.vector.*axis * speeds.*axis * to_seconds(kDeviceMoveTimeout);
        speeds.*axis *= std::abs(operation.vector.*axis);
      }
      return start_move(now, target, speeds);
    }
    case PtzAction::kStop:
      return aim_at(position);
    case PtzAction::kAim:
      return aim_at(operation.vector);
    case PtzAction::kGoToPreset:
    case PtzAction::kRemovePreset:
      if (!presets_.contains(operation.preset)) {
        result.error = "the camera has no preset with this name";
      } else if (operation.action == PtzAction::kGoToPreset) {
        aim_at(presets_.at(operation.preset));
      } else {
        presets_.erase(operation.preset);
      }
      return;
    case PtzAction::kSavePreset:
      presets_[operation.preset] = position;
      return;
    case PtzAction::kListPresets:
      for (const auto& [name, preset] : presets_) {
        result.presets.push_back(name);
        result.preset_tokens[name] = name;
      }
      return;
    case PtzAction::kRequestKeyframe:
    case PtzAction::kReadPosition:
      return;
  }
}

void SimulatedPtzDevice::start_move(MonotonicTime now, PtzVector target, PtzVector speeds) {
  start_ = compute_position(now);
  start_time_ = now;
  target_ = target;
  speeds_ = speeds;
}

PtzVector SimulatedPtzDevice::compute_position(MonotonicTime now) const {
  const auto compute_axis = [&](double PtzVector::*axis) {
    const double max_distance = speeds_.*axis * std::max(to_seconds(now - start_time_), 0.0);
    return std::clamp(target_.*axis, start_.*axis - max_distance, start_.*axis + max_distance);
  };
  return {std::remainder(compute_axis(&PtzVector::pan), 2), std::clamp(compute_axis(&PtzVector::tilt), -1.0, 1.0),
          std::clamp(compute_axis(&PtzVector::zoom), 0.0, 1.0)};
}

}  // namespace ridgeline
