// Tests the simulated machines and faults with probe nodes in place of the product's.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/byte_io.h"
#include "support/temporary_directory.h"
#include "testbed/simulator/fault_injector.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr NodeId kCamera{Role::kCamera, 0};
constexpr NodeId kGateway{Role::kGateway, 0};
constexpr NodeId kArchive{Role::kArchive, 0};
constexpr Duration kProbeInterval = 10ms;
constexpr std::size_t kProbeMessageBytes = 100'000;

// What one host's probes saw, across boots. Times are the test bed's.
struct ProbeLog {
  std::vector<std::uint64_t> file_size_at_boot;
  std::vector<Duration> frame_times;
  std::vector<Duration> connect_times;
  std::vector<Duration> disconnect_times;
  std::vector<std::uint32_t> message_numbers;
  std::size_t max_backlog_bytes = 0;
  Duration wall_clock_error{};
  std::vector<Duration> frame_ages;
  int io_error_count = 0;
  // Of everything received, in order.
  std::uint64_t digest = 0;
};

// At every interval, broadcasts a frame, appends and syncs a byte, and as a gateway sends the archive a message.
class Probe final : public Node {
 public:
  Probe(const SimulatedHost& host, const NodeContext& context, ProbeLog& log)
      : host_(host),
        context_(context),
        log_(log),
        file_(context.file_system->open_file("probe")),
        deadline_(context.boot_time) {
    context.file_system->sync_directory();
    log.file_size_at_boot.push_back(file_->get_size());
    if (context.id == kGateway) context.network->connect(kArchive);
  }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    log_.frame_ages.push_back(now - arrival_time);
    log_.frame_times.push_back(host_.get_testbed_time());
    log_.digest = mix_seed(log_.digest, ByteReader(frame).read<std::uint64_t>() + host_.get_testbed_time().count());
  }
  void handle_connected(MonotonicTime /*now*/, NodeId /*peer*/) override {
    log_.connect_times.push_back(host_.get_testbed_time());
  }
  void handle_disconnected(MonotonicTime /*now*/, NodeId /*peer*/) override {
    log_.disconnect_times.push_back(host_.get_testbed_time());
  }
  void handle_message(MonotonicTime /*now*/, NodeId /*peer*/, const Message& message) override {
    log_.message_numbers.push_back(ByteReader(message.header).read<std::uint32_t>());
  }

  MonotonicTime poll(MonotonicTime now) override {
    if (now < deadline_) return deadline_;
    // Slightly short, so that the interval rounds up to the same number of steps under any drift.
    deadline_ = now + kProbeInterval - 10us;
    log_.wall_clock_error = context_.wall_clock->get_utc(now) - kSimulationStartUtc - host_.get_testbed_time();
    Bytes bytes;
    ByteWriter(bytes).write(context_.id == kGateway ? interval_count_++ : log_.digest + context_.id.index);
    if (context_.radio != nullptr) {
      context_.radio->broadcast(now, bytes);
    }
    if (context_.id == kGateway) {
      context_.network->send(kArchive, {bytes, body_});
      log_.max_backlog_bytes = std::max(log_.max_backlog_bytes, context_.network->get_backlog_bytes(kArchive));
    }
    try {
      file_->append(std::array{body_.slice(0, 1)});
      file_->sync();
    } catch (const std::system_error&) {
      ++log_.io_error_count;
    }
    return deadline_;
  }

 private:
  const SimulatedHost& host_;
  NodeContext context_;
  ProbeLog& log_;
  std::unique_ptr<File> file_;
  MonotonicTime deadline_;
  std::uint64_t interval_count_ = 0;
  SharedBytes body_{Bytes(has_radio(context_.id.role) && context_.id != kGateway ? 1 : kProbeMessageBytes)};
};

using ProbeLogs = std::map<NodeId, ProbeLog>;

