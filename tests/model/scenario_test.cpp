#include "testbed/model/scenario.h"

#include <gmock/gmock.h>

#include "core/error.h"
#include "testbed/model/fault_schedule.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Scenario, ConvertsEveryKeyToItsUnit) {
  const Scenario scenario = parse_scenario(R"(
    seed = 9
    duration_s = 1.5
    warmup_s = 2
    drain_s = 3
    [topology]
    width_km = 10
    height_km = 5.5
    relay_count = 30
    camera_count = 4
    archive_count = 5
    camera_hops = [2, 3]
    gateway_positions_km = [[1, 2]]
    void = [{polygon_km = [[3, 3], [4, 3], [4, 4]]}]
    camera_cluster = [{center_km = [8, 3], radius_km = 1, share = 0.5}]
    [radio]
    range_km = 2
    rate_mbit_s = 1.5
    hop_delay_ms = 0.5
    drift_period_s = 7
    [protocol]
    link_retry_limit = 0
    [video]
    bitrate_kbit_s = 200
    frame_rate = 15
    gop_s = 0.5
    synchronized_keyframes = true
    [viewers]
    count = 3
    slow_count = 1
    switch_interval_s = 4
    [archive]
    quota_mib = 2
    retention_s = 60
    segment_mib = 0.5
    [[event]]
    at_s = 1
    action = "clock_step"
    target = "cameras_in_area:1:2.5:3"
    offset_s = -3600
    duration_s = 0.25)");
  EXPECT_EQ(scenario.seed, 9);
  EXPECT_EQ(scenario.get_interval_end(), 3500ms);
  EXPECT_EQ(scenario.get_drain_end(), 6500ms);
  EXPECT_EQ(scenario.topology.height_m, 5500);
  EXPECT_EQ(scenario.topology.gateway_positions.at(0).y_m, 2000);
  EXPECT_EQ(scenario.topology.voids.at(0).size(), 3);
  EXPECT_EQ(scenario.topology.camera_clusters.at(0).area.radius_m, 1000);
  EXPECT_EQ(scenario.radio.range_m, 2000);
  EXPECT_EQ(scenario.radio.rate, DataRate{1'500'000});
  EXPECT_EQ(scenario.radio.hop_delay, (std::array{500us, 500us}));
  EXPECT_EQ(scenario.radio.drift_period, 7s);
  EXPECT_EQ(scenario.protocol.link_retry_limit, 0);
  EXPECT_EQ(scenario.video.bitrate, DataRate{200'000});
  EXPECT_EQ(scenario.video.frame_rate, 15);
  EXPECT_EQ(scenario.video.gop_duration, 500ms);
  EXPECT_TRUE(scenario.video.synchronized_keyframes);
  EXPECT_EQ(scenario.viewers.switch_interval, 4s);
  EXPECT_EQ(scenario.archive.quota_bytes, 2 << 20);
  EXPECT_EQ(scenario.archive.retention, 60s);
  EXPECT_EQ(scenario.archive.segment_bytes, 1 << 19);
  const Event& event = scenario.events.at(0);
  EXPECT_EQ(event.clock_offset, -1h);
  EXPECT_EQ(event.duration, 250ms);
  EXPECT_EQ(event.target.role, Role::kCamera);
  EXPECT_EQ(event.target.area.center.y_m, 2500);
  EXPECT_EQ(event.target.area.radius_m, 3000);
}

TEST(Scenario, GivesTheDefaultVoidsAndGatewaysOnlyToTheDefaultSize) {
  EXPECT_FALSE(parse_scenario("").topology.voids.empty());
  EXPECT_EQ(parse_scenario("").topology.gateway_positions.at(1).y_m, 25'000);
  EXPECT_TRUE(parse_scenario("topology.void = []").topology.voids.empty());
  const TopologySettings other = parse_scenario("topology.width_km = 40").topology;
  EXPECT_TRUE(other.voids.empty());
  EXPECT_EQ(other.gateway_positions.at(1).x_m, 30'000);
  EXPECT_EQ(other.gateway_positions.at(1).y_m, 20'000);
}

TEST(Scenario, AppliesOverridesAfterTheFile) {
  const Scenario scenario =
      parse_scenario("seed = 2\nradio = {load_factor = 0.7, hop_delay_ms = 4}", "scenario.toml",
                     {"seed=5", "radio.rate_mbit_s=10", "radio.loss=[0.1, 0.2]", "topology.layout=chain"});
  EXPECT_EQ(scenario.seed, 5);
  EXPECT_FALSE(scenario.radio.load_factor);
  EXPECT_EQ(scenario.radio.hop_delay[1], 4ms);
  EXPECT_EQ(scenario.radio.loss[1], 0.2);
  EXPECT_EQ(scenario.topology.layout, Layout::kChain);
  EXPECT_THAT([] { parse_scenario("", "scenario.toml", {"radio.rat=1"}); },
              ThrowsMessage<ConfigError>(HasSubstr("command line:1: radio.rat is an unknown key")));
  EXPECT_THAT([] { parse_scenario("", "scenario.toml", {"seed"}); },
              ThrowsMessage<ConfigError>(HasSubstr("KEY=VALUE")));
}

TEST(Scenario, NamesTheFileLineAndKeyOfEachError) {
  const std::string event = "[[event]]\nat_s = 1\n";
  const std::string small_map = "topology = {layout = 'chain', camera_count = 2}\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"sed = 1", "1: sed is an unknown key"},
      {"duration_s = -1", "1: duration_s must be a number"},
      {"[radio]\nloss = [0.4, 0.1]", "2: radio.loss must be in ascending order"},
      {"[radio]\nrate_mbit_s = 1\nload_factor = 1", "3: radio.load_factor replaces rate_mbit_s"},
      {"[radio]\nrange_km = nan", "2: radio.range_km must be a number"},
      {"[radio]\nchannels = 3", "2: radio.channels needs radio.mac_scheduler"},
      {"[radio]\nrelay_sectors = 257", "2: radio.relay_sectors must be"},
      {"[topology]\nlayout = 'ring'", "2: topology.layout must be"},
      {"[topology]\ncamera_hops = [1.5, 3]", "2: topology.camera_hops must hold integers"},
      {"[topology]\ncamera_hops = [90, 99]", "2: topology.camera_hops is [90, 99], but no position"},
      {"[topology]\nlayout = 'chain'\ngateway_count = 2", "3: topology.gateway_count is 2, but a chain gives 1"},
      {"[topology]\nsites_file = 'sites.csv'", "2: topology.sites_file must be given if and only if"},
      {"[topology]\ngateway_positions_km = [[48, 8]]", "2: topology.gateway_positions_km has a gateway inside a void"},
      {"[[topology.void]]\npolygon_km = [[1, 1]]", "2: topology.void.polygon_km must have 2 to"},
      {"[protocol]\nno_such_switch = true", "2: protocol.no_such_switch"},
      {"[video]\nsource = 'absent.mp4'", "2: video.source must be"},
      {"[viewers]\ncount = 1\nslow_count = 2", "3: viewers.slow_count must be at most"},
      {event + "action = 'burn'", "3: event.action must be one of kill,"},
      {event + "action = 'kill'", "1: event.target is required"},
      {event + "action = 'kill'\ntarget = 'random_relays:x'", "4: event.target must be ROLE:INDEX"},
      {event + "action = 'kill'\ntarget = 'relay:1'\nfactor = 2", "5: event.factor is an unknown key"},
      {event + "action = 'surge'\ntarget = 'relay:1'\nfactor = 2", "4: event.target \"relay:1\" has the role relay"},
      {event + "action = 'rollback'\ntarget = 'archive:1'\nsnapshot_at_s = 2", "5: event.snapshot_at_s must be"},
      {small_map + event + "action = 'kill'\ntarget = 'camera:2'", "5: event.target needs at least 3 camera nodes"},
  };
  for (const auto& test_case : cases) {
    const auto load = [&] {
      const Scenario scenario = parse_scenario(test_case.first);
      const Topology topology = build_topology(scenario);
      const FaultSchedule schedule(scenario, topology);
    };
    EXPECT_THAT(load, ThrowsMessage<ConfigError>(HasSubstr("scenario.toml:" + test_case.second)));
  }
}

TEST(Scenario, LoadsEveryBundledScenario) {
  int scenario_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(RIDGELINE_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    const Scenario scenario = load_scenario(entry.path());
    const Topology topology = build_topology(scenario);
    const std::vector<bool> is_reachable = FaultSchedule(scenario, topology).compute_reachability();
    EXPECT_THAT(is_reachable, testing::Each(true)) << entry.path();
    ++scenario_count;
  }
  EXPECT_GE(scenario_count, 14);
}

}  // namespace
}  // namespace ridgeline
