#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "planning/plan_fixture.h"
#include "planning/plan_terrain.h"
#include "planning/terrain_report.h"
#include "terrain/terrain_file.h"
#include "terrain/test_terrain.h"

namespace ridgeline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

std::string format_row(std::string_view id, double east_m, double north_m = 0, std::string_view rest = "") {
  const std::map<char, std::string> roles{{'G', "gateway"}, {'R', "relay"}, {'C', "camera"}};
  const auto [latitude, longitude] = make_position(east_m, north_m);
  return fmt::format("{},{},{:.6f},{:.6f},{}\n", id, roles.at(id[0]), latitude, longitude, rest);
}

// A hill of 80 m stands between the gateway and C1. C2 has a clear link.
class PlanTerrainTest : public PlanFixture {
 protected:
  PlanTerrainTest() {
    const auto hill = [](double east_m, double north_m) {
      return 100 + 80 * std::exp(-(east_m * east_m + north_m * north_m) / 1e5);
    };
    write_text_file(terrain_path, encode_terrain_file(make_grid(hill), {}));
  }

  static std::string make_sites(std::string_view column = "name", std::string_view value = "") {
    return fmt::format("id,role,latitude,longitude,{}\nA1,archive,,,\n", column) + format_row("G1", -1200) +
           format_row("C1", 1200, 0, value) + format_row("C2", -1200, 2000);
  }
  [[nodiscard]] Plan make_terrain_plan(const std::string& sites, const std::string& settings = "") const {
    Plan plan = make_plan(sites, "[video]\nsource = 'synthetic'\n" + settings);
    apply_terrain(plan, std::array{terrain_path});
    return plan;
  }
  [[nodiscard]] json run_command(const std::string& arguments) const {
    const std::string command = fmt::format("cd '{}' && '{}/ridgeline' {} --json > result.json",
                                            directory.get_path().string(), RIDGELINE_BINARY_DIRECTORY, arguments);
    EXPECT_LE(WEXITSTATUS(std::system(command.c_str())), 1);
    return json::parse(read_text_file(directory.get_path() / "result.json"));
  }

  std::filesystem::path terrain_path = directory.get_path() / kTerrainFileName;
};

TEST_F(PlanTerrainTest, RemovesAnObstructedLinkUnlessAMastClearsIt) {
  EXPECT_EQ(make_plan(make_sites()).link_count, 2);
  EXPECT_EQ(make_terrain_plan(make_sites()).link_count, 1);
  EXPECT_EQ(make_terrain_plan(make_sites("Mast height (m)", "200")).link_count, 2);
  EXPECT_EQ(make_terrain_plan(make_sites("mast_ft", "200")).link_count, 1);
  EXPECT_EQ(make_terrain_plan(make_sites(), "[terrain]\nmast_m = 90").link_count, 2);
  EXPECT_THAT([&] { std::ignore = make_terrain_plan(make_sites("mast", "tall")); },
              testing::ThrowsMessage<ConfigError>(HasSubstr("sites.csv:4: mast_m must be a number")));
}

TEST_F(PlanTerrainTest, KeepsAListedLinkWithAWarning) {
  const Plan plan = make_terrain_plan(make_sites("links", "G1"));
  EXPECT_EQ(plan.link_count, 2);
  EXPECT_THAT(plan.warnings,
              testing::Contains(HasSubstr("obstructs 1 link of the site list, which the plan keeps: G1-C1")));
}

TEST_F(PlanTerrainTest, RefusesASiteOutsideTheTerrain) {
  EXPECT_THAT([&] { std::ignore = make_terrain_plan(make_sites() + format_row("R1", 7000)); },
              testing::ThrowsMessage<ConfigError>(HasSubstr("no elevation for 1 site: R1")));
}

TEST_F(PlanTerrainTest, EachRankedRelayHasItsStatedEffect) {
  std::string sites = make_sites();
  for (const bool is_first_relay : {true, false}) {
    const Plan plan = make_terrain_plan(sites);
    const std::vector<RelaySite> relays = rank_relay_sites(plan, check_plan(plan));
    ASSERT_THAT(relays, testing::SizeIs(5));
    const auto format_relay = [](const RelaySite& relay, const char* id) {
      return fmt::format("{},relay,{},{},\n", id, relay.position.latitude, relay.position.longitude);
    };
    for (const RelaySite& relay : relays) {
      EXPECT_EQ(is_first_relay ? relay.connected_camera_count : relay.protected_camera_count, 1);
      const PlanCheck check = check_plan(make_terrain_plan(sites + format_relay(relay, "R9")));
      EXPECT_THAT(check.unreachable_cameras, testing::IsEmpty());
      // The gateway is always one.
      EXPECT_EQ(check.single_points.size(), is_first_relay ? 2 : 1);
      EXPECT_NEAR(check.load_cases.front().bottleneck.get_load(), relay.load, 1e-4);
    }
    sites += format_relay(relays.front(), "R1");
  }
}