ProbeLogs run_probes(const std::string& scenario_text, std::size_t thread_count = 1,
                     std::optional<DataRate> archive_read_rate = {}, Duration stop_interval = 1s) {
  const Scenario scenario = parse_scenario("warmup_s = 0\n" + scenario_text);
  const Topology topology = build_topology(scenario);
  ProbeLogs logs;
  std::vector<Cluster::HostSpec> hosts{{.id = kArchive, .wired_read_rate = archive_read_rate}};
  for (const Site& site : topology.sites) hosts.push_back({site.id});
  for (Cluster::HostSpec& spec : hosts) {
    spec.make_node = [&log = logs[spec.id]](SimulatedHost& host, const NodeContext& context) {
      return std::make_unique<Probe>(host, context, log);
    };
  }
  const TemporaryDirectory directory;
  prepare_output_directory(directory.get_path());
  HistoryWriter writer(directory.get_path(), "testbed", HistoryMode::kBuffered);
  FaultSchedule schedule(scenario, topology);
  Cluster cluster(scenario, topology, hosts, directory.get_path(), thread_count);
  FaultInjector injector(scenario, schedule, cluster, writer);
  while (cluster.get_time() < 999ms) injector.run_until(std::min<Duration>(999ms, cluster.get_time() + stop_interval));
  return logs;
}

// One second of a camera and a gateway on a lossless link, and an archive node.
constexpr const char* kPair = R"(
  topology = {layout = "chain", hop_count = 1, camera_count = 1}
  radio = {loss = [0, 0], corruption_rate = 0, duplication_rate = 0}
)";

// The fault lasts from 0.305 s to 0.605 s.
ProbeLogs run_with_fault(const std::string& action, NodeId target, const std::string& parameters = "") {
  return run_probes(kPair + ("[[event]]\nat_s = 0.305\nduration_s = 0.3\naction = '" + action + "'\ntarget = '" +
                             to_string(target) + "'\n" + parameters));
}

TEST(Cluster, DeliversFramesAfterTheHopDelayAndMessagesInOrder) {
  ProbeLogs logs = run_probes(kPair);
  EXPECT_EQ(logs[kGateway].frame_times.size(), 100);
  EXPECT_EQ(logs[kGateway].frame_times.at(1), 13ms);
  EXPECT_THAT(logs[kArchive].connect_times, ElementsAre(1ms));
  EXPECT_EQ(logs[kArchive].message_numbers.size(), 99);
  EXPECT_TRUE(std::ranges::is_sorted(logs[kArchive].message_numbers));
  EXPECT_EQ(logs[kGateway].max_backlog_bytes, 0);
}

std::vector<std::uint64_t> compute_digests(const std::string& settings, std::size_t thread_count,
                                           Duration stop_interval = 1s) {
  constexpr const char* kMap =
      "\ntopology = {width_km = 20, height_km = 12, relay_count = 120, camera_count = 10, camera_hops = [1, 9]}";
  std::vector<std::uint64_t> digests;
  for (const auto& [id, log] : run_probes(settings + kMap, thread_count, {}, stop_interval)) {
    digests.push_back(log.digest);
  }
  return digests;
}

TEST(Cluster, GivesTheSameResultForAnyThreadCount) {
  const std::vector<std::uint64_t> expected = compute_digests("seed = 1", 1);
  EXPECT_EQ(compute_digests("seed = 1", 2), expected);
  EXPECT_EQ(compute_digests("seed = 1", 5), expected);
  EXPECT_NE(compute_digests("seed = 2", 1), expected);
}

TEST(Cluster, GivesTheSameResultWithLookaheadAsStepByStep) {
  for (const char* hop_delay_ms : {"0", "2", "2.5", "20"}) {
    for (const char* keys : {"", ", mac_scheduler = true, half_duplex = true, link_rates = true, channels = 3"}) {
      const std::string settings = fmt::format("radio = {{hop_delay_ms = {}{}}}", hop_delay_ms, keys);
      EXPECT_EQ(compute_digests(settings, 3), compute_digests(settings, 1, kStep)) << settings;
    }
  }
}

