#include "planning/pending_actions.h"

#include <fmt/format.h>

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

PendingAction read_pending_action(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  std::string action;
  std::string host;
  std::string revocation;
  std::string previous_host;
  std::istringstream stream(read_text_file(path));
  stream >> action >> host >> revocation;
  // The loop appends a host before it starts the node there, when it has removed it from the host before.
  for (std::string word; stream >> word;) previous_host = word;
  // The node's files, which name its host, are deleted.
  if (previous_host.empty() && action == to_string(NodeAction::kRemove)) previous_host = host;
  return {parse_action(action, path), parse_action(revocation, path), previous_host};
}

}  // namespace

PendingActions::PendingActions(const std::filesystem::path& output_directory)
    : directory_(output_directory / "pending"), lock_(lock_directory(directory_, LockMode::kWait)) {}

NodeAction PendingActions::read_action(NodeId id) const {
  return read_pending_action(directory_ / make_directory_name(id)).action;
}

PendingAction PendingActions::add_change(NodeId id, const std::string& host, const PendingAction& change) const {
  const std::filesystem::path path = directory_ / make_directory_name(id);
  PendingAction earlier = read_pending_action(path);
  // The row of a removed node is restored, and the node may still run with its old keys.
  if (earlier.action == NodeAction::kRemove) earlier = {NodeAction::kRestart, NodeAction::kNone, earlier.previous_host};
  PendingAction merged{std::max({earlier.action, earlier.revocation, change.action}),
                       std::max(earlier.revocation, change.revocation), earlier.previous_host};
  // An address that the loop has never reached may be mistyped, so the node is where it was before.
  const bool is_installed = earlier.action != NodeAction::kInstall || change.may_be_installed;
  if (merged.previous_host.empty() && is_installed && change.previous_host != host)
    merged.previous_host = change.previous_host;
  if (change.action != NodeAction::kNone) {
    // The loop applies both actions alike, and a later run must still know that the node was never installed.
    const NodeAction action = !is_installed && merged.action == NodeAction::kRestart ? earlier.action : merged.action;
    write_text_file(path, fmt::format("{} {} {}{}{}\n", to_string(action), host, to_string(merged.revocation),
                                      merged.previous_host.empty() ? "" : " ", merged.previous_host));
  }
  if (merged.previous_host == host) merged.previous_host.clear();
  return change.action != NodeAction::kNone || merged.revocation != NodeAction::kNone ? merged : PendingAction{};
}

}  // namespace ridgeline
