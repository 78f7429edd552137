#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <variant>

#include "steering/pose_tracker.h"
#include "steering/steering_messages.h"

namespace ridgeline {

struct PtzCamera {
  // Null for a fixed camera.
  std::shared_ptr<PtzDevice> device;
  PtzCalibration calibration;
};

// Runs accepted commands on a device in order, samples its position, and stops a move that is not renewed.
class PtzDriver {
 public:
  using ResultHandler = std::function<void(MonotonicTime now, const SteeringResult& result)>;

  PtzDriver(PtzCamera camera, ResultHandler on_result)
      : camera_(std::move(camera)), on_result_(std::move(on_result)), tracker_(camera_.calibration) {}

  // poll() passes on one result for it, unless it requests a keyframe.
  void enqueue_command(const SteeringCommand& command) { queue_.push_back(command); }
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] std::optional<Pose> find_pose(MonotonicTime time) const { return tracker_.find_pose(time); }
  // For display and for commands, which tolerate the sample interval of a slow device.
  [[nodiscard]] std::optional<Pose> find_recent_pose(MonotonicTime now) const;
  // Why find_recent_pose() is empty.
  [[nodiscard]] std::string get_position_error(MonotonicTime now) const;

 private:
  // Returns false if nothing is due.
  bool start_next_operation(MonotonicTime now);
  void start_command(MonotonicTime now, const SteeringCommand& command);
  // Returns the position, or why the camera cannot go there.
  [[nodiscard]] std::variant<PtzVector, std::string> compute_aim_position(MonotonicTime now,
                                                                          const AimTarget& target) const;
  void start_operation(MonotonicTime now, PtzOperation operation);
  void finish_motion(MonotonicTime now, const PtzOperation& operation, bool is_applied);
  void finish_operation(MonotonicTime now, PtzResult result);

  PtzCamera camera_;
  ResultHandler on_result_;
  PoseTracker tracker_;
  std::deque<SteeringCommand> queue_;
  std::optional<PtzOperation> running_operation_;
  MonotonicTime operation_time_;
  // Scales a move's speed. It does not expire, because the renewals leave a slow device no time for samples.
  PtzVector last_position_;
  // The kAim or kGoToPreset whose motion has not ended yet.
  std::optional<PtzOperation> unfinished_motion_;
  // Empty if the running operation needs no result.
  std::optional<SteeringCommand> running_command_;
  MonotonicTime stop_time_ = kNever;
  std::string position_error_ = "waiting for the camera's video and position";
};

}  // namespace ridgeline