TEST(Cluster, LimitsTheReadRateOfASlowPeer) {
  ProbeLogs logs = run_probes(kPair, 1, DataRate{8 * 10 * kProbeMessageBytes});
  EXPECT_EQ(logs[kArchive].message_numbers.size(), 9);
  EXPECT_NEAR(double(logs[kGateway].max_backlog_bytes), 90 * kProbeMessageBytes - kSocketBufferBytes, 2000);
}

TEST(Faults, KillClosesConnectionsAndKeepsTheDisk) {
  ProbeLogs logs = run_with_fault("kill", kArchive);
  EXPECT_THAT(logs[kGateway].disconnect_times, ElementsAre(306ms));
  EXPECT_THAT(logs[kGateway].connect_times, ElementsAre(1ms, 607ms));
  EXPECT_THAT(logs[kArchive].file_size_at_boot, ElementsAre(0, 31));
}

TEST(Faults, WipeAndRollbackReplaceTheDisk) {
  EXPECT_THAT(run_with_fault("wipe", kArchive)[kArchive].file_size_at_boot, ElementsAre(0, 0));
  EXPECT_THAT(run_with_fault("rollback", kArchive, "snapshot_at_s = 0.1")[kArchive].file_size_at_boot,
              ElementsAre(0, 11));
}

TEST(Faults, PowerLossInterruptsADiskOperation) {
  ProbeLogs logs = run_with_fault("power_loss", kCamera);
  const std::vector<Duration>& frame_times = logs[kGateway].frame_times;
  const auto is_gap = [](Duration first, Duration second) { return second - first > 100ms; };
  const auto last_before_gap = std::ranges::adjacent_find(frame_times, is_gap);
  ASSERT_NE(last_before_gap, frame_times.end());
  EXPECT_LE(*last_before_gap, 333ms);
  // Every interval but the interrupted one has synced its byte.
  const auto interval_count = last_before_gap - frame_times.begin() + 1;
  EXPECT_THAT(logs[kCamera].file_size_at_boot, ElementsAre(0, testing::AnyOf(interval_count - 1, interval_count)));
}

TEST(Faults, PauseBuffersFramesUntilTheResume) {
  ProbeLogs logs = run_with_fault("pause", kGateway);
  EXPECT_EQ(logs[kGateway].frame_times.size(), 100);
  EXPECT_EQ(std::ranges::count(logs[kGateway].frame_times, 606ms), 30);
  EXPECT_NEAR(to_milliseconds(std::ranges::max(logs[kGateway].frame_ages)), 606 - 312, 0.1);
  EXPECT_TRUE(logs[kArchive].disconnect_times.empty());
}

TEST(Faults, StealTimeDefersInputUntilAStallOrTheFaultEnds) {
  ProbeLogs logs = run_with_fault("steal", kGateway, "share = 0.99\nburst_ms = [100, 100]");
  EXPECT_EQ(logs[kGateway].frame_times.size(), 100);
  EXPECT_GE(std::ranges::max(logs[kGateway].frame_ages), 90ms);
  EXPECT_LT(logs[kGateway].frame_ages.back(), 1ms);
}

TEST(Faults, SlowCpuDelaysInputAndOutputByItsCosts) {
  // The camera's poll at 310 ms starts after the wake-up, and its frame leaves 3 ms after that.
  ProbeLogs logs = run_with_fault("slow_cpu", kCamera, "wakeup_us = 1500\nframe_us = 3000");
  EXPECT_EQ(logs[kGateway].frame_times.at(31), 317ms);

  // A frame arrives every 10 ms and takes 20 ms, so the batch that starts at 313 ms lasts beyond the fault.
  logs = run_with_fault("slow_cpu", kGateway, "frame_us = 20000");
  const std::vector<Duration>& times = logs[kGateway].frame_times;
  EXPECT_EQ(times.size(), 100);
  EXPECT_EQ(times.at(41) - times.at(31), 200ms);
  EXPECT_NEAR(to_milliseconds(logs[kGateway].frame_ages.at(41) - logs[kGateway].frame_ages.at(31)), 100, 0.1);
}

