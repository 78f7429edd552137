#include <fmt/format.h>

#include "gateway/http/credentials.h"
#include "http/server_fixture.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using testing::ThrowsMessage;

const std::string kSessionPath = "/api/v1/session";
const std::string kPassword = "correct horse";

class AccessTest : public ServerFixture {
 protected:
  void add_user() { config.directory.users = {{"Zoë", AccessRole::kOperator, hash_password(kPassword)}}; }
  HttpResponse log_in(const std::string& name, const std::string& password) {
    return send_request(http::verb::post, kSessionPath, "", {}, Json{{"name", name}, {"password", password}}.dump());
  }
  void reload_directory() {
    gateways[0]->call([&](MonotonicTime /*now*/) { gateways[0]->server->reload(config.directory); });
  }
  std::string request_upgrade(const std::string& header_lines) {
    RawConnection connection(get_url());
    connection.write_text(
        fmt::format("GET /api/v1/stream HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n{}\r\n",
                    parse_gateway_url(get_url()).authority, header_lines));
    return connection.read_until([](const std::string& text) { return text.find("\r\n") != std::string::npos; });
  }
};

TEST_F(AccessTest, EveryApiPathNeedsCredentials) {
  start_cluster();
  std::vector<std::string> paths{"/metrics", kSessionPath};
  for (const char* name : {"stream", "status", "sites", "relays", "cameras", "cameras/3", "cameras/99"}) {
    paths.push_back(fmt::format("/api/v1/{}", name));
  }
  for (const char* name : {"live.ts", "snapshot.jpg", "timeline", "export.ts", "export.mp4"}) {
    paths.push_back(fmt::format("{}/{}", kCameraPath, name));
  }
  for (const std::string& path : paths) {
    for (const std::string& token : {std::string(), std::string("wrong"), hash_api_token(kViewerToken)}) {
      EXPECT_EQ(send_get(path, token).result_int(), 401) << path;
    }
  }
  EXPECT_EQ(send_get("/healthz", "").result_int(), 200);
  EXPECT_EQ(send_get("/readyz", "").result_int(), 200);
  EXPECT_EQ(send_get(kCameraPath + "?token=" + kViewerToken, "").result_int(), 200);
}

TEST_F(AccessTest, OnlyAnOperatorPins) {
  start_cluster();
  EXPECT_EQ(send_request(http::verb::put, kCameraPath + "/pin", kViewerToken).result_int(), 403);
  EXPECT_EQ(parse_body(send_get(kCameraPath))["pinned"], false);
  EXPECT_EQ(parse_body(send_request(http::verb::put, kCameraPath + "/pin", kOperatorToken))["pinned"], true);
  EXPECT_EQ(send_request(http::verb::delete_, kCameraPath + "/pin", kViewerToken).result_int(), 403);
  EXPECT_EQ(parse_body(send_request(http::verb::delete_, kCameraPath + "/pin", kOperatorToken))["pinned"], false);
}

