#include "gateway/http/detection_limiter.h"
#include "http/incident_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using IncidentApiTest = IncidentFixture;

TEST_F(IncidentApiTest, DetectionIsLocatedConfirmedPinnedAndHeld) {
  start_cluster(2, 3);
  write_plain(100);
  const Json detection = make_detection();
  EXPECT_EQ(call_api(http::verb::post, "detections", detection, 0, kViewerToken)["error"], "forbidden");
  const Json result = post_detection(detection);
  EXPECT_EQ(result["outcome"], "created");
  EXPECT_EQ(result["bearing_deg"], 270);
  const std::string path = "incidents/" + result["incident"].get<std::string>();
  ASSERT_TRUE(wait_until([&] { return get_json(path, 1).contains("id"); }));
  EXPECT_EQ(post_detection(detection, 1)["incident"], result["incident"]);
  // The base is 5.57 degrees below a mast of 100 m, so 1,026 m to the west.
  EXPECT_NEAR(get_json(path)["position"]["longitude_deg"].get<double>(), -120.26193, 1e-4);
  EXPECT_EQ(get_json("incidents.geojson")["features"], Json::array());
  EXPECT_EQ(get_json("cameras/3")["watched"], false);

  EXPECT_EQ(call_api(http::verb::post, path + "/changes", {{"state", "confirmed"}}, 0, kDetectorToken)["error"],
            "forbidden");
  EXPECT_EQ(post_json(path + "/changes", {{"state", "confirmed"}, {"name", "<b>\"Fire\""}})["state_by"], "desk");
  EXPECT_EQ(post_json(path + "/changes", {{"state", "dismissed"}})["error"], "conflict");
  ASSERT_TRUE(
      wait_until([&] { return get_json(path, 1)["held"] == true && get_json("cameras/3", 1)["watched"] == true; }));
  EXPECT_EQ(get_json("incidents.geojson", 1)["features"].at(0)["properties"]["name"], "<b>\"Fire\"");
  const Json open_hold = get_json("holds")["holds"].at(0);
  EXPECT_EQ(open_hold["cameras"], Json::array({3}));
  EXPECT_EQ(parse_utc(open_hold["begin"]), parse_utc(detection["time"]).value() - 1h);

  post_json(path + "/changes", {{"state", "closed"}, {"add_cameras", {4}}});
  ASSERT_TRUE(wait_until([&] {
    const Json holds = get_json("holds")["holds"];
    return holds.size() == 1 && holds[0]["id"] != open_hold["id"] && get_json("cameras/3")["watched"] == false;
  }));
  const Json final_hold = get_json("holds")["holds"].at(0);
  EXPECT_EQ(final_hold["cameras"], Json::array({3, 4}));
  EXPECT_LT(parse_utc(final_hold["end"]), get_utc() + 1h);
  call_api(http::verb::delete_, "holds/" + final_hold["id"].get<std::string>());
  EXPECT_EQ(get_json(path)["held"], false);
  std::vector<Json> actions;
  for (const Json& entry : read_audit_log()) actions.push_back(entry["action"]);
  EXPECT_THAT(actions, testing::ElementsAre("detect", "change_incident", "change_incident", "release_hold"));
}

TEST_F(IncidentApiTest, ArchiveRestoresIncidentsToAGatewayThatHasLostItsDisk) {
  start_cluster(1, 3);
  const std::string path = raise_alarm();
  post_json(path + "/changes", {{"state", "confirmed"}, {"note", "Engine 12 is on its way"}});
  stop_first_gateway();
  std::filesystem::remove_all(get_path("gateway0"));
  start_first_gateway();
  EXPECT_TRUE(wait_until([&] { return get_json(path)["latest_note"] == "Engine 12 is on its way"; }));
  EXPECT_TRUE(wait_until([&] { return get_json("cameras/3")["watched"] == true; }));
}

TEST_F(IncidentApiTest, ChangeNeedsASecondNodeButNoArchive) {
  start_cluster(2);
  const std::string path = raise_alarm();
  const Json change{{"note", "Once"}, {"request_id", "7"}};
  post_json(path + "/changes", change);
  EXPECT_EQ(post_json(path + "/changes", change, 1)["changes"].size(), 1);
  stop_first_gateway();
  EXPECT_THAT(post_json(path + "/changes", {{"state", "confirmed"}}, 1).value("message", ""),
              HasSubstr("fewer than two nodes"));
  start_first_gateway();
  EXPECT_TRUE(wait_until([&] { return get_json(path)["state"] == "confirmed"; }));
}

