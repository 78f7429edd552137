#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <variant>

#include "steering/pan_probe.h"
#include "steering/pose_tracker.h"
#include "steering/position_sampler.h"
#include "steering/position_verifier.h"
#include "steering/steering_messages.h"

namespace ridgeline {

struct PtzCamera {
  // Null for a fixed camera.
  std::shared_ptr<PtzDevice> device;
  PtzCalibration calibration;
};

// Runs accepted commands on a device in order, samples its position, and stops a move that is not renewed. A stop does
// not wait for operations that move nothing.
class PtzDriver {
 public:
  using ResultHandler = std::function<void(MonotonicTime now, const SteeringResult& result)>;

  PtzDriver(PtzCamera camera, ResultHandler on_result)
      : camera_(std::move(camera)),
        on_result_(std::move(on_result)),
        tracker_(camera_.calibration),
        verifier_(camera_.calibration) {}

  // poll() passes on one result for it, unless it requests a keyframe.
  void enqueue_command(const SteeringCommand& command) { queue_.push_back(command); }
  // Returns false, and the result follows, unless the command is still queued.
  bool cancel_command(CommandId id) {
    return std::erase_if(queue_, [&](const SteeringCommand& command) { return command.id == id; }) > 0;
  }
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] std::optional<Pose> find_pose(MonotonicTime time) const { return tracker_.find_pose(time); }
  // For display and for commands, which tolerate the sample interval of a slow device.
  [[nodiscard]] std::optional<Pose> find_recent_pose(MonotonicTime now) const;
  // Why find_recent_pose() is empty.
  [[nodiscard]] std::string get_position_error(MonotonicTime now) const;
  [[nodiscard]] PositionVerifier& get_verifier() { return verifier_; }

 private:
  struct RunningOperation {
    PtzOperation operation;
    MonotonicTime start_time;
    PendingPtzResult take_result;
    // Empty if the operation needs no result.
    std::optional<SteeringCommand> command;
    // Another request was pending at its start.
    bool is_overlapping = false;
  };
  // The token of a command's preset.
  struct PresetLookup {
    SteeringCommand command;
    std::optional<std::string> token;
  };

  // These return false if nothing has happened.
  bool take_results(MonotonicTime now);
  bool start_next_command(MonotonicTime now);
  bool start_probe_operation(MonotonicTime now);
  [[nodiscard]] bool can_start(MonotonicTime now, PtzAction action) const;
  // The outcome of a command that needs no operation.
  [[nodiscard]] std::optional<SteeringOutcome> find_early_outcome(MonotonicTime now,
                                                                  const SteeringCommand& command) const;
  void start_command(MonotonicTime now, const SteeringCommand& command);
  void start_preset_command(MonotonicTime now, const PresetLookup& lookup);
  void expire_lookup(MonotonicTime now, const PresetLookup& lookup);
  void supersede_recall(MonotonicTime now);
  // Returns the position, or why the camera cannot go there.
  [[nodiscard]] std::variant<PtzVector, std::string> compute_aim_position(MonotonicTime now,
                                                                          const AimTarget& target) const;
  void start_operation(MonotonicTime now, PtzOperation operation, std::optional<SteeringCommand> command = {});
  void finish_operation(MonotonicTime now, const RunningOperation& running, const PtzResult& result);
  void finish_motion(MonotonicTime now, const RunningOperation& running, bool is_applied);
  void add_sample(MonotonicTime now, const PositionSampler::Sample& sample);
  [[nodiscard]] bool has_zoom() const { return camera_.calibration.optical_zoom > 1; }

  PtzCamera camera_;
  ResultHandler on_result_;
  PoseTracker tracker_;
  PositionVerifier verifier_;
  PanProbe probe_;
  std::deque<SteeringCommand> queue_;
  PositionSampler sampler_;
  std::optional<RunningOperation> running_stop_;
  // Any other but a position request.
  std::optional<RunningOperation> running_operation_;
  MonotonicTime lookup_end_time_;
  // Its command is the next to start.
  std::optional<PresetLookup> finished_lookup_;
  // Its command has expired, and a prompt repetition needs no other lookup.
  std::optional<PresetLookup> expired_lookup_;
  // Scales a move's speed. It does not expire, because the renewals leave a slow device no time for samples.
  PtzVector last_position_;
  // The kAim or kGoToPreset whose motion has not ended yet.
  std::optional<PtzOperation> unfinished_motion_;
  // When to stop a continuous move; kNever once a stop or another motion has ended it.
  MonotonicTime stop_time_ = kNever;
  // A stop has failed beside another request, as on a device that takes one connection.
  bool must_stop_alone_ = false;
  // Of the last kMove operation.
  MonotonicTime move_end_time_ = kDistantPast;
  std::string position_error_ = "waiting for the camera's video and position";
};

}  // namespace ridgeline
