#include <fmt/format.h>

#include "gateway/http/address_slots.h"
#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

using ServerTest = ServerFixture;

TEST_F(ServerTest, ReportsCamerasRelaysAndSites) {
  start_cluster();
  gateways[0]->call([&](MonotonicTime now) {
    CameraReceiver::Listener& listener = *gateways[0]->radio_listener;
    listener.handle_camera_status(now, {.camera = kCamera, .route = {{Role::kRelay, 7}}, .symbol_loss = 0.25});
    listener.handle_relay_telemetry(now, {{Role::kRelay, 7}, 0.5, 3, {{{Role::kGateway, 0}, 0.75, 1}}});
  });
  const Json cameras = parse_body(send_get("/api/v1/cameras"))["cameras"];
  ASSERT_EQ(cameras.size(), 2);
  EXPECT_EQ(cameras[0]["name"], kCameraName);
  EXPECT_EQ(cameras[0]["route"], Json::array({"relay:7"}));
  EXPECT_EQ(cameras[0]["symbol_loss"], 0.25);
  EXPECT_EQ(cameras[1]["name"], "camera:4");
  EXPECT_EQ(cameras[1]["last_picture"], nullptr);
  EXPECT_TRUE(wait_until([&] { return parse_body(send_get("/api/v1/cameras/4"))["stall_cause"] == "no_route"; }));
  EXPECT_EQ(parse_body(send_get("/api/v1/relays"))["relays"][0]["links"][0],
            (Json{{"neighbor", "gateway:0"}, {"reception_rate", 0.75}, {"traffic_share", 1}}));
  const Json sites = parse_body(send_get("/api/v1/sites"))["sites"];
  EXPECT_EQ(sites[0]["bearing_deg"], nullptr);
  EXPECT_EQ(sites[1]["bearing_deg"], 270);
  EXPECT_EQ(sites[1]["longitude_deg"], -120.25);
}

TEST_F(ServerTest, MetricsShowDarkCamerasAndLostArchiveNodes) {
  start_cluster(1, 3);
  const std::string metrics = send_get("/metrics").body();
  EXPECT_THAT(metrics, HasSubstr(R"(ridgeline_camera_info{camera="3",name="Ridge \"N\" \\ <b>\né"} 1)"));
  EXPECT_THAT(metrics, HasSubstr("# TYPE ridgeline_gateway_blocks_released_total counter"));
  EXPECT_THAT(metrics, HasSubstr(R"(ridgeline_archive_retention_shortened{node="archive:2"} 0)"));
  archives[0]->stop();
  for (const char* line : {R"(ridgeline_archive_up{node="archive:2"} 0)", R"(ridgeline_camera_live{camera="4"} 0)"}) {
    EXPECT_TRUE(wait_until([&] { return send_get("/metrics").body().find(line) != std::string::npos; })) << line;
  }
}

TEST_F(ServerTest, MetricsShowAClockStep) {
  start_cluster();
  gateways[0]->clock.utc_step = -1h;
  constexpr std::string_view kPrefix = "\nridgeline_clock_seconds ";
  const std::string metrics = send_get("/metrics").body();
  EXPECT_NEAR(std::stod(metrics.substr(metrics.find(kPrefix) + kPrefix.size())), std::time(nullptr) - 3600, 60);
}

TEST_F(ServerTest, BadRequestsGetErrorsThatNameTheCause) {
  start_cluster();
  const std::vector<std::tuple<std::string, unsigned, std::string>> cases{
      {"/api/v1/cameras/99/live.ts", 404, "no camera 99"},
      {"/api/v1/cameras/4294967299", 400, "must be a number"},
      {"/api/v1/cameras/%FF%0D%0A", 400, "must be a number"},
      {"/api/v1/cameras%2F3/pin", 404, "no such path"},
      {"/%zz", 400, "not a valid path"},
      {"/", 404, "no such path"},
      {"/api/v1/stream", 426, "WebSocket"},
      {kCameraPath + "/pin", 405, "PUT, DELETE"},
      {kCameraPath + "/timeline?begin=2026-01-01T00:00:00&end=2026-01-02T00:00Z", 400, "begin must be"},
      {kCameraPath + "/export.ts?begin=2026-01-02T00:00Z&end=2026-01-01T00:00Z", 400, "after begin"},
      {kCameraPath + "/snapshot.jpg?width=1e3", 400, "width must be an integer in [16, 8192], got 1e3"}};
  for (const auto& [target, expected_status, expected_message] : cases) {
    const HttpResponse response = send_get(target);
    EXPECT_EQ(response.result_int(), expected_status) << target;
    EXPECT_THAT(parse_body(response)["message"].get<std::string>(), HasSubstr(expected_message));
  }
}

TEST_F(ServerTest, StreamStartsWithTheGatewaysId) {
  start_cluster(2);
  RawConnection connection(gateways[1]->server->get_url());
  connection.write_text(fmt::format(
      "GET /api/v1/stream?token={} HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\n"
      "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
      kViewerToken));
  // The end of the response's header, and a frame of 10 bytes: the header's size, the version, the type and the ID.
  const std::string expected("\r\n\r\n\x82\x0a\6\0\0\0\1\x0e\1\0\0\0", 16);
  const auto has_identity = [&](const std::string& text) { return text.find(expected) != std::string::npos; };
  EXPECT_TRUE(has_identity(connection.read_until(has_identity)));
}

