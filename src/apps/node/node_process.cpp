#include "apps/node/node_process.h"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "mesh/switches.h"
#include "runtime/posix_file_system.h"
#include "runtime/program.h"
#include "runtime/radio_loop.h"
#include "runtime/terminal_text.h"
#include "testbed/node/testbed_platform.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

constexpr std::array kStopSignals{SIGTERM, SIGINT};

// One bit per signal number.
std::atomic<std::uint32_t> pending_signals;

void record_signal(int signal_number) { pending_signals |= 1U << signal_number; }

struct Options {
  std::string config_path;
  bool is_check_only = false;
  std::optional<std::size_t> testbed_slot;
};

// Returns an exit status if the program is already finished.
std::optional<int> parse_options(const std::string& name, int argument_count, char** arguments, Options& options) {
  CLI::App app("Runs one Ridgeline node. SIGHUP reloads its configuration and SIGUSR1 logs its metrics.", name);
  app.set_version_flag("--version", RIDGELINE_VERSION);
  app.add_option("CONFIG", options.config_path, "The node's configuration file")->required();
  app.add_flag("--check", options.is_check_only, "Validate the configuration and exit");
  app.add_option("--testbed-slot", options.testbed_slot, "Run under the test bed; set by `ridgeline up`");
  try {
    app.parse(argument_count, arguments);
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }
}

NodeConfig load_role_config(Role role, const std::string& path) {
  NodeConfig config = load_node_config(path);
  if (config.id.role == role) return config;
  throw ConfigError(
      fmt::format("{} configures {}; run it with ridgeline-{}", path, to_string(config.id), to_string(config.id.role)));
}

}  // namespace

NodeProcess::NodeProcess(std::filesystem::path config_path, NodeConfig config, std::optional<std::size_t> testbed_slot,
                         Invocation invocation)
    : config_path_(std::move(config_path)),
      config_(std::move(config)),
      invocation_(std::move(invocation)),
      is_in_testbed_(testbed_slot.has_value()) {
  if (!config_.data_directory.empty()) file_system_ = make_posix_file_system(config_.data_directory);
  if (config_.has_radio()) transport_.emplace(config_.radio.listen_address, config_.radio.neighbors);
  platform_ = testbed_slot ? std::make_unique<TestbedPlatform>(config_.id, *testbed_slot, config_path_.parent_path(),
                                                               make_recorder_name(config_.id))
                           : std::make_unique<Platform>();
  recent_log_ = std::make_unique<RecentLog>(platform_->get_clock().get_now());
  if (config_.management_key) {
    channel_server_.emplace(*config_.management_key, platform_->get_boot_id(),
                            [this](MonotonicTime now, ByteView request) { return run_operation(*this, now, request); });
    config_.mesh.answer_management_request = std::bind_front(&ChannelServer::answer_packet, &*channel_server_);
  }
  if (transport_) radio_ = platform_->make_radio_device(*transport_);
  if (transport_ && transport_->was_address_missing()) {
    log_message(fmt::format("the radio is down until this host has the address of radio.listen, {}",
                            to_string(config_.radio.listen_address)));
  }
  info_.version = {RIDGELINE_VERSION_NUMBERS};
  store_key_ids(config_.mesh.get_keys());
  if (!testbed_slot) sensors_.emplace();
}

void NodeProcess::store_key_ids(const MeshKeys& keys) {
  if (!radio_) return;
  info_.mesh_key_id = compute_mesh_key_id(keys.key);
  info_.accepted_mesh_key_id = keys.accepted_key ? compute_mesh_key_id(*keys.accepted_key) : 0;
}

NodeInfo NodeProcess::get_node_info() const {
  const SensorReading reading = sensors_ ? sensors_->get_reading() : SensorReading{};
  NodeInfo info = info_;
  info.battery_percent = reading.battery_percent;
  info.temperature_c = reading.temperature_c;
  return info;
}

NodeContext NodeProcess::make_context() const {
  NodeContext context = platform_->make_context(config_.id);
  if (radio_) context.radio = &radio_->get_radio();
  context.file_system = file_system_.get();
  context.get_node_info = [this] { return get_node_info(); };
  context.log_warning = [this](std::string_view message) { log_message(message); };
  return context;
}

std::optional<OperationError> NodeProcess::request_restart(const RestartRequest& request) try {
  invocation_.check_files();
  log_message("restarting at the request of " + replace_control_characters(request.operator_name));
  is_restart_requested_ = true;
  return std::nullopt;
} catch (const std::exception& error) {
  // A node that cannot start could not be reached again.
  return OperationError{
      fmt::format("the node keeps running, because it could not start again: {:.2000}", error.what())};
}

