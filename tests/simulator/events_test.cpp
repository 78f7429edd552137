// Tests, on whole runs, the actions and targets that cluster_test.cpp cannot observe with probe nodes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "scenarios/scenario_run.h"
#include "support/json_lines.h"

namespace ridgeline {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::SizeIs;

// The measured interval is from 2 s to 8 s.
ScenarioRun run_with_events(const std::string& events) {
  return ScenarioRun("event = [" + events + "]\n" + kSmallValley,
                     {"warmup_s=2", "duration_s=6", "drain_s=1", "viewers.switch_interval_s=1000000"});
}

std::vector<Json> read_events(const ScenarioRun& run, const std::string& recorder, const std::string& event) {
  std::vector<Json> events;
  std::ifstream file(run.get_directory() / "history" / (recorder + ".jsonl"));
  for (std::string line; std::getline(file, line);) {
    if (Json object = Json::parse(line); object.at("event") == event) events.push_back(std::move(object));
  }
  return events;
}

TEST(Targets, EachSelectsItsNodesAndKeepsThemForTheUndo) {
  const std::vector<std::tuple<std::string, std::string, std::size_t>> cases = {
      {"relay:17", "relay:17", 1},       {"camera:3", "camera:3", 1},
      {"gateway:1", "gateway:1", 1},     {"archive:2", "archive:2", 1},
      {"all_relays", "relay:", 80},      {"all_cameras", "camera:", 6},
      {"random_relays:7", "relay:", 7},  {"random_cameras:2", "camera:", 2},
      {"busiest_relays:5", "relay:", 5}, {"gateway_neighbors:1:3", "relay:", 3},
      {"area:7:4:100", "relay:", 80},    {"cameras_in_area:7:4:100", "camera:", 6}};
  std::string events;
  for (const auto& [target, prefix, count] : cases) {
    events += fmt::format("{{at_s = 4, duration_s = 1, action = 'clock_step', offset_s = 0, target = '{}'}},", target);
  }
  const std::vector<Json> faults = read_events(run_with_events(events), "testbed", "fault");
  ASSERT_THAT(faults, SizeIs(2 * cases.size()));
  for (std::size_t index = 0; index < cases.size(); ++index) {
    const auto& [target, prefix, count] = cases[index];
    const auto nodes = faults[index].at("nodes").get<std::set<std::string>>();
    EXPECT_THAT(nodes, testing::AllOf(SizeIs(count), testing::Each(testing::StartsWith(prefix)))) << target;
    Json expected_undo = faults[index];
    expected_undo.update({{"time_us", 7'000'000}, {"undo", true}});
    EXPECT_EQ(faults[cases.size() + index], expected_undo);
  }
}

TEST(Actions, FocusSubscribesEveryViewerUntilTheUndo) {
  const ScenarioRun run = run_with_events("{at_s = 1, duration_s = 2, action = 'focus', target = 'all_cameras'}");
  for (const char* viewer : {"viewer-0", "viewer-1", "viewer-2"}) {
    const auto list_times = [&](const std::string& event) {
      std::vector<double> times_s;
      for (const Json& line : read_events(run, viewer, event))
        times_s.push_back(line.at("time_us").get<double>() / 1e6);
      return times_s;
    };
    // Each viewer has two of the six cameras already, and keeps them.
    EXPECT_THAT(list_times("subscribed"), ElementsAre(0, 0, 3, 3, 3, 3));
    EXPECT_THAT(list_times("unsubscribed"), ElementsAre(5, 5, 5, 5));
  }
}

TEST(Actions, SurgeMultipliesOneCamerasBitrateUntilTheUndo) {
  const ScenarioRun run =
      run_with_events("{at_s = 2, duration_s = 2, action = 'surge', factor = 4, target = 'camera:1'}");
  // Each period is one GOP long.
  const auto list_bytes_per_period = [&](const std::string& camera) {
    std::map<std::int64_t, double> bytes;
    for (const Json& line : read_events(run, camera, "captured")) {
      bytes[line.at("capture_us").get<std::int64_t>() / 2'000'000] += line.at("bytes").get<double>();
    }
    return bytes;
  };
  auto surged = list_bytes_per_period("camera-1");
  EXPECT_NEAR(surged[2] / surged[1], 4, 1.5);
  EXPECT_NEAR(surged[3] / surged[1], 1, 0.5);
  auto other = list_bytes_per_period("camera-0");
  EXPECT_NEAR(other[2] / other[1], 1, 0.5);
}

TEST(Actions, SlowSourceDelaysOrDropsFramesAndTheSlowestOneCounts) {
  const ScenarioRun run = run_with_events(
      "{at_s = 1, duration_s = 1, action = 'slow_source', speed = 0, target = 'camera:1'},"
      "{at_s = 1, duration_s = 4, action = 'slow_source', speed = 1.5, target = 'camera:1'},"
      "{at_s = 1, duration_s = 1, action = 'slow_source', speed = 0, buffer_s = 0, target = 'camera:2'}");
  // Of the blocks that were captured in the given period.
  const auto sum_frames = [&](const std::string& camera, double start_s, double end_s) {
    int frame_count = 0;
    for (const Json& line : read_events(run, camera, "captured")) {
      const double time_s = line.at("capture_us").get<double>() / 1e6;
      if (time_s >= start_s && time_s < end_s) frame_count += line.at("frames").get<int>();
    }
    return frame_count;
  };
  EXPECT_NEAR(sum_frames("camera-1", 1, 8), sum_frames("camera-0", 1, 8), 16);
  EXPECT_EQ(sum_frames("camera-2", 3.1, 3.9), 0);
  // The backlog of 1 s shrinks by a third of a second for each second of video.
  for (const Json& line : read_events(run, "camera-1", "captured")) {
    const double capture_s = line.at("capture_us").get<double>() / 1e6;
    if (capture_s < 3.1 || capture_s > 5) continue;
    const double end_s = capture_s + line.at("duration_us").get<double>() / 1e6;
    EXPECT_NEAR(line.at("time_us").get<double>() / 1e6, 4 + (end_s - 3) / 1.5, 0.1);
  }
}

TEST(Simulation, StopsTheCamerasDuringASlowReadBack) {
  const ScenarioRun run(
      "duration_s = 20\ntopology = {layout = 'chain', hop_count = 2, camera_count = 2}\nviewers.count = 0\n" +
      make_event("throttle_wired", "gateway:0", 24.9, "rate_mbit_s = 4"));
  const auto read_last_time = [&](const char* file_name) {
    return Duration(
        read_json_lines(run.get_directory() / "history" / file_name).back().at("time_us").get<std::int64_t>());
  };
  EXPECT_GT(read_last_time("testbed.jsonl"), 55s);
  EXPECT_LE(read_last_time("camera-0.jsonl"), 40s);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

}  // namespace
}  // namespace ridgeline
