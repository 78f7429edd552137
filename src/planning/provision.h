// Writes the files of every node of a plan. docs/deployment.md describes the output directory.
#pragma once

#include <functional>

#include "planning/registry_preloader.h"

namespace ridgeline {

// What the operator must do on a node after a run. A later one includes the earlier ones.
enum class NodeAction : std::uint8_t { kNone, kReload, kInstall, kRestart, kRemove };

std::string_view to_string(NodeAction action);

struct ProvisionedNode {
  NodeId id;
  std::string label;
  NodeAction action = NodeAction::kNone;
  // Its wired address if it has one, and otherwise its radio address. Empty for kRemove if its files were lost.
  std::string host;
};

struct ProvisionResult {
  // Sorted by ID.
  std::vector<ProvisionedNode> nodes;
  std::vector<std::string> warnings;
  // Of the gateways' bundle. 0 if the signing key is lost.
  std::uint64_t fleet_serial = 0;
  // 1 or 2 during a rotation of the mesh key, and otherwise 0.
  int rotation_step = 0;
  // The relays and cameras that this run takes a link from.
  std::set<NodeId> relinked_nodes;
};

// The footage disks of each running archive node that is reconciled, by its site ID.
using ReconciledDisks = std::map<std::string, std::vector<std::string>>;

// "relay-17": the name of a node's configuration directory and of its data directory.
std::string make_directory_name(NodeId id);

// Returns the host of the node's files in `directory`, or "" if they do not tell it.
std::string read_node_host(NodeId id, const std::filesystem::path& directory);

// Keeps the identities and keys of an earlier run in `output_directory`, and writes only the files that change.
// Calls `fetch_reconciled_disks` only if an archive node would lose a disk. Without it, no node counts as reconciled.
// Throws ConfigError, before it changes any existing file, or std::system_error.
ProvisionResult provision_nodes(Plan plan, const std::filesystem::path& output_directory,
                                const RegistryChanges& changes = {},
                                const std::function<ReconciledDisks()>& fetch_reconciled_disks = {},
                                RegistryPreloader* preloader = nullptr);

}  // namespace ridgeline
