#include <gmock/gmock.h>

#include "media/synthetic_source.h"
#include "steering/recording_device.h"
#include "steering/steering_controller.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

using enum PtzAction;
using enum SteeringOutcome;
using testing::ElementsAre;

constexpr SteeringCipher kCipher{Key{7}, 3};
constexpr BootId kBootId{11};

class SteeringControllerTest : public testing::Test {
 protected:
  void start_video() {
    controller.attach_source(std::make_unique<SyntheticSource>(SyntheticSourceConfig{}))->read_frame(now);
    run_for(10ms);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 5ms) controller.poll(now, conditions);
  }

  Bytes seal_command(SteeringCommand command, const SteeringCipher& cipher = kCipher, BootId boot_id = kBootId) {
    command.expiry_time = now + 1s;
    return cipher.seal_command({BootId{1}, ++seal_count}, boot_id, command);
  }

  void deliver_packet(const Bytes& packet) {
    controller.handle_packet(now, 0, packet);
    run_for(10ms);
  }

  void send_command(PtzAction action, const std::string& operator_name = "ana") {
    deliver_packet(seal_command({{1, seal_count}, operator_name, action, {1}}));
  }

  void handle_report(MonotonicTime /*now*/, GatewayId /*gateway*/, ByteView payload) {
    EXPECT_LE(payload.size(), kMaxPacketPayloadBytes);
    const SteeringReport report = kCipher.open_report(payload).value().second;
    state = report.state;
    if (!report.result) return;
    result = *report.result;
    outcomes.push_back(result.outcome);
  }

  MonotonicTime now{1h};
  std::uint64_t seal_count = 0;
  SteeringController::Conditions conditions{.primary = 0, .epoch = 1};
  std::shared_ptr<RecordingDevice> device = std::make_shared<RecordingDevice>();
  SteeringController controller{
      kCipher, kBootId, {device, kCalibration}, std::bind_front(&SteeringControllerTest::handle_report, this)};
  SteeringState state;
  SteeringResult result;
  std::vector<SteeringOutcome> outcomes;
};

TEST_F(SteeringControllerTest, TriesNoLoginBeforeTheFirstFrame) {
  send_command(kStop);
  run_for(5s);
  EXPECT_EQ(device->result_time, kNever);
  EXPECT_THAT(outcomes, ElementsAre(kFailed));
}

TEST_F(SteeringControllerTest, CommandToACameraInReserveModeFailsButNeedsTheCamera) {
  start_video();
  conditions.power = SourcePower::kOff;
  run_for(1s);
  EXPECT_FALSE(controller.is_in_use(now));
  send_command(kStop);
  EXPECT_THAT(result.error, testing::HasSubstr("waking from reserve mode"));
  EXPECT_TRUE(controller.is_in_use(now));
  run_for(SteeringController::kLeaseDuration);
  EXPECT_FALSE(controller.is_in_use(now));
}

TEST_F(SteeringControllerTest, PatrolNeedsTheCameraOnlyForAnIncident) {
  PatrolOrders orders{.plan = {.stops = {Pose{}}}};
  controller.get_patrol().set_orders(orders);
  EXPECT_FALSE(controller.is_in_use(now));
  orders.has_incident = true;
  controller.get_patrol().set_orders(orders);
  EXPECT_TRUE(controller.is_in_use(now));
}

TEST_F(SteeringControllerTest, OperatorsCommandCancelsAQueuedTurnOfThePatrol) {
  start_video();
  device->latency = 400ms;
  send_command(kListPresets);
  deliver_packet(seal_command({.patrol = PatrolOrders{1, {{{60, 0, 60}}}}}));
  send_command(kMove);
  run_for(5s);
  EXPECT_THAT(outcomes, ElementsAre(kApplied, kApplied));
  EXPECT_EQ(device->count_operations(kAim), 0);
  EXPECT_EQ(state.patrol_mode, PatrolMode::kYielding);
}

TEST_F(SteeringControllerTest, AReplayIsAnsweredButNeverApplied) {
  start_video();
  device->latency = 100ms;
  const Bytes packet = seal_command({{5, 1}, "ana", kAim});
  for (const Duration delay : {0s, 1s, 100s, 0s}) {
    deliver_packet(packet);
    run_for(delay);
  }
  EXPECT_THAT(outcomes, ElementsAre(kApplied, kApplied, kApplied));
  EXPECT_EQ(state.holder, "");
  // These evict the client's entry.
  for (std::uint64_t client = 100; client < 1200; ++client) deliver_packet(seal_command({{client}, "", kListPresets}));
  deliver_packet(packet);
  run_for(2s);
  EXPECT_EQ(device->count_operations(kAim), 1);
}

TEST_F(SteeringControllerTest, IgnoresACommandThatIsAlteredOrForAnotherKeyCameraOrBoot) {
  start_video();
  const SteeringCommand command{{5, 1}, "ana", kAim};
  deliver_packet(seal_command(command, {Key{8}, 3}));
  deliver_packet(seal_command(command, {Key{7}, 4}));
  deliver_packet(seal_command(command, kCipher, BootId{10}));
  for (std::size_t index = 0; index < seal_command(command).size(); ++index) {
    Bytes packet = seal_command(command);
    packet[index] ^= 1;
    deliver_packet(packet);
  }
  EXPECT_TRUE(device->operations.empty());
  EXPECT_TRUE(outcomes.empty());
}

