#pragma once

#include <functional>

#include "config/node_config.h"
#include "management/channel_server.h"
#include "management/managed_node.h"
#include "management/node_agent.h"
#include "management/recent_log.h"
#include "runtime/host_sensors.h"
#include "runtime/platform.h"
#include "runtime/poll_request.h"

namespace ridgeline {

// What the four node programs share: the configuration, the platform, the radio and the operator's signals.
class NodeProcess final : private ManagedNode, private FilesHost {
 public:
  // Applies the role's own part of a configuration that was read again. May throw ConfigError.
  using ReloadHandler = std::function<void(const NodeConfig& config)>;

  // How the process was started.
  struct Invocation {
    Role role = Role::kRelay;
    // main()'s, ending with a null pointer.
    char** arguments = nullptr;
    // Throws ConfigError if a start with `config` would fail.
    std::function<void(const NodeConfig& config)> check_config;
  };

  // `testbed_slot` is given by `ridgeline up`.
  NodeProcess(std::filesystem::path config_path, const NodeConfigText& text, std::optional<std::size_t> testbed_slot,
              Invocation invocation);

  [[nodiscard]] const std::filesystem::path& get_config_path() const { return config_path_; }
  [[nodiscard]] const NodeConfig& get_config() const { return config_; }
  [[nodiscard]] Platform& get_platform() const { return *platform_; }
  // Null for an archive node.
  [[nodiscard]] UdpRadioDevice* get_radio() const { return radio_.get(); }
  // With the radio and the data directory, if the role has them.
  [[nodiscard]] NodeContext make_context() const;

  [[nodiscard]] std::optional<BatteryInfo> find_recent_battery() const {
    return sensors_ ? sensors_->find_recent_battery() : std::nullopt;
  }

  void set_ip_camera(std::unique_ptr<IpCamera> camera) { ip_camera_ = std::move(camera); }

  // These write a line to standard error and to the log that operators read remotely. Thread-safe.
  void log_message(std::string_view message) const { write_log_line(message, /*is_source_error=*/false); }
  void log_source_error(std::string_view message) const { write_log_line(message, /*is_source_error=*/true); }
  // For SIGHUP. The first may run on any thread. Each logs why it keeps the previous configuration, if it does.
  [[nodiscard]] std::optional<NodeConfig> read_new_config() const;
  void apply_config(Node& node, const NodeConfig& config, const ReloadHandler& on_reload = {});
  // For SIGUSR1.
  void log_metrics(const Node& node, const UdpTransport* transport = nullptr) const;
  // Stops `node`, and ends the process by the default action of `signal_number`.
  void stop_process(Node& node, int signal_number);
  // Runs a relay or a camera until the process is killed. On SIGTERM or SIGINT, a camera first stops its node.
  [[noreturn]] void run_radio_node(Node& node, PollRequest* poll_request = nullptr);

 private:
  [[nodiscard]] LogResponse read_log(MonotonicTime now) const override { return recent_log_->read_lines(now); }
  std::optional<OperationError> request_restart(const RestartRequest& request) override;
  OperationResponse sync_state(MonotonicTime now, const SyncRequest& request) override;
  [[nodiscard]] IpCamera* find_ip_camera() const override { return ip_camera_.get(); }
  [[nodiscard]] LinkSettings check_files(const NodeConfigText& text) const override;
  [[nodiscard]] bool needs_restart(const NodeConfigText& running, const NodeConfigText& text) const override {
    return !list_unreloadable_keys(running, text).empty();
  }
  void reload_files(const NodeConfigText& text) override;
  void replace_management_key(const Key& key) override { channel_server_->set_key(key); }
  void add_neighbor(const Introduction& introduction) override;
  // May replace the process by a release. Selects config_.
  void start_agent(const NodeConfigText& installed_text);
  void poll_agent();
  void reload_radio_node(Node& node);
  [[noreturn]] void restart_process(Node& node);
  void write_log_line(std::string_view message, bool is_source_error) const;
  void log_refusal(const ConfigError& error) const;
  void store_key_ids(const MeshKeys& keys);
  [[nodiscard]] NodeInfo get_node_info() const;

  std::filesystem::path config_path_;
  NodeConfig config_;
  std::unique_ptr<Platform> platform_;
  // These two are empty unless the node takes its files and programs from the gateways.
  std::unique_ptr<FileSystem> management_directory_;
  std::optional<NodeAgent> agent_;
  // The neighbors that tickets have introduced since the last reload.
  AddressBook introduced_neighbors_;
  MonotonicTime watchdog_time_ = kNever;
  std::unique_ptr<FileSystem> file_system_;
  std::optional<UdpTransport> transport_;
  std::unique_ptr<UdpRadioDevice> radio_;
  NodeInfo info_;
  Invocation invocation_;
  bool is_in_testbed_;
  std::unique_ptr<RecentLog> recent_log_;
  // Empty in the test bed, whose host's sensors are not the node's, unless the node has a battery file.
  std::optional<SensorMonitor> sensors_;
  // Empty without a management key.
  std::optional<ChannelServer> channel_server_;
  std::unique_ptr<IpCamera> ip_camera_;
  bool is_restart_requested_ = false;
};

// The main() of a node program. A node is stopped by any fatal signal.
// For --check, `check_config` throws the ConfigErrors of `run_node` that it can find without opening a socket.
int run_node_program(Role role, int argument_count, char** arguments, void (*run_node)(NodeProcess& process),
                     void (*check_config)(const NodeConfig& config) = nullptr);

}  // namespace ridgeline
