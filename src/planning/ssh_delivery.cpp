#include "planning/ssh_delivery.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <fstream>

#include "planning/gateway_files.h"
#include "planning/pending_actions.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// Searches PATH. Returns the exit status, or -1 after a signal.
int run_command(std::vector<std::string> command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  pid_t child = 0;
  if (const int error = ::posix_spawnp(&child, arguments[0], nullptr, nullptr, arguments.data(), environ); error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + command[0]);
  int status = 0;
  check_system_call(::waitpid(child, &status, 0), "waitpid");
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

int run_remote_command(const std::string& host, const std::string& command) {
  return run_command({"ssh", "root@" + host, command});
}

}  // namespace

bool deliver_over_ssh(const fs::path& output_directory, NodeId node) {
  const std::string name = make_directory_name(node);
  const fs::path path = output_directory / "pending" / name;
  // `provision` must be able to run during the commands, so each use of the file takes the lock anew.
  std::optional<PendingActions> pending_actions(std::in_place, output_directory);
  if (!pending_actions->contains(node)) return true;
  const auto [pending, host] = pending_actions->read_action_and_host(node);
  // The open file keeps its identity from being reused.
  const std::ifstream open_file(path);
  const auto identity = find_file_identity(path);
  pending_actions.reset();

  const std::string unit = fmt::format("ridgeline-{}@{}", to_string(node.role), node.index);
  const std::string directory = "/etc/ridgeline/" + name;
  const std::string removal = fmt::format("systemctl disable --now {} && rm -rf {}", unit, directory);
  if (!pending.previous_host.empty() && pending.previous_host != host) {
    // If the new host has the directory, both addresses are one host's.
    const int status = run_remote_command(host, "test -d " + directory);
    if (status != 0 && (status != 1 || run_remote_command(pending.previous_host, removal) != 0)) return false;
  }
  std::string command = removal;
  if (pending.action != NodeAction::kRemove) {
    if (run_command({"rsync", "-ac", "--mkpath", "--chown=ridgeline:ridgeline",
                     fs::absolute(output_directory / "nodes" / name / ""),
                     fmt::format("root@[{}]:{}/", host, directory)}) != 0) {
      return false;
    }
    if (pending.previous_host != host && !PendingActions(output_directory).record_start(node, host)) return false;
    command = fmt::format("systemctl enable {0} && systemctl {1} {0}", unit,
                          pending.action == NodeAction::kReload ? "reload-or-restart" : "restart");
  }
  if (run_remote_command(host, command) != 0) return false;
  pending_actions.emplace(output_directory);
  if (find_file_identity(path) == identity) pending_actions->remove_node(node);
  return true;
}

}  // namespace ridgeline