TEST(Faults, SlowCpuReadsBoundedBatchesFromABoundedBuffer) {
  // The camera sends 3,000 frames at boot, which all arrive during the gateway's first wake-up.
  struct Endpoint final : Node {
    void handle_frame(MonotonicTime /*now*/, MonotonicTime /*arrival_time*/, ByteView /*frame*/) override {
      ++batch_sizes.back();
    }
    MonotonicTime poll(MonotonicTime now) override {
      for (; unsent_count > 0; --unsent_count) radio->send(now, kGateway, Bytes(1));
      if (batch_sizes.back() > 0) batch_sizes.push_back(0);
      return kNever;
    }
    Radio* radio = nullptr;
    int unsent_count = 0;
    std::vector<int> batch_sizes{0};
  };
  const Scenario scenario = parse_scenario(kPair, "scenario.toml", {"radio.queue_frames=3000"});
  const Topology topology = build_topology(scenario);
  const auto make_node = [](SimulatedHost& /*host*/, const NodeContext& context) {
    auto node = std::make_unique<Endpoint>();
    node->radio = context.radio;
    node->unsent_count = context.id == kCamera ? 3000 : 0;
    return node;
  };
  const TemporaryDirectory directory;
  prepare_output_directory(directory.get_path());
  Cluster cluster(scenario, topology, {{kCamera, make_node}, {kGateway, make_node}}, directory.get_path(), 1);
  SimulatedHost& gateway = cluster.get_host(kGateway);
  gateway.set_faults({.wakeup_cost = 20ms});
  cluster.run_until(1s);

  std::vector<int> expected(2048 / 64, 64);
  expected.push_back(0);
  EXPECT_EQ(dynamic_cast<const Endpoint&>(*gateway.get_node()).batch_sizes, expected);
  MetricMap metrics;
  gateway.add_metrics(metrics);
  EXPECT_EQ(metrics["frames_dropped_queue_total"], 3000 - 2048);
}

TEST(Faults, PauseAndWiredIsolationStallAConnectionWithoutLoss) {
  for (const char* action : {"pause", "isolate", "isolate_wired"}) {
    ProbeLogs logs = run_with_fault(action, kArchive);
    EXPECT_NEAR(double(logs[kGateway].max_backlog_bytes), 30 * kProbeMessageBytes - kSocketBufferBytes, 1000) << action;
    EXPECT_EQ(logs[kArchive].message_numbers.size(), 99) << action;
    EXPECT_TRUE(logs[kGateway].disconnect_times.empty()) << action;
  }
}

TEST(Faults, ThrottleWiredLimitsEitherEndUntilTheUndo) {
  for (const NodeId target : {kGateway, kArchive}) {
    // Half of what the gateway sends.
    ProbeLogs logs = run_with_fault("throttle_wired", target, "rate_mbit_s = 40");
    EXPECT_NEAR(double(logs[kGateway].max_backlog_bytes), 15 * kProbeMessageBytes - kSocketBufferBytes, 1.1e5);
    EXPECT_EQ(logs[kArchive].message_numbers.size(), 99);
  }
}

TEST(Faults, WeatherLosesFramesUntilItClears) {
  ProbeLogs logs = run_probes(kPair + std::string("event = [{at_s = 0.305, duration_s = 0.3, action = 'weather', "
                                                  "center_km = [0, 0], radius_km = 1, extra_loss = 0.95}]"));
  for (const NodeId receiver : {kCamera, kGateway}) {
    const std::vector<Duration>& times = logs[receiver].frame_times;
    const auto weather_count = std::ranges::count_if(times, [](Duration time) { return time > 305ms && time < 605ms; });
    // 30 frames are sent in the weather, and 70 outside it.
    EXPECT_LE(weather_count, 6);
    EXPECT_EQ(std::ssize(times) - weather_count, 70);
  }
}

