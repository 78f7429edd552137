#include <gmock/gmock.h>

#include "steering/ptz_driver.h"
#include "steering/recording_device.h"

namespace ridgeline {
namespace {

using enum PtzAction;
using enum SteeringOutcome;
using testing::HasSubstr;

// Motors that may start late, and a status that may mislead.
struct QuirkyDevice final : PtzDevice {
  void start_operation(MonotonicTime now, const PtzOperation& operation) override {
    const bool is_read = operation.action == kReadPosition;
    result_time = now + (is_read ? read_latency : latency);
    if (!is_read) pending_operation.emplace(result_time + motor_delay, operation);
  }
  std::optional<PtzResult> take_result(MonotonicTime now) override {
    if (now < result_time) return std::nullopt;
    const bool is_moving = motors.compute_position(now) != motors.compute_position(now + 1ms);
    if (!is_moving || !reports_start_position) position = motors.compute_position(now);
    jitter = -jitter;
    return PtzResult{.position = {position.pan + jitter, position.tilt, position.zoom},
                     .is_moving = is_status_stuck || (is_moving && has_status)};
  }
  void run_motors(MonotonicTime now) {
    if (!pending_operation || now < pending_operation->first) return;
    motors.start_operation(now, std::exchange(pending_operation, std::nullopt)->second);
  }

  RecordingDevice motors;
  std::optional<std::pair<MonotonicTime, PtzOperation>> pending_operation;
  MonotonicTime result_time;
  PtzVector position;
  Duration latency{};
  Duration read_latency{};
  Duration motor_delay{};
  double jitter = 0;
  bool reports_start_position = false;
  bool has_status = false;
  bool is_status_stuck = false;
};

class PtzDriverTest : public testing::Test {
 protected:
  PtzDriverTest() { start_driver(kCalibration); }

  void start_driver(const PtzCalibration& calibration) {
    driver.emplace(PtzCamera{device, calibration},
                   [this](MonotonicTime /*time*/, const SteeringResult& reply) { result = reply; });
    run_for(2s);
    wrong_pose_duration = {};
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 5ms) {
      device->run_motors(now);
      driver->poll(now);
      const std::optional<Pose> pose = driver->find_pose(now);
      if (pose && !pose->is_moving && std::abs(pose->bearing_deg - get_true_bearing()) > 0.5) {
        wrong_pose_duration += 5ms;
      }
    }
  }

  SteeringOutcome run_command(SteeringCommand command) {
    command.expiry_time = now + 1s;
    driver->enqueue_command(command);
    run_for(device->latency + 20ms);
    return result.outcome;
  }
  SteeringOutcome aim_camera(const AimTarget& target) { return run_command({.action = kAim, .target = target}); }
  // To the bearing 225.
  void turn_camera_externally() { device->motors.start_operation(now, {kAim, {0.75}}); }
  // The preset "Home" is then 135 degrees away.
  void leave_home() {
    aim_camera({225});
    run_for(5s);
  }

  [[nodiscard]] double get_true_bearing() const {
    return kCalibration.compute_pose(device->motors.compute_position(now)).bearing_deg;
  }
  void expect_rest_at(double bearing_deg) {
    run_for(5s);
    const Pose pose = driver->find_pose(now).value();
    EXPECT_NEAR(pose.bearing_deg, bearing_deg, 0.2);
    EXPECT_FALSE(pose.is_moving);
  }

