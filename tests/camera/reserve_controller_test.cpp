#include "camera/reserve_controller.h"

#include <gmock/gmock.h>

#include "media/synthetic_source.h"

namespace ridgeline {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr ReserveConfig kConfig{.still_interval = 60s, .linger = 20s, .boot_timeout = 40s};
constexpr Duration kStep = 10ms;

// An IP camera with a GOP of 2 s, and its switch.
struct FakeCamera final : PowerSwitch {
  void start_operation(MonotonicTime now, bool should_be_on) override {
    EXPECT_FALSE(std::exchange(is_running, true));
    const bool is_failing = should_be_on ? fails_on : fails_off;
    result = is_failing ? "exited with status 1" : "";
    result_time = now + hook_duration;
    if (!is_failing || has_effect_on_failure) set_power(now, should_be_on);
  }
  std::optional<std::string> take_result(MonotonicTime now) override {
    is_running = now < result_time;
    return is_running ? std::nullopt : std::optional(result);
  }
  [[nodiscard]] bool was_off_at_boot() const override { return !is_on; }
  std::string restore_power(MonotonicTime now) override {
    set_power(now, /*should_be_on=*/true);
    return "";
  }
  void set_power(MonotonicTime now, bool should_be_on) {
    if (std::exchange(is_on, should_be_on) != should_be_on) ready_time = is_on ? now + boot_duration : kNever;
  }

  Duration boot_duration = 10s;
  Duration hook_duration = 100ms;
  bool fails_on = false;
  bool fails_off = false;
  bool has_effect_on_failure = false;
  bool is_on = true;
  MonotonicTime ready_time = kDistantPast;
  bool is_running = false;
  std::string result;
  MonotonicTime result_time;
};

class ReserveControllerTest : public testing::Test {
 protected:
  ReserveControllerTest() { boot_node(); }

