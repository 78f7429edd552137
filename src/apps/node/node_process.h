#pragma once

#include <functional>

#include "config/node_config.h"
#include "runtime/platform.h"

namespace ridgeline {

// What the four node programs share: the configuration, the platform, the radio and the operator's signals.
class NodeProcess {
 public:
  // Applies the role's own part of a configuration that was read again. May throw ConfigError.
  using ReloadHandler = std::function<void(const NodeConfig& config)>;

  // `testbed_slot` is given by `ridgeline up`.
  NodeProcess(std::filesystem::path config_path, NodeConfig config, std::optional<std::size_t> testbed_slot);

  [[nodiscard]] const NodeConfig& get_config() const { return config_; }
  [[nodiscard]] Platform& get_platform() const { return *platform_; }
  // Null for an archive node.
  [[nodiscard]] RadioDevice* get_radio() const { return radio_.get(); }
  // With the radio and the data directory, if the role has them.
  [[nodiscard]] NodeContext make_context() const;

  // Writes a line to standard error.
  void log_message(std::string_view message) const;
  // SIGHUP reads the configuration again, and keeps the old one if it is invalid. SIGUSR1 logs the metrics of `node`.
  void handle_signal(int signal_number, const Node& node, const ReloadHandler& on_reload);
  // Runs a relay or a camera until the process is killed. `on_wakeup` is optional.
  [[noreturn]] void run_radio_node(Node& node, const std::function<void()>& on_wakeup = {});

 private:
  void reload_config(const ReloadHandler& on_reload);

  std::filesystem::path config_path_;
  NodeConfig config_;
  std::unique_ptr<Platform> platform_;
  std::unique_ptr<FileSystem> file_system_;
  std::optional<UdpTransport> transport_;
  std::unique_ptr<RadioDevice> radio_;
};

// The main() of a node program. A node is stopped by any fatal signal: it has no shutdown procedure to skip.
int run_node_program(Role role, int argument_count, char** arguments, void (*run_node)(NodeProcess& process));

}  // namespace ridgeline