TEST_F(ServerTest, RefusesOversizedAndMalformedRequests) {
  start_cluster();
  EXPECT_EQ(send_request(http::verb::get, "/", "", {{"Padding", std::string(17'000, 'x')}}).result_int(), 431);
  EXPECT_EQ(send_request(http::verb::post, "/api/v1/session", "", {}, std::string(70'000, '[')).result_int(), 413);
  EXPECT_EQ(send_request(http::verb::post, "/api/v1/session", "", {}, std::string(60'000, '[')).result_int(), 400);
  RawConnection connection(get_url());
  connection.write_text("\x16\x03\x01 not HTTP\r\n\r\n");
  EXPECT_THAT(connection.read_to_end(), StartsWith("HTTP/1.1 400"));
}

TEST_F(ServerTest, AnswersPipelinedRequestsInOrder) {
  start_cluster();
  RawConnection connection(get_url());
  connection.write_text("GET /metrics HTTP/1.1\r\n\r\nGET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(connection.read_to_end(), testing::AllOf(StartsWith("HTTP/1.1 401"), testing::EndsWith("\r\n\r\nok\n")));
}

TEST(AddressSlotsTest, CountsAnIpv6NetworkAsOneAddress) {
  AddressSlots slots(1);
  std::vector<AddressSlots::Slot> held_slots;
  const auto try_acquire = [&](const char* address) {
    return held_slots.emplace_back(slots.try_acquire(asio::ip::make_address(address))) != nullptr;
  };
  EXPECT_TRUE(try_acquire("2001:db8::1"));
  EXPECT_FALSE(try_acquire("2001:db8::2"));
  EXPECT_TRUE(try_acquire("2001:db8:0:1::1"));
  EXPECT_TRUE(try_acquire("::ffff:192.0.2.1"));
  EXPECT_TRUE(try_acquire("::ffff:192.0.2.2"));
  EXPECT_FALSE(try_acquire("192.0.2.1"));
}

TEST_F(ServerTest, ClosesAConnectionWhoseRequestNeverEnds) {
  config.limits.io_timeout = 100ms;
  start_cluster();
  RawConnection connection(get_url());
  connection.write_text("GET /healthz HTTP/1.1\r\n");
  EXPECT_EQ(connection.read_to_end(), "");
}

TEST_F(ServerTest, TheConsoleMayConnectToAGatewayWithAnIpv6Address) {
  config.console_directory = get_path("console");
  std::filesystem::create_directories(config.console_directory);
  write_text_file(get_path("console/index.html"), "");
  config.directory.gateway_urls = {"https://north.test", "https://[2001:db8::2]:8443"};
  start_cluster();
  EXPECT_THAT(
      std::string(send_get("/", "")["Content-Security-Policy"]),
      testing::HasSubstr("connect-src 'self' https://north.test wss://north.test https://*:8443 wss://*:8443;"));
}

TEST_F(ServerTest, ServesOnlyTheConsoleDirectory) {
  config.console_directory = get_path("console");
  std::filesystem::create_directories(get_path("console/assets"));
  for (const char* name : {"console/index.html", "console/assets/a b.js", "console/.hidden", "outside"}) {
    write_text_file(get_path(name), name);
  }
  start_cluster();
  const HttpResponse index = send_get("/?camera=3", "");
  EXPECT_EQ(index.body(), "console/index.html");
  EXPECT_THAT(std::string(index["Content-Security-Policy"]), StartsWith("default-src 'self'"));
  EXPECT_EQ(send_request(http::verb::get, "/", "", {{"If-None-Match", index[http::field::etag]}}).result_int(), 304);
  EXPECT_EQ(send_get("/assets/a%20b.js", "")[http::field::content_type], "text/javascript; charset=utf-8");
  for (const std::string& target :
       std::vector<std::string>{"/../outside", "/%2E%2E/outside", "/assets%2F..%2F..%2Foutside", "/.hidden",
                                "/index.html%00.js", "/assets", "/" + get_path("outside")}) {
    EXPECT_EQ(send_get(target, "").result_int(), 404) << target;
  }
}

TEST(UtcTextTest, ParsesOffsetsAndFractions) {
  for (const char* text : {"2026-01-01T00:00Z", "2026-01-01t00:00:00.000000999z", "2026-01-01 02:30:00+02:30",
                           "2026-01-01T02:00 02:00", "2025-12-31T16:00:00-08:00"}) {
    EXPECT_EQ(parse_utc(text), kFootageStart) << text;
  }
  EXPECT_EQ(format_utc(*parse_utc("2024-02-29T23:59:59.05Z")), "2024-02-29T23:59:59.050000Z");
  for (const char* text : {"", "2026-01-01", "2026-01-01T00:00:00", "2026-02-29T00:00Z", "2026-01-01T24:00Z"}) {
    EXPECT_EQ(parse_utc(text), std::nullopt) << text;
  }
}

TEST(GatewayUrlTest, AcceptsOnlySafeOrigins) {
  EXPECT_EQ(parse_gateway_url("http://[::1]:81/").host, "::1");
  EXPECT_EQ(parse_gateway_url("wss://north.test").port, "443");
  for (const char* url : {"", "127.0.0.1:80", "ftp://localhost", "http://north.test", "https://a:b@north.test",
                          "https://north.test/api", "https://north.test?token=1", "https://north.test:99999"}) {
    EXPECT_THROW(parse_gateway_url(url), ConfigError) << url;
  }
}

}  // namespace
}  // namespace ridgeline
