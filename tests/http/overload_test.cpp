#include <fmt/format.h>

#include <list>

#include "gateway/http/credentials.h"
#include "gateway/http/shared_response.h"
#include "gateway/http/stream_admission.h"
#include "http/server_fixture.h"
#include "http/test_viewer.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

const std::string kLivePath = kCameraPath + "/live.ts";

// Streams that each take a fixed share of a thread.
class AdmissionModel {
 public:
  // Returns how many were admitted.
  int add_streams(int count, bool is_preferred = false) {
    for (int index = 0; index < count; ++index) {
      auto ticket = admission.try_admit(is_preferred, [this, id = tickets.size()] { closed_ids.push_back(id); });
      if (!ticket) return index;
      tickets.push_back(std::move(ticket));
    }
    return count;
  }
  void run_samples(int count, int newcomers_per_sample = 0) {
    for (int index = 0; index < count; ++index) {
      admission.record_load({.thread_utilization = std::min(get_load(), 1.0)});
      add_streams(newcomers_per_sample);
    }
  }
  [[nodiscard]] double get_load() const { return fixed_load + stream_load * admission.count_streams(); }

  double fixed_load = 0.1;
  double stream_load = 0.001;
  StreamAdmission admission{10};
  std::vector<StreamAdmission::Ticket> tickets;
  std::vector<std::size_t> closed_ids;
};

TEST(StreamAdmissionTest, FillsTheCapacityWithoutExceedingIt) {
  for (const double stream_load : {0.0002, 0.001, 0.01}) {
    AdmissionModel model;
    model.stream_load = stream_load;
    model.run_samples(50, 2000);
    EXPECT_NEAR(model.get_load(), 0.8, 0.03);
    EXPECT_THAT(model.closed_ids, testing::IsEmpty());
  }
}

// A new subscription gets its early frames from the next block on.
TEST(StreamAdmissionTest, AdmitsNoMoreThanFitIfTheirLoadStartsABlockLater) {
  for (const double fixed_load : {0.01, 0.3}) {
    for (const double stream_load : {0.0002, 0.001, 0.003}) {
      AdmissionModel model;
      std::deque<double> loads(6, fixed_load);
      for (int index = 0; index < 100; ++index, loads.pop_front()) {
        model.admission.record_load({.thread_utilization = std::min(loads.front(), 1.0)});
        model.add_streams(3000);
        loads.push_back(fixed_load + stream_load * model.admission.count_streams());
      }
      EXPECT_EQ(model.closed_ids.size(), 0) << fixed_load << ", " << stream_load;
      EXPECT_NEAR(loads.back(), 0.8, 0.03) << fixed_load << ", " << stream_load;
    }
  }
}

TEST(StreamAdmissionTest, AdmitsAFailoverWithinASecond) {
  AdmissionModel model;
  model.stream_load = 0.0002;
  while (model.tickets.size() < 1200) model.run_samples(1, 100);
  model.run_samples(20);
  model.run_samples(10, 1200);
  EXPECT_GE(model.tickets.size(), 2400);
}

TEST(StreamAdmissionTest, ClosesTheNewestWhenStreamsBecomeCostlier) {
  AdmissionModel model;
  model.run_samples(50, 2000);
  const std::size_t first_preferred_id = model.tickets.size();
  EXPECT_EQ(model.add_streams(1), 0);
  EXPECT_EQ(model.add_streams(60, /*is_preferred=*/true), 60);
  model.stream_load *= 2;
  model.run_samples(50);
  EXPECT_LT(model.get_load(), 0.95);
  EXPECT_GT(model.get_load(), 0.7);
  EXPECT_EQ(model.closed_ids.front(), first_preferred_id - 1);
  EXPECT_TRUE(std::ranges::is_sorted(model.closed_ids, std::greater()));
}

TEST(StreamAdmissionTest, KeepsTheGuaranteedStreamsAndSurvivesAPause) {
  AdmissionModel model;
  model.run_samples(5, 20);
  model.admission.record_load({.thread_delay = 5s});
  model.run_samples(1);
  EXPECT_THAT(model.closed_ids, testing::IsEmpty());
  model.fixed_load = 1;
  model.run_samples(200, 20);
  EXPECT_EQ(model.admission.count_streams(), 10);
}

