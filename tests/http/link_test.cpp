#include "http/incident_fixture.h"

namespace ridgeline {
namespace {

class LinkTest : public IncidentFixture {
 protected:
  HttpResponse open_link(const Json& link, const std::string& suffix = "", std::size_t gateway_index = 0) {
    return send_request(http::verb::get, "/api/v1/shared/" + link.at("token").get<std::string>() + suffix, "", {}, "",
                        gateway_index);
  }
};

TEST_F(LinkTest, OpensOneIncidentAndNothingElse) {
  start_cluster(2);
  gateways[0]->inject_live_block(make_blocks(10).front());
  const Json incident = post_json("incidents", {{"name", "Butte"}, {"cameras", {3}}, {"note", "Gate code 4711"}});
  const Json link = post_json("links", {{"name", "Public"}, {"incident", incident["id"]}});
  ASSERT_TRUE(
      wait_until([&] { return open_link(link).result_int() == 200 && open_link(link, "", 1).result_int() == 200; }));
  const HttpResponse page = open_link(link, "", 1);
  EXPECT_EQ(page[http::field::cache_control], "public, max-age=5");
  EXPECT_EQ(parse_body(page)["incident"]["name"], "Butte");
  EXPECT_THAT(page.body(), testing::Not(testing::ContainsRegex("4711|desk|Public")));
  EXPECT_THAT(open_link(post_json("links", {{"name", "Crew"}, {"incident", incident["id"]}, {"notes", true}})).body(),
              testing::HasSubstr("4711"));
  const HttpResponse picture = open_link(link, "/picture.jpg");
  EXPECT_EQ(picture[http::field::content_type], "image/jpeg");
  EXPECT_EQ(picture[http::field::cache_control], "public, max-age=10");

  EXPECT_EQ(parse_body(open_link(link, "/picture.jpg?camera=4"))["error"], "unknown_camera");
  EXPECT_EQ(parse_body(open_link(link, "/picture.jpg?at=2026-01-01T00:00:00Z"))["error"], "bad_request");
  EXPECT_EQ(send_get("/api/v1/cameras", link["token"]).result_int(), 401);
  EXPECT_EQ(send_get("/api/v1/links").result_int(), 403);
  std::string altered = link["token"];
  altered.back() = altered.back() == '0' ? '1' : '0';
  for (const Json& token : {link["id"], Json(altered)})
    EXPECT_EQ(parse_body(open_link({{"token", token}}))["error"], "unknown_link");

  post_json("incidents/" + incident["id"].get<std::string>() + "/changes", {{"state", "closed"}});
  EXPECT_EQ(parse_body(open_link(link))["incident"]["state"], "closed");
  EXPECT_EQ(parse_body(open_link(link, "/picture.jpg?camera=3"))["error"], "unknown_camera");
}

TEST_F(LinkTest, EndsAtItsExpiryAndAtAGatewayThatMissedTheRevocation) {
  start_cluster(2, 3);
  const Json short_link = post_json("links", {{"name", "Brief"}, {"camera", 3}, {"duration_h", 0.001}});
  const Json request{{"name", "Crew"}, {"camera", 3}, {"request_id", "1"}};
  const Json link = post_json("links", request);
  stop_first_gateway();
  ASSERT_TRUE(wait_until([&] { return open_link(link, "", 1).result_int() == 200; }));
  call_api(http::verb::delete_, "links/" + link["id"].get<std::string>(), nullptr, 1);
  start_first_gateway();
  EXPECT_NE(open_link(link).result_int(), 200);
  post_json("links", request);
  const HttpResponse refusal = open_link(link);
  EXPECT_EQ(parse_body(refusal)["error"], "unknown_link");
  EXPECT_EQ(refusal[http::field::cache_control], "no-store");
  EXPECT_TRUE(wait_until([&] { return open_link(short_link).result_int() == 404; }));
  EXPECT_EQ(get_json("links")["links"], Json::array());
}

TEST_F(LinkTest, GatewayThatStartsAloneOpensNoLink) {
  start_cluster(2);
  const Json link = post_json("links", {{"name", "Crew"}, {"camera", 3}});
  stop_first_gateway();
  call_api(http::verb::delete_, "links/" + link["id"].get<std::string>(), nullptr, 1);
  gateways[1].reset();
  start_first_gateway();
  EXPECT_EQ(parse_body(open_link(link))["error"], "not_ready");
}

TEST_F(LinkTest, FrameOfTheTimeLapseIsDecodedOnce) {
  start_cluster(1, 3);
  const Json link = post_json("links", {{"name", "Public"}, {"camera", 3}});
  const std::string frame = parse_body(open_link(link))["frames"].back();
  archive_blocks(move_to_epoch(make_blocks(10), 1, parse_utc(frame).value() - kFootageStart));
  const HttpResponse first = open_link(link, "/picture.jpg?at=" + frame);
  EXPECT_EQ(first["Ridgeline-Capture-Time"], frame);
  archives.clear();
  EXPECT_EQ(open_link(link, "/picture.jpg?at=" + frame).body(), first.body());
}

}  // namespace
}  // namespace ridgeline