  MonotonicTime now{1h};
  std::shared_ptr<QuirkyDevice> device = std::make_shared<QuirkyDevice>();
  std::optional<PtzDriver> driver;
  SteeringResult result;
  Duration wrong_pose_duration{};
};

TEST_F(PtzDriverTest, ATurnThatStartsLateIsNeverAtRest) {
  leave_home();
  device->latency = 600ms;
  device->motor_delay = 700ms;
  run_command({.action = kGoToPreset, .preset = "Home"});
  expect_rest_at(90);
  EXPECT_EQ(wrong_pose_duration, 0s);
}

TEST_F(PtzDriverTest, AnAimIsMovingUntilItArrives) {
  device->reports_start_position = true;
  device->motor_delay = 1s;
  aim_camera({260});
  expect_rest_at(260);
  EXPECT_EQ(wrong_pose_duration, 0s);
}

TEST_F(PtzDriverTest, MoveStatusRevealsATurnThatThePositionHides) {
  device->reports_start_position = device->has_status = true;
  turn_camera_externally();
  expect_rest_at(225);
  EXPECT_LE(wrong_pose_duration, 200ms);
}

TEST_F(PtzDriverTest, AnUncommandedTurnIsNoticedSoonAndMarkedFromTheLastSample) {
  const MonotonicTime turn_time = now;
  turn_camera_externally();
  expect_rest_at(225);
  EXPECT_LE(wrong_pose_duration, 200ms);
  EXPECT_TRUE(driver->find_pose(turn_time).value().is_moving);
}

TEST_F(PtzDriverTest, APoseExpiresWhileTheNodeIsPausedOrTheCameraHangs) {
  now += 7s;
  const MonotonicTime resume_time = now;
  run_for(1s);
  EXPECT_FALSE(driver->find_pose(resume_time - 5s));
  EXPECT_TRUE(driver->find_pose(now));
  device->read_latency = 3s;
  run_for(1100ms);
  EXPECT_FALSE(driver->find_pose(now));
}

TEST_F(PtzDriverTest, JitterAndAStuckMoveStatusAreNotMotion) {
  device->jitter = 0.1 / 180;
  device->is_status_stuck = true;
  start_driver(kCalibration);
  run_for(5s);
  expect_rest_at(90);
}

TEST_F(PtzDriverTest, AMoveStatusThatSticksAfterATurnIsNotMotion) {
  device->is_status_stuck = true;
  leave_home();
  run_for(30s);
  expect_rest_at(225);
  run_command({.action = kGoToPreset, .preset = "Home"});
  expect_rest_at(90);
  EXPECT_EQ(aim_camera({.field_of_view_deg = 10}), kApplied);
}

TEST_F(PtzDriverTest, MoveStatusIsTrustedWhileThePositionHasNotChanged) {
  device->is_status_stuck = true;
  run_for(60s);
  EXPECT_TRUE(driver->find_pose(now).value().is_moving);
}

TEST_F(PtzDriverTest, AMoveKeepsItsSpeedWhileThePoseIsUnknown) {
  aim_camera({.field_of_view_deg = 10});
  run_for(5s);
  run_command({.action = kMove, .velocity = {1}});
  const double expected_speed = device->motors.operations.back().vector.pan;
  device->latency = 300ms;
  for (int renewal_index = 0; renewal_index < 40; ++renewal_index) {
    driver->enqueue_command({.action = kMove, .velocity = {1}, .expiry_time = now + 1s});
    run_for(250ms);
  }
  EXPECT_EQ(device->motors.operations.back().vector.pan, expected_speed);
}

TEST_F(PtzDriverTest, AnOmittedAngleKeepsThatOfAnUnfinishedAim) {
  aim_camera({215, 10});
  EXPECT_EQ(aim_camera({.field_of_view_deg = 10}), kApplied);
  expect_rest_at(215);
  EXPECT_NEAR(driver->find_pose(now).value().tilt_deg, 10, 0.01);
}

TEST_F(PtzDriverTest, NeitherAZoomNorAReleaseAbortsAPreset) {
  leave_home();
  run_command({.action = kGoToPreset, .preset = "Home"});
  EXPECT_EQ(aim_camera({.field_of_view_deg = 10}), kFailed);
  EXPECT_EQ(run_command({.action = kStop, .ends_lease = true}), kApplied);
  expect_rest_at(90);
  EXPECT_EQ(aim_camera({.field_of_view_deg = 10}), kApplied);
}

TEST_F(PtzDriverTest, AReleaseStopsAContinuousMove) {
  run_command({.action = kMove, .velocity = {1}});
  run_command({.action = kStop, .ends_lease = true});
  EXPECT_EQ(device->motors.count_operations(kStop), 1);
}

TEST_F(PtzDriverTest, RefusesAnAimBeyondThePanOrTiltRange) {
  start_driver({137, {-90, 90}, {-20, 20}, 60});
  EXPECT_EQ(aim_camera({342}), kFailed);
  EXPECT_THAT(result.error, HasSubstr("pan range, which ends at 47.0"));
  EXPECT_EQ(aim_camera({.tilt_deg = 40}), kFailed);
  EXPECT_EQ(device->motors.count_operations(kAim), 0);
  EXPECT_EQ(aim_camera({.bearing_deg = 47, .tilt_deg = 25, .up = 0.2}), kApplied);
}

}  // namespace
}  // namespace ridgeline