TEST_F(IncidentApiTest, CursorGivesOnlyChangesAndIsResetByAnotherGateway) {
  start_cluster(2);
  const std::string path = raise_alarm(0.2);
  raise_alarm(0.8);
  const std::string target = "incidents?cursor=" + get_json("incidents")["cursor"].get<std::string>();
  EXPECT_EQ(get_json(target)["incidents"], Json::array());
  EXPECT_EQ(post_json(path + "/changes", {{"state", "dismissed"}, {"revision", 2}})["error"], "conflict");
  post_json(path + "/changes", {{"state", "dismissed"}, {"revision", 1}});
  EXPECT_EQ(get_json(target)["incidents"].size(), 1);
  EXPECT_EQ(get_json(target)["complete"], false);
  EXPECT_EQ(get_json(target, 1)["incidents"].size(), 2);
  EXPECT_EQ(get_json(target, 1)["complete"], true);
}

TEST_F(IncidentApiTest, MaskAppliesAtEveryGatewayUntilItIsRemoved) {
  start_cluster(2);
  const std::string path = raise_alarm();
  post_json(path + "/changes", {{"state", "dismissed"}});
  const Json mask = post_json("masks", {{"incident", get_json(path)["id"]}, {"camera", 3}, {"reason", "Sawmill"}});
  EXPECT_EQ(get_json("masks", 1)["masks"], Json::array({mask}));
  EXPECT_EQ(post_detection(make_detection(), 1)["outcome"], "masked");
  call_api(http::verb::delete_, "masks/" + mask["id"].get<std::string>(), nullptr, 1);
  EXPECT_EQ(post_detection(make_detection())["outcome"], "dismissed");
  EXPECT_EQ(get_json("masks")["masks"], Json::array());
}

TEST_F(IncidentApiTest, SteerableCameraGivesABearingOnlyWithThePoseOfItsPicture) {
  start_cluster();
  gateways[0]->inject_live_block(make_blocks(10).front());
  EXPECT_EQ(send_get(kCameraPath + "/snapshot.jpg")["Ridgeline-Pose"],
            R"({"bearing_deg":270.0,"tilt_deg":0.0,"field_of_view_deg":60.0,"moving":false})");
  gateways[0]->add_steerable_camera({.camera = kCamera});
  ASSERT_TRUE(wait_until([&] { return !get_json("cameras/3")["steering"].is_null(); }));
  EXPECT_EQ(send_get(kCameraPath + "/snapshot.jpg")["Ridgeline-Pose"], "null");
  Json detection = make_detection();
  const Json without_pose = post_detection(detection);
  EXPECT_EQ(without_pose["bearing_deg"], nullptr);
  EXPECT_EQ(post_json("masks", {{"incident", without_pose["incident"]}, {"camera", 3}, {"reason", "Dust"}})["error"],
            "conflict");
  detection["pose"] = {{"bearing_deg", 12.5}, {"tilt_deg", 0}, {"field_of_view_deg", 20}, {"moving", false}};
  EXPECT_EQ(post_detection(detection)["bearing_deg"], 12.5);
  detection["pose"]["moving"] = true;
  EXPECT_EQ(post_detection(detection)["bearing_deg"], nullptr);
}

TEST_F(IncidentApiTest, BadInputNamesItsField) {
  start_cluster();
  const std::vector<std::tuple<std::string, Json, std::string>> detection_cases{
      {"camera", 99, "no camera 99"},
      {"camera", "3", "camera must"},
      {"time", "2020-01-01T00:00Z", "capture time"},
      {"score", 70, "score must"},
      {"box", {1, 2, 3, 4}, "box must"},
      {"pose", 5, "bearing_deg must"},
      {"box", {{"left", 0.5}, {"top", 0}, {"right", 0.5}, {"bottom", 1}}, "left < right"},
      {"label", std::string(65, 'x'), "label must"},
      {"simulate", true, R"("simulate" is none of)"}};
  for (const auto& [field, value, expected_message] : detection_cases) {
    Json detection = make_detection();
    detection[field] = value;
    EXPECT_THAT(post_detection(detection).value("message", ""), HasSubstr(expected_message));
  }
  const std::string path = raise_alarm();
  const std::vector<std::pair<Json, std::string>> change_cases{
      {Json::object(), "a change needs"},          {{{"state", "unconfirmed"}}, "state must"},
      {{{"state", "closed"}}, "cannot be closed"}, {{{"notes", "x"}}, "is none of"},
      {{{"add_cameras", {99}}}, "no camera 99"},   {{{"position", {{"latitude_deg", 91}}}}, "latitude_deg must"}};
  for (const auto& [change, expected_message] : change_cases)
    EXPECT_THAT(post_json(path + "/changes", change).value("message", ""), HasSubstr(expected_message));
  EXPECT_EQ(get_json(path)["revision"], 1);
  EXPECT_EQ(post_json("incidents/12/changes", {{"note", "x"}})["error"], "unknown_incident");
  EXPECT_THAT(post_json("incidents", {{"name", "Nowhere"}}).value("message", ""), HasSubstr("position or cameras"));
}

