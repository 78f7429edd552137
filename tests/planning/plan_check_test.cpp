#include "planning/plan_check.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include "planning/plan_fixture.h"

namespace ridgeline {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using Json = nlohmann::ordered_json;

const std::filesystem::path kExamples = std::filesystem::path(RIDGELINE_SOURCE_DIRECTORY) / "examples";
constexpr const char* kLosslessRadios = "radio = {loss = [0, 0], rate_mbit_s = 10}";
// The share of a full frame's airtime that is video.
constexpr double kVideoShare = 1360.0 / 1427;

class PlanCheckTest : public PlanFixture {
 protected:
  [[nodiscard]] Json check_sites(const std::string& sites, const std::string& settings = "") const {
    const Plan plan = make_plan(sites, settings);
    return make_plan_check_json(plan, check_plan(plan));
  }

  // Sparse enough for dead ends and single routes.
  [[nodiscard]] Plan make_random_plan(std::uint32_t seed, int relay_count, int camera_count, double side_deg) const {
    std::mt19937 random(seed);
    std::uniform_real_distribution<double> coordinate(0, side_deg);
    std::string sites = "id,role,lat,lon\n";
    for (int index = 0; index < 2 + relay_count + camera_count; ++index) {
      const char* role = index < 2 ? "gateway" : index < 2 + relay_count ? "relay" : "camera";
      const double latitude = coordinate(random);
      sites += fmt::format("{},{},{},{}\n", index, role, latitude, coordinate(random));
    }
    return make_plan(sites, kLosslessRadios);
  }
};

TEST_F(PlanCheckTest, TheExampleReportIsCurrent) {
  Plan plan = load_plan(kExamples / "sites.csv");
  plan.settings.path = "settings.toml";
  EXPECT_EQ(read_text_file(kExamples / "check-plan.txt"), format_plan_check(plan, check_plan(plan)));
}

TEST_F(PlanCheckTest, TheExampleSettingsAreTheDefaults) {
  const auto get_values = [](const PlanSettings& settings) {
    return std::tuple(settings.range_m, settings.rate_mbit_s, settings.min_loss, settings.max_loss, settings.max_load,
                      settings.is_half_duplex, settings.access_overhead, settings.bitrate_mbit_s,
                      settings.spool_quota_bytes, settings.archive.retention, settings.archive.quota_bytes);
  };
  EXPECT_EQ(get_values(load_plan_settings(kExamples / "settings.toml")), get_values({}));
}

TEST_F(PlanCheckTest, ACameraDoesNotRelayForAnother) {
  const Json result = check_sites("id,role,lat,lon\ng,gateway,0,0\nnear,camera,0,0.02\nfar,camera,0,0.04\na,archive");
  EXPECT_EQ(result["unreachable_cameras"],
            Json::parse(R"([{"id": "far", "nearest_connected_id": "g", "distance_m": 4453}])"));
  EXPECT_THAT(result["errors"], ElementsAre("1 camera without a route to a gateway"));
}

TEST_F(PlanCheckTest, ReportsAPlanThatSavesNothing) {
  const Json result = check_sites("id,role,lat,lon\ng,gateway,0,0\nc,camera,0,0.02");
  EXPECT_THAT(result["errors"], ElementsAre("no site has the role archive, so no video is saved"));
  EXPECT_THAT(result["warnings"].get<std::vector<std::string>>(), Contains(HasSubstr("without a video_source")));
}

TEST_F(PlanCheckTest, ARouteBeyondTheHopLimitIsNoRoute) {
  std::string sites = "id,role,lat,lon\ng,gateway,0,0\nlast,camera,0.02,1.9\nbeyond,camera,0.02,1.94\n";
  for (int hop = 1; hop <= 100; ++hop) sites += fmt::format("{},relay,0,{}\n", hop, hop * 0.02);
  const Json result = check_sites(sites, "radio.range_km = 3");
  EXPECT_EQ(result["max_hop_count"], 96);
  ASSERT_EQ(result["unreachable_cameras"].size(), 1);
  EXPECT_EQ(result["unreachable_cameras"][0]["id"], "beyond");
}

TEST_F(PlanCheckTest, ListedLinksReplaceThoseByRange) {
  const Json result = check_sites(
      "id,role,lat,lon,links\ng,gateway,0,0\nr,relay,0,0.01\ndistant,camera,0,0.5,r\n"
      "hidden,camera,0,0.01,valley\nvalley,relay,0,0.02,hidden");
  EXPECT_EQ(result["single_points_of_failure"][1]["cameras"], Json{"distant"});
  EXPECT_EQ(result["unreachable_cameras"][0]["id"], "hidden");
  EXPECT_EQ(result["unreachable_relays"][0]["id"], "valley");
}

TEST_F(PlanCheckTest, SinglePointsAreExactlyTheSitesWhoseFailureDisconnectsACamera) {
  std::size_t point_count = 0;
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    const Plan plan = make_random_plan(seed, 70, 30, 0.18);
    const Routes routes = find_routes(plan);
    std::map<std::uint32_t, std::vector<std::uint32_t>> expected;
    for (std::uint32_t failed = 0; failed < 72; ++failed) {
      const Routes remaining = find_routes(plan, failed);
      for (std::uint32_t camera = 72; camera < plan.sites.size(); ++camera) {
        if (routes.hop_counts[camera] && !remaining.hop_counts[camera]) expected[failed].push_back(camera);
      }
    }
    std::map<std::uint32_t, std::vector<std::uint32_t>> actual;
    for (const SinglePoint& point : check_plan(plan).single_points) actual[point.site] = point.cameras;
    EXPECT_EQ(actual, expected) << "seed " << seed;
    point_count += expected.size();
  }
  EXPECT_GT(point_count, 100);
}

