// Loads the gateway and archive programs with a CameraFleet, and checks every block at viewers of all cameras.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <mutex>

#include "archive/record.h"
#include "camera_fleet.h"
#include "config/node_config.h"
#include "gateway/http/credentials.h"
#include "http/test_viewer.h"
#include "runtime/program.h"
#include "support/temporary_directory.h"
#include "testbed/up/child_process.h"

namespace ridgeline {
namespace {

constexpr Duration kWarmupDuration = 8s;
constexpr std::uint32_t kViewerCount = 8;
constexpr std::uint16_t kHttpPort = 7000;
constexpr std::uint16_t kWiredPort = 7001;
constexpr std::uint16_t kRadioPort = 7400;

struct Options {
  FleetConfig fleet{.mesh_key = {1}, .camera_key = {2}};
  std::uint32_t watched_count = 960;
  std::uint32_t archive_count = 3;
  std::uint64_t archive_gib = 2;
  int duration_s = 10;
  bool logs_metrics = false;
  std::string gateway_cpus;
  std::filesystem::path program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
};

// Matches the blocks that viewers get live with those that were captured in the measured interval. Thread-safe.
class DeliveryChecker final : public Observer, public ViewerClient::Listener {
 public:
  DeliveryChecker(MonotonicTime start_time, MonotonicTime end_time) : start_time_(start_time), end_time_(end_time) {}

  void on_captured_without_epoch(const Block& block) override { on_captured(block); }
  void on_captured(const Block& block) override {
    if (!is_measured(block.header)) return;
    const std::uint64_t checksum = archive::compute_checksum(block.media.view());
    const std::scoped_lock lock(mutex_);
    ++captured_count_;
    checksums_[{block.header.camera, block.header.id}] = checksum;
  }

  void handle_live_block(MonotonicTime now, const Block& block, Duration /*age*/) override {
    const BlockHeader& header = block.header;
    if (!is_measured(header)) return;
    const std::uint64_t checksum = archive::compute_checksum(block.media.view());
    const std::scoped_lock lock(mutex_);
    const auto expected = checksums_.extract({header.camera, header.id});
    RIDGELINE_CHECK(expected && expected.mapped() == checksum);
    latencies_.push_back(now - header.capture_time);
  }

  std::string summarize_delivery() {
    const std::scoped_lock lock(mutex_);
    if (latencies_.empty()) return "no block was on time";
    std::ranges::sort(latencies_);
    return fmt::format("{} of {} blocks on time ({:.4f}); from a block's first frame, p50 {:.0f} ms and p99 {:.0f} ms",
                       latencies_.size(), captured_count_,
                       static_cast<double>(latencies_.size()) / static_cast<double>(captured_count_),
                       to_milliseconds(latencies_[latencies_.size() / 2]),
                       to_milliseconds(latencies_[latencies_.size() * 99 / 100]));
  }

 private:
  [[nodiscard]] bool is_measured(const BlockHeader& header) const {
    return start_time_ <= header.capture_time && header.capture_time < end_time_;
  }

