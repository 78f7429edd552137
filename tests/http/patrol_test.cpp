#include "http/incident_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

Json make_stop(double bearing_deg) {
  return {{"bearing_deg", bearing_deg}, {"tilt_deg", 0}, {"field_of_view_deg", 60}};
}

class PatrolApiTest : public IncidentFixture {
 protected:
  void SetUp() override { config.directory.sites.front().is_steerable = true; }

  Json put_patrol(const Json& patrol, const std::string& camera = "3") {
    return call_api(http::verb::put, "cameras/" + camera + "/patrol", patrol);
  }
  bool wait_for_mode(const std::string& mode) {
    return wait_until([&] { return get_json("cameras/3")["steering"]["patrol"] == mode; });
  }
};

TEST_F(PatrolApiTest, ReachesACameraThatReportsLaterAndFollowsItsIncident) {
  start_cluster(2);
  EXPECT_EQ(put_patrol({{"stops", {make_stop(0), make_stop(90)}}})["applied"], false);
  gateways[1]->add_steerable_camera({.camera = kCamera});
  EXPECT_TRUE(wait_for_mode("touring"));
  EXPECT_TRUE(wait_until([&] { return get_json("cameras/3/patrol")["applied"] == true; }));
  // Due west of the camera.
  const Json incident =
      post_json("incidents", {{"cameras", {3}}, {"position", {{"latitude_deg", 39.5}, {"longitude_deg", -120.3}}}});
  EXPECT_TRUE(wait_for_mode("on_incident"));
  EXPECT_TRUE(wait_until([&] { return get_json("cameras/3")["steering"]["pose"]["bearing_deg"] == 270; }));
  post_json("incidents/" + incident["id"].get<std::string>() + "/changes", {{"state", "contained"}});
  EXPECT_TRUE(wait_for_mode("touring"));
  put_patrol({{"stops", Json::array()}});
  EXPECT_TRUE(wait_for_mode("off"));
}

TEST_F(PatrolApiTest, StopShowsOnlyPicturesThatWereTakenThere) {
  start_cluster(1, 3);
  const Json visits = put_patrol({{"stops", {make_stop(40)}}, {"dwell_s", 60}})["stops"].at(0)["visits"];
  const std::array<Pose, 3> poses{{{40, 0, 60}, {40, 0, 60, true}, {100, 0, 60}}};
  for (std::uint32_t index = 0; index < 3; ++index)
    archive_posed_picture(parse_utc(visits[3 - index]).value(), poses.at(index), index + 1);
  const HttpResponse picture = send_get(kCameraPath + "/patrol.jpg");
  EXPECT_EQ(picture["Ridgeline-Capture-Time"], visits[3].get<std::string>());
  EXPECT_THAT(std::string(picture["Ridgeline-Pose"]), HasSubstr(R"("bearing_deg":40.0)"));
  EXPECT_EQ(get_json("cameras/3/patrol.jpg?at=" + visits[1].get<std::string>())["error"], "no_footage");
  EXPECT_THAT(std::string(send_get(kCameraPath + "/snapshot.jpg?at=" + visits[1].get<std::string>())["Ridgeline-Pose"]),
              HasSubstr(R"("bearing_deg":100.0)"));
}

TEST_F(PatrolApiTest, BadInputChangesNothingAndTheCommandSetsATour) {
  start_cluster();
  EXPECT_EQ(put_patrol({{"stops", {make_stop(0)}}}, "4")["error"], "not_steerable");
  EXPECT_THAT(put_patrol({{"stops", {make_stop(400)}}}).value("message", ""), HasSubstr("bearing_deg must"));
  EXPECT_THAT(put_patrol({{"stops", {make_stop(0)}}, {"dwell_s", 1}}).value("message", ""), HasSubstr("dwell_s must"));
  EXPECT_THAT(put_patrol({{"stops", std::vector(25, make_stop(0))}}).value("message", ""), HasSubstr("at most 24"));
  write_text_file(get_path("token"), kOperatorToken);
  const auto run = [&](const std::string& arguments) {
    return run_ridgeline("patrol 3 --endpoints endpoints.json --token-file token " + arguments);
  };
  EXPECT_EQ(run(""), "no patrol\nexit=0\n");
  EXPECT_THAT(run("--stop 10,-2,60 --stop 70,0,30 --dwell-s 20"), HasSubstr("20 s at each stop"));
  EXPECT_THAT(run(""), HasSubstr("bearing 70.0, tilt 0.0, field of view 30.0"));
  EXPECT_EQ(run("--off"), "no patrol\nexit=0\n");
}

}  // namespace
}  // namespace ridgeline