// Probes send at fixed times. The product's nodes react to fades, which biases the loss that they realize.
TEST(Faults, AMapLosesItsMeanLossPlusThatOfTheWeather) {
  const auto count_frames = [](double mean_loss, double weather_s) {
    const std::string scenario = fmt::format(
        "topology = {{width_km = 8, height_km = 8, relay_count = 60, camera_count = 2, camera_hops = [1, 9]}}\n"
        "radio.loss = [{0}, {0}]\n"
        "[[event]]\nat_s = 0\nduration_s = {1}\naction = 'weather'\ncenter_km = [4, 4]\nradius_km = 9\nextra_loss = "
        "0.3",
        mean_loss, weather_s);
    double frame_count = 0;
    for (const auto& [id, log] : run_probes(scenario)) frame_count += static_cast<double>(log.frame_times.size());
    return frame_count;
  };
  // A probe's 8-byte frame is lost almost only in the bad state, whose share of time follows from the mean.
  const auto compute_rate = [](double mean_loss) { return 1 - 0.7 * mean_loss / (1 - 0.3 * mean_loss); };
  const double sent_count = count_frames(0, 0);
  EXPECT_NEAR(count_frames(0.2, 0) / sent_count, compute_rate(0.2), 0.02);
  EXPECT_NEAR(count_frames(0.2, 1) / sent_count, compute_rate(0.5), 0.02);
  EXPECT_NEAR(count_frames(0.2, 0.5) / sent_count, (compute_rate(0.2) + compute_rate(0.5)) / 2, 0.02);
}

TEST(Faults, IsolationAffectsOnlyTheNamedSide) {
  for (const std::string action : {"isolate", "isolate_radio", "isolate_wired"}) {
    ProbeLogs logs = run_with_fault(action, kGateway);
    const std::size_t expected_frame_count = action == "isolate_wired" ? 100 : 70;
    EXPECT_EQ(logs[kGateway].frame_times.size(), expected_frame_count) << action;
    EXPECT_EQ(logs[kCamera].frame_times.size(), expected_frame_count) << action;
    EXPECT_EQ(logs[kGateway].max_backlog_bytes > 0, action != "isolate_radio") << action;
  }
}

TEST(Faults, ACloseWaitsForAPartitionToHeal) {
  ProbeLogs logs = run_probes(kPair + std::string(R"(event = [
    {at_s = 0.1, action = "isolate_wired", target = "gateway:0", duration_s = 0.5},
    {at_s = 0.2, action = "kill", target = "archive:0", duration_s = 0.1}])"));
  EXPECT_THAT(logs[kGateway].disconnect_times, ElementsAre(601ms));
  EXPECT_THAT(logs[kGateway].connect_times, ElementsAre(1ms, 602ms));
}

TEST(Faults, DiskFaultsLastUntilTheUndo) {
  EXPECT_EQ(run_with_fault("disk_full", kArchive)[kArchive].io_error_count, 30);
  EXPECT_EQ(run_with_fault("fsync_failure", kArchive)[kArchive].io_error_count, 30);
}

TEST(Faults, ThrottleAndClockStepOutlastARestart) {
  ProbeLogs logs = run_probes(kPair + std::string(R"(event = [
    {at_s = 0.1, action = "throttle", target = "camera:0", factor = 0.001},
    {at_s = 0.1, action = "clock_step", target = "camera:0", offset_s = -60},
    {at_s = 0.2, action = "kill", target = "camera:0", duration_s = 0.1}])"));
  // The camera boots at 301 ms and sends every 10 ms. 36 bytes take 4.8 ms at 60 kbit/s, and the hop delay is 2 ms.
  EXPECT_EQ(logs[kGateway].frame_times.back(), 998ms);
  EXPECT_NEAR(to_seconds(logs[kCamera].wall_clock_error), -60, 1e-5);
  EXPECT_NEAR(to_seconds(logs[kGateway].wall_clock_error), 0, 1e-5);
}

}  // namespace
}  // namespace ridgeline
