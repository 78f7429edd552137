#include "apps/node/node_process.h"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "apps/node/release_process.h"
#include "config/desired_state_files.h"
#include "mesh/switches.h"
#include "runtime/posix_file_system.h"
#include "runtime/program.h"
#include "runtime/radio_loop.h"
#include "runtime/terminal_text.h"
#include "wire/radio_frame.h"

#ifdef RIDGELINE_TESTBED_HOOKS
#include "testbed/node/testbed_platform.h"
#endif

namespace ridgeline {
namespace {

constexpr std::array kStopSignals{SIGTERM, SIGINT};

// One bit per signal number.
std::atomic<std::uint32_t> pending_signals;

void record_signal(int signal_number) { pending_signals |= 1U << signal_number; }

#ifdef RIDGELINE_TESTBED_HOOKS
constexpr int kLastTestbedDescriptor = kControlBlockDescriptor;

std::unique_ptr<Platform> make_testbed_platform(NodeId id, std::size_t slot, const std::filesystem::path& directory) {
  return std::make_unique<TestbedPlatform>(id, slot, directory, make_recorder_name(id));
}
#else
constexpr int kLastTestbedDescriptor = STDERR_FILENO;

std::unique_ptr<Platform> make_testbed_platform(NodeId, std::size_t, const std::filesystem::path&) {
  throw ConfigError("--testbed-slot: this program is built without the test bed; use that of the package ridgeline");
}
#endif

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

void check_role(Role role, const NodeConfig& config, const std::string& path) {
  if (config.id.role == role) return;
  throw ConfigError(
      fmt::format("{} configures {}; run it with ridgeline-{}", path, to_string(config.id), to_string(config.id.role)));
}

}  // namespace

NodeProcess::NodeProcess(std::filesystem::path config_path, const NodeConfigText& text,
                         std::optional<std::size_t> testbed_slot, Invocation invocation)
    : config_path_(std::move(config_path)),
      config_(parse_node_config(text, config_path_)),
      invocation_(std::move(invocation)),
      is_in_testbed_(testbed_slot.has_value()) {
  check_role(invocation_.role, config_, config_path_);
  if (!testbed_slot) {
    platform_ = std::make_unique<Platform>();
    recent_log_ = std::make_unique<RecentLog>(platform_->get_clock().get_now());
    if (config_.management_key && config_.signing_public_key && config_.provisioning_key &&
        !config_.data_directory.empty())
      start_agent(text);
  }
  if (!config_.data_directory.empty() && config_.id.role != Role::kRelay)
    file_system_ = make_posix_file_system(config_.data_directory);
  if (config_.has_radio()) transport_.emplace(config_.radio.listen_address, config_.radio.neighbors);
  if (testbed_slot) {
    platform_ = make_testbed_platform(config_.id, *testbed_slot, config_path_.parent_path());
    recent_log_ = std::make_unique<RecentLog>(platform_->get_clock().get_now());
  }
  if (config_.management_key) {
    channel_server_.emplace(*config_.management_key, platform_->get_boot_id(),
                            [this](MonotonicTime now, ByteView request) { return run_operation(*this, now, request); });
    config_.mesh.answer_management_request = std::bind_front(&ChannelServer::answer_packet, &*channel_server_);
  }
  if (transport_) radio_ = platform_->make_radio_device(*transport_);
  if (agent_) agent_->set_radio(radio_->get_radio());
  if (transport_ && transport_->was_address_missing()) {
    log_message(fmt::format("the radio is down until this host has the address of radio.listen, {}",
                            to_string(config_.radio.listen_address)));
  }
  info_.version = {RIDGELINE_VERSION_NUMBERS};
  store_key_ids(config_.mesh.get_keys());
  const std::filesystem::path battery_path = config_path_.parent_path() / "battery";
  if (testbed_slot && !std::filesystem::exists(battery_path)) return;
  sensors_.emplace(
      battery_path, [this](std::string_view message) { log_message(message); },
      config_.data_directory.empty() ? std::filesystem::path() : config_.data_directory / "battery-history");
}

void NodeProcess::start_agent(const NodeConfigText& installed_text) {
  try {
    const std::filesystem::path directory = config_.data_directory / "management";
    management_directory_ = make_posix_file_system(directory);
    // It holds keys.
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  } catch (const std::filesystem::filesystem_error& error) {
    log_message(error.what());
  } catch (const ConfigError& error) {
    return log_message(fmt::format("the node takes no files or releases from the gateways: {}", error.what()));
  }
  const Role role = config_.id.role;
  const std::uint64_t release_serial =
      enter_release(*management_directory_, role, RIDGELINE_VERSION, invocation_.arguments);
  if (release_serial != 0) log_message(fmt::format("running the release {}", release_serial));
  agent_.emplace(AgentConfig{.id = config_.id,
                             .boot_id = platform_->get_boot_id(),
                             .boot_time = platform_->get_clock().get_now(),
                             .provisioning_key = *config_.provisioning_key,
                             .signing_public_key = *config_.signing_public_key,
                             .installed_files = installed_text,
                             .target = get_own_target(role),
                             .running_release_serial = release_serial,
                             .log_message = [this](std::string_view message) { log_message(message); }},
                 *management_directory_, static_cast<FilesHost&>(*this));
  watchdog_time_ = kDistantPast;
  config_ = parse_node_config(agent_->get_files(), config_path_);
  config_.mesh.extension = &*agent_;
}

OperationResponse NodeProcess::sync_state(MonotonicTime now, const SyncRequest& request) {
  if (agent_) return agent_->sync_state(now, request);
  return OperationError{
      "the node needs a signing_public_key, a provisioning_key and a usable data_directory; install its files over "
      "SSH"};
}

LinkSettings NodeProcess::check_files(const NodeConfigText& text) const {
  const NodeConfig config = parse_node_config(text, config_path_);
  invocation_.check_config(config);
  return read_link_settings(config);
}

void NodeProcess::reload_files(const NodeConfigText& text) {
  const NodeConfig config = parse_node_config(text, config_path_);
  introduced_neighbors_.clear();
  transport_->set_neighbors(config.radio.neighbors);
  store_key_ids(config.mesh.get_keys());
  log_message("applied the files from a gateway");
}

void NodeProcess::add_neighbor(const Introduction& introduction) {
  constexpr std::size_t kMaxIntroducedCount = 16;
  const std::optional<SocketAddress> address = SocketAddress::parse(introduction.address);
  if (!address || address->get_family() != config_.radio.listen_address.get_family()) return;
  AddressBook neighbors = parse_node_config(agent_->get_files(), config_path_).radio.neighbors;
  // A listed neighbor may have a new address.
  const auto listed = neighbors.find(introduction.holder);
  if (listed != neighbors.end() && listed->second == *address && !introduced_neighbors_.contains(introduction.holder))
    return;
  if (introduced_neighbors_.size() == kMaxIntroducedCount) introduced_neighbors_.clear();
  introduced_neighbors_[introduction.holder] = *address;
  for (const auto& [id, introduced_address] : introduced_neighbors_) neighbors[id] = introduced_address;
  transport_->set_neighbors(neighbors);
}

void NodeProcess::poll_agent() {
  const MonotonicTime revert_time = agent_->get_release_revert_time();
  if (std::exchange(watchdog_time_, revert_time) != revert_time)
    set_watchdog(revert_time == kNever ? std::nullopt : std::optional(revert_time - platform_->get_clock().get_now()));
  is_restart_requested_ |= agent_->is_restart_due();
}

void NodeProcess::reload_radio_node(Node& node) try {
  const NodeConfigText text = read_node_config_text(config_path_);
  if (agent_ && text == agent_->get_installed_files())
    return log_message("reloaded " + config_path_.string() + ", which is unchanged");
  const std::optional<NodeConfig> config = read_new_config();
  if (!config) return;
  if (agent_) agent_->set_installed_files(text);
  apply_config(node, *config, [this](const NodeConfig& value) { transport_->set_neighbors(value.radio.neighbors); });
} catch (const ConfigError& error) {
  log_refusal(error);
}

void NodeProcess::store_key_ids(const MeshKeys& keys) {
  if (!radio_) return;
  info_.mesh_key_id = compute_mesh_key_id(keys.key);
  info_.accepted_mesh_key_id = keys.accepted_key ? compute_mesh_key_id(*keys.accepted_key) : 0;
}

NodeInfo NodeProcess::get_node_info() const { return sensors_ ? sensors_->add_readings(info_) : info_; }

NodeContext NodeProcess::make_context() const {
  NodeContext context = platform_->make_context(config_.id);
  if (radio_) context.radio = &radio_->get_radio();
  context.file_system = file_system_.get();
  context.get_node_info = [this] { return get_node_info(); };
  context.log_warning = [this](std::string_view message) { log_message(message); };
  return context;
}

std::optional<OperationError> NodeProcess::request_restart(const RestartRequest& request) try {
  invocation_.check_config(load_node_config(config_path_));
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
  ::close_range((is_in_testbed_ ? kLastTestbedDescriptor : STDERR_FILENO) + 1, ~0U, CLOSE_RANGE_CLOEXEC);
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
  const std::vector<std::string> keys = list_unreloadable_keys(format_node_config(config_), format_node_config(config));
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

void NodeProcess::run_radio_node(Node& node, PollRequest* poll_request) {
  RadioLoop loop(platform_->wrap_node(node), *radio_, platform_->get_clock(),
                 WakeupPolicy(parse_switches(config_.mesh.protocol).tick_interval), poll_request);
  // Returns the parsers' garbage to the kernel.
  ::malloc_trim(0);
  if (file_system_) {
    for (const int signal_number : kStopSignals) std::signal(signal_number, record_signal);
  }
  while (true) {
    loop.run_once();
    if (agent_) poll_agent();
    if (is_restart_requested_) restart_process(node);
    // An exchange would wait for all pending stores.
    if (pending_signals == 0) continue;
    const std::uint32_t signals = pending_signals.exchange(0);
    for (const int signal_number : kStopSignals) {
      if ((signals & 1U << signal_number) != 0) stop_process(node, signal_number);
    }
    if ((signals & 1U << SIGUSR1) != 0) log_metrics(node, &*transport_);
    if ((signals & 1U << SIGHUP) != 0) reload_radio_node(node);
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
    const auto check_role_config = [&](const NodeConfig& config) {
      check_role(role, config, options.config_path);
      if (check_config != nullptr) check_config(config);
    };
    if (options.is_check_only) {
      check_role_config(load_node_config(options.config_path));
      return 0;
    }
    const NodeConfigText text = read_node_config_text(options.config_path);
    NodeProcess process(options.config_path, text, options.testbed_slot, {role, arguments, check_role_config});
    // Thousands of these lines would hide a crash in the test bed's log.
    if (!options.testbed_slot)
      process.log_message("starting version " RIDGELINE_VERSION " from " + options.config_path);
    run_node(process);
    return 0;
  });
}

}  // namespace ridgeline
