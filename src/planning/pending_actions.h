// OUTPUT/pending holds a file for each node whose action the operator or `apply` has not confirmed by deleting it.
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
  // For a change: it omits a radio neighbor, or has one at another address.
  bool drops_neighbor = false;
};

// deliver_over_ssh() deletes a file only if it is still the one that it opened. So every change replaces the file, and
// it opens and deletes files under the directory's lock.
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
  [[nodiscard]] std::pair<PendingAction, std::string> read_action_and_host(NodeId id) const;
  // Sorted by the roles' names, and then by index.
  [[nodiscard]] std::vector<NodeId> list_nodes() const;
  // Notes that the node may run on `host` from now on. Returns false if it has no action.
  [[nodiscard]] bool record_start(NodeId id, const std::string& host) const;
  void remove_node(NodeId id) const { std::filesystem::remove(directory_ / make_directory_name(id)); }

 private:
  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace ridgeline
