// Runs a scenario in real time, with every node in its own process. docs/testbed.md describes its use.
#pragma once

#include <functional>

#include "client/websocket/endpoints.h"
#include "testbed/model/run_outputs.h"

namespace ridgeline {

struct NodeConfig;

enum class RunPhase : std::uint8_t {
  kLoading,
  kWarmup,
  kMeasuring,
  kDraining,
  kSettling,
  kReadingBack,
  kCollecting,
  kFinished
};

struct RunProgress {
  RunPhase phase = RunPhase::kLoading;
  Duration time{};
  // Since the start, over all hosts. Includes each role's cpu_seconds_total.
  RoleMetrics metrics;
};

struct UpOptions {
  std::filesystem::path output_directory;
  // The nodes' files go in its subdirectory "nodes". Empty means `output_directory`.
  std::filesystem::path data_directory;
  bool keeps_data = false;
  // Without a history there are no viewers, no read-back and no report, and the output does not grow.
  bool records_history = true;
  // Reports the limit even on a map where that takes minutes.
  bool is_capacity_limit_requested = false;
  // If set, a node that ends by itself or is killed is started again after this long, and does not fail the run.
  std::optional<Duration> restart_delay;
  // Holds ridgeline-relay and the other node programs.
  std::filesystem::path program_directory;

  // Each is ADDRESS[:PORT][=ROLES]. Empty runs every node here, on a free loopback address.
  std::vector<std::string> hosts;
  std::size_t host_index = 0;
  // Every key derives from its contents. Required with `hosts`; otherwise the secret is random.
  std::filesystem::path secret_file;

  // All are optional. The last two are called on host 0 only.
  std::function<void(NodeConfig& config)> adjust_node_config;
  std::function<void(const std::string& message)> on_warning;
  std::function<void(const Endpoints& endpoints)> on_ready;
  std::function<void(const RunProgress& progress)> on_progress;

  // The gateways serve the web console if this directory exists.
  [[nodiscard]] std::filesystem::path get_console_directory() const {
    return program_directory / "../share/ridgeline/console";
  }
};

struct UpResult {
  // A signal stopped the run before its end. In a run without an end, the first signal ends the measured interval.
  bool is_interrupted = false;
  // Null unless this is host 0 and the run completed with a history.
  nlohmann::ordered_json report;
};

// Handles SIGINT, SIGTERM and SIGHUP while it runs, and leaves no process behind, even if this one is killed. Throws
// ConfigError for a scenario that cannot run as given, and std::runtime_error if a node crashes or a host fails.
UpResult run_scenario(const Scenario& scenario, const UpOptions& options);

}  // namespace ridgeline
