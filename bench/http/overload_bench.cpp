// Overloads one gateway on loopback, without the radio side, in each of the ways of docs/api.md#overload.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "client/websocket/http_client.h"
#include "gateway/http/credentials.h"
#include "http/test_viewer.h"
#include "media/ffmpeg/open_source.h"
#include "media/frame_record.h"
#include "runtime/program.h"
#include "support/temporary_directory.h"
#include "viewer_crowd.h"

namespace ridgeline {
namespace {

using Clock = std::chrono::steady_clock;
using Tcp = asio::ip::tcp;

const std::string kToken = generate_api_token();

double measure_seconds(const std::function<void()>& action) {
  const Clock::time_point start_time = Clock::now();
  action();
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

// Calls `action` with each index below `count`, on a thread of its own.
void run_in_parallel(int count, const std::function<void(int)>& action) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int index = 0; index < count; ++index) threads.emplace_back(action, index);
}

class Cluster {
 public:
  explicit Cluster(Workload workload, std::uint32_t archive_count = 0) {
    AddressBook addresses;
    for (std::uint32_t index = archive_count; index-- > 0;) {
      archives_.emplace_back(index, directory_.get_path() / std::to_string(index), addresses);
    }
    GatewayConfig config{.archive_count = archive_count};
    for (CameraId camera = 0; camera < workload.camera_count; ++camera) config.camera_keys[camera] = {};
    workload.http.data_directory = directory_.get_path() / "gateway";
    workload.http.directory.tokens = {{.name = "bench", .token_hash = hash_api_token(kToken)}};
    gateway.emplace(0, config, workload.http, addresses);
    gateway->call([](MonotonicTime /*now*/) { pthread_setname_np(pthread_self(), "protocol"); });
    endpoints = {{gateway->server->get_url()}, kToken};
    std::this_thread::sleep_for(1500ms);
  }

  [[nodiscard]] bool is_answered(const std::string& target) const {
    return send_http_request(endpoints, 0, {http::verb::get, target, 11}, 60s).result() == http::status::ok;
  }

  // An empty `target` sends nothing.
  Tcp::socket open_connection(const std::string& target = "", std::string_view method = "GET") {
    Tcp::socket socket(io_context_, Tcp::v4());
    socket.set_option(asio::socket_base::receive_buffer_size(65536));
    socket.connect(*Tcp::resolver(io_context_).resolve("127.0.0.1", parse_gateway_url(endpoints.gateway_urls[0]).port));
    if (target.empty()) return socket;
    asio::write(socket, asio::buffer(
                            fmt::format("{} {} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", method, target, kToken)));
    return socket;
  }

  Endpoints endpoints;

 private:
  TemporaryDirectory directory_;
  asio::io_context io_context_;
  std::deque<TestArchive> archives_;