TEST_F(PlanTerrainTest, RanksARelayThatRelievesAnOverloadFirst) {
  std::string sites = "id,role,latitude,longitude,name\n" + format_row("G1", -4500, 3000) +
                      format_row("R1", -2000, 3000) + format_row("R2", -2000, 3200);
  for (int index = 0; index < 6; ++index) sites += format_row(fmt::format("C{}", index), 0, 2500 + 200 * index);
  const Plan plan = make_terrain_plan(sites, "bitrate_mbit_s = 12");
  const PlanCheck check = check_plan(plan);
  const double load = find_worst_case(check).bottleneck.get_load();
  ASSERT_GT(load, check.max_load);
  EXPECT_LT(rank_relay_sites(plan, check).at(0).load, 0.75 * load);
}

TEST_F(PlanTerrainTest, CheckPlanReportsLinksAndDrawsAMapInWhichNamesStayText) {
  std::ignore = make_plan(make_sites("name", "<script>&"));
  const json result = run_command("check-plan sites.csv --terrain terrain.bin --map map.svg");
  EXPECT_EQ(result["link_count"], 2);
  EXPECT_EQ(result["obstructed_link_count"], 1);
  EXPECT_EQ(result["obstructed_links"], json::parse(R"([["G1", "C1"]])"));
  EXPECT_EQ(result["unreachable_cameras"][0]["id"], "C1");
  // C1 has no route, so only C2 counts, and the hill casts a shadow.
  EXPECT_THAT(result["coverage"]["ground"]["unseen_ratio"].get<double>(),
              testing::AllOf(testing::Gt(0.03), testing::Lt(0.2)));
  pugi::xml_document map;
  ASSERT_TRUE(map.load_file((directory.get_path() / "map.svg").c_str()));
  EXPECT_TRUE(map.select_node("//circle[title = '<script>&']"));
  EXPECT_THAT(map.child("svg").child("image").attribute("href").value(),
              testing::StartsWith("data:image/png;base64,iVBOR"));
}

TEST_F(PlanTerrainTest, ProvisionUsesTheClearLinksUntilTheTerrainIsDropped) {
  const std::filesystem::path gateway_directory = directory.get_path() / "out/nodes/gateway-0";
  const auto count_neighbors = [&] { return load_node_config(gateway_directory / "node.toml").radio.neighbors.size(); };
  const auto provision = [&](const std::string& tilt, const std::string& options) {
    std::ignore = make_plan(make_sites("tilt", tilt), "[video]\nsource = 'synthetic'");
    std::filesystem::remove_all(directory.get_path() / "out/pending");
    std::map<std::string, std::string> actions;
    const json result = run_command("provision sites.csv out " + options);
    for (const json& node : result["nodes"]) actions[node["id"]] = node["action"];
    return actions;
  };
  provision("-3", "--terrain terrain.bin");
  EXPECT_EQ(count_neighbors(), 1);
  EXPECT_EQ(read_terrain_file(gateway_directory / kTerrainFileName).mounts.at(0).tilt_deg, -3);
  EXPECT_FALSE(std::filesystem::exists(gateway_directory / "../camera-0" / kTerrainFileName));
  EXPECT_THAT(provision("-3", ""), testing::Each(testing::Pair(testing::_, "none")));
  EXPECT_EQ(provision("-4", "").at("G1"), "reload");
  EXPECT_EQ(count_neighbors(), 1);
  provision("", "--no-terrain");
  EXPECT_EQ(count_neighbors(), 2);
  EXPECT_TRUE(std::filesystem::is_empty(gateway_directory / kTerrainFileName));
  EXPECT_THAT(provision("", ""), testing::Each(testing::Pair(testing::_, "none")));
}

}  // namespace
}  // namespace ridgeline
