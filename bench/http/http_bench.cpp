// Measures one gateway on loopback, without the radio side: live video to WebSocket viewers, or an archive export.
#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>

#include <CLI/CLI.hpp>

#include "core/random.h"
#include "gateway/http/credentials.h"
#include "http/test_viewer.h"
#include "runtime/file_descriptor.h"
#include "runtime/program.h"
#include "support/temporary_directory.h"
#include "workload.h"

namespace ridgeline {
namespace {

void evict_from_page_cache(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

void measure_export(const Workload& workload, TestGateway& gateway, const char* target, const std::string& token) {
  const MonotonicTime start_time = gateway.clock.get_now();
  using Tcp = boost::asio::ip::tcp;
  boost::asio::io_context io_context;
  Tcp::socket socket(io_context);
  socket.connect(*Tcp::resolver(io_context).resolve("127.0.0.1", parse_gateway_url(gateway.server->get_url()).port));
  socket.send(boost::asio::buffer(
      fmt::format("GET /api/v1/cameras/0/{}begin=1970-01-01T00:00Z&end=1970-01-02T00:00Z&token={} HTTP/1.0\r\n\r\n",
                  target, token)));
  Bytes buffer(std::size_t{1} << 20);
  double size_mb = 0;
  boost::system::error_code error;
  while (!error) size_mb += static_cast<double>(socket.read_some(boost::asio::buffer(buffer), error)) / 1e6;
  if (error != boost::asio::error::eof || size_mb < 0.01) throw std::runtime_error("the export failed");
  const double elapsed_s = to_seconds(gateway.clock.get_now() - start_time);
  fmt::print("{} {:.0f} MB in {:.2f} s: {:.0f} times real time\n", target, size_mb, elapsed_s,
             workload.duration_s / elapsed_s);
}

void measure_exports(const Workload& workload, const std::string& token) {
  const TemporaryDirectory directory;
  AddressBook addresses;
  std::deque<TestArchive> archives;
  for (const std::uint32_t index : {2, 1, 0}) {
    archives.emplace_back(index, directory.get_path() / std::to_string(index), addresses);
  }
  GatewayConfig config{.archive_count = 3};
  for (CameraId camera = 0; camera < workload.export_camera_count; ++camera) config.camera_keys[camera] = {};
  TestGateway gateway(0, config, workload.http, addresses);
  fill_archive(workload, gateway);
  std::this_thread::sleep_for(3s);
  for (int run_index = 0; run_index < 3; ++run_index) {
    for (const char* target : {"export.ts?", "export.mp4?", "export.mp4?time_lapse_s=10&"}) {
      evict_from_page_cache(directory.get_path());
      measure_export(workload, gateway, target, token);
    }
  }
}

void measure_live_video(const Workload& workload, const std::string& token) {
  GatewayConfig config;
  for (CameraId camera = 0; camera < workload.camera_count; ++camera) config.camera_keys[camera] = {};
  AddressBook addresses;
  TestGateway gateway(0, config, workload.http, addresses);
  gateway.call([](MonotonicTime /*now*/) { pthread_setname_np(pthread_self(), "protocol"); });

  const Endpoints endpoints{{gateway.server->get_url()}, token, workload.http.tls_certificate_file};
  std::deque<DeliveryCounter> counters(workload.viewer_count + workload.recording_viewer_count);
  std::deque<TestViewer> viewers;
  Random random(1);
  std::size_t subscription_count = 0;
  for (DeliveryCounter& counter : counters) {
    const bool is_recording = std::ssize(viewers) >= workload.viewer_count;
    const CameraId count = is_recording ? workload.camera_count : workload.tile_count;
    const auto first = static_cast<CameraId>(random.draw_index(workload.camera_count));
    TestViewer& viewer = viewers.emplace_back(endpoints, counter);
    for (CameraId index = 0; index < count; ++index) viewer.subscribe((first + index) % workload.camera_count);
    subscription_count += count;
  }
  std::this_thread::sleep_for(1s);

  const double http_start_s = read_cpu_seconds("video");
  const double protocol_start_s = read_cpu_seconds("protocol");
  const std::size_t expected_count = inject_blocks(workload, gateway) * subscription_count;
  const double http_cores = (read_cpu_seconds("video") - http_start_s) / workload.duration_s;
  const double protocol_cores = (read_cpu_seconds("protocol") - protocol_start_s) / workload.duration_s;
  std::this_thread::sleep_for(1s);
  viewers.clear();

  std::vector<Duration> delays;
  double received_mb = 0;
  for (const DeliveryCounter& counter : counters) {
    delays.insert(delays.end(), counter.delays.begin(), counter.delays.end());
    received_mb += static_cast<double>(counter.received_bytes) / 1e6;
  }
  if (delays.empty()) throw std::runtime_error("no block was delivered");
  std::ranges::sort(delays);
  fmt::print("{} of {} blocks, {:.0f} MB/s; cores: {:.2f} I/O + {:.2f} protocol; delay: p50 {:.2f} ms, p99 {:.2f} ms\n",
             delays.size(), expected_count, received_mb / workload.duration_s, http_cores, protocol_cores,
             to_milliseconds(delays[delays.size() / 2]), to_milliseconds(delays[delays.size() * 99 / 100]));
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) {
  return ridgeline::run_program("http_bench", [&] {
    ridgeline::Workload workload;
    CLI::App app("Live video from one gateway to WebSocket viewers");
    app.add_option("--viewers", workload.viewer_count, "Viewers of 16 cameras each")->check(CLI::Range(0, 10'000));
    app.add_option("--block-ms", workload.block_ms)->check(CLI::Range(10, 2000));
    app.add_option("--duration-s", workload.duration_s)->check(CLI::Range(2, 3600));
    app.add_option("--export", workload.export_video_file,
                   "Archive and export --duration-s of this video file instead");
    app.add_option("--export-cameras", workload.export_camera_count, "Cameras in the archive")
        ->check(CLI::Range(1, 400));
    app.add_option("--threads", workload.http.io_thread_count);
    app.add_option("--certificate", workload.http.tls_certificate_file, "Self-signed, for IP address 127.0.0.1");
    app.add_option("--private-key", workload.http.tls_private_key_file);
    CLI11_PARSE(app, argc, argv);
    const std::string token = ridgeline::generate_api_token();
    workload.http.directory.tokens = {{.name = "bench", .token_hash = ridgeline::hash_api_token(token)}};
    (workload.export_video_file.empty() ? ridgeline::measure_live_video : ridgeline::measure_exports)(workload, token);
    return 0;
  });
}
