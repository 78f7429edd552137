#include <gmock/gmock.h>

#include "gateway/http/credentials.h"
#include "http/server_fixture.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

// The camera reports to gateway 1.
class SteeringApiTest : public ServerFixture {
 protected:
  void start_gateways(const std::shared_ptr<PtzDevice>& device = std::make_shared<SimulatedPtzDevice>()) {
    start_cluster(2);
    gateways[1]->add_steerable_camera({.camera = kCamera}, device);
    ASSERT_TRUE(wait_until([&] { return parse_body(send_get(kCameraPath))["steering"].is_object(); }));
  }

  Json post_command(const std::string& body, const std::string& token = kOperatorToken, std::size_t gateway = 0) {
    return parse_body(send_request(http::verb::post, kCameraPath + "/steering", token, {}, body, gateway));
  }
};

TEST_F(SteeringApiTest, OneOperatorHoldsTheCameraAndTheAuditLogSaysWho) {
  config.directory.tokens.push_back({"tower", AccessRole::kOperator, hash_api_token("tower-token")});
  start_gateways();
  const std::string move = R"({"action": "move", "pan": 0.5})";
  EXPECT_EQ(post_command(move, kViewerToken)["error"], "forbidden");
  EXPECT_EQ(post_command(move)["holder"], "desk");
  EXPECT_EQ(post_command(move)["holder"], "desk");
  EXPECT_EQ(parse_body(send_get(kCameraPath))["steering"]["holder"], "desk");
  for (const std::size_t gateway : {0, 1}) {
    EXPECT_EQ(post_command(move, "tower-token", gateway)["message"], "desk is steering this camera");
  }
  EXPECT_EQ(post_command(R"({"action": "release"})").at("holder"), nullptr);
  EXPECT_EQ(post_command(move, "tower-token", 1)["holder"], "tower");

  ASSERT_TRUE(wait_until([&] { return read_audit_log().size() >= 3; }));
  Json entries;
  for (const Json& entry : read_audit_log()) {
    entries.push_back({entry["user"], entry["action"], entry["command"]["action"], entry["outcome"]});
  }
  EXPECT_EQ(entries, Json::parse(R"([["desk", "steer", "move", "applied"], ["tower", "steer", "move", "camera_held"],
                                     ["desk", "steer", "release", "applied"]])"));
}

TEST_F(SteeringApiTest, LogoutReleasesTheCamerasOfItsUserOnly) {
  const std::string password_hash = hash_password("password");
  config.directory.users = {{"ann", AccessRole::kOperator, password_hash},
                            {"bob", AccessRole::kOperator, password_hash}};
  start_gateways();
  const auto log_in = [&](const char* name) -> std::string {
    const Json body{{"name", name}, {"password", "password"}};
    return parse_body(send_request(http::verb::post, "/api/v1/session", "", {}, body.dump()))["token"];
  };
  const std::string stop = R"({"action": "stop"})";
  const std::string token = log_in("ann");
  ASSERT_EQ(post_command(stop, token)["holder"], "ann");
  send_request(http::verb::delete_, "/api/v1/session", log_in("bob"));
  EXPECT_EQ(post_command(stop)["error"], "camera_held");
  send_request(http::verb::delete_, "/api/v1/session", token);
  // The release may still be on its way. These attempts end long before the lease would.
  bool is_free = false;
  for (int attempt = 0; attempt < 10 && !is_free; ++attempt) is_free = post_command(stop)["holder"] == "desk";
  EXPECT_TRUE(is_free);
}

TEST_F(SteeringApiTest, ARequestThatIsRepeatedAtAnotherGatewayIsAppliedOnce) {
  start_gateways();
  Json removal{{"action", "remove_preset"}, {"preset", "Home"}, {"client", "a"}, {"sequence", 5}};
  EXPECT_EQ(post_command(removal.dump())["holder"], "desk");
  EXPECT_EQ(post_command(removal.dump(), kOperatorToken, 1)["holder"], "desk");
  removal["sequence"] = 4;
  EXPECT_EQ(post_command(removal.dump())["error"], "superseded");
  removal["sequence"] = 6;
  EXPECT_EQ(post_command(removal.dump())["message"], "the camera has no preset with this name");
}

