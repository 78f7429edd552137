#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using TerrainApiTest = ServerFixture;

// kCamera stands at 39.5, -120.25.
const std::string kSightlinesPath = "/api/v1/sightlines?latitude_deg=39.51&longitude_deg=-120.25";

TEST_F(TerrainApiTest, FollowsTheFileWithoutAReload) {
  start_cluster();
  EXPECT_EQ(parse_body(send_get("/api/v1/terrain"))["error"], "no_terrain");
  write_plain(100);
  const Json first_version = parse_body(send_get("/api/v1/terrain"))["version"];
  write_text_file(get_path("gateway0/terrain.bin"), "RLTR");
  EXPECT_EQ(parse_body(send_get(kSightlinesPath))["error"], "unavailable");
  write_plain(200);
  EXPECT_NE(parse_body(send_get("/api/v1/terrain"))["version"], first_version);
  write_text_file(get_path("gateway0/terrain.bin"), "");
  EXPECT_EQ(parse_body(send_get("/api/v1/relief.png"))["error"], "no_terrain");
}

TEST_F(TerrainApiTest, LocatesTheSpotOfASightlineFromTheCamerasMast) {
  start_cluster();
  write_plain(100);
  const Json sightline = parse_body(send_get(kSightlinesPath))["cameras"].at(0);
  EXPECT_EQ(
      sightline,
      Json::parse(R"({"id": 3, "distance_m": 1110, "bearing_deg": 0, "elevation_deg": -5.15, "hidden_height_m": 0})"));
  EXPECT_EQ(parse_body(send_get(kSightlinesPath + "&range_km=1"))["cameras"], Json::array());
  const Json location = parse_body(send_get(kCameraPath + "/location?bearing_deg=0&elevation_deg=-5.15"));
  EXPECT_NEAR(location["latitude_deg"].get<double>(), 39.51, 2e-5);
  const Json exact =
      parse_body(send_get(kCameraPath + "/location?bearing_deg=0&elevation_deg=-5.15&elevation_sigma_deg=0.1"));
  EXPECT_LT(exact["radius_m"].get<double>(), location["radius_m"].get<double>() / 3);
}

TEST_F(TerrainApiTest, NamesWhyThereIsNoAnswer) {
  start_cluster();
  write_plain(100);
  const std::map<std::string, std::string> expected_messages{
      {kCameraPath + "/location?bearing_deg=0&elevation_deg=10", "meets no ground"},
      {kCameraPath + "/location?bearing_deg=nan&elevation_deg=0", "bearing_deg must be a number in [0, 360]"},
      {"/api/v1/cameras/4/location?bearing_deg=0&elevation_deg=0", "no site"},
      {"/api/v1/sightlines?latitude_deg=0&longitude_deg=0", "no elevation"},
      {"/api/v1/sightlines?latitude_deg=0", "longitude_deg must be"},
      {"/api/v1/relief.png?z=2&x=4", "x must be an integer in [0, 3]"}};
  for (const auto& [target, message] : expected_messages)
    EXPECT_THAT(parse_body(send_get(target)).value("message", ""), testing::HasSubstr(message)) << target;
}

}  // namespace
}  // namespace ridgeline