TEST(StreamAdmissionTest, ThreadsThatWaitForACpuAdmitNoMoreButCloseNothing) {
  AdmissionModel model;
  model.run_samples(5, 20);
  for (int count = 0; count < 10; ++count)
    model.admission.record_load({.thread_utilization = 0.5, .thread_busy_share = 1});
  EXPECT_EQ(model.add_streams(1), 0);
  EXPECT_THAT(model.closed_ids, testing::IsEmpty());
}

TEST(StreamAdmissionTest, LateVideoStopsAdmissionAndThenClosesStreams) {
  AdmissionModel model;
  model.run_samples(5, 20);
  for (int count = 0; count < 10; ++count) model.admission.record_load({.late_share = 0.2});
  EXPECT_EQ(model.add_streams(1), 0);
  EXPECT_THAT(model.closed_ids, testing::IsEmpty());
  for (int count = 0; count < 3; ++count) model.admission.record_load({.late_share = 0.9});
  EXPECT_NEAR(model.closed_ids.size(), 0.16 * model.tickets.size(), 1);
}

TEST(StreamAdmissionTest, FullUplinkNeitherRefusesNorClosesTheFirstStreamsOfUsers) {
  AdmissionModel model;
  const auto fill_uplink = [&] {
    for (int count = 0; count < 100; ++count) model.admission.record_load({.network_utilization = 2});
  };
  fill_uplink();
  EXPECT_EQ(model.add_streams(200, /*is_preferred=*/true), 128);
  fill_uplink();
  EXPECT_THAT(model.closed_ids, testing::IsEmpty());
}

class OverloadTest : public ServerFixture {
 protected:
  void expect_probes_to_answer() {
    for (const char* path : {"/healthz", "/readyz", "/metrics"}) {
      EXPECT_EQ(send_get(path).result_int(), 200) << path;
      RawConnection connection(get_url());
      connection.write_text(fmt::format("HEAD {}?token={} HTTP/1.0\r\n\r\n", path, kViewerToken));
      EXPECT_THAT(connection.read_to_end(), testing::AllOf(HasSubstr("200 OK"), testing::EndsWith("\r\n\r\n"))) << path;
    }
  }
  static std::string read_header(RawConnection& connection) {
    return connection.read_until([](const std::string& text) { return text.find("\r\n\r\n") != std::string::npos; });
  }
  std::string request_header(const std::string& target, const std::string& token = kViewerToken) {
    RawConnection connection(get_url());
    connection.write_text(fmt::format("GET {} HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", target, token));
    return read_header(connection);
  }
};

struct BlockCounter final : ViewerClient::Listener {
  void handle_live_block(MonotonicTime /*now*/, const Block& /*block*/, Duration /*age*/) override { ++block_count; }
  void handle_missing(MonotonicTime /*now*/, CameraId /*camera*/, BlockId /*first*/, BlockId /*last*/,
                      GapCause /*cause*/) override {
    if (block_count > 0) ++gap_count;
  }

  std::atomic<int> block_count = 0;
  std::atomic<int> gap_count = 0;
};