TEST_F(SteeringApiTest, ACommandThatWasSentLongAgoExpiresUnlessItRepeatsAnAppliedOne) {
  start_gateways();
  const auto post_late_command = [&](const std::string& body) {
    const std::string target = kCameraPath + "/steering?sent_at=2020-01-01T00:00:00Z";
    return parse_body(send_request(http::verb::post, target, kOperatorToken, {}, body));
  };
  EXPECT_EQ(post_late_command(R"({"action": "aim", "bearing_deg": 90})")["error"], "command_expired");
  const std::string command = R"({"action": "stop", "client": "a", "sequence": 1})";
  EXPECT_EQ(post_command(command)["holder"], "desk");
  EXPECT_EQ(post_late_command(command)["holder"], "desk");
}

TEST_F(SteeringApiTest, RefusesBadCommandsAndFixedCameras) {
  start_gateways();
  const std::map<std::string, std::string> expected_messages{
      {R"({"action": "spin"})", "action must be move"},
      {R"({"action": "move", "pan": 2})", "pan must be a number in [-1, 1]"},
      {R"({"action": "aim", "bearing_deg": "90"})", "bearing_deg must be a number"},
      {R"({"action": "aim", "bearing": 90})", R"(has no field "bearing")"},
      {R"({"action": "save_preset"})", "preset must be a string"},
      {R"({"action": "save_preset", "preset": "a\u0000"})", "no control character"},
      {R"({"action": "stop", "client": "a"})", "sequence must be an integer"}};
  for (const auto& [body, message] : expected_messages) {
    EXPECT_THAT(post_command(body).value("message", ""), HasSubstr(message));
  }
  EXPECT_EQ(parse_body(send_get("/api/v1/cameras/4/presets", kOperatorToken))["error"], "not_steerable");
}

std::vector<std::string> make_preset_names(int first_number) {
  std::vector<std::string> names;
  for (int number = first_number; number < 40; ++number) names.push_back(std::to_string(number) + std::string(30, 'x'));
  return names;
}

// Another client removes the first preset after each of the first `removal_count` listings.
struct ShrinkingPresetDevice : SimulatedPtzDevice {
  PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) override {
    if (operation.action != PtzAction::kListPresets) return SimulatedPtzDevice::start_operation(now, operation);
    PtzResult result{.presets = make_preset_names(std::min(listing_count++, removal_count.load()))};
    return [result = std::move(result)](MonotonicTime /*now*/) { return result; };
  }

  int listing_count = 0;
  std::atomic<int> removal_count = 1;
};

TEST_F(SteeringApiTest, ListsEveryPresetOrFailsIfOthersAreRemovedBetweenThePages) {
  const auto device = std::make_shared<ShrinkingPresetDevice>();
  start_gateways(device);
  EXPECT_EQ(parse_body(send_get(kCameraPath + "/presets", kOperatorToken))["presets"], Json(make_preset_names(1)));
  device->removal_count = 20;
  EXPECT_EQ(parse_body(send_get(kCameraPath + "/presets", kOperatorToken))["error"], "steering_failed");
}

TEST_F(SteeringApiTest, TheCommandLineAimsAndUsesPresets) {
  for (ApiToken& token : config.directory.tokens) token.role = AccessRole::kOperator;
  start_gateways();
  const auto run_steer = [&](const std::string& arguments) {
    return run_ridgeline("steer " + arguments + " --endpoints endpoints.json");
  };
  const std::string expected_pose = "bearing 40.0, tilt -5.0, field of view 20.0 degrees\nheld by wall";
  EXPECT_THAT(run_steer("3 aim --bearing 40 --tilt -5 --field-of-view 20"), HasSubstr(expected_pose));
  run_steer("3 save-preset 'North fork'");
  EXPECT_THAT(run_steer("3 presets"), HasSubstr("Home\nNorth fork\n"));
  EXPECT_THAT(run_steer("3 move --zoom -1 --duration-s 1.5"), HasSubstr("tilt -5.0, field of view 60.0"));
  EXPECT_THAT(run_steer("3 preset 'North fork'"), HasSubstr(expected_pose));
  EXPECT_THAT(run_steer("4"), HasSubstr("the camera is fixed"));
}

}  // namespace
}  // namespace ridgeline
