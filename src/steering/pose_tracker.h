#pragma once

#include <map>
#include <optional>

#include "core/units.h"
#include "steering/pose.h"

namespace ridgeline {

// A camera's recent poses, from samples of its position. A pose is at rest only while a recent sample says so.
class PoseTracker {
 public:
  // A sample says nothing about a picture that was captured more than this after it was requested.
  static constexpr Duration kMaxSampleAge = 1s;
  // Finds motion that another client or the camera's own tour has started.
  static constexpr Duration kIdleSampleInterval = 200ms;
  // Some cameras report their start position until they arrive. One with a pan limit of its own never arrives.
  static constexpr Duration kArrivalTimeout = 10s;
  // A position sensor at rest jitters by up to 0.1 degrees either way.
  static constexpr double kMinAngleChangeDeg = 0.25;

  struct SampleDetails {
    // From the request to the response. The camera may have read its position at any time in between.
    Duration latency{};
    // ONVIF's optional MoveStatus.
    bool reports_motion = false;
    // The position may not follow the motors, so it gives no pose at rest.
    bool is_stale = false;
  };

  explicit PoseTracker(const PtzCalibration& calibration) : calibration_(calibration) {}

  // `position` is empty if it could not be read.
  void add_sample(MonotonicTime now, std::optional<PtzVector> position, SampleDetails details);
  void add_sample(MonotonicTime now, std::optional<PtzVector> position) { add_sample(now, position, {}); }
  // Call before an operation that moves the camera, and again after it.
  void expect_motion(MonotonicTime now);
  // The camera has accepted an absolute move to `target`, or with nullopt, another motion that replaces it.
  void set_target(MonotonicTime now, std::optional<Pose> target);

  [[nodiscard]] MonotonicTime get_next_sample_time() const { return next_sample_time_; }
  // Empty if the last sample before `time` has failed, or is older than `max_age`.
  [[nodiscard]] std::optional<Pose> find_pose(MonotonicTime time, Duration max_age = kMaxSampleAge) const;

 private:
  struct Entry {
    std::optional<Pose> pose;
    // When the sample was requested.
    MonotonicTime sample_time;
  };

  // Returns whether `pose` is evidence of motion.
  bool detect_motion(MonotonicTime now, const Pose& pose, bool reports_motion);
  void mark_moving(MonotonicTime begin_time);

  PtzCalibration calibration_;
  // The pose at the last change that was more than jitter.
  std::optional<Pose> reference_pose_;
  std::optional<Pose> target_;
  MonotonicTime target_time_;
  MonotonicTime rest_time_ = kDistantPast;
  // MOVING is ignored from then on, until MoveStatus has another value.
  std::optional<MonotonicTime> status_trust_end_time_;
  MonotonicTime next_sample_time_ = kDistantPast;
  // By the time from which each holds.
  std::map<MonotonicTime, Entry> history_;
};

}  // namespace ridgeline