TEST_F(AccessTest, SessionWorksAsCookieAndOnAnotherGateway) {
  add_user();
  start_cluster(2);
  const HttpResponse login = log_in("Zoë", kPassword);
  const std::string set_cookie(login[http::field::set_cookie]);
  EXPECT_THAT(set_cookie, HasSubstr("HttpOnly; SameSite=Strict"));
  const std::string cookie = "theme=dark; " + set_cookie.substr(0, set_cookie.find(';'));
  const Json session = parse_body(send_request(http::verb::get, kSessionPath, "", {{"Cookie", cookie}}));
  EXPECT_EQ(session["name"], "Zoë");
  EXPECT_EQ(session["role"], "operator");
  EXPECT_EQ(send_request(http::verb::get, kCameraPath, session["token"], {}, "", 1).result_int(), 200);

  EXPECT_THAT(request_upgrade(fmt::format("Cookie: {}\r\nOrigin: {}\r\n", cookie, get_url())),
              StartsWith("HTTP/1.1 101"));
  EXPECT_THAT(request_upgrade(fmt::format("Cookie: {}\r\nOrigin: https://other.test\r\n", cookie)),
              StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(std::string(send_request(http::verb::delete_, kSessionPath, "")[http::field::set_cookie]),
              StartsWith("ridgeline_session=; Max-Age=0"));
}

TEST_F(AccessTest, SessionEndsOnAlterationExpiryAndPasswordChange) {
  add_user();
  start_cluster();
  const std::string token = parse_body(log_in("Zoë", kPassword))["token"];
  for (std::size_t index = 0; index < token.size(); ++index) {
    std::string altered = token;
    altered[index] = altered[index] == 'A' ? 'B' : 'A';
    EXPECT_EQ(send_get(kCameraPath, altered).result_int(), 401) << index;
  }
  gateways[0]->clock.utc_step = 25h;
  // The gateway's time follows a step only once that has lasted.
  EXPECT_TRUE(wait_until([&] { return send_get(kCameraPath, token).result_int() == 401; }));
  gateways[0]->clock.utc_step = 23h;
  EXPECT_TRUE(wait_until([&] { return send_get(kCameraPath, token).result_int() == 200; }));
  config.directory.users[0].password_hash = hash_password("another password");
  reload_directory();
  EXPECT_EQ(send_get(kCameraPath, token).result_int(), 401);
}

TEST_F(AccessTest, OnlyFailedLoginsAreLimited) {
  add_user();
  config.limits.max_failed_logins_per_minute = 2;
  start_cluster();
  for (int count = 0; count < 3; ++count) EXPECT_EQ(log_in("Zoë", kPassword).result_int(), 200);
  EXPECT_EQ(send_request(http::verb::post, kSessionPath, "", {}, R"({"name": 1})").result_int(), 400);
  EXPECT_EQ(log_in("Zoë", "wrong").result_int(), 401);
  EXPECT_EQ(log_in("nobody", kPassword).result_int(), 401);
  EXPECT_EQ(log_in("Zoë", kPassword).result_int(), 429);
}

TEST_F(AccessTest, RevocationEndsAnOpenStream) {
  start_cluster();
  RawConnection connection(get_url());
  connection.start_stream(kCameraPath + "/live.ts");
  config.directory.tokens.erase(config.directory.tokens.begin());
  reload_directory();
  EXPECT_EQ(connection.read_to_end(), "");
  EXPECT_EQ(send_get(kCameraPath, kOperatorToken).result_int(), 200);
}

TEST_F(AccessTest, OnlyListedGatewaysMayCallAcrossOrigins) {
  config.directory.gateway_urls = {"https://North.test:443/"};
  start_cluster();
  const HttpResponse preflight = send_request(http::verb::options, kCameraPath, "", {{"Origin", "https://north.test"}});
  EXPECT_EQ(preflight[http::field::access_control_allow_origin], "https://north.test");
  for (const char* origin : {"https://north.test:444", "http://north.test", "null"}) {
    EXPECT_EQ(send_request(http::verb::get, kCameraPath, kViewerToken, {{"Origin", origin}}).result_int(), 403);
  }
}

TEST_F(AccessTest, UnsafeConfigurationIsRefused) {
  const auto expect_refusal = [this](const char* message, const std::function<void(HttpConfig&)>& edit) {
    HttpConfig edited = config;
    edit(edited);
    AddressBook addresses;
    EXPECT_THAT([&] { const TestGateway gateway(0, {}, edited, addresses); },
                ThrowsMessage<ConfigError>(testing::AllOf(HasSubstr(message), Not(HasSubstr("hunter2")))));
  };
  expect_refusal("not a loopback", [](HttpConfig& edited) { edited.bind_address = "0.0.0.0"; });
  expect_refusal("set together", [](HttpConfig& edited) { edited.tls_certificate_file = "a.pem"; });
  expect_refusal("cannot use",
                 [](HttpConfig& edited) { edited.tls_certificate_file = edited.tls_private_key_file = "a"; });
  expect_refusal("hash of token wall", [](HttpConfig& edited) { edited.directory.tokens[0].token_hash = "hunter2"; });
  expect_refusal("password_hash", [](HttpConfig& edited) { edited.directory.users = {{"ann", {}, "hunter2"}}; });
  expect_refusal("https", [](HttpConfig& edited) { edited.directory.gateway_urls = {"http://north.test"}; });
}

}  // namespace
}  // namespace ridgeline