TEST_F(IncidentApiTest, FloodIsRefusedAndCounted) {
  start_cluster();
  for (const double x : {0.1, 0.3, 0.5, 0.7}) raise_alarm(x);
  EXPECT_EQ(post_detection(make_detection(0.9))["error"], "too_many_detections");
  EXPECT_THAT(read_metrics(), AllOf(HasSubstr("ridgeline_refused_detections_total 1"),
                                    HasSubstr(R"(ridgeline_incidents{state="unconfirmed"} 4)")));

  DetectionLimiter limiter;
  const MonotonicTime now;
  for (int count = 0; count < DetectionLimiter::kMaxCount; ++count) ASSERT_TRUE(limiter.admit_request(now, "flood"));
  EXPECT_FALSE(limiter.admit_request(now + 999ms, "flood"));
  EXPECT_TRUE(limiter.admit_request(now + 999ms, "other"));
  EXPECT_TRUE(limiter.admit_request(now + 1s, "flood"));
}

TEST_F(IncidentApiTest, DetectorThatStopsReportingIsDownUntilItIsRemoved) {
  start_cluster(2);
  call_api(http::verb::put, "detectors/north", {{"timeout_s", 600}}, 1, kDetectorToken);
  EXPECT_TRUE(
      wait_until([&] { return read_metrics().find(R"(detector_up{detector="north"} 1)") != std::string::npos; }));
  call_api(http::verb::put, "detectors/north", {{"timeout_s", 1}}, 1, kDetectorToken);
  EXPECT_TRUE(wait_until([&] { return get_json("detectors")["detectors"].at(0)["up"] == false; }));
  EXPECT_THAT(read_metrics(), HasSubstr(R"(detector_up{detector="north"} 0)"));
  call_api(http::verb::delete_, "detectors/north");
  EXPECT_EQ(get_json("detectors", 1)["detectors"], Json::array());
  EXPECT_EQ(call_api(http::verb::put, "detectors/a%20b", {{"timeout_s", 1}})["error"], "bad_request");
}

TEST_F(IncidentApiTest, CommandsAddChangeAndShare) {
  start_cluster();
  write_text_file(get_path("token"), kOperatorToken);
  const auto run = [&](const std::string& arguments) {
    return run_ridgeline(arguments + " --endpoints endpoints.json --token-file token");
  };
  EXPECT_EQ(run("incident list"), "no incidents\nexit=0\n");
  const std::string id = run("incident add --name 'Butte\x1b fire' --position 39.5,-120.3 --camera 3").substr(0, 16);
  EXPECT_THAT(run("incident change " + id + " --state contained --note 'Line holds' --camera 4 --remove-camera 3"),
              HasSubstr("exit=0"));
  EXPECT_THAT(run("incident show " + id), AllOf(HasSubstr("contained    39.50000,-120.30000  cameras [4]  Butte"),
                                                HasSubstr(R"(note="Line holds")"), testing::Not(HasSubstr("\x1b"))));
  EXPECT_THAT(run("incident change " + id + " --state gone"),
              HasSubstr("state must be confirmed, dismissed, contained or closed (HTTP 400)\nexit=2"));
  const std::string link = run("link add 'Engine 12' --hours 2 --incident " + id);
  EXPECT_THAT(link, HasSubstr(get_url() + "/share.html#"));
  EXPECT_EQ(run("link list"), link);
  EXPECT_THAT(run("link revoke " + link.substr(0, 16)), HasSubstr("revoked"));
  EXPECT_THAT(run("link add Public --camera 3"), HasSubstr("camera 3"));
}

}  // namespace
}  // namespace ridgeline
