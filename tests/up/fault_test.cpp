// The effect of each action and the nodes of each target. up_test.cpp covers `surge` and `focus`.
#include "config/node_config.h"
#include "up/up_fixture.h"

namespace ridgeline {
namespace {

// The fault, in TOML's inline form and without its times, cuts the only route.
class CutRouteTest : public UpTest, public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(CutRouteTest, NoVideoPassesUntilTheUndo) {
  write_scenario(fmt::format("event = [{{ at_s = 0, duration_s = 1.5, {} }}]", GetParam().second));
  Command run(*this, "run", {"--duration-s", "0", "--set", "warmup_s=1", "--set", "drain_s=1"});
  ASSERT_TRUE(run.wait_for_events("testbed", "fault", 2)) << run.read_log();
  ASSERT_TRUE(run.wait_for_events("gateway-0", "saved", run.list_events("gateway-0", "saved").size() + 30));
  run.get_process().send_signal(SIGINT);
  run.expect_intact_video();

  const std::vector<json> faults = run.list_events("testbed", "fault");
  std::set<std::uint64_t> cut_blocks;
  for (const json& line : run.list_events("camera-0", "captured")) {
    // The supervisor records a fault just before it applies it.
    const bool is_cut = line["capture_us"] > faults[0]["time_us"].get<std::int64_t>() + 300'000;
    if (is_cut && line["capture_us"] < faults[1]["time_us"]) cut_blocks.insert(line["block"].get<std::uint64_t>());
  }
  ASSERT_FALSE(cut_blocks.empty());
  for (const json& line : run.list_events("gateway-0", "decoded")) {
    if (line["camera"] != 0 || !cut_blocks.contains(line["block"].get<std::uint64_t>())) continue;
    EXPECT_GE(line["time_us"], faults[1]["time_us"]) << line;
  }
}

INSTANTIATE_TEST_SUITE_P(Action, CutRouteTest,
                         testing::Values(std::pair("Kill", R"(action = "kill", target = "relay:1")"),
                                         std::pair("Pause", R"(action = "pause", target = "relay:1")"),
                                         std::pair("IsolateRelay", R"(action = "isolate", target = "relay:1")"),
                                         std::pair("IsolateGateway", R"(action = "isolate", target = "gateway:0")"),
                                         std::pair("Throttle",
                                                   R"(action = "throttle", target = "relay:1", factor = 0.0001)")),
                         [](const auto& case_info) { return case_info.param.first; });

TEST_F(UpTest, CameraWritesItsLastBlockOnSigterm) {
  write_scenario(R"(event = [{ at_s = 0, action = "isolate", target = "camera:0" }])");
  Command run(*this, "run", {"--duration-s", "0", "--keep-data", "--set", "warmup_s=4", "--set", "drain_s=0"});
  ASSERT_TRUE(run.wait_for_events("testbed", "fault", 1)) << run.read_log();
  ASSERT_TRUE(run.wait_for_events("camera-0", "captured", run.list_events("camera-0", "captured").size() + 2));
  const pid_t camera = run.find_nodes("camera-0").at(0);
  ::kill(camera, SIGTERM);
  ASSERT_TRUE(wait_until([&] { return std::ranges::count(run.find_nodes("camera-0"), camera) == 0; }));
  const std::string name =
      fmt::format("{:016x}.block", run.list_events("camera-0", "captured").back()["block"].get<std::uint64_t>());
  run.get_process().send_signal(SIGINT);
  run.get_process().wait_for_exit();
  EXPECT_TRUE(std::ranges::any_of(fs::recursive_directory_iterator(run.get_output()),
                                  [&](const fs::directory_entry& entry) { return entry.path().filename() == name; }));
}

TEST_F(UpTest, WeatherRaisesTheRealizedLoss) {
  write_scenario(
      R"(event = [{ at_s = 0, action = "weather", center_km = [0, 0], radius_km = 100, extra_loss = 0.5 }])");
  Command run(*this, "run", {"--duration-s", "2", "--set", "drain_s=0"});
  ASSERT_EQ(run.get_process().wait_for_exit(), "") << run.read_log();
  EXPECT_GT(run.read_report()["link_loss"]["realized"], 0.3) << "the links lose at most 0.1 without weather";
}

// An archive node records a block as durable again when it has had to fetch the block from a peer.
TEST_F(UpTest, KillKeepsTheDiskWipeEmptiesItAndRollbackRestoresIt) {
  write_scenario(R"(event = [
    { at_s = 1, action = "kill", target = "archive:0", duration_s = 0.1 },
    { at_s = 2, action = "wipe", target = "archive:1", duration_s = 0.1 },
    { at_s = 3.5, action = "rollback", target = "archive:2", snapshot_at_s = 1.5, duration_s = 0.1 },
  ])");
  Command run(*this, "run", {"--duration-s", "0", "--set", "drain_s=1"});
  const auto count_copies = [&](const std::string& recorder, const json& block) {
    return std::ranges::count_if(run.list_events(recorder, "durable"), [&](const json& line) {
      return line["camera"] == block["camera"] && line["block"] == block["block"];
    });
  };
  ASSERT_TRUE(run.wait_for_events("testbed", "fault", 6)) << run.read_log();
  const json rollback_time = run.list_events("testbed", "fault")[4]["time_us"];
  std::vector<json> rolled_back = run.list_events("archive-2", "durable");
  std::erase_if(rolled_back, [&](const json& line) { return line["time_us"] > rollback_time; });
  ASSERT_FALSE(rolled_back.empty());
  const json wiped = run.list_events("archive-1", "durable").at(0);
  EXPECT_TRUE(wait_until([&] { return count_copies("archive-1", wiped) == 2; }));
  EXPECT_TRUE(wait_until([&] { return count_copies("archive-2", rolled_back.back()) == 2; }));
  run.get_process().send_signal(SIGINT);
  run.expect_intact_video();
  EXPECT_EQ(count_copies("archive-2", rolled_back.front()), 1);
  EXPECT_EQ(count_copies("archive-0", run.list_events("archive-0", "durable").at(0)), 1);
}

TEST_F(UpTest, GivesTheGatewaysTheIdsOfTheSitesFile) {
  write_text_file(directory.get_path() / "sites.csv",
                  "id,name,role,latitude,longitude\nC7,Peak,camera,0,0\nG1,Town,gateway,0,0.02\n");
  write_text_file(scenario_path,
                  "warmup_s = 0\ndrain_s = 0\ntopology = { layout = 'file', sites_file = 'sites.csv' }\n");
  Command run(*this, "run", {"--keep-data", "--duration-s", "0.1", "--set", "viewers.count=0"});
  ASSERT_EQ(run.get_process().wait_for_exit(), "") << run.read_log();
  const NodeConfig config = load_node_config(run.get_output() / "nodes" / "gateway-0" / "node.toml");
  EXPECT_THAT(config.http.directory.site_ids, testing::ElementsAre(testing::Pair(NodeId{Role::kCamera, 0}, "C7"),
                                                                   testing::Pair(NodeId{Role::kGateway, 0}, "G1")));
}

TEST_F(UpTest, ResolvesEveryKindOfTarget) {
  // 2.2 km apart, from west to east. Only relay:0 carries video, and a tie in load would choose relay:1.
  write_text_file(directory.get_path() / "sites.csv",
                  "id,role,latitude,longitude\nc,camera,0,0\nr0,relay,0,0.02\ng,gateway,0,0.04\nr1,relay,0,0.06\n");
  const std::vector<std::pair<std::string, json>> cases{{"relay:1", {"relay:1"}},
                                                        {"camera:0", {"camera:0"}},
                                                        {"gateway:0", {"gateway:0"}},
                                                        {"archive:2", {"archive:2"}},
                                                        {"all_relays", {"relay:0", "relay:1"}},
                                                        {"all_cameras", {"camera:0"}},
                                                        {"random_relays:2", {"relay:0", "relay:1"}},
                                                        {"random_cameras:1", {"camera:0"}},
                                                        {"busiest_relays:1", {"relay:0"}},
                                                        {"gateway_neighbors:0:1", {"relay:0"}},
                                                        {"area:6.7:0:1", {"relay:1"}},
                                                        {"cameras_in_area:0:0:1", {"camera:0"}}};
  std::string scenario =
      "warmup_s = 3\ndrain_s = 1\ntopology = { layout = 'file', sites_file = 'sites.csv' }\nviewers.count = 0\n";
  for (const auto& [target, nodes] : cases) {
    scenario += fmt::format("[[event]]\nat_s = 0\naction = 'clock_step'\noffset_s = 1\ntarget = '{}'\n", target);
  }
  write_text_file(scenario_path, scenario);
  Command run(*this, "run", {"--duration-s", "1"});
  run.expect_intact_video();
  const std::vector<json> faults = run.list_events("testbed", "fault");
  ASSERT_EQ(faults.size(), cases.size());
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(faults[index]["nodes"], cases[index].second) << cases[index].first;
  }
}

}  // namespace
}  // namespace ridgeline
