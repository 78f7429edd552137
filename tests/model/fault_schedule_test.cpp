#include "testbed/model/fault_schedule.h"

#include <gmock/gmock.h>

#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using Phase = FaultStep::Phase;

constexpr NodeId make_relay_id(std::uint32_t index) { return {Role::kRelay, index}; }

// Two cameras, relays 0 to 4 at 2.88 km intervals, and a gateway. The measured interval is from 10 s to 70 s.
struct ChainSchedule {
  explicit ChainSchedule(const std::string& events)
      : scenario(parse_scenario("topology = {layout = 'chain', hop_count = 6, camera_count = 2}\nevent = [" + events +
                                "]")) {}

  std::vector<FaultStep> advance_to(Duration now) {
    std::vector<FaultStep> steps;
    while (auto step = schedule.take_due_step(now, [&](NodeId relay) { return forwarded.at(relay.index); })) {
      steps.push_back(*step);
    }
    return steps;
  }

  Scenario scenario;
  Topology topology = build_topology(scenario);
  FaultSchedule schedule{scenario, topology};
  std::array<double, 5> forwarded{};
};

std::vector<NodeId> resolve_target(const std::string& target) {
  return ChainSchedule("{at_s = 0, action = 'kill', target = '" + target + "'}").advance_to(10s).at(0).nodes;
}

TEST(FaultSchedule, ResolvesStaticTargets) {
  EXPECT_THAT(resolve_target("archive:2"), ElementsAre(NodeId{Role::kArchive, 2}));
  EXPECT_EQ(resolve_target("all_relays").size(), 5);
  EXPECT_EQ(resolve_target("all_cameras").size(), 2);
  EXPECT_EQ(resolve_target("random_relays:3").size(), 3);
  EXPECT_EQ(resolve_target("random_cameras:1").at(0).role, Role::kCamera);
  EXPECT_THAT(resolve_target("area:4:0:2"), ElementsAre(make_relay_id(0), make_relay_id(1)));
  EXPECT_EQ(resolve_target("cameras_in_area:0:0:1").size(), 2);
  EXPECT_THAT(resolve_target("gateway_neighbors:0:3"), ElementsAre(make_relay_id(4)));
}

TEST(FaultSchedule, RanksRelaysByTheLastFiveSeconds) {
  ChainSchedule chain("{at_s = 10, action = 'pause', target = 'busiest_relays:2', duration_s = 1}");
  chain.forwarded = {9000, 0, 0, 500, 0};
  EXPECT_EQ(chain.schedule.get_next_time(), 15s);
  EXPECT_TRUE(chain.advance_to(15s).empty());
  // Relay 3 has restarted.
  chain.forwarded = {9001, 50, 10, 40, 0};
  EXPECT_THAT(chain.advance_to(20s).at(0).nodes, ElementsAre(make_relay_id(1), make_relay_id(3)));
  chain.forwarded = {};
  EXPECT_THAT(chain.advance_to(21s).at(0).nodes, ElementsAre(make_relay_id(1), make_relay_id(3)));
}

TEST(FaultSchedule, UndoesOverlappingFaultsIndependently) {
  ChainSchedule chain(R"(
    {at_s = 0, action = 'kill', target = 'relay:1', duration_s = 3},
    {at_s = 2, action = 'wipe', target = 'relay:1', duration_s = 3},
    {at_s = 0, action = 'throttle', target = 'all_relays', factor = 0.5},
    {at_s = 0, action = 'throttle', target = 'relay:1', factor = 0.5, duration_s = 5})");
  chain.advance_to(14s);
  EXPECT_TRUE(chain.schedule.get_faults(make_relay_id(1)).is_down);
  EXPECT_EQ(chain.schedule.get_faults(make_relay_id(1)).rate_factor, 0.25);
  chain.advance_to(15s);
  EXPECT_FALSE(chain.schedule.get_faults(make_relay_id(1)).is_down);
  EXPECT_EQ(chain.schedule.get_faults(make_relay_id(1)).rate_factor, 0.5);
  EXPECT_EQ(chain.schedule.get_next_time(), Duration::max());
}

TEST(FaultSchedule, TakesASnapshotBeforeARollbackAndSkipsEventsAfterTheRun) {
  ChainSchedule chain(R"(
    {at_s = 5, action = 'rollback', target = 'archive:0', snapshot_at_s = 1, duration_s = 1},
    {at_s = 65, action = 'kill', target = 'archive:1'})");
  EXPECT_EQ(chain.advance_to(11s).at(0).phase, Phase::kSnapshot);
  EXPECT_FALSE(chain.schedule.get_faults({Role::kArchive, 0}).is_down);
  EXPECT_THAT(chain.advance_to(100s), ElementsAre(testing::Field(&FaultStep::phase, Phase::kApply),
                                                  testing::Field(&FaultStep::phase, Phase::kUndo)));
}

TEST(FaultSchedule, ComputesReachability) {
  const auto compute_reachability = [](const std::string& action, const std::string& target) {
    ChainSchedule chain("{at_s = 0, action = '" + action + "', target = '" + target + "'}");
    chain.advance_to(10s);
    return chain.schedule.compute_reachability();
  };
  EXPECT_THAT(compute_reachability("kill", "archive:0"), ElementsAre(true, true));
  EXPECT_THAT(compute_reachability("kill", "camera:0"), ElementsAre(false, true));
  EXPECT_THAT(compute_reachability("isolate", "camera:1"), ElementsAre(true, false));
  EXPECT_THAT(compute_reachability("pause", "relay:2"), ElementsAre(false, false));
  EXPECT_THAT(compute_reachability("one_way_links", "all_relays"), ElementsAre(false, false));
  EXPECT_THAT(compute_reachability("isolate_radio", "gateway:0"), ElementsAre(false, false));
  EXPECT_THAT(compute_reachability("isolate_wired", "gateway:0"), ElementsAre(false, false));
}

TEST(FaultSchedule, FindsNoPathThroughAGateway) {
  const TemporaryDirectory directory;
  // 2.2 km apart, so only adjacent sites have a link.
  write_text_file(directory.get_path() / "sites.csv",
                  "id,role,latitude,longitude\nc,camera,0,0\ng0,gateway,0,0.02\ng1,gateway,0,0.04\n");
  const Scenario scenario = parse_scenario(
      "topology = {layout = 'file', sites_file = 'sites.csv'}\n"
      "event = [{at_s = 0, action = 'isolate_wired', target = 'gateway:0'}]",
      directory.get_path() / "scenario.toml");
  const Topology topology = build_topology(scenario);
  FaultSchedule schedule(scenario, topology);
  EXPECT_THAT(schedule.compute_reachability(), ElementsAre(true));
  ASSERT_TRUE(schedule.take_due_step(10s, [](NodeId) { return 0.0; }));
  EXPECT_THAT(schedule.compute_reachability(), ElementsAre(false));
}

TEST(NodeFaults, CutsOneDirectionOfHalfOfThePairs) {
  const NodeFaults faults{.has_one_way_links = true};
  std::array<int, 3> pair_counts{};
  for (std::uint32_t index = 1; index <= 1000; ++index) {
    const NodeId first = make_relay_id(0);
    const NodeId second = make_relay_id(index);
    ++pair_counts.at(int{faults.blocks_frame(first, second)} + int{faults.blocks_frame(second, first)});
  }
  EXPECT_NEAR(pair_counts[1], 500, 50);
  EXPECT_EQ(pair_counts[2], 0);
}

}  // namespace
}  // namespace ridgeline
