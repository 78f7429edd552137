// The command line when a gateway refuses it or hangs.
#include <fmt/format.h>

#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "gateway/http/credentials.h"
#include "http/server_fixture.h"

namespace ridgeline {
namespace {

using Tcp = asio::ip::tcp;
using testing::HasSubstr;

class CommandFailoverTest : public ServerFixture {
 protected:
  // The mock, and then gateway 0.
  std::string get_gateway_options() {
    return fmt::format(" --endpoints endpoints.json --gateway http://127.0.0.1:{},{}",
                       mock_gateway.local_endpoint().port(), get_url());
  }
  std::jthread answer_one_request(int status, const std::string& body = "{}", Duration delay = {}) {
    return std::jthread([this, status, body, delay] {
      Tcp::socket socket = mock_gateway.accept();
      std::string request;
      asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
      std::this_thread::sleep_for(delay);
      boost::system::error_code ignored_error;
      asio::write(
          socket,
          asio::buffer(fmt::format("HTTP/1.1 {} Refused\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body)),
          ignored_error);
    });
  }
  [[nodiscard]] bool wait_for_overload(bool is_overloaded) {
    return wait_until([&] { return parse_body(send_get("/api/v1/status"))["overloaded"] == is_overloaded; });
  }

  asio::io_context io_context;
  // Hangs unless a test answers.
  Tcp::acceptor mock_gateway{io_context, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(CommandFailoverTest, OnlyBadInputHasExitStatus2) {
  start_cluster(1, 3);
  for (const auto& [status, expected] : {std::pair{429, "exit=0"}, {409, "exit=1"}, {400, "exit=2"}}) {
    const std::jthread server = answer_one_request(status);
    EXPECT_THAT(run_ridgeline("hold list" + get_gateway_options()), HasSubstr(expected)) << status;
  }
}

TEST_F(CommandFailoverTest, CommandsContinueAtTheNextGatewayIfTheFirstFailsBetweenTwoRequests) {
  start_cluster(1, 3);
  for (const std::string command : {"status", "watch 3 --duration-s 0.1"}) {
    mock_gateway = Tcp::acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
    const std::string options = get_gateway_options();
    const std::string cameras = send_get("/api/v1/cameras").body();
    auto output = std::async(std::launch::async, [&] { return run_ridgeline(command + options); });
    answer_one_request(200, cameras).join();
    mock_gateway.close();
    EXPECT_THAT(output.get(), HasSubstr("exit=0")) << command;
  }
}

TEST_F(CommandFailoverTest, WatchExitsOnceItsTokenIsRefused) {
  start_cluster();
  auto output = std::async([&] { return run_ridgeline("watch 3 --duration-s 60 --endpoints endpoints.json"); });
  ASSERT_TRUE(wait_for_viewer_count(1));
  config.directory.tokens.erase(config.directory.tokens.begin());
  gateways[0]->call([&](MonotonicTime /*now*/) { gateways[0]->server->reload(config.directory); });
  EXPECT_THAT(output.get(), HasSubstr("the gateway refused the token\nexit=2"));
}

TEST_F(CommandFailoverTest, WatchReportsGapsOfTheSubstreamOnlyAfterItsStart) {
  start_cluster();
  Block block = move_to_epoch(make_blocks(4), 2, 0s)[0];
  block.header.stream = StreamKind::kSubstream;
  auto output = std::async(
      [&] { return run_ridgeline("watch 3 --stream substream --json --duration-s 4 --endpoints endpoints.json"); });
  ASSERT_TRUE(wait_for_viewer_count(1));
  while (output.wait_for(200ms) != std::future_status::ready) {
    block.header.id.sequence += 2;
    gateways[0]->inject_live_block(block);
  }
  EXPECT_THAT(output.get(),
              testing::AllOf(HasSubstr(R"("event":"missing")"), testing::Not(HasSubstr(R"("first_block":"0")"))));
}

TEST_F(CommandFailoverTest, ReleaseSucceedsIfItsResponseIsLost) {
  for (ApiToken& token : config.directory.tokens) token.role = AccessRole::kOperator;
  start_cluster(1, 3);
  const std::string added =
      run_ridgeline("hold add fire 3 --begin 2026-01-01T00:00Z --end 2026-01-02T00:00Z --endpoints endpoints.json");
  ASSERT_THAT(added, HasSubstr("exit=0"));
  const std::string release = "hold release " + added.substr(0, 16);
  const std::string options = get_gateway_options();
  // Forwards requests to gateway 0, and drops the response to the release.
  const std::jthread proxy([&] {
    for (HttpRequest request; request.method() != http::verb::delete_;) {
      Tcp::socket socket = mock_gateway.accept();
      boost::beast::flat_buffer buffer;
      http::read(socket, buffer, request = {});
      const HttpResponse response = send_http_request(get_endpoints(), 0, request, kTestTimeout);
      if (request.method() != http::verb::delete_) {
        http::write(socket, response);
      } else {
        EXPECT_EQ(send_http_request(get_endpoints(), 0, request, kTestTimeout)["Ridgeline-Confirmed"], "true");
      }
    }
  });
  EXPECT_EQ(run_ridgeline(release + options), added);
  EXPECT_THAT(run_ridgeline(release + " --endpoints endpoints.json"), HasSubstr("exit=2"));
}

TEST_F(CommandFailoverTest, ReleaseWaitsForTheGatewaysOwnTimeout) {
  start_cluster();
  const std::string options =
      fmt::format(" --endpoints endpoints.json --gateway http://127.0.0.1:{}", mock_gateway.local_endpoint().port());
  auto output = std::async(std::launch::async, [&] { return run_ridgeline("hold release 01" + options); });
  answer_one_request(200, R"({"holds": []})").join();
  answer_one_request(503, R"({"message": "too few archive nodes"})", 5500ms).join();
  EXPECT_THAT(output.get(), HasSubstr("too few archive nodes"));
}

TEST_F(CommandFailoverTest, MoveLastsItsDurationIfTheFirstGatewayHangs) {
  for (ApiToken& token : config.directory.tokens) token.role = AccessRole::kOperator;
  start_cluster();
  gateways[0]->add_steerable_camera({.camera = kCamera});
  ASSERT_TRUE(wait_until([&] { return parse_body(send_get(kCameraPath))["steering"].is_object(); }));
  EXPECT_THAT(run_ridgeline("steer 3 aim --field-of-view 10 --endpoints endpoints.json"), HasSubstr("view 10.0"));
  // Zooming out takes 1.9 s, and one command moves for 1 s.
  EXPECT_THAT(run_ridgeline("steer 3 move --zoom -1 --duration-s 4" + get_gateway_options()), HasSubstr("view 60.0"));
}

TEST_F(CommandFailoverTest, ExportAddsNoLiveLoadAndWorksAtTheStreamLimit) {
  config.limits.uplink_rate = DataRate{100'000};
  start_cluster(1, 3);
  const std::vector<Block> blocks = make_blocks(10, "640x360", kH264 + " -qp 0 -vf noise=alls=20");
  archive_blocks(blocks);
  const std::string command =
      "export 3 clip.ts --force --endpoints endpoints.json --begin 2026-01-01T00:00Z --end 2026-01-01T00:01Z";
  EXPECT_THAT(run_ridgeline(command), HasSubstr("exit=0"));
  constexpr std::string_view kPrefix = "\nridgeline_http_stream_sent_bytes_total ";
  const std::string metrics = send_get("/metrics").body();
  // Heartbeats count, but are far smaller.
  EXPECT_LT(std::stod(metrics.substr(metrics.find(kPrefix) + kPrefix.size())), read_file("clip.ts").size() / 2);

  ASSERT_TRUE(wait_for_overload(false));
  RawConnection viewer(get_url());
  viewer.start_stream(kCameraPath + "/live.ts");
  const Block keyframe = move_to_epoch(make_blocks(4), 2, 1h)[0];
  const std::jthread camera([&](const std::stop_token& stop_token) {
    for (Block block = keyframe; !stop_token.stop_requested(); ++block.header.id.sequence) {
      gateways[0]->inject_live_block(block);
      viewer.read_until([](const std::string& text) { return !text.empty(); });
      std::this_thread::sleep_for(10ms);
    }
  });
  ASSERT_TRUE(wait_for_overload(true));
  EXPECT_THAT(run_ridgeline(command), HasSubstr("exit=0"));
}

}  // namespace
}  // namespace ridgeline
