#include "planning/pending_actions.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "runtime/directory_lock.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

NodeAction parse_action(const std::string& text, const std::filesystem::path& path) {
  for (const NodeAction action :
       {NodeAction::kNone, NodeAction::kInstall, NodeAction::kReload, NodeAction::kRestart, NodeAction::kRemove}) {
    if (text == to_string(action)) return action;
  }
  throw ConfigError(
      fmt::format("{}: expected ACTION HOST REVOCATION; restart that node with its current files, and delete this one",
                  path.string()));
}

std::pair<PendingAction, std::string> read_pending_action(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  std::string action;
  std::string host;
  std::string revocation;
  std::string previous_host;
  std::istringstream stream(read_text_file(path));
  stream >> action >> host >> revocation;
  // record_start() appends a host, once the node has been removed from the one before.
  for (std::string word; stream >> word;) previous_host = word;
  // The node's files, which name its host, are deleted.
  if (previous_host.empty() && action == to_string(NodeAction::kRemove)) previous_host = host;
  return {{parse_action(action, path), parse_action(revocation, path), previous_host}, host};
}

}  // namespace

PendingActions::PendingActions(const std::filesystem::path& output_directory)
    : directory_(output_directory / "pending"), lock_(lock_directory(directory_, LockMode::kWait)) {}

NodeAction PendingActions::read_action(NodeId id) const { return read_action_and_host(id).first.action; }

std::pair<PendingAction, std::string> PendingActions::read_action_and_host(NodeId id) const {
  return read_pending_action(directory_ / make_directory_name(id));
}

std::vector<NodeId> PendingActions::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    std::string name = entry.path().filename();
    std::ranges::replace(name, '-', ':');
    if (const std::optional<NodeId> id = parse_node_id(name)) nodes.push_back(*id);
  }
  std::ranges::sort(nodes, {}, [](NodeId id) { return std::pair(to_string(id.role), id.index); });
  return nodes;
}

bool PendingActions::record_start(NodeId id, const std::string& host) const {
  return contains(id) && std::ofstream(directory_ / make_directory_name(id), std::ios::app) << host << '\n'
                                                                                            << std::flush;
}

PendingAction PendingActions::add_change(NodeId id, const std::string& host, const PendingAction& change) const {
  const std::filesystem::path path = directory_ / make_directory_name(id);
  PendingAction earlier = read_pending_action(path).first;
  // The row of a removed node is restored, and the node may still run with its old keys.
  if (earlier.action == NodeAction::kRemove) earlier = {NodeAction::kRestart, NodeAction::kNone, earlier.previous_host};
  PendingAction merged{std::max({earlier.action, earlier.revocation, change.action}),
                       std::max(earlier.revocation, change.revocation), earlier.previous_host};
  // An address that was never reached may be mistyped, so the node is where it was before.
  const bool is_installed = earlier.action != NodeAction::kInstall || change.may_be_installed;
  if (merged.previous_host.empty() && is_installed && change.previous_host != host)
    merged.previous_host = change.previous_host;
  if (change.action != NodeAction::kNone) {
    // Both actions are applied alike, and a later run must still know that the node was never installed.
    const NodeAction action = !is_installed && merged.action == NodeAction::kRestart ? earlier.action : merged.action;
    write_text_file(path, fmt::format("{} {} {}{}{}\n", to_string(action), host, to_string(merged.revocation),
                                      merged.previous_host.empty() ? "" : " ", merged.previous_host));
  }
  if (merged.previous_host == host) merged.previous_host.clear();
  return change.action != NodeAction::kNone || merged.revocation != NodeAction::kNone ? merged : PendingAction{};
}

}  // namespace ridgeline
