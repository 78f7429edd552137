#pragma once

#include <deque>
#include <functional>
#include <memory>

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
  // Why the current pose is unknown.
  [[nodiscard]] const std::string& get_position_error() const { return position_error_; }

 private:
  // Returns false if nothing is due.
  bool start_next_operation(MonotonicTime now);
  void start_command(MonotonicTime now, const SteeringCommand& command);
  void start_operation(MonotonicTime now, const PtzOperation& operation);
  void finish_operation(MonotonicTime now, PtzResult result);

  PtzCamera camera_;
  ResultHandler on_result_;
  PoseTracker tracker_;
  std::deque<SteeringCommand> queue_;
  std::optional<PtzAction> running_action_;
  // Empty if the running operation needs no result.
  std::optional<SteeringCommand> running_command_;
  MonotonicTime stop_time_ = kNever;
  std::string position_error_ = "waiting for the camera's video and position";
};

}  // namespace ridgeline
