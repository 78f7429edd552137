#include "testbed/model/topology.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>

#include "runtime/text_file.h"
#include "support/temporary_directory.h"
#include "testbed/model/node_configs.h"

namespace ridgeline {
namespace {

std::vector<int> count_hops_by_relaxation(const Topology& topology) {
  std::vector<int> hop_counts(topology.sites.size(), 1000);
  std::fill(hop_counts.end() - topology.gateway_count, hop_counts.end(), 0);
  for (int round = 0; round < 30; ++round) {
    for (std::size_t index = 0; index < hop_counts.size(); ++index) {
      if (topology.sites[index].id.role == Role::kCamera) continue;
      for (const std::uint32_t neighbor : topology.sites[index].neighbors) {
        hop_counts[neighbor] = std::min(hop_counts[neighbor], hop_counts[index] + 1);
      }
    }
  }
  return hop_counts;
}

TEST(Geometry, HandlesAConcavePolygonAndALine) {
  const Polygon notched{{0, 0}, {3, 0}, {3, 3}, {2, 3}, {2, 1}, {1, 1}, {1, 3}, {0, 3}};
  EXPECT_TRUE(contains_position(notched, {0.5, 2}));
  EXPECT_TRUE(contains_position(notched, {0.5, 1}));
  EXPECT_FALSE(contains_position(notched, {1.5, 2}));
  EXPECT_FALSE(crosses_polygon(notched, {1.5, 2}, {1.5, 5}));
  EXPECT_TRUE(crosses_polygon(notched, {1.5, 2}, {5, 2}));
  const Polygon line{{0, 0}, {0, 2}};
  EXPECT_FALSE(contains_position(line, {-1, 1}));
  EXPECT_TRUE(crosses_polygon(line, {-1, 1}, {1, 1}));
  EXPECT_FALSE(crosses_polygon(line, {-1, 3}, {1, 3}));
}

TEST(Topology, BuildsTheDefaultValley) {
  const Scenario scenario = parse_scenario("");
  const Topology topology = build_topology(scenario);
  ASSERT_EQ(topology.sites.size(), 2402);
  const std::vector<int> hop_counts = count_hops_by_relaxation(topology);
  for (CameraId camera = 0; camera < 400; ++camera) {
    EXPECT_THAT(hop_counts[topology.get_site_index({Role::kCamera, camera})],
                testing::AllOf(testing::Ge(6), testing::Le(15)));
  }
  for (const Site& site : topology.sites) {
    EXPECT_GT(std::hypot((site.position.x_m - 48e3) / 4500, (site.position.y_m - 8e3) / 3000), 0.99) << "in a lake";
    EXPECT_EQ(topology.get_site(site.id).id, site.id);
  }
  // The mean of (d / range)^2 over a disc is 1/2; a grid has fewer short links.
  EXPECT_NEAR(topology.link_loss.mean, 0.228, 0.005);
  EXPECT_GE(topology.link_loss.min, 0.05);
  EXPECT_LE(topology.link_loss.max, 0.40);
  EXPECT_NEAR(topology.cost_floor, 12.4, 1);
}

TEST(Topology, LinksExactlyThePairsInRangeThatNoVoidSeparates) {
  const Topology topology = build_topology(parse_scenario(R"(
    [topology]
    width_km = 16
    height_km = 10
    relay_count = 100
    camera_count = 20
    camera_hops = [1, 9]
    void = [{polygon_km = [[8, -1], [8, 11]]}])"));
  for (std::uint32_t index = 0; index < topology.sites.size(); ++index) {
    const Position position = topology.sites[index].position;
    std::vector<std::uint32_t> expected;
    for (std::uint32_t other = 0; other < topology.sites.size(); ++other) {
      const Position other_position = topology.sites[other].position;
      const bool is_same_side = (position.x_m < 8000) == (other_position.x_m < 8000);
      if (other != index && is_same_side && compute_distance_m(position, other_position) <= 3200)
        expected.push_back(other);
    }
    EXPECT_EQ(topology.sites[index].neighbors, expected);
  }
}

TEST(Topology, PutsTheStatedShareOfCamerasInACluster) {
  const Topology topology =
      build_topology(parse_scenario("topology.camera_cluster = [{center_km = [30, 15], radius_km = 4, share = 0.4}]"));
  const auto is_clustered_camera = [](const Site& site) {
    return site.id.role == Role::kCamera && contains_position(Circle{{30e3, 15e3}, 4000}, site.position);
  };
  EXPECT_EQ(std::ranges::count_if(topology.sites, is_clustered_camera), 160);
}

TEST(Topology, ComputesTheBoundAndFloorOfAChain) {
  const Topology topology = build_topology(parse_scenario(R"(
    topology = {layout = "chain", hop_count = 12, camera_count = 3}
    radio = {loss = [0.2, 0.2], load_factor = 0.5})"));
  EXPECT_EQ(topology.relay_count, 11);
  EXPECT_EQ(count_hops_by_relaxation(topology)[topology.get_site_index({Role::kCamera, 2})], 12);
  EXPECT_NEAR(topology.cost_floor, 12 / 0.8, 1e-9);
  EXPECT_NEAR(double(topology.capacity_bound.bits_per_second), 3 * 1.5e6 / 0.5, 2);
  EXPECT_NEAR(double(topology.rate.bits_per_second), 3 * 1.5e6 / 0.5 / 0.8, 2);
}

TEST(Topology, SpreadsBitratesAroundAnExactMean) {
  const Topology topology = build_topology(parse_scenario("video.bitrate_spread = 0.3"));
  double sum = 0;
  double log_sum = 0;
  double log_square_sum = 0;
  for (const DataRate bitrate : topology.camera_bitrates) {
    sum += double(bitrate.bits_per_second);
    log_sum += std::log(bitrate.bits_per_second);
    log_square_sum += std::pow(std::log(bitrate.bits_per_second), 2);
  }
  EXPECT_NEAR(sum / 400, 1.5e6, 1);
  EXPECT_NEAR(std::sqrt(log_square_sum / 400 - std::pow(log_sum / 400, 2)), 0.3, 0.035);
}

TEST(Topology, DependsOnTheSeedAndNotOnUnrelatedKeys) {
  const auto get_camera_x = [](const char* text) {
    return build_topology(parse_scenario(text)).get_site({Role::kCamera, 7}).position.x_m;
  };
  EXPECT_EQ(get_camera_x("seed = 3"), get_camera_x("seed = 3\nvideo.bitrate_spread = 0.3"));
  EXPECT_NE(get_camera_x("seed = 3"), get_camera_x("seed = 4"));
}

TEST(NodeConfigs, GiveEachCameraItsOwnKeyAndKeyframePhase) {
  Scenario scenario = parse_scenario("topology = {layout = 'chain', camera_count = 2}");
  const Topology topology = build_topology(scenario);
  const GatewayConfig gateway = make_gateway_config(scenario, topology, 0);
  EXPECT_EQ(make_camera_config(scenario, topology, 1).camera_key, gateway.camera_keys.at(1));
  EXPECT_NE(gateway.camera_keys.at(0), gateway.camera_keys.at(1));
  EXPECT_NE(gateway.camera_keys.at(0), gateway.mesh.mesh_key);
  const auto get_phase = [&](CameraId camera) {
    return make_synthetic_source_config(scenario, topology, camera).keyframe_phase;
  };
  EXPECT_NE(get_phase(0), get_phase(1));
  scenario.video.synchronized_keyframes = true;
  EXPECT_EQ(get_phase(0), get_phase(1));
}

TEST(Topology, GivesLinksSymmetricRatesThatFallWithTheirLength) {
  const Topology topology = build_topology(parse_scenario("radio = {link_rates = true, rate_mbit_s = 130}"));
  std::vector<std::int64_t> rates;
  for (std::uint32_t site = 0; site < topology.sites.size(); ++site) {
    for (const RadioLink& link : topology.links[site]) {
      rates.push_back(link.rate.bits_per_second);
      ASSERT_EQ(std::ranges::find(topology.links[link.receiver], site, &RadioLink::receiver)->rate, link.rate);
      if (compute_distance_m(topology.sites[site].position, topology.sites[link.receiver].position) > 300) continue;
      ASSERT_GE(link.rate.bits_per_second, 104'000'000);
    }
  }
  std::ranges::sort(rates);
  EXPECT_EQ(rates[rates.size() / 2], 39'000'000);
  EXPECT_NEAR(double(std::ranges::count(rates, 6'500'000)) / double(rates.size()), 0.12, 0.02);
}

TEST(Topology, AssignsRadiosByBearingOrByChannel) {
  const Topology sectors = build_topology(parse_scenario("radio = {relay_sectors = 2, gateway_sectors = 2}"));
  const Topology channels = build_topology(parse_scenario("radio = {channels = 3, mac_scheduler = true}"));
  std::array<double, 3> link_counts{};
  for (std::uint32_t index = 0; index < sectors.sites.size(); ++index) {
    const Site& site = sectors.sites[index];
    for (const RadioLink& link : sectors.links[index]) {
      const bool is_northward = sectors.sites[link.receiver].position.y_m > site.position.y_m;
      ASSERT_EQ(link.sender_radio, site.id.role != Role::kCamera && is_northward ? 1 : 0);
      ASSERT_EQ(std::ranges::find(sectors.links[link.receiver], index, &RadioLink::receiver)->sender_radio,
                link.receiver_radio);
    }
    for (const RadioLink& link : channels.links[index]) {
      ASSERT_EQ(link.sender_radio, link.receiver_radio);
      ++link_counts.at(link.sender_radio);
    }
  }
  EXPECT_THAT(link_counts, testing::Each(testing::DoubleNear(link_counts[0], 0.05 * link_counts[0])));
}

TEST(Topology, ReplacesTheLinksInRangeByThoseThatASiteListNames) {
  const TemporaryDirectory directory;
  write_text_file(directory.get_path() / "sites.csv",
                  "id,role,latitude,longitude,links\n"
                  "G,gateway,44.5,4.00,\n"
                  "A,archive,,,\n"
                  "C,camera,44.5,4.20,Far\n"
                  "Near,relay,44.5,4.01,\n"
                  "Far,relay,44.5,4.02,Near; Far\n");
  const Topology topology = build_topology(
      parse_scenario("topology = {layout = 'file', sites_file = 'sites.csv'}", directory.get_path() / "scenario.toml"));
  std::map<std::string, std::string> neighbors;
  for (const Site& site : topology.sites) {
    for (const std::uint32_t index : site.neighbors) neighbors[site.label] += topology.sites[index].label + " ";
  }
  EXPECT_EQ(neighbors, (decltype(neighbors){{"G", "Near "}, {"Near", "Far G "}, {"Far", "Near C "}, {"C", "Far "}}));
  EXPECT_LE(topology.link_loss.max, 0.4);
}

}  // namespace
}  // namespace ridgeline