 public:
  std::optional<TestGateway> gateway;
};

bool read_success(Tcp::socket& socket) {
  std::string text(16, ' ');
  socket.read_some(asio::buffer(text));
  return text.starts_with("HTTP/1.1 200");
}

// One dispatcher and `first_count` others watch when `second_count` more subscribe. Standbys have connected earlier.
void measure_crowd(const Workload& workload, int first_count, int second_count, bool are_standbys) {
  const auto join_time = first_count > 0 ? 11s : 1s;
  constexpr auto kMeasuredDuration = 4s;
  Cluster cluster(workload);
  DeliveryCounter counter;
  TestViewer dispatcher(cluster.endpoints, counter);
  for (CameraId camera = 0; camera < workload.tile_count; ++camera) dispatcher.subscribe(camera);
  std::this_thread::sleep_for(500ms);
  ViewerCrowd crowd(workload, cluster.endpoints);
  std::future<std::uint32_t> injection =
      std::async(std::launch::async, [&] { return inject_blocks(workload, *cluster.gateway); });

  const Clock::time_point start_time = Clock::now();
  crowd.add_viewers(first_count, start_time);
  if (!are_standbys) std::this_thread::sleep_until(start_time + join_time);
  crowd.add_viewers(second_count, start_time + join_time);
  std::this_thread::sleep_until(start_time + workload.duration_s * 1s - kMeasuredDuration);
  const auto read_totals = [&] {
    return std::array{static_cast<double>(crowd.get_received_bytes()) / 1e6, read_cpu_seconds("video"),
                      read_cpu_seconds("protocol")};
  };
  const std::array before = read_totals();
  const double elapsed_s = measure_seconds([&] { injection.wait(); });
  const std::array after = read_totals();
  const std::string summary = crowd.summarize_viewers(first_count);
  std::this_thread::sleep_for(1s);
  dispatcher.stop();
  fmt::print(
      "{} viewers, then {} more: {}\n  the first viewer got {} of {} blocks, the slowest in {:.0f} ms; "
      "{:.0f} MB/s on {:.2f} video and {:.2f} protocol cores\n",
      first_count, second_count, summary, counter.delays.size(), injection.get() * workload.tile_count,
      to_milliseconds(std::ranges::max(counter.delays)), (after[0] - before[0]) / elapsed_s,
      (after[1] - before[1]) / elapsed_s, (after[2] - before[2]) / elapsed_s);
}

void measure_probes(Workload workload) {
  workload.http.limits.max_connection_count = 2048;
  Cluster cluster(workload);
  std::list<Tcp::socket> connections;
  while (connections.size() < 2200) connections.push_back(cluster.open_connection());
  int answered_count = 0;
  const double elapsed_s = measure_seconds([&] {
    for (const char* target : {"/healthz", "/readyz", "/metrics"}) {
      for (const char* method : {"GET", "HEAD"}) {
        Tcp::socket socket = cluster.open_connection(target, method);
        answered_count += read_success(socket) ? 1 : 0;
      }
    }
  });
  fmt::print("2200 connections, with a limit of 2048: {} of 6 probes got 200, in {:.3f} s\n", answered_count,
             elapsed_s);
}

void measure_exports(Workload workload) {
  workload.duration_s = 300;
  Cluster cluster(workload, 3);
  fill_archive(workload, *cluster.gateway);
  const std::string target = "/api/v1/cameras/0/export.mp4?begin=1970-01-01T00:00Z&end=1970-01-01T00:0";
  const std::jthread slow_reader([&](const std::stop_token& stop_token) {
    std::list<Tcp::socket> sockets;
    while (sockets.size() < 8) sockets.push_back(cluster.open_connection(target + "5Z"));
    for (Bytes buffer(25'000); !stop_token.stop_requested(); std::this_thread::sleep_for(100ms)) {
      for (Tcp::socket& socket : sockets) socket.read_some(asio::buffer(buffer));
    }
  });
  std::this_thread::sleep_for(2s);
  std::atomic<int> served_count = 0;
  const double elapsed_s = measure_seconds(
      [&] { run_in_parallel(60, [&](int /*index*/) { served_count += cluster.is_answered(target + "1Z") ? 1 : 0; }); });
  fmt::print("8 exports at 2 Mbit/s: {} of 60 others, of a minute each, were served in {:.1f} s\n", served_count.load(),
             elapsed_s);
}

void measure_snapshots(Workload workload) {
  constexpr int kLiveCount = 400;
  constexpr int kDarkCount = 32;
  // A browser's limit for one host.
  constexpr int kConnectionCount = 6;
  workload.camera_count = kLiveCount + kDarkCount;
  Cluster cluster(workload, 3);
  Bytes media;
  append_frame_record(
      open_video_source({.location = workload.export_video_file})->read_frame(MonotonicTime{1s}).value().frame, media);
  Block block{{.id = {1, 0}, .duration = 1s, .frame_count = 1, .is_keyframe = true}, SharedBytes(std::move(media))};
  for (; block.header.camera < kLiveCount; ++block.header.camera) cluster.gateway->inject_live_block(block);

  const auto make_target = [](int camera) { return fmt::format("/api/v1/cameras/{}/snapshot.jpg", camera); };
  std::list<Tcp::socket> dark_requests;
  for (int index = 0; index < kDarkCount; ++index)
    dark_requests.push_back(cluster.open_connection(make_target(kLiveCount + index)));
  std::atomic<int> next_camera = 0;
  std::atomic<int> served_count = 0;
  const auto sweep_cameras = [&](int /*index*/) {
    for (int camera = next_camera++; camera < kLiveCount; camera = next_camera++) {
      served_count += cluster.is_answered(make_target(camera)) ? 1 : 0;
    }
  };
  const double elapsed_s = measure_seconds([&] { run_in_parallel(kConnectionCount, sweep_cameras); });
  fmt::print("{} snapshots of dark cameras: {} of {} others were served in {:.1f} s, on {} connections\n", kDarkCount,
             served_count.load(), kLiveCount, elapsed_s, kConnectionCount);
}

void measure_polling(Workload workload) {
  constexpr int kConsoleCount = 60;
  constexpr int kPollCount = 5;
  workload.camera_count = 2000;
  Cluster cluster(workload);
  for (CameraStatus status{.route = std::vector(12, NodeId{Role::kRelay, 1234}), .symbol_loss = 1 / 3.0};
       status.camera < workload.camera_count; ++status.camera) {
    cluster.gateway->call(
        [&](MonotonicTime now) { cluster.gateway->radio_listener->handle_camera_status(now, status); });
  }
  const auto read_totals = [] {
    return std::array{read_cpu_seconds("http") + read_cpu_seconds("worker"), read_cpu_seconds("protocol"),
                      read_cpu_seconds("video")};
  };
  const std::array before = read_totals();
  const Clock::time_point start_time = Clock::now();
  const auto poll_cameras = [&](int index) {
    for (int count = 0; count < kPollCount; ++count) {
      std::this_thread::sleep_until(start_time + count * 1s + index * 1000ms / kConsoleCount);
      RIDGELINE_CHECK(cluster.is_answered("/api/v1/cameras"));
    }
  };
  const double elapsed_s = measure_seconds([&] { run_in_parallel(kConsoleCount, poll_cameras); });
  const std::array after = read_totals();
  fmt::print("60 consoles poll 2000 cameras each second: {:.3f} request, {:.3f} protocol and {:.3f} video cores\n",
             (after[0] - before[0]) / elapsed_s, (after[1] - before[1]) / elapsed_s,
             (after[2] - before[2]) / elapsed_s);
}

int run_benchmarks(int argument_count, char** arguments) {
  const std::map<std::string, std::function<void(const Workload&)>> cases{
      {"crowd", [](const Workload& workload) { measure_crowd(workload, 0, workload.viewer_count, false); }},
      {"second-crowd", [](const Workload& workload) { measure_crowd(workload, 1200, 700, false); }},
      {"failover", [](const Workload& workload) { measure_crowd(workload, 1200, 1200, true); }},
      {"probes", measure_probes},
      {"exports", measure_exports},
      {"snapshots", measure_snapshots},
      {"polling", measure_polling}};
  Workload workload{.camera_count = 20, .viewer_count = 2000, .duration_s = 22};
  std::vector<std::string> names;
  CLI::App app("A gateway in overload");
  app.add_option("CASE", names, "All by default")->check(CLI::IsMember(cases));
  app.add_option("--viewers", workload.viewer_count, "In the crowd")->check(CLI::Range(1, 10'000));
  app.add_option("--tiles", workload.tile_count, "Cameras per viewer")->check(CLI::Range(1, 20));
  app.add_option("--block-ms", workload.block_ms)->check(CLI::Range(10, 2000));
  app.add_option("--cameras", workload.camera_count)->check(CLI::Range(20, 2000));
  app.add_flag("--early-frames", workload.has_early_frames, "The crowd asks for each frame, as the console does");
  app.add_option("--guaranteed", workload.http.limits.guaranteed_stream_count, "Streams that are never degraded");
  app.add_option("--threads", workload.http.io_thread_count);
  CLI11_PARSE(app, argument_count, arguments);

  raise_descriptor_limit();
  const TemporaryDirectory directory;
  workload.export_video_file = directory.get_path() / "video.mp4";
  const std::string command =
      "ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=1280x720:r=30:d=2 -c:v libx264 -preset veryfast -bf 0 -b:v "
      "1500k ";
  RIDGELINE_CHECK(std::system((command + workload.export_video_file).c_str()) == 0);
  for (const auto& [name, measure] : cases) {
    if (names.empty() || std::ranges::count(names, name) > 0) measure(workload);
  }
  return 0;
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  return ridgeline::run_program("overload_bench", [&] { return ridgeline::run_benchmarks(argument_count, arguments); });
}