  void boot_node() {
    camera.is_running = false;
    controller.emplace(NodeContext{.boot_time = now, .log_warning = [this](auto line) { log.emplace_back(line); }},
                       kConfig, CameraPower{&camera, [this] { return battery; }});
    auto synthetic = std::make_unique<SyntheticSource>(SyntheticSourceConfig{.bitrate = {10'000}});
    inner_source = synthetic.get();
    source = controller->attach_source(StreamKind::kMain, std::move(synthetic));
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += kStep) {
      inner_source->set_connection(now >= camera.ready_time ? SourceConnection{} : SourceConnection{0, 0s});
      while (const std::optional<CapturedFrame> captured = source->read_frame(now)) {
        if (captured->is_still || now - live_time > 1s) {
          EXPECT_TRUE(captured->frame.is_keyframe);
        }
        if (captured->is_still) {
          still_times.push_back(now);
        } else {
          live_time = now;
        }
      }
      controller->poll(now, {.is_needed = is_needed, .has_video = is_live(), .is_turning = is_turning});
      on_duration += camera.is_on ? kStep : 0s;
    }
  }

  void enter_reserve() {
    run_for(kConfig.linger + 5s);
    ASSERT_FALSE(camera.is_on);
    ASSERT_EQ(controller->find_pause_cause(), GapCause::kReserve);
  }

  [[nodiscard]] bool is_live() const { return now - live_time < 100ms; }
  [[nodiscard]] ReserveStatus get_status() const { return controller->make_status(now, {}); }

  MonotonicTime now{1h};
  FakeCamera camera;
  std::optional<BatteryInfo> battery = BatteryInfo{10};
  bool is_needed = false;
  bool is_turning = false;
  std::vector<std::string> log;
  std::optional<ReserveController> controller;
  SyntheticSource* inner_source = nullptr;
  std::unique_ptr<VideoSource> source;
  MonotonicTime live_time = kDistantPast;
  std::vector<MonotonicTime> still_times;
  Duration on_duration{};
};

TEST_F(ReserveControllerTest, TakesOneStillPerIntervalAndNoVideo) {
  enter_reserve();
  const MonotonicTime start_time = now;
  on_duration = 0s;
  run_for(300s);
  EXPECT_EQ(still_times.size(), 4);
  EXPECT_LT(live_time, start_time);
  EXPECT_LT(on_duration, 4 * (camera.boot_duration + 5s));
  EXPECT_NEAR(to_seconds(get_status().still.value().age), to_seconds(now - still_times.back()), 0.1);
  EXPECT_NEAR(to_seconds(get_status().duration.value()), to_seconds(now - live_time), 0.1);
  EXPECT_EQ(get_status().fault, std::nullopt);
}

TEST_F(ReserveControllerTest, StillWaitsForATurnToEndButNotForever) {
  enter_reserve();
  is_turning = true;
  run_for(85s);
  ASSERT_EQ(still_times.size(), 1);
  EXPECT_GT(on_duration, kConfig.linger + camera.boot_duration + 10s);
}

TEST_F(ReserveControllerTest, WakesAtAnyPointOfTheCycleAndStaysOnWhileNeeded) {
  for (Duration offset = 0s; offset < 80s; offset += 1300ms) {
    SCOPED_TRACE(to_seconds(offset));
    run_for(kConfig.linger - 1s + offset);
    is_needed = true;
    run_for(kStep);
    EXPECT_NE(controller->find_pause_cause(), GapCause::kReserve);
    // The minimum off time and a GOP.
    run_for(camera.boot_duration + 4500ms);
    EXPECT_TRUE(is_live());
    on_duration = 0s;
    run_for(30s);
    EXPECT_EQ(on_duration, 30s);
    EXPECT_EQ(get_status(), ReserveStatus{});
    is_needed = false;
  }
}

TEST_F(ReserveControllerTest, EndsOnceTheBatteryHasClearlyRecovered) {
  enter_reserve();
  battery = BatteryInfo{20};
  run_for(15s);
  EXPECT_FALSE(camera.is_on);
  battery = BatteryInfo{25};
  run_for(15s);
  EXPECT_TRUE(is_live());
}

TEST_F(ReserveControllerTest, UnreadableBatterySwitchesTheCameraOn) {
  enter_reserve();
  battery.reset();
  run_for(200s);
  EXPECT_TRUE(is_live());
  EXPECT_EQ(get_status(), ReserveStatus{.fault = ReserveFault::kBatteryUnreadable});
  EXPECT_THAT(log, Contains(HasSubstr("no recent reading of the battery")).Times(1));
}

TEST_F(ReserveControllerTest, HookThatHangsCostsNoVideo) {
  run_for(5s);
  camera.fails_off = true;
  camera.hook_duration = 10s;
  for (int index = 0; index < 2000; ++index) {
    run_for(100ms);
    ASSERT_TRUE(is_live()) << index;
  }
  EXPECT_EQ(get_status(), ReserveStatus{.fault = ReserveFault::kHookFailed});
  EXPECT_THAT(log, Contains(HasSubstr("cannot switch the camera off: exited with status 1")).Times(1));
}

TEST_F(ReserveControllerTest, HookThatFailsAfterCuttingThePowerIsUndoneAndTriedAgainAfterAnHour) {
  camera.fails_off = camera.has_effect_on_failure = true;
  run_for(kConfig.linger + 15s);
  EXPECT_TRUE(is_live());
  camera.fails_off = false;
  run_for(59min);
  EXPECT_TRUE(is_live());
  run_for(1min);
  EXPECT_FALSE(camera.is_on);
  EXPECT_EQ(get_status().fault, std::nullopt);
}

TEST_F(ReserveControllerTest, NeverSwitchesOffWithAHookThatCannotSwitchOn) {
  camera.fails_on = true;
  run_for(2h);
  EXPECT_EQ(on_duration, 2h);
  EXPECT_EQ(get_status().fault, ReserveFault::kHookFailed);
}

TEST_F(ReserveControllerTest, RepeatsAFailedSwitchOnAndStopsExcusingTheSilence) {
  enter_reserve();
  camera.fails_on = true;
  run_for(kConfig.still_interval + kConfig.boot_timeout);
  EXPECT_EQ(controller->find_pause_cause(), std::nullopt);
  EXPECT_EQ(get_status().fault, ReserveFault::kHookFailed);
  camera.fails_on = false;
  run_for(20s);
  EXPECT_TRUE(is_live());
}

TEST_F(ReserveControllerTest, CameraThatBootsSlowlyStaysOn) {
  enter_reserve();
  camera.boot_duration = 100s;
  run_for(kConfig.still_interval + kConfig.boot_timeout);
  EXPECT_EQ(controller->find_pause_cause(), std::nullopt);
  run_for(200s);
  EXPECT_TRUE(is_live());
  EXPECT_EQ(get_status(), ReserveStatus{.fault = ReserveFault::kBootTimeout});
}

TEST_F(ReserveControllerTest, CameraWithoutVideoIsNotSwitchedOff) {
  camera.ready_time = kNever;
  run_for(200s);
  EXPECT_EQ(on_duration, 200s);
  EXPECT_EQ(controller->find_pause_cause(), std::nullopt);
}

TEST_F(ReserveControllerTest, RestartSwitchesOnEvenIfAnEarlierOperationOvertakesIt) {
  enter_reserve();
  boot_node();
  run_for(1s);
  EXPECT_TRUE(camera.is_on);
  EXPECT_EQ(controller->find_pause_cause(), GapCause::kReserveWaking);
  EXPECT_EQ(get_status().fault, ReserveFault::kNodeRestarted);
  camera.set_power(now, /*should_be_on=*/false);
  run_for(45s);
  EXPECT_TRUE(is_live());
}

TEST_F(ReserveControllerTest, StopSwitchesOn) {
  enter_reserve();
  controller->stop(now);
  EXPECT_TRUE(camera.is_on);
}

}  // namespace
}  // namespace ridgeline