// With lossless links, a set of transmitters is a cut, and it carries 10 Mbit/s of frames for each of them.
TEST_F(PlanCheckTest, TheBottleneckIsTheTightestOfAllCuts) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    const Plan plan = make_random_plan(seed, 8, 20, 0.07);
    const Routes routes = find_routes(plan);
    double expected_load = 0;
    for (std::uint32_t relay_set = 0; relay_set < 256; ++relay_set) {
      Plan cut_plan = plan;
      for (std::uint32_t relay = 0; relay < 8; ++relay) {
        if ((relay_set >> relay & 1) != 0) cut_plan.sites[2 + relay].neighbors.clear();
      }
      const Routes remaining = find_routes(cut_plan);
      double video_mbit_s = 0;
      for (std::uint32_t camera = 10; camera < plan.sites.size(); ++camera) {
        if (routes.hop_counts[camera]) expected_load = std::max(expected_load, 0.15);
        if (routes.hop_counts[camera] && !remaining.hop_counts[camera]) video_mbit_s += 1.5;
      }
      if (relay_set != 0) expected_load = std::max(expected_load, video_mbit_s / 10 / std::popcount(relay_set));
    }
    EXPECT_NEAR(find_bottlenecks(plan, std::array{kNoSite})[0].get_load(), expected_load / kVideoShare, 1e-6)
        << "seed " << seed;
  }
}

TEST_F(PlanCheckTest, TakesRatesPerLinkAndRadiosPerSite) {
  const auto compute_capacity = [&](const std::string& relay_cells, const std::string& settings) {
    const Json result = check_sites(
        "id,role,lat,lon,links,Link rates (Mbit/s),radio_count\ng,gateway,0,0,r,r=30\nc,camera,0,0.02,r\n"
        "r,relay,0,0.01,c," +
            relay_cells,
        "[radio]\nloss = [0, 0]\n" + settings);
    return result["load_cases"][0]["bottleneck"]["capacity_mbit_s"].get<double>() / kVideoShare;
  };
  EXPECT_NEAR(compute_capacity("", ""), 30, 1e-6);
  EXPECT_NEAR(compute_capacity("", "rate_mbit_s = 12"), 12, 1e-6);
  EXPECT_NEAR(compute_capacity("\" g = 6,5;\"", ""), 6.5, 1e-6);
  EXPECT_NEAR(compute_capacity("c=130|g=90", ""), 90, 1e-6);
  EXPECT_NEAR(compute_capacity("", "half_duplex = true"), 20, 1e-6);
  EXPECT_NEAR(compute_capacity(",2", "half_duplex = true"), 30, 1e-6);
  EXPECT_LT(compute_capacity("", "access_overhead_us = 1000"), 28);
}

TEST_F(PlanCheckTest, NamesTheFaultOfALinkRateOrRadioCount) {
  const std::string sites = "id,role,lat,lon,link_rates_mbit_s,radio_count\ng,gateway,0,0\nc,camera,0,0.02,";
  for (const auto& [cells, message] : {std::pair{"26", "must be a list like"},
                                       {"g=", "must be a list like"},
                                       {"\"g=26, h=5\"", "must be a list like"},
                                       {"g=fast", "link_rates_mbit_s"},
                                       {"g=26;g=52", "twice"},
                                       {",1.5", "radio_count must be an integer"}}) {
    const std::string text = sites + cells;
    EXPECT_THAT([&] { return make_plan(text); }, testing::ThrowsMessage<ConfigError>(HasSubstr(message)));
  }
  EXPECT_THAT(make_plan(sites + "h=26").warnings, Contains("link_rates_mbit_s names links that do not exist: c to h"));
}

TEST_F(PlanCheckTest, PlansALowerLoadForRealRadios) {
  const std::string sites = "id,role,lat,lon\ng,gateway,0,0\nc,camera,0,0.02";
  EXPECT_LT(check_sites(sites, "radio.half_duplex = true")["max_load"], check_sites(sites)["max_load"]);
  EXPECT_EQ(check_sites(sites, "radio = {half_duplex = true, max_load = 0.9}")["max_load"], 0.9);
}

