// OUTPUT/pending holds a file for each node whose action the operator has not confirmed by deleting that file.
#pragma once

#include "planning/provision.h"
#include "runtime/file_descriptor.h"

namespace ridgeline {

struct PendingAction {
  NodeAction action = NodeAction::kNone;
  // The part of `action` without which the node keeps a revoked key or account.
  NodeAction revocation = NodeAction::kNone;
  // Where the node may still run, if it has a new address.
  std::string previous_host;
  // For a change: the node may run although its `install` is pending.
  bool may_be_installed = false;
};

// The apply loop of docs/deployment.md deletes a file only if it is still the one that it opened. So every change
// replaces the file, and the loop opens and deletes files under the directory's lock.
class PendingActions {
 public:
  // Holds that lock until it is destroyed.
  explicit PendingActions(const std::filesystem::path& output_directory);

  // Merges `change` into the node's file. Returns the merged action if this run must report it, because of the change
  // or of a revocation that is still pending. Throws ConfigError for a damaged file.
  PendingAction add_change(NodeId id, const std::string& host, const PendingAction& change) const;
  [[nodiscard]] bool contains(NodeId id) const { return std::filesystem::exists(directory_ / make_directory_name(id)); }
  // Throws ConfigError for a damaged file.
  [[nodiscard]] NodeAction read_action(NodeId id) const;
  void remove_node(NodeId id) const { std::filesystem::remove(directory_ / make_directory_name(id)); }

 private:
  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace ridgeline
