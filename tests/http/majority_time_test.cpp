#include "gateway/http/credentials.h"
#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"

namespace ridgeline {
namespace {

using MajorityTimeTest = ServerFixture;

TEST_F(MajorityTimeTest, OutvotedClockAffectsNeitherTheStatusNorSessions) {
  config.directory.users = {{"ana", AccessRole::kViewer, hash_password("password")}};
  start_cluster(2, 3);
  const auto find_utc = [&](MonotonicTime now) { return gateways[1]->gateway.find_confirmed_utc(now); };
  ASSERT_TRUE(wait_until([&] { return gateways[1]->call(find_utc).has_value(); }));
  const auto get_status = [&](const std::string& token, std::size_t gateway_index) {
    return send_request(http::verb::get, "/api/v1/status", token, {}, "", gateway_index);
  };
  const std::string login = R"({"name": "ana", "password": "password"})";

  for (const Duration step : {48h, -48h}) {
    gateways[1]->clock.utc_step = step;
    const UtcTime time = parse_utc(parse_body(get_status(kViewerToken, 1))["time"]).value();
    EXPECT_LT(std::chrono::abs(time - gateways[0]->clock.get_utc(gateways[0]->clock.get_now())), 1h);
    for (const std::size_t issuer : {0, 1}) {
      const std::string token =
          parse_body(send_request(http::verb::post, "/api/v1/session", "", {}, login, issuer))["token"];
      EXPECT_EQ(get_status(token, 1 - issuer).result_int(), 200);
      EXPECT_EQ(send_request(http::verb::delete_, "/api/v1/session", token, {}, "", 1).result_int(), 200);
      EXPECT_TRUE(wait_until([&] { return get_status(token, 0).result_int() == 401; }));
    }
  }
}

}  // namespace
}  // namespace ridgeline
