#pragma once

#include <algorithm>

#include "steering/simulated_ptz_device.h"

namespace ridgeline {

inline constexpr PtzCalibration kCalibration{
    .bearing_deg = 90, .tilt_range_deg = {-20, 20}, .field_of_view_deg = 60, .optical_zoom = 10};

// Records every operation but position reads.
struct RecordingDevice final : SimulatedPtzDevice {
  PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) override {
    if (operation.action != PtzAction::kReadPosition) operations.push_back(operation);
    result_time = now + latency;
    PtzResult result =
        error.empty() ? SimulatedPtzDevice::start_operation(now, operation)(now).value() : PtzResult{error};
    if (reports_constant_position) result.position = {};
    return [result, end_time = result_time](MonotonicTime time) {
      return time < end_time ? std::nullopt : std::optional(result);
    };
  }
  [[nodiscard]] std::ptrdiff_t count_operations(PtzAction action) const {
    return std::ranges::count(operations, action, &PtzOperation::action);
  }

  std::vector<PtzOperation> operations;
  Duration latency{};
  std::string error;
  bool reports_constant_position = false;
  MonotonicTime result_time = kNever;
};

}  // namespace ridgeline
