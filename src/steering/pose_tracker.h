#pragma once

#include <map>
#include <optional>

#include "core/units.h"
#include "steering/pose.h"

namespace ridgeline {

// A camera's recent poses, from samples of its position. It does not use ONVIF's optional MoveStatus.
class PoseTracker {
 public:
  explicit PoseTracker(const PtzCalibration& calibration) : calibration_(calibration) {}

  // `position` is empty if it could not be read.
  void add_sample(MonotonicTime now, std::optional<PtzVector> position);
  // Call before an operation that moves the camera.
  void expect_motion(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_next_sample_time() const { return next_sample_time_; }
  [[nodiscard]] std::optional<Pose> find_pose(MonotonicTime time) const;

 private:
  void record_pose(MonotonicTime now);

  PtzCalibration calibration_;
  std::optional<PtzVector> position_;
  MonotonicTime motion_time_ = kDistantPast;
  MonotonicTime next_sample_time_ = kDistantPast;
  // Each pose by the time from which it holds.
  std::map<MonotonicTime, std::optional<Pose>> history_;
};

}  // namespace ridgeline
