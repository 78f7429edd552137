#include "planning/pending_actions.h"

#include <fmt/format.h>

#include <sstream>

#include "planning/generated_file.h"

namespace ridgeline {
namespace {

NodeAction parse_action(const std::string& text, const std::filesystem::path& path) {
  for (const NodeAction action : {NodeAction::kNone, NodeAction::kInstall, NodeAction::kReload, NodeAction::kRestart}) {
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
  std::istringstream(read_text_file(path)) >> action >> host >> revocation;
  return {parse_action(action, path), parse_action(revocation, path)};
}

}  // namespace

PendingAction PendingActions::add_change(NodeId id, const std::string& host, PendingAction change) const {
  const std::filesystem::path path = directory_ / make_directory_name(id);
  const PendingAction earlier = read_pending_action(path);
  // A node may have been installed without a confirmation, so a reload or a restart replaces an install.
  const PendingAction merged{std::max(earlier.action, change.action), std::max(earlier.revocation, change.revocation)};
  if (merged.action != NodeAction::kNone) {
    write_generated_file(path, fmt::format("{} {} {}\n", to_string(merged.action), host, to_string(merged.revocation)),
                         FileAccess::kAll);
  }
  return {std::max(change.action, merged.revocation), merged.revocation};
}

void PendingActions::remove_node(NodeId id) const { std::filesystem::remove(directory_ / make_directory_name(id)); }

}  // namespace ridgeline