TEST_F(SteeringControllerTest, ACommandExpiresOnTheRouteAndBehindASlowDevice) {
  start_video();
  const Bytes delayed_packet = seal_command({{5, 1}, "ana", kAim});
  run_for(1s);
  deliver_packet(delayed_packet);
  device->latency = 1500ms;
  send_command(kListPresets);
  send_command(kAim);
  run_for(5s);
  EXPECT_THAT(outcomes, ElementsAre(kExpired, kApplied, kExpired));
  EXPECT_EQ(device->count_operations(kAim), 0);
}

TEST_F(SteeringControllerTest, AMoveThatItsStopHasOvertakenIsNotApplied) {
  start_video();
  deliver_packet(seal_command({{5, 2}, "ana", kStop}));
  deliver_packet(seal_command({{5, 1}, "ana", kMove}));
  EXPECT_THAT(outcomes, ElementsAre(kApplied, kSuperseded));
  EXPECT_EQ(device->count_operations(kMove), 0);
}

TEST_F(SteeringControllerTest, AStopDoesNotWaitForQueuedMoves) {
  start_video();
  device->latency = 400ms;
  for (const PtzAction action : {kMove, kMove, kMove, kStop}) send_command(action);
  run_for(1s);
  EXPECT_THAT(outcomes, ElementsAre(kApplied, kSuperseded, kSuperseded, kApplied));
}

TEST_F(SteeringControllerTest, RepeatsTheStopOfAnAbandonedMoveUntilItSucceeds) {
  start_video();
  send_command(kMove);
  device->error = "timeout";
  run_for(kMoveDuration + 100ms);
  EXPECT_EQ(device->count_operations(kStop), 1);
  EXPECT_EQ(state, (SteeringState{std::nullopt, "timeout", "ana"}));
  device->error.clear();
  run_for(10s);
  EXPECT_EQ(device->count_operations(kStop), 2);
  EXPECT_FALSE(state.pose.value().is_moving);
}

TEST_F(SteeringControllerTest, TheLeaseEndsThirtySecondsAfterTheHoldersLastCommand) {
  start_video();
  for (const char* name : {"ana", "ana", "ben", "ben"}) {
    send_command(kAim, name);
    run_for(29s);
  }
  EXPECT_THAT(outcomes, ElementsAre(kApplied, kApplied, kHeld, kApplied));
  EXPECT_EQ(device->count_operations(kAim), 3);
  EXPECT_EQ(state.holder, "ben");
}

TEST_F(SteeringControllerTest, KeyframeRequestsAreRateLimitedAndIgnoredInCongestion) {
  start_video();
  const auto request_keyframes = [&](Duration duration) {
    device->operations.clear();
    for (const MonotonicTime end_time = now + duration; now < end_time;) send_command(kRequestKeyframe);
    return device->count_operations(kRequestKeyframe);
  };
  EXPECT_EQ(request_keyframes(14s), 3);
  conditions.is_congested = true;
  EXPECT_EQ(request_keyframes(14s), 0);
  conditions.is_congested = false;
  EXPECT_EQ(request_keyframes(4s), 0);
  EXPECT_EQ(state.holder, "");
}

TEST_F(SteeringControllerTest, KeyframeRequestOutlastsCongestionUnlessAGopStarts) {
  start_video();
  for (const bool starts_gop : {true, false}) {
    conditions.is_congested = true;
    run_for(1s);
    send_command(kRequestKeyframe);
    conditions.is_congested = false;
    run_for(1s);
    if (starts_gop) conditions.gop_start_time = now;
    run_for(12s);
    EXPECT_EQ(device->count_operations(kRequestKeyframe), starts_gop ? 0 : 1);
  }
}

TEST_F(SteeringControllerTest, RequestsAKeyframeWhileItDropsTheRestOfAWatchedGop) {
  start_video();
  conditions.is_source_waiting = true;
  run_for(6s);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), 0);
  conditions.is_watched = true;
  run_for(1s);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), 1);
  conditions.is_source_waiting = false;
  run_for(10s);
  conditions.is_shedding = true;
  run_for(4s);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), 1);
  run_for(2s);
  EXPECT_EQ(device->count_operations(kRequestKeyframe), 2);
}

TEST_F(SteeringControllerTest, AnonymousCommandsDoNotFillTheClientTable) {
  start_video();
  const Bytes packet = seal_command({{5, 1}, "ana", kAim});
  deliver_packet(packet);
  constexpr int kCommandCount = 7000;
  for (std::uint64_t index = 0; index < kCommandCount; ++index) {
    deliver_packet(seal_command({{100 + index, kAnonymousSequence}, "ana", kMove}));
  }
  EXPECT_EQ(device->count_operations(kMove), kCommandCount);
  deliver_packet(packet);
  EXPECT_EQ(outcomes.back(), kApplied);
}

TEST_F(SteeringControllerTest, ListsManyPresetsInPagesThatFitAPacket) {
  start_video();
  std::vector<std::string> expected_names;
  for (std::uint64_t index = 100; index < 200; ++index) {
    expected_names.push_back(std::to_string(index) + std::string(kMaxPresetNameBytes - 3, 'x'));
    const Bytes packet = seal_command({.id = {5, index},
                                       .operator_name = std::string(kMaxOperatorNameBytes, 'a'),
                                       .action = kSavePreset,
                                       .preset = expected_names.back()});
    EXPECT_LE(packet.size(), kMaxRoutedPayloadBytes);
    deliver_packet(packet);
  }
  expected_names.emplace_back("Home");
  std::vector<std::string> names;
  do {
    const auto index = static_cast<std::uint32_t>(names.size());
    deliver_packet(seal_command({.id = {6, index}, .action = kListPresets, .first_preset_index = index}));
    std::ranges::copy(result.presets, std::back_inserter(names));
  } while (result.has_more_presets);
  EXPECT_EQ(names, expected_names);
}

}  // namespace
}  // namespace ridgeline