// An exit would strand a node that runs without a supervisor.
void NodeProcess::restart_process(Node& node) {
  node.stop(platform_->get_clock().get_now());
  ::close_range((is_in_testbed_ ? kControlBlockDescriptor : STDERR_FILENO) + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  ::execvp(invocation_.arguments[0], invocation_.arguments);
  log_message(fmt::format("cannot start {}: {}", invocation_.arguments[0], std::generic_category().message(errno)));
  std::_Exit(kExitFailure);
}

void NodeProcess::write_log_line(std::string_view message, bool is_source_error) const {
  recent_log_->add_line(platform_->get_clock().get_now(), message, is_source_error);
  std::fputs(fmt::format("{}: {}\n", to_string(config_.id), message).c_str(), stderr);
}

void NodeProcess::log_refusal(const ConfigError& error) const {
  log_message(fmt::format("kept the previous configuration: {}", error.what()));
}

std::optional<NodeConfig> NodeProcess::read_new_config() const try {
  NodeConfig config = load_node_config(config_path_);
  const auto get_fixed_settings = [](const NodeConfig& value) {
    return std::tuple(value.id, value.camera_key, value.wired.key, value.radio.listen_address,
                      value.wired.listen_address, value.count_wired_nodes(Role::kGateway),
                      value.count_wired_nodes(Role::kArchive));
  };
  if (get_fixed_settings(config) != get_fixed_settings(config_)) {
    throw ConfigError(
        "a change of the node's name, camera or wired key, listen addresses or set of wired peers needs a restart");
  }
  std::vector<std::string> keys = list_restart_keys(format_node_config(config_), format_node_config(config));
  // config_ has the key of the boot, which may be several rotations old.
  std::erase(keys, "mesh_key");
  if (!keys.empty()) log_message(fmt::format("restart to apply the change of {}", fmt::join(keys, ", ")));
  return config;
} catch (const ConfigError& error) {
  log_refusal(error);
  return std::nullopt;
}

void NodeProcess::apply_config(Node& node, const NodeConfig& config, const ReloadHandler& on_reload) try {
  if (on_reload) on_reload(config);
  node.set_mesh_keys(config.mesh.get_keys());
  store_key_ids(config.mesh.get_keys());
  log_message("reloaded " + config_path_.string());
} catch (const ConfigError& error) {
  log_refusal(error);
}

void NodeProcess::log_metrics(const Node& node, const UdpTransport* transport) const {
  std::string line = "metrics";
  const MetricVisitor append_metric = [&](std::string_view name, double value) {
    line += fmt::format(" {}={}", name, value);
  };
  node.visit_metrics(append_metric);
  if (transport != nullptr) transport->visit_metrics(append_metric);
  log_message(line);
}

void NodeProcess::stop_process(Node& node, int signal_number) {
  node.stop(platform_->get_clock().get_now());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

void NodeProcess::run_radio_node(Node& node) {
  RadioLoop loop(platform_->wrap_node(node), *radio_, platform_->get_clock(),
                 parse_switches(config_.mesh.protocol).tick_interval);
  // Returns the parsers' garbage to the kernel.
  ::malloc_trim(0);
  if (file_system_) {
    for (const int signal_number : kStopSignals) std::signal(signal_number, record_signal);
  }
  while (true) {
    loop.run_once();
    if (is_restart_requested_) restart_process(node);
    // An exchange would wait for all pending stores.
    if (pending_signals == 0) continue;
    const std::uint32_t signals = pending_signals.exchange(0);
    for (const int signal_number : kStopSignals) {
      if ((signals & 1U << signal_number) != 0) stop_process(node, signal_number);
    }
    if ((signals & 1U << SIGUSR1) != 0) log_metrics(node, &*transport_);
    if ((signals & 1U << SIGHUP) == 0) continue;
    if (const std::optional<NodeConfig> config = read_new_config()) {
      apply_config(node, *config,
                   [this](const NodeConfig& value) { transport_->set_neighbors(value.radio.neighbors); });
    }
  }
}

int run_node_program(Role role, int argument_count, char** arguments, void (*run_node)(NodeProcess& process),
                     void (*check_config)(const NodeConfig& config)) {
  const std::string name = fmt::format("ridgeline-{}", to_string(role));
  return run_program(name.c_str(), [&] {
    std::signal(SIGHUP, record_signal);
    std::signal(SIGUSR1, record_signal);
    Options options;
    if (const std::optional<int> status = parse_options(name, argument_count, arguments, options)) return *status;
    const auto check_files = [&] {
      const NodeConfig config = load_role_config(role, options.config_path);
      if (check_config != nullptr) check_config(config);
    };
    if (options.is_check_only) {
      check_files();
      return 0;
    }
    NodeProcess process(options.config_path, load_role_config(role, options.config_path), options.testbed_slot,
                        {arguments, check_files});
    // Thousands of these lines would hide a crash in the test bed's log.
    if (!options.testbed_slot)
      process.log_message("starting version " RIDGELINE_VERSION " from " + options.config_path);
    run_node(process);
    return 0;
  });
}

}  // namespace ridgeline
