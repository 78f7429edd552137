#include <gmock/gmock.h>

#include "steering/ptz_driver.h"
#include "steering/recording_device.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

using enum PtzAction;
using enum SteeringOutcome;
using testing::HasSubstr;

// Motors that may start late, and a status that may mislead.
struct QuirkyDevice final : PtzDevice {
  PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) override {
    if (refuses_overlap && now < last_end_time) return [](MonotonicTime /*time*/) { return PtzResult{"busy"}; };
    const bool is_read = operation.action == kReadPosition;
    const bool is_listing = operation.action == kListPresets;
    const MonotonicTime start_time = is_serial ? std::max(now, last_end_time) : now;
    last_end_time = start_time + (is_read ? read_latency : is_listing ? listing_latency : latency);
    if (!is_read && !is_listing) pending_operations.emplace(last_end_time + motor_delay, operation);
    return [this, end_time = last_end_time](MonotonicTime time) {
      return time < end_time ? std::nullopt : std::optional(read_state(time));
    };
  }
  PtzResult read_state(MonotonicTime now) {
    const bool is_moving = motors.compute_position(now) != motors.compute_position(now + 1ms);
    if (!is_moving || !reports_start_position) position = motors.compute_position(now);
    for (const auto axis : frozen_axes) position.*axis = frozen_position.*axis;
    jitter = -jitter;
    return {.position = {position.pan + jitter, position.tilt, position.zoom},
            .is_moving = is_status_stuck || (is_moving && has_status),
            .preset_tokens = preset_tokens};
  }
  void run_motors(MonotonicTime now) {
    while (!pending_operations.empty() && now >= pending_operations.begin()->first) {
      motors.start_operation(now, pending_operations.extract(pending_operations.begin()).mapped());
    }
  }

  RecordingDevice motors;
  std::multimap<MonotonicTime, PtzOperation> pending_operations;
  MonotonicTime last_end_time;
  std::map<std::string, std::string> preset_tokens{{"Home", "1"}};
  PtzVector position;
  // These report the coordinates of frozen_position.
  std::vector<double PtzVector::*> frozen_axes;
  PtzVector frozen_position;
  Duration latency{};
  Duration read_latency{};
  Duration listing_latency{};
  Duration motor_delay{};
  double jitter = 0;
  bool reports_start_position = false;
  // It serves one request at a time.
  bool is_serial = false;
  bool refuses_overlap = false;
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
    wrong_pose_duration = unknown_pose_duration = {};
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 5ms) {
      device->run_motors(now);
      driver->poll(now);
      const std::optional<Pose> pose = driver->find_pose(now);
      if (!pose) unknown_pose_duration += 5ms;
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
  // Waits for the result, however slow the device is.
  SteeringOutcome await_command(SteeringCommand command) {
    command.id.sequence = result.id.sequence + 1;
    command.expiry_time = now + 900ms;
    driver->enqueue_command(command);
    while (result.id != command.id) run_for(5ms);
    return result.outcome;
  }
  void slow_down_device(Duration latency) {
    device->latency = device->read_latency = device->listing_latency = latency;
    run_for(10s);
    unknown_pose_duration = {};
  }
  SteeringOutcome aim_camera(const AimTarget& target) { return run_command({.action = kAim, .target = target}); }
  // To the bearing 225.
  void turn_camera_externally() { device->motors.start_operation(now, {kAim, {0.75}}); }
  SteeringOutcome recall_home() { return await_command({.action = kGoToPreset, .preset = "Home"}); }
  // Returns once the driver has started its test move.
  void start_pan_probe() {
    recall_home();
    const MonotonicTime deadline = now + 5s;
    while (device->motors.count_operations(kMove) == 0 && now < deadline) run_for(5ms);
    ASSERT_EQ(device->motors.count_operations(kMove), 1);
  }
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

  void move_camera(PtzVector velocity, Duration duration = 500ms) {
    run_command({.action = kMove, .velocity = velocity});
    run_for(duration);
    run_command({.action = kStop});
  }
  void expect_stale_position() {
    run_for(15s);
    EXPECT_FALSE(driver->find_pose(now));
    EXPECT_THAT(driver->get_position_error(now), HasSubstr("did not change when it was moved"));
  }

  MonotonicTime now{1h};
  std::shared_ptr<QuirkyDevice> device = std::make_shared<QuirkyDevice>();
  std::optional<PtzDriver> driver;
  SteeringResult result;
  Duration wrong_pose_duration{};
  Duration unknown_pose_duration{};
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

TEST_F(PtzDriverTest, AConstantPositionGivesNoPoseAfterAnyKindOfMotion) {
  const std::vector<std::function<void()>> motions{
      [&] { move_camera({-1}); }, [&] { move_camera({0.1}, 300ms); }, [&] { aim_camera({260}); },
      [&] { aim_camera({91.5}); },
      [&] {
        device->motors.start_operation(now, {kAim, {0.5}});
        device->motors.start_operation(now + 5s, {kSavePreset, {}, "Home"});
        device->motors.start_operation(now, {kAim});
        run_command({.action = kGoToPreset, .preset = "Home"});
      }};
  for (const auto& start_motion : motions) {
    device = std::make_shared<QuirkyDevice>();
    device->frozen_axes = {&PtzVector::pan, &PtzVector::tilt, &PtzVector::zoom};
    device->jitter = 0.1 / 180;
    start_driver(kCalibration);
    start_motion();
    expect_stale_position();
    EXPECT_EQ(wrong_pose_duration, 0s);
    // An aim at the constant makes it right.
    EXPECT_EQ(aim_camera({90}), kApplied);
    run_for(10s);
    expect_rest_at(90);
    EXPECT_EQ(wrong_pose_duration, 0s);
  }
}

TEST_F(PtzDriverTest, AConstantPositionGivesNoPoseAfterATurnThatMoveStatusReports) {
  device->frozen_axes = {&PtzVector::pan};
  device->has_status = true;
  turn_camera_externally();
  expect_stale_position();
}

TEST_F(PtzDriverTest, AZoomSensorDoesNotVouchForThePanOfAPreset) {
  device->frozen_axes = {&PtzVector::pan};
  aim_camera({.field_of_view_deg = 10});
  turn_camera_externally();
  run_for(5s);
  run_command({.action = kGoToPreset, .preset = "Home"});
  expect_stale_position();
}

TEST_F(PtzDriverTest, APresetThatNeedsNoPanKeepsThePoseOfACameraThatHasNeverPanned) {
  const std::vector<std::function<void()>> variants{
      [] {}, [&] { device->motor_delay = 700ms; }, [&] { device->reports_start_position = true; },
      [&] { device->jitter = 0.1 / 180; }, [&] { slow_down_device(300ms); }};
  for (const auto& configure_device : variants) {
    device = std::make_shared<QuirkyDevice>();
    start_driver(kCalibration);
    configure_device();
    for (int repetition = 0; repetition < 2; ++repetition) {
      EXPECT_EQ(recall_home(), kApplied);
      run_for(3s);
      expect_rest_at(90);
      EXPECT_NEAR(get_true_bearing(), 90, 0.01);
      EXPECT_EQ(device->motors.count_operations(kMove), 1);
    }
    EXPECT_EQ(unknown_pose_duration, 0s);
    EXPECT_EQ(wrong_pose_duration, 0s);
  }
}

TEST_F(PtzDriverTest, ASlowCameraRegainsItsPoseAfterAPresetThatNeedsNoPan) {
  slow_down_device(700ms);
  recall_home();
  run_for(10s);
  expect_rest_at(90);
  EXPECT_NEAR(get_true_bearing(), 90, 0.01);
  EXPECT_LE(unknown_pose_duration, 5s);
  EXPECT_EQ(wrong_pose_duration, 0s);
}

TEST_F(PtzDriverTest, APresetThatPansNeedsNoProbe) {
  device->motors.start_operation(now, {kAim, {0.5}});
  device->motors.start_operation(now + 5s, {kSavePreset, {}, "Home"});
  device->motors.start_operation(now, {kAim});
  recall_home();
  expect_rest_at(180);
  EXPECT_EQ(device->motors.count_operations(kMove), 0);
  EXPECT_EQ(device->motors.count_operations(kGoToPreset), 1);
}

TEST_F(PtzDriverTest, AConstantPositionIsProbedOnceAndTheCameraEndsAtThePreset) {
  device->frozen_axes = {&PtzVector::pan, &PtzVector::tilt, &PtzVector::zoom};
  device->frozen_position = {0.25};
  start_driver(kCalibration);
  for (int repetition = 0; repetition < 2; ++repetition) {
    recall_home();
    wrong_pose_duration = {};
    expect_stale_position();
    EXPECT_EQ(wrong_pose_duration, 0s);
    EXPECT_NEAR(get_true_bearing(), 90, 0.01);
    EXPECT_EQ(device->motors.count_operations(kMove), 1);
  }
}

TEST_F(PtzDriverTest, AnAimOrAStopEndsAPanProbe) {
  for (const PtzAction action : {kAim, kStop}) {
    device = std::make_shared<QuirkyDevice>();
    start_driver(kCalibration);
    start_pan_probe();
    EXPECT_EQ(await_command({.action = action, .target = {200}}), kApplied);
    run_for(15s);
    EXPECT_EQ(device->motors.operations.back().action, action);
  }
}

TEST_F(PtzDriverTest, NeitherAZoomNorAReleaseEndsAPanProbe) {
  start_pan_probe();
  EXPECT_EQ(aim_camera({.field_of_view_deg = 10}), kFailed);
  EXPECT_EQ(run_command({.action = kStop, .ends_lease = true}), kApplied);
  expect_rest_at(90);
  EXPECT_EQ(device->motors.operations.back().action, kGoToPreset);
}

TEST_F(PtzDriverTest, APanProbeLooksUpThePresetAgainAndRetriesAFailedRequest) {
  start_pan_probe();
  device->preset_tokens = {{"Home", "2"}};
  device->refuses_overlap = true;
  device->last_end_time = now + 4s;
  run_for(5s);
  expect_rest_at(90);
  EXPECT_EQ(device->motors.operations.back().preset_token, "2");
}

TEST_F(PtzDriverTest, NoPanProbeStartsAfterThePresetIsRemovedOrTheNodeWasPaused) {
  recall_home();
  await_command({.action = kRemovePreset, .preset = "Home"});
  run_for(5s);
  recall_home();
  now += 1min;
  run_for(5s);
  EXPECT_EQ(device->motors.count_operations(kMove), 0);
}

TEST_F(PtzDriverTest, ARecallThatIsInterruptedBeforeThePanProbeKeepsThePose) {
  recall_home();
  move_camera({0, 0, 1});
  run_for(15s);
  EXPECT_KNOWN_BUG(381, driver->find_pose(now).has_value());
  recall_home();
  expect_rest_at(90);
}

TEST_F(PtzDriverTest, AnAxisThatFreezesGivesNoPoseUntilItChangesAgain) {
  for (const auto axis : {&PtzVector::pan, &PtzVector::tilt, &PtzVector::zoom}) {
    aim_camera({100, 5, 30});
    expect_rest_at(100);
    device->frozen_position = device->position;
    device->frozen_axes = {axis};
    move_camera({0.5, 0.5, 0.5}, 800ms);
    expect_stale_position();
    device->frozen_axes.clear();
    run_for(2s);
    EXPECT_TRUE(driver->find_pose(now));
  }
}

TEST_F(PtzDriverTest, CommandsThatNeedNotChangeThePositionKeepThePose) {
  move_camera({0, 0, -1});
  aim_camera({90.5, 20});
  run_for(5s);
  move_camera({0, 1});
  move_camera({0.01}, 50ms);
  aim_camera({100});
  run_for(5s);
  for (int repetition = 0; repetition < 2; ++repetition) {
    run_command({.action = kGoToPreset, .preset = "Home"});
    expect_rest_at(90);
  }
  EXPECT_EQ(unknown_pose_duration, 0s);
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

TEST_F(PtzDriverTest, AStopWaitsForNoOperationThatMovesNothing) {
  for (const bool is_automatic : {true, false}) {
    for (const PtzAction slow_action : {kReadPosition, kListPresets, kGoToPreset, kSavePreset}) {
      device->read_latency = device->listing_latency = 0s;
      run_for(10s);
      device->motors.operations.clear();
      run_command({.action = kMove, .velocity = {1}});
      (slow_action == kReadPosition ? device->read_latency : device->listing_latency) = 2500ms;
      if (slow_action != kReadPosition) run_command({.action = slow_action, .preset = "Home"});
      run_for(is_automatic ? kMoveDuration : 300ms);
      if (!is_automatic) run_command({.action = kStop});
      EXPECT_EQ(device->motors.count_operations(kStop), 1) << is_automatic << static_cast<int>(slow_action);
    }
  }
}

TEST_F(PtzDriverTest, AMoveWhoseResponseIsLateIsStoppedBeforeAndAfterIt) {
  device->latency = 2500ms;
  driver->enqueue_command({.action = kMove, .velocity = {1}, .expiry_time = now + 1s});
  run_for(5ms);
  device->latency = 0s;
  run_for(kMoveDuration + 20ms);
  EXPECT_EQ(device->motors.count_operations(kStop), 1);
  run_for(1520ms);
  EXPECT_EQ(device->motors.operations.back().action, kStop);
}

TEST_F(PtzDriverTest, AStopThatIsRefusedBesideAnotherRequestFollowsThatRequest) {
  device->refuses_overlap = true;
  device->listing_latency = 500ms;
  aim_camera({260});
  run_command({.action = kListPresets});
  EXPECT_EQ(await_command({.action = kStop}), kApplied);
  run_for(20ms);
  EXPECT_GE(device->motors.count_operations(kStop), 1);
}

TEST_F(PtzDriverTest, RepeatsAStopThatABusyCameraHasRefused) {
  device->refuses_overlap = true;
  slow_down_device(150ms);
  for (int index = 0; index < 20; ++index) {
    for (const bool is_automatic : {true, false}) {
      ASSERT_EQ(await_command({.action = kMove, .velocity = {0.1}}), kApplied);
      run_for(is_automatic ? kMoveDuration + 200ms : index * 20ms);
      if (!is_automatic) {
        EXPECT_EQ(await_command({.action = kStop}), kApplied) << index;
      }
      run_for(10ms);
      EXPECT_EQ(device->motors.operations.back().action, kStop) << index;
      run_for(2s + index * 15ms);
    }
  }
}

TEST_F(PtzDriverTest, ARecallThatAStopHasOvertakenMovesNothing) {
  device->listing_latency = 500ms;
  run_command({.action = kGoToPreset, .preset = "Home"});
  run_command({.action = kStop});
  run_for(5s);
  EXPECT_EQ(device->motors.count_operations(kGoToPreset), 0);
}

TEST_F(PtzDriverTest, EveryPictureOfASlowCameraHasAPoseFromTheLastSecond) {
  slow_down_device(700ms);
  run_for(60s);
  turn_camera_externally();
  expect_rest_at(225);
  EXPECT_EQ(unknown_pose_duration, 0s);
  EXPECT_LE(wrong_pose_duration, PoseTracker::kMaxSampleAge);
}

TEST_F(PtzDriverTest, RequestsDoNotQueueInACameraThatServesOneAtATime) {
  slow_down_device(400ms);
  device->is_serial = true;
  run_for(200s);
  unknown_pose_duration = {};
  for (int index = 0; index < 20; ++index) {
    run_for(1030ms);
    EXPECT_LE(device->last_end_time, now + 400ms);
  }
  EXPECT_EQ(unknown_pose_duration, 0s);
}

TEST_F(PtzDriverTest, ASlowCameraRecallsAPresetAtTheFirstAttempt) {
  slow_down_device(700ms);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(await_command({.action = kGoToPreset, .preset = "Home"}), kApplied);
    run_for(index * 70ms);
  }
}

TEST_F(PtzDriverTest, ASlowCameraIsNeverSentTheTokenOfAReplacedPreset) {
  for (const Duration latency : {300ms, 700ms, 1200ms}) {
    for (const PtzAction action : {kGoToPreset, kRemovePreset, kSavePreset}) {
      slow_down_device(latency);
      device->preset_tokens = {{"Home", "1"}};
      while (await_command({.action = kListPresets}) != kApplied) run_for(100ms);
      device->preset_tokens = {{"Town", "1"}};
      for (int index = 0; index < 2; ++index) await_command({.action = action, .preset = "Home"});
    }
  }
  EXPECT_GT(device->motors.count_operations(kSavePreset), 0);
  for (const PtzOperation& operation : device->motors.operations) EXPECT_EQ(operation.preset_token, std::nullopt);
}

TEST_F(PtzDriverTest, OnlyAPromptRepetitionUsesTheLookupOfAnExpiredCommand) {
  device->listing_latency = 1500ms;
  EXPECT_EQ(await_command({.action = kGoToPreset, .preset = "Home"}), kExpired);
  EXPECT_THAT(result.error, HasSubstr("look up the preset"));
  device->preset_tokens = {{"Home", "2"}};
  run_for(3s);
  EXPECT_EQ(await_command({.action = kGoToPreset, .preset = "Home"}), kExpired);
  // No position request may get in the repetition's way.
  device->read_latency = 2s;
  run_for(500ms);
  EXPECT_EQ(await_command({.action = kGoToPreset, .preset = "Home"}), kApplied);
  run_for(20ms);
  ASSERT_EQ(device->motors.operations.size(), 1);
  EXPECT_EQ(device->motors.operations[0].preset_token, "2");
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