  MonotonicTime start_time_;
  MonotonicTime end_time_;
  std::mutex mutex_;
  std::map<std::pair<CameraId, BlockId>, std::uint64_t> checksums_;
  std::size_t captured_count_ = 0;
  std::vector<Duration> latencies_;
};

// The process ID gives concurrent runs different loopback addresses.
SocketAddress make_address(std::uint16_t port) {
  const pid_t id = ::getpid();
  return SocketAddress::parse(fmt::format("127.{}.{}.{}:{}", 1 + (id >> 16), id >> 8 & 255, id & 255, port)).value();
}

NodeConfig make_wired_config(const Options& options, NodeId id) {
  NodeConfig config{.id = id, .data_directory = "data"};
  config.wired = {.key = {3}, .always_encrypts = true};
  config.wired.peers[{Role::kGateway, 0}] = make_address(kWiredPort);
  for (std::uint32_t index = 0; index < options.archive_count; ++index) {
    config.wired.peers[{Role::kArchive, index}] = make_address(kWiredPort + 1 + index);
  }
  config.wired.listen_address = config.wired.peers.extract(id).mapped();
  return config;
}

NodeConfig make_gateway_config(const Options& options, const std::string& token) {
  const FleetConfig& fleet = options.fleet;
  NodeConfig config = make_wired_config(options, {Role::kGateway, 0});
  config.mesh = {.mesh_key = fleet.mesh_key, .max_rate = DataRate{1'000'000'000}};
  config.radio.listen_address = fleet.gateway_address;
  for (std::uint32_t index = 0; index < fleet.relay_count; ++index) {
    config.radio.neighbors[{Role::kRelay, index}] = fleet.get_relay_address(index);
  }
  for (CameraId camera = 0; camera < fleet.camera_count; ++camera) config.camera_keys[camera] = fleet.camera_key;
  config.http.bind_address = fleet.gateway_address.format_host();
  config.http.port = kHttpPort;
  config.http.directory.tokens = {{.name = "bench", .token_hash = hash_api_token(token)}};
  return config;
}

struct ThreadTimes {
  std::string name = "protocol";
  double run_ns = 0;
  double wait_ns = 0;
};

// By thread ID.
using ProcessTimes = std::map<pid_t, ThreadTimes>;

ProcessTimes read_process_times(pid_t process_id) {
  ProcessTimes times;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    const pid_t thread_id = std::stoi(task.path().filename());
    ThreadTimes& thread = times[thread_id];
    if (thread_id != process_id) std::ifstream(task.path() / "comm") >> thread.name;
    std::ifstream(task.path() / "schedstat") >> thread.run_ns >> thread.wait_ns;
  }
  return times;
}

// A thread that waits long for a core shows that the host, and not the gateway, has limited the run.
std::string format_cores(ProcessTimes before, const ProcessTimes& after, int duration_s) {
  std::map<std::string, std::vector<double>> cores_by_name;
  double total_cores = 0;
  double max_wait_share = 0;
  for (const auto& [id, thread] : after) {
    const double cores = (thread.run_ns - before[id].run_ns) / 1e9 / duration_s;
    if (cores >= 0.005) cores_by_name[thread.name].push_back(cores);
    total_cores += cores;
    max_wait_share = std::max(max_wait_share, (thread.wait_ns - before[id].wait_ns) / 1e9 / duration_s);
  }
  std::string text;
  for (const auto& [name, cores] : cores_by_name) text += fmt::format("{} {:.2f}, ", name, fmt::join(cores, "+"));
  return fmt::format("{}total {:.2f}; longest wait for a core {:.0f}%", text, total_cores, 100 * max_wait_share);
}

void measure_load(const Options& options) {
  const TemporaryDirectory directory;
  std::deque<ChildProcess> processes;
  const auto start_node = [&](const NodeConfig& config, std::vector<std::string> command = {}) -> ChildProcess& {
    command.push_back(options.program_directory / fmt::format("ridgeline-{}", to_string(config.id.role)));
    command.push_back(write_node_config(directory.get_path() / std::to_string(processes.size()), config));
    return processes.emplace_back(command, STDERR_FILENO);
  };
  for (std::uint32_t index = 0; index < options.archive_count; ++index) {
    NodeConfig config = make_wired_config(options, {Role::kArchive, index});
    config.archive.quota_bytes = options.archive_gib << 30;
    start_node(config);
  }
  const Endpoints endpoints{{"http://" + to_string(make_address(kHttpPort))}, generate_api_token()};
  const ChildProcess& gateway =
      start_node(make_gateway_config(options, endpoints.token),
                 options.gateway_cpus.empty() ? std::vector<std::string>{}
                                              : std::vector<std::string>{"taskset", "-c", options.gateway_cpus});

  const MonotonicTime start_time = ProcessClock().get_now() + kWarmupDuration;
  DeliveryChecker checker(start_time, start_time + options.duration_s * 1s);
  std::deque<TestViewer> viewers;
  while (viewers.size() < kViewerCount) viewers.emplace_back(endpoints, checker);
  for (CameraId camera = 0; camera < options.fleet.camera_count; ++camera) {
    const bool is_watched = camera < options.watched_count;
    viewers[camera % kViewerCount].subscribe(camera, {.is_recording = !is_watched, .has_early_frames = is_watched});
  }
  CameraFleet fleet(options.fleet, checker);

  std::this_thread::sleep_for(start_time - ProcessClock().get_now());
  const std::array before{read_process_times(gateway.get_id()), read_process_times(::getpid())};
  std::this_thread::sleep_for(options.duration_s * 1s);
  const std::array after{read_process_times(gateway.get_id()), read_process_times(::getpid())};
  const double pss_mib = gateway.measure_pss_mib();
  if (options.logs_metrics) gateway.send_signal(SIGUSR1);
  std::this_thread::sleep_for(kLiveDeadline);

  const double bytes_per_second =
      options.fleet.camera_count * static_cast<double>(SyntheticSourceConfig{}.bitrate.bits_per_second) / 8;
  fmt::print("{} cameras: {}\n", options.fleet.camera_count, checker.summarize_delivery());
  fmt::print("  the cameras hold {:.1f} s of unsaved video\n",
             fleet.sum_camera_metric("unsaved_bytes") / bytes_per_second);
  fmt::print("  gateway: {:.0f} MiB; cores: {}\n", pss_mib, format_cores(before[0], after[0], options.duration_s));
  fmt::print("  load generator's cores: {}\n", format_cores(before[1], after[1], options.duration_s));
}

int run_benchmark(int argument_count, char** arguments) {
  Options options;
  options.fleet.gateway_address = make_address(kRadioPort);
  CLI::App app("One gateway with thousands of cameras of 1.5 Mbit/s.");
  app.option_defaults()->always_capture_default();
  app.add_option("--cameras", options.fleet.camera_count)->check(CLI::Range(1, 20'000));
  app.add_option("--watched", options.watched_count, "Cameras whose viewer asks for early frames");
  app.add_option("--relays", options.fleet.relay_count, "The gateway's neighbors")->check(CLI::Range(1, 1000));
  app.add_option("--archives", options.archive_count)->check(CLI::Range(1, 100));
  app.add_option("--archive-gib", options.archive_gib, "Each node's quota in TMPDIR")->check(CLI::Range(1, 1000));
  app.add_option("--fleet-threads", options.fleet.thread_count)->check(CLI::Range(1, 256));
  app.add_option("--seconds", options.duration_s)->check(CLI::Range(1, 3600));
  app.add_option("--gateway-cpus", options.gateway_cpus, "Confines the gateway, as in `taskset -c`");
  app.add_option("--programs", options.program_directory, "The directory of ridgeline-gateway and ridgeline-archive");
  app.add_flag("--log-metrics", options.logs_metrics, "The gateway logs its metrics at the end");
  CLI11_PARSE(app, argument_count, arguments);
  measure_load(options);
  return 0;
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  return ridgeline::run_program("camera_load_bench",
                                [&] { return ridgeline::run_benchmark(argument_count, arguments); });
}