TEST_F(OverloadTest, FullUplinkRefusesNewcomersAndKeepsTheFirstViewerAndDispatchers) {
  config.directory.users = {{"ann", AccessRole::kViewer, hash_password("password")}};
  config.limits.uplink_rate = DataRate{100'000};
  start_cluster();
  BlockCounter first_counter;
  TestViewer first_viewer(get_endpoints(), first_counter);
  first_viewer.subscribe(kCamera);
  ASSERT_TRUE(wait_for_viewer_count(1));
  RawConnection second_viewer(get_url());
  second_viewer.start_stream(kLivePath);
  BlockCounter standby_counter;
  TestViewer standby(get_endpoints(), standby_counter);
  ASSERT_TRUE(wait_until([&] { return standby.get_active_gateway().has_value(); }));

  const std::jthread camera([this, first_block = make_blocks(4).front()](const std::stop_token& stop_token) {
    for (Block block = first_block; !stop_token.stop_requested(); ++block.header.id.sequence) {
      gateways[0]->inject_live_block(block);
      std::this_thread::sleep_for(10ms);
    }
  });
  second_viewer.read_to_end();
  EXPECT_TRUE(wait_until([&] { return parse_body(send_get("/api/v1/status"))["overloaded"] == true; }));
  for (const std::string& path : {kLivePath, std::string(kStreamPath)}) {
    EXPECT_THAT(request_header(path), testing::AllOf(HasSubstr("503 "), testing::ContainsRegex("Retry-After: [2-8]\r")))
        << path;
  }
  standby.subscribe(kCamera);
  EXPECT_TRUE(wait_until([&] { return !standby.get_active_gateway(); }));
  EXPECT_EQ(standby_counter.block_count, 0);
  expect_probes_to_answer();
  EXPECT_GT(first_counter.block_count, 0);
  EXPECT_EQ(first_counter.gap_count, 0);

  const HttpResponse login =
      send_request(http::verb::post, "/api/v1/session", "", {}, R"({"name":"ann","password":"password"})");
  EXPECT_THAT(request_header(kLivePath, parse_body(login)["token"]), HasSubstr("200 OK"));
}

TEST_F(OverloadTest, ViewersThatAllGetLateVideoLoseTheNewest) {
  config.limits.guaranteed_stream_count = 1;
  start_cluster();
  std::array<BlockCounter, 2> counters;
  std::array<std::atomic<int>, 2> error_counts{};
  std::list<TestViewer> viewers;
  for (std::size_t index = 0; index < counters.size(); ++index) {
    WebSocketOptions options{.get_read_rate_limit = [] { return DataRate{8'000'000}; }};
    options.on_error = [&count = error_counts.at(index)](GatewayId, const std::string&, bool) { ++count; };
    viewers.emplace_back(get_endpoints(), counters.at(index), options).subscribe(kCamera);
    ASSERT_TRUE(wait_for_viewer_count(static_cast<int>(index) + 1));
  }
  const int earlier_error_count = error_counts[1];
  // 16 Mbit/s.
  const std::jthread camera([this](const std::stop_token& stop_token) {
    Block block{{.camera = kCamera, .id = {1, 0}, .duration = 10ms, .frame_count = 1, .is_keyframe = true},
                SharedBytes(Bytes(20'000))};
    for (; !stop_token.stop_requested(); ++block.header.id.sequence) {
      gateways[0]->inject_live_block(block);
      std::this_thread::sleep_for(10ms);
    }
  });
  EXPECT_TRUE(wait_until([&] { return error_counts[1] > earlier_error_count; }));
  EXPECT_EQ(error_counts[0], 0);
}

TEST_F(OverloadTest, ConnectionLimitRefusesOnlyStreamsAndExports) {
  config.limits.max_connection_count = 1;
  start_cluster();
  {
    RawConnection connection(get_url());
    connection.start_stream(kLivePath);
    std::list<RawConnection> idle_connections;
    while (idle_connections.size() < 200) idle_connections.emplace_back(get_url());
    expect_probes_to_answer();
    EXPECT_EQ(send_get("/api/v1/cameras").result_int(), 200);
    EXPECT_THAT(request_header(kLivePath), testing::AllOf(HasSubstr("503 "), HasSubstr("Retry-After")));
  }
  EXPECT_TRUE(wait_until([&] { return request_header(kLivePath).starts_with("HTTP/1.1 200"); }));
}

TEST_F(OverloadTest, LimitsTheConnectionsOfOneAddress) {
  config.limits.max_connections_per_address = 1;
  start_cluster();
  {
    RawConnection connection(get_url());
    connection.start_stream(kLivePath);
    EXPECT_EQ(parse_body(send_get("/api/v1/gateways"))["error"], "too_many_connections");
    expect_probes_to_answer();
    EXPECT_THAT(run_command("curl -s --noproxy '*' --interface 127.0.0.2 " + get_url() + "/api/v1/gateways"),
                HasSubstr("gateways"));
  }
  EXPECT_TRUE(wait_until([&] { return send_get("/api/v1/gateways").result_int() == 200; }));
}

TEST_F(OverloadTest, SlowExportsLeaveRoomForEveryDispatcher) {
  start_cluster(1, 3);
  // 8 MB, which the socket buffers do not hold.
  std::vector<Block> blocks(24, make_blocks(4, "640x360", kH264 + " -qp 0 -vf noise=alls=20")[0]);
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    blocks[index] = move_to_epoch({blocks[index]}, index + 1, index * 1s).front();
  }
  archive_blocks(blocks);
  std::list<RawConnection> connections;
  for (int index = 0; index < 68; ++index) {
    RawConnection& connection = connections.emplace_back(get_url(), /*receive_buffer_bytes=*/4096);
    connection.write_text(fmt::format("GET {}&token={} HTTP/1.1\r\n\r\n",
                                      make_range_target("export.ts", 0s, index < 8 ? 1h : 1s), kViewerToken));
  }
  for (RawConnection& connection : connections) EXPECT_THAT(read_header(connection), HasSubstr("200 OK"));
}

TEST_F(OverloadTest, RefusesExportsBeyondTheLimit) {
  config.limits.max_export_count = 0;
  start_cluster();
  EXPECT_EQ(parse_body(send_get(make_range_target("export.zip", 0s, 1s)))["error"], "busy");
}

TEST_F(OverloadTest, ExportsOfATokenDoNotLockOutUsers) {
  config.directory.users = {{"ann", AccessRole::kViewer, hash_password("password")}};
  config.limits.max_export_count = 1;
  start_cluster(1, 3);
  const HttpResponse login =
      send_request(http::verb::post, "/api/v1/session", "", {}, R"({"name":"ann","password":"password"})");
  // An export now keeps its slot while it retries.
  for (const auto& archive : archives) archive->stop();
  const std::string target = make_range_target("export.mp4", 0s, 1s);
  std::list<RawConnection> connections;
  ASSERT_TRUE(wait_until([&] {
    connections.emplace_back(get_url()).write_text(
        fmt::format("GET {}&token={} HTTP/1.0\r\n\r\n", target, kViewerToken));
    return send_get("/metrics").body().find(R"({kind="exports"} 1)") != std::string::npos;
  }));
  EXPECT_EQ(parse_body(send_get(target, parse_body(login)["token"]))["error"], "unavailable");
}

TEST_F(OverloadTest, SnapshotsThatWaitForAPictureOccupyNoDecoder) {
  config.limits.max_snapshot_count = 1;
  start_cluster();
  gateways[0]->inject_live_block(make_blocks(4).front());
  std::list<RawConnection> connections;
  while (connections.size() < 64) {
    connections.emplace_back(get_url()).write_text(
        fmt::format("GET /api/v1/cameras/{}/snapshot.jpg?token={} HTTP/1.0\r\n\r\n", kDarkCamera, kViewerToken));
  }
  EXPECT_EQ(send_get(kCameraPath + "/snapshot.jpg").result_int(), 200);
  for (RawConnection& connection : connections) EXPECT_THAT(connection.read_to_end(), HasSubstr("no_picture"));
}

TEST(SharedResponseTest, WaitingRequestsShareOneBodyThatIsNotOlderThanThey) {
  asio::io_context io_context;
  SharedResponse response;
  int production_count = 0;
  const SharedResponse::Producer produce = [&]() -> Task<std::string> { co_return std::to_string(++production_count); };
  std::vector<std::string> bodies;
  const auto poll_twice = [&]() -> Task<> {
    for (int count = 0; count < 2; ++count) {
      const int earlier_count = production_count;
      const SharedResponse::Body body = co_await response.get_body(produce);
      EXPECT_GT(std::stoi(*body), earlier_count);
      bodies.push_back(*body);
    }
  };
  for (int count = 0; count < 60; ++count) asio::co_spawn(io_context, poll_twice(), asio::detached);
  io_context.run();
  EXPECT_EQ(bodies.size(), 120);
  EXPECT_LE(production_count, 6);
}

}  // namespace
}  // namespace ridgeline
