// OUTPUT/pending holds a file for each node whose action the operator has not confirmed by deleting that file.
#pragma once

#include "planning/provision.h"

namespace ridgeline {

struct PendingAction {
  NodeAction action = NodeAction::kNone;
  // The part of `action` without which the node keeps a revoked key or account.
  NodeAction revocation = NodeAction::kNone;
};

class PendingActions {
 public:
  explicit PendingActions(const std::filesystem::path& output_directory) : directory_(output_directory / "pending") {}

  // Merges `change` into the node's file, and returns what this run must report: the change, and any revocation that is
  // still pending. Throws ConfigError for a damaged file.
  PendingAction add_change(NodeId id, const std::string& host, PendingAction change) const;
  [[nodiscard]] bool contains(NodeId id) const { return std::filesystem::exists(directory_ / make_directory_name(id)); }
  void remove_node(NodeId id) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace ridgeline
