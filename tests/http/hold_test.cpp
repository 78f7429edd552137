#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::string kHoldsPath = "/api/v1/holds";
const Json kHold{
    {"name", "Fire"}, {"cameras", {3, 4}}, {"begin", "2026-01-01T02:00+02:00"}, {"end", "2100-01-01T00:00Z"}};

class HoldTest : public ServerFixture {
 protected:
  void SetUp() override { start_cluster(2, 3); }

  Json add_hold(const Json& hold, const std::string& token = kOperatorToken) {
    return parse_body(send_request(http::verb::post, kHoldsPath, token, {}, hold.dump()));
  }
  Json release_hold(const std::string& id, const std::string& token = kOperatorToken) {
    return parse_body(send_request(http::verb::delete_, kHoldsPath + "/" + id, token));
  }
  Json list_holds() { return parse_body(send_request(http::verb::get, kHoldsPath, kViewerToken, {}, "", 1))["holds"]; }
};

TEST_F(HoldTest, OperatorAddsAndReleasesAHoldThatEveryGatewayLists) {
  EXPECT_EQ(add_hold(kHold, kViewerToken)["error"], "forbidden");
  const Json hold = add_hold(kHold);
  EXPECT_EQ(hold["begin"], "2026-01-01T00:00:00.000000Z");
  EXPECT_EQ(hold["created_by"], "desk");
  EXPECT_EQ(release_hold(hold["id"], kViewerToken)["error"], "forbidden");
  EXPECT_EQ(list_holds(), Json::array({hold}));
  EXPECT_EQ(release_hold(hold["id"]), hold);
  EXPECT_EQ(list_holds(), Json::array());
  ASSERT_TRUE(wait_until([&] { return read_audit_log().size() == 2; }));
  EXPECT_EQ(read_audit_log()[1]["action"], "release_hold");
  EXPECT_EQ(read_audit_log()[1]["hold"], hold);
}

TEST_F(HoldTest, MistakesAndAnUnavailableArchiveAreErrors) {
  const std::vector<std::tuple<std::string, Json, std::string>> cases{{"cameras", {3, 99}, "no camera 99"},
                                                                      {"cameras", Json::array(), "cameras must"},
                                                                      {"name", "", "name must"},
                                                                      {"end", "2020-01-01T00:00Z", "after begin"},
                                                                      {"begin", "yesterday", "begin must"}};
  for (const auto& [field, value, expected_message] : cases) {
    Json hold = kHold;
    hold[field] = value;
    EXPECT_THAT(add_hold(hold).value("message", ""), HasSubstr(expected_message));
  }
  for (const char* id : {"1234", "xyz"}) EXPECT_EQ(release_hold(id)["error"], "unknown_hold");
  EXPECT_EQ(list_holds(), Json::array());
  archives[0].reset();
  archives[1].reset();
  EXPECT_EQ(add_hold(kHold)["error"], "unavailable");
  EXPECT_EQ(parse_body(send_get(kHoldsPath))["error"], "unavailable");
}

TEST_F(HoldTest, CommandsAddListAndRelease) {
  write_text_file(get_path("token"), kOperatorToken);
  const auto run_hold = [&](const std::string& arguments) {
    return run_ridgeline("hold " + arguments + " --endpoints endpoints.json --token-file token");
  };
  const std::string id =
      run_hold("add 'Butte\x1b fire' 3 camera:4 --begin 2026-01-01T00:00Z --end 2026-01-02T00:00Z").substr(0, 16);
  EXPECT_THAT(run_hold("list"), AllOf(HasSubstr(id), HasSubstr("cameras 3,4  Butte"), testing::Not(HasSubstr("\x1b"))));
  EXPECT_THAT(run_hold("release " + id), HasSubstr("exit=0"));
  EXPECT_EQ(run_hold("list"), "no holds\nexit=0\n");
  EXPECT_THAT(run_hold("release 12"), HasSubstr("no hold with this id (HTTP 404)\nexit=2"));
}

TEST_F(HoldTest, RequestThatIsRepeatedAtAnotherGatewayAddsOneHold) {
  Json request = kHold;
  request["request_id"] = "5f1c";
  const Json id = add_hold(request)["id"];
  EXPECT_EQ(parse_body(send_request(http::verb::post, kHoldsPath, kOperatorToken, {}, request.dump(), 1))["id"], id);
  EXPECT_EQ(list_holds().size(), 1);
  release_hold(id);
  EXPECT_EQ(add_hold(request)["error"], "unknown_hold");
  request["name"] = "Another fire";
  EXPECT_NE(add_hold(request).at("id"), id);
}

}  // namespace
}  // namespace ridgeline