TEST_F(PlanCheckTest, DistrictsNeverUnderstateTheLoad) {
  std::size_t overstated_count = 0;
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    const Plan plan = make_random_plan(seed, 60, 40, 0.1);
    const std::array<std::uint32_t, 3> failed_sites{kNoSite, 0, 1};
    const std::vector<Bottleneck> whole = find_bottlenecks(plan, failed_sites);
    const std::vector<Bottleneck> divided = find_bottlenecks(plan, failed_sites, 1);
    EXPECT_GE(divided[0].get_load(), whole[0].get_load() - 1e-9) << "seed " << seed;
    if (divided[0].get_load() > whole[0].get_load() + 1e-9) ++overstated_count;
    // One gateway is one district.
    for (const std::size_t index : {1, 2}) EXPECT_NEAR(divided[index].get_load(), whole[index].get_load(), 1e-9);
  }
  EXPECT_GT(overstated_count, 0);
}

TEST_F(PlanCheckTest, WiredBandwidthCoversThreeCopiesAndAFailedGateway) {
  const Json result = check_sites(
      "id,role,lat,lon,links,bitrate_mbit_s\ng1,gateway,0,0,c1;c3\ng2,gateway,0,0,c2;c3\n"
      "c1,camera,0,0,g1,1\nc2,camera,0,0,g2,2\nc3,camera,0,0,g1,5\na1,archive\na2,archive\na3,archive\na4,archive");
  EXPECT_EQ(result["wired_bandwidth"][0]["mbit_s"], 6);
  EXPECT_EQ(result["wired_bandwidth"][1]["mbit_s"], 7);
  EXPECT_EQ(result["wired_bandwidth"][5], Json::parse(R"({"id": "a4", "role": "archive", "mbit_s": 6})"));
}

TEST_F(PlanCheckTest, WarnsOfCamerasThatShareANameOrId) {
  const Json result =
      check_sites("id,role,lat,lon,name\ng,gateway,0,0,Knob\nc1,camera,0,0,Knob\nc2,camera,0,0,KNOB\nc3,camera,0,0,C1");
  EXPECT_THAT(result["warnings"], Contains(R"(several cameras share a name or id: "c1" (c1, c3), "knob" (c1, c2))"));
}

TEST_F(PlanCheckTest, RefusesMoreLinksThanItCanCheck) {
  std::string sites = "id,role,lat,lon\ng,gateway,0,0\nc,camera,0,0\n";
  for (int index = 0; index < 8000; ++index) {
    const int cluster_index = index / 800;
    sites += fmt::format("{},relay,1,{}\n", index, cluster_index * 0.1);
  }
  EXPECT_THAT([&] { return make_plan(sites); },
              testing::ThrowsMessage<ConfigError>(HasSubstr("more than 3000000 links")));
}

TEST_F(PlanCheckTest, ReportsAGatewayWhoseFailureOverloadsTheRest) {
  const Json result = check_sites(
      "id,role,lat,lon,links,bitrate_mbit_s,rate_mbit_s\ng1,gateway,0,0,r1\ng2,gateway,0,0,r2\n"
      "r1,relay,0,0,c1;c2,,20\nr2,relay,0,0,c1;c2\nc1,camera,0,0,r1,\"4,5\"\nc2,camera,0,0,r1,3.5\na,archive",
      kLosslessRadios);
  EXPECT_NEAR(result["load_cases"][0]["load"], 0.45 / kVideoShare, 1e-9);
  const Json& outage = result["load_cases"][1];
  EXPECT_EQ(outage["gateway_down"], "g1");
  EXPECT_NEAR(outage["load"], 0.8 / kVideoShare, 1e-9);
  EXPECT_NEAR(outage["headroom"], 0.75 * kVideoShare - 1, 1e-9);
  EXPECT_EQ(outage["bottleneck"]["senders"], Json{"r2"});
  EXPECT_THAT(result["errors"], testing::IsEmpty());
  EXPECT_THAT(result["warnings"], Contains("1 gateway whose failure overloads the mesh"));
}

TEST_F(PlanCheckTest, ALongLinkCarriesLessAndOverloadIsAnError) {
  const Json result = check_sites("id,role,lat,lon,links\ng,gateway,0,0\nc,camera,0,0.1,g\na,archive",
                                  "radio.rate_mbit_s = 4\narchive.quota_mib = 231_743\nvideo.source = '/a.mp4'");
  // A loss of 40% of 1,250-byte frames is 40.9% of full ones.
  EXPECT_NEAR(result["load_cases"][0]["bottleneck"]["capacity_mbit_s"], 4 * 0.59094 * kVideoShare, 1e-4);
  EXPECT_EQ(result["load_cases"][1]["disconnected_camera_count"], 1);
  EXPECT_THAT(result["errors"], ElementsAre(HasSubstr("overloaded")));
  EXPECT_EQ(result["archive_bytes_per_node"], 486'000'000'000);
  EXPECT_THAT(result["warnings"],
              ElementsAre("1 single point of failure", HasSubstr("freeze in that overload: c"),
                          HasSubstr("1 archive node;"), "archive.quota_mib holds 50% of archive.retention_days"));
}

}  // namespace
}  // namespace ridgeline
