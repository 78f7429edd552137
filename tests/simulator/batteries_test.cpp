#include <gmock/gmock.h>

#include <fstream>

#include "scenarios/scenario_run.h"
#include "testbed/model/battery_model.h"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::DoubleNear;
using testing::Each;
using testing::SizeIs;

TEST(BatteryModelTest, ChargesByAHalfSineFromHour12To24UpToItsCapacity) {
  BatteryModel battery({.battery_wh = 200, .solar_wh_per_day = 100});
  battery.advance_to_hour(12, 10);
  EXPECT_DOUBLE_EQ(battery.get_charge_ratio(), 0.4);
  battery.advance_to_hour(16, 0);
  EXPECT_NEAR(battery.get_charge_ratio(), 0.525, 1e-9);
  battery.advance_to_hour(36, 0);
  EXPECT_NEAR(battery.get_charge_ratio(), 0.9, 1e-9);
  battery.advance_to_hour(48, 0);
  EXPECT_EQ(battery.get_charge_ratio(), 1);
}

TEST(BatteryModelTest, StaysEmptyUntilTheRestartCharge) {
  BatteryModel battery({.battery_wh = 100, .restart_wh = 46, .solar_wh_per_day = 100});
  battery.advance_to_hour(9, 10);
  EXPECT_FALSE(battery.is_empty());
  battery.advance_to_hour(11, 10);
  EXPECT_TRUE(battery.is_empty());
  battery.advance_to_hour(17, 0);
  EXPECT_TRUE(battery.is_empty());
  battery.advance_to_hour(18, 0);
  EXPECT_FALSE(battery.is_empty());
}

TEST(BatteryModelTest, AddsTransmissionsAndWakeupsToTheIdlePower) {
  EXPECT_DOUBLE_EQ(BatteryModel({}).compute_load_w(2s, 1, 1000), 6 + 3 + 0.5);
}

TEST(SimulatedBatteriesTest, EmptyRelaysAreDownUntilTheSunRechargesThem) {
  // Two hours pass per second. The relays run out before hour 10, and restart between hours 14 and 16.
  const ScenarioRun run(std::string(kSmallValley) + "[power]\nbattery_wh = 60\ntime_scale = 7200\n");
  EXPECT_EQ(run.get_figure("/empty_battery_count"), 80);
  std::array<std::vector<double>, 2> hours_by_undo;
  std::ifstream file(run.get_directory() / "history" / "testbed.jsonl");
  for (std::string line; std::getline(file, line);) {
    const auto event = nlohmann::json::parse(line);
    if (event.at("event") != "fault") continue;
    hours_by_undo.at(event.at("undo").get<bool>() ? 1 : 0).push_back((event.at("time_us").get<double>() / 1e6 - 5) * 2);
  }
  EXPECT_THAT(hours_by_undo[0], AllOf(SizeIs(80), Each(DoubleNear(9, 1.1))));
  EXPECT_THAT(hours_by_undo[1], AllOf(SizeIs(80), Each(DoubleNear(15, 1))));
}

TEST(SimulatedBatteriesTest, RoutesSpareTheRelaysThatWouldRunOut) {
  // Transmitting is costly here, so that the few cameras can empty the relays of their shortest routes.
  const ScenarioRun run(std::string(kSmallValley) + "[power]\nsolar_wh_per_day = 110\ntransmit_w = 330\n",
                        {"duration_s=21", "power.time_scale=14400"});
  EXPECT_EQ(run.get_figure("/empty_battery_count"), 0);
  EXPECT_GT(run.get_figure("/viewable_ratio"), 0.99);
}

TEST(SimulatedBatteriesTest, RelaysWithoutAnAlternativeShedMainStreamsToLast) {
  const ScenarioRun run(R"(
duration_s = 42
topology = {layout = "chain", hop_count = 3, camera_count = 8}
radio.rate_mbit_s = 8
video.bitrate_kbit_s = 400
viewers = {count = 1, cameras_per_viewer = 1, switch_interval_s = 1000}
power = {solar_wh_per_day = 110, time_scale = 7200, wakeup_mj = 0, transmit_w = 5.3}
)");
  EXPECT_EQ(run.get_figure("/empty_battery_count"), 0);
  EXPECT_GT(run.get_figure("/live_ratio_p1"), 0.99);
  EXPECT_GT(run.get_figure("/watched_viewable_ratio"), run.get_figure("/viewable_ratio"));
}

}  // namespace
}  // namespace ridgeline
