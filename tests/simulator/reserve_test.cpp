#include <gmock/gmock.h>

#include <fstream>

#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

using nlohmann::json;
using testing::ElementsAre;

constexpr double kWarmupSeconds = 10;
constexpr double kBootSeconds = 6;
// The battery is low from the first second on, and lasts. Only the two recording viewers subscribe, until a `focus`.
constexpr const char* kLowBattery = R"(
duration_s = 75
drain_s = 15
[topology]
layout = "chain"
hop_count = 12
camera_count = 2
[viewers]
count = 1
cameras_per_viewer = 0
[power]
battery_wh = 10000
idle_w = 0
transmit_w = 0
wakeup_mj = 0
solar_wh_per_day = 0
camera_w = 150
camera_boot_s = 6
time_scale = 2400
reserve = {hours_left = 0, percent = 80, still_interval_s = 10, linger_s = 5}
)";

// The events that have all fields of `pattern`, in time order.
std::vector<json> find_events(const ScenarioRun& run, const json& pattern) {
  std::vector<json> events;
  for (const auto& entry : std::filesystem::directory_iterator(run.get_directory() / "history")) {
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line);) {
      json event = json::parse(line);
      json merged = event;
      merged.update(pattern);
      if (merged == event) events.push_back(std::move(event));
    }
  }
  std::ranges::stable_sort(events, {}, [](const json& event) { return event.at("time_us").get<std::int64_t>(); });
  return events;
}

double get_time_s(const json& event) { return event.at("time_us").get<double>() / 1e6 - kWarmupSeconds; }

// Of the first recording viewer, without repetitions.
std::vector<std::string> list_causes(const ScenarioRun& run, int camera) {
  std::vector<std::string> causes;
  for (const json& event : find_events(run, {{"event", "missing"}, {"viewer", 1}, {"camera", camera}})) {
    if (get_time_s(event) > 0 && (causes.empty() || causes.back() != event.at("cause").get<std::string>()))
      causes.push_back(event.at("cause"));
  }
  return causes;
}

TEST(SimulatedReserveTest, CameraInReserveModeWakesWhenItIsWatched) {
  const ScenarioRun run(kLowBattery + make_event("focus", "camera:0", 45, "duration_s = 25"));

  // The recorders keep no camera on, and get none of its stills as video.
  const double off_time_s = get_time_s(find_events(run, {{"action", "camera_off"}, {"nodes", {"camera:1"}}}).at(0));
  EXPECT_LT(off_time_s, 25);
  EXPECT_LT(get_time_s(find_events(run, {{"event", "delivered"}, {"camera", 1}}).back()), off_time_s + 2);
  EXPECT_THAT(list_causes(run, 1), ElementsAre("reserve"));
  std::vector<json> stills = find_events(run, {{"event", "captured"}, {"camera", 1}});
  std::erase_if(stills,
                [&](const json& block) { return get_time_s(block) < off_time_s + 2 || get_time_s(block) > 80; });
  EXPECT_EQ(stills.size(), 3);
  for (const json& still : stills) {
    EXPECT_EQ(still.at("frames"), 1);
    EXPECT_EQ(find_events(run, {{"event", "read_back"}, {"camera", 1}, {"digest", still.at("digest")}}).size(), 1);
  }

  // A GOP and a block follow the boot.
  const std::vector<json> deliveries = find_events(run, {{"event", "delivered"}, {"viewer", 0}, {"camera", 0}});
  EXPECT_LT(get_time_s(deliveries.at(0)), 45 + kBootSeconds + 3);
  EXPECT_GT(get_time_s(deliveries.back()), 69);
  EXPECT_GT(run.get_figure("/watched_viewable_ratio"), 0.99);
  EXPECT_THAT(list_causes(run, 0), ElementsAre("reserve", "reserve_waking", "reserve"));
}

TEST(SimulatedReserveTest, NodeThatRestartsSwitchesItsCameraOn) {
  const ScenarioRun run(kLowBattery + make_event("power_loss", "camera:0", 25, "duration_s = 2"), {"duration_s=45"});
  EXPECT_NEAR(get_time_s(find_events(run, {{"action", "camera_boot"}, {"nodes", {"camera:0"}}}).at(0)), 27, 0.2);
  EXPECT_GT(get_time_s(find_events(run, {{"event", "delivered"}, {"camera", 0}}).back()), 27 + kBootSeconds);
  EXPECT_THAT(list_causes(run, 0), testing::Not(testing::Contains("camera_silent")));
}

TEST(SimulatedReserveTest, DefaultsOutlastSmokeThatEmptiesACameraWhichStaysOn) {
  const std::vector<std::string> overrides{"duration_s=84", "power.time_scale=3600"};
  const std::string scenario = R"(
topology = {layout = "chain", hop_count = 1, camera_count = 1}
viewers.count = 0
[power]
idle_w = 4
camera_w = 8
solar_wh_per_day = 110
camera_boot_s = 0.5
[power.reserve]
linger_s = 2
still_interval_s = 20
)";
  EXPECT_EQ(ScenarioRun(scenario, overrides).get_figure("/empty_battery_count"), 0);
  EXPECT_EQ(ScenarioRun(scenario + "hours_left = 0\npercent = 0\n", overrides).get_figure("/empty_battery_count"), 1);
}

}  // namespace
}  // namespace ridgeline
