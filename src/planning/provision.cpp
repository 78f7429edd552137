#include "planning/provision.h"

#include <algorithm>
#include <future>

#include "config/config_fields.h"
#include "planning/archive_placement.h"
#include "planning/client_files.h"
#include "planning/disk_retirement.h"
#include "planning/fleet_files.h"
#include "planning/gateway_certificates.h"
#include "planning/generated_file.h"
#include "planning/node_writer.h"
#include "planning/pending_actions.h"
#include "planning/plan_terrain.h"
#include "planning/registry_recovery.h"
#include "planning/report_text.h"
#include "planning/settings_record.h"
#include "runtime/directory_lock.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// Returns the node's host, or "" if its files do not tell it.
std::string record_removal(NodeId id, const fs::path& directory, const PendingActions& pending_actions) {
  std::string host = read_node_host(id, directory);
  if (host.empty()) {
    pending_actions.remove_node(id);
  } else {
    pending_actions.add_change(id, host, {NodeAction::kRemove});
  }
  return host;
}

// deliver_over_ssh() removes the node from its previous host, unless both addresses are one host's.
void warn_of_moves(const Plan& plan, const std::map<NodeId, PendingAction>& actions,
                   std::vector<std::string>& warnings) {
  std::vector<std::string> moves;
  for (const PlannedSite& site : plan.sites) {
    const std::string& host = actions.at(site.id).previous_host;
    if (!host.empty()) moves.push_back(fmt::format("{} (was {})", site.label, host));
  }
  if (moves.empty()) return;
  warnings.push_back(
      fmt::format("new address for {}. A node that moves to another host must stop on the old one first, and leaves "
                  "its disk there. "
                  "Move no second archive node while `ridgeline status` says \"catching up\"",
                  format_list(moves, 10)));
}

// The neighbors would send to the new address at once, and the node would never get the order to listen there.
void check_moves_use_ssh(const Registry& registry, const Plan& plan, const NetworkMap& network,
                         const RegistryChanges& changes, const PendingActions& pending_actions) {
  const std::map<std::string, std::string> addresses = read_recorded_addresses(registry, "radio");
  std::map<NodeId, PendingAction> actions;
  for (const NodeId id : pending_actions.list_nodes()) actions[id] = pending_actions.read_action_and_host(id).first;
  std::vector<std::string> moves;
  for (const PlannedSite& site : plan.sites) {
    const auto recorded = addresses.find(to_string(site.id));
    if (is_wired(site.id.role) || recorded == addresses.end()) continue;
    const PendingAction& pending = actions[site.id];
    const SocketAddress& address = network.radio.at(site.id);
    // After a run whose restart is pending, the node is still at the host from before that run.
    const bool has_earlier_move = pending.action == NodeAction::kRestart && !pending.previous_host.empty();
    const std::string& previous = has_earlier_move ? pending.previous_host : recorded->second;
    if (previous == (has_earlier_move ? address.format_host() : to_string(address))) continue;
    if (pending.action != NodeAction::kInstall && std::ranges::count(changes.ssh_labels, site.label) == 0)
      moves.push_back(fmt::format("{} (was {})", site.label, previous));
  }
  if (moves.empty()) return;
  throw ConfigError(fmt::format(
      "a new address cannot be applied through the mesh: {}. Pass --ssh ID for each, or restore the address",
      format_list(moves, 10)));
}

// Nodes that are two steps of a rotation apart reject each other's frames.
void check_rotation_step(const Registry& registry, const Plan& plan, const fs::path& nodes_directory,
                         const PendingActions& pending_actions) {
  const std::optional<Key> accepted_key = registry.find_accepted_mesh_key();
  if (!accepted_key) return;
  // An interrupted run may have saved the registry and not this line.
  const std::string expected_line = fmt::format(R"(accepted_mesh_key = "{}")", format_key(*accepted_key));
  std::vector<std::string> labels;
  for (const PlannedSite& site : plan.sites) {
    if (!site.has_radio()) continue;
    const std::string keys = read_generated_file(nodes_directory / make_directory_name(site.id) / "keys.toml");
    if (pending_actions.contains(site.id) || keys.find(expected_line) == std::string::npos)
      labels.push_back(site.label);
  }
  if (labels.empty()) return;
  throw ConfigError(
      fmt::format("--rotate-mesh-key: the previous step is not confirmed on {}. Run provision without this option, "
                  "apply each action, and delete its file in pending/",
                  format_list(labels, 10)));
}

std::string describe_rotation(int step) {
  return fmt::format(
      "the mesh key rotation is at step {} of 3, and the old key is still valid. Apply and confirm each action, then "
      "run provision with --rotate-mesh-key",
      step);
}

std::vector<std::string> list_warnings(const Plan& plan) {
  std::vector<std::string> isolated_sites;
  for (const PlannedSite& site : plan.sites) {
    if (site.has_radio() && site.neighbors.empty()) isolated_sites.push_back(site.label);
  }
  std::vector<std::string> warnings = plan.warnings;
  if (!isolated_sites.empty()) {
    warnings.push_back("these sites have no radio link; see `ridgeline check-plan`: " +
                       format_list(isolated_sites, 10));
  }
  if (plan.count_sites(Role::kArchive) == 0)
    warnings.emplace_back("no site has the role archive, so no video is saved");
  return warnings;
}

}  // namespace

std::string_view to_string(NodeAction action) {
  return std::array{"none", "reload", "install", "restart", "remove"}.at(static_cast<std::size_t>(action));
}

std::string make_directory_name(NodeId id) { return fmt::format("{}-{}", to_string(id.role), id.index); }

std::string read_node_host(NodeId id, const fs::path& directory) try {
  const TomlTable table =
      TomlTable::parse_file(directory / "node.toml").get_table(is_wired(id.role) ? "wired" : "radio");
  return table.require("listen", SocketAddress::parse(table.find_string("listen").value_or(""))).format_host();
} catch (const ConfigError&) {
  return "";
}

ProvisionResult provision_nodes(Plan plan, const fs::path& output_directory, const RegistryChanges& changes,
                                const std::function<ReconciledDisks()>& fetch_reconciled_disks,
                                RegistryPreloader* preloader) {
  const FileDescriptor lock = lock_directory(output_directory);
  const fs::path registry_path = output_directory / kRegistryFile;
  const fs::path nodes_directory = output_directory / "nodes";
  const PendingActions pending_actions(output_directory);
  ProvisionResult result{.warnings = list_warnings(plan)};
  const Registry previous_registry = open_registry(output_directory, plan, preloader, result.warnings);
  Registry registry = previous_registry;
  std::ranges::move(update_registry(registry, plan, changes), std::back_inserter(result.warnings));
  check_archive_steps_applied(previous_registry, registry, pending_actions);
  if (auto warning = check_disk_retirement(plan, nodes_directory, pending_actions, fetch_reconciled_disks))
    result.warnings.push_back(*std::move(warning));
  if (changes.rotates_mesh_key && !changes.is_applied_over_mesh)
    check_rotation_step(previous_registry, plan, nodes_directory, pending_actions);
  const NetworkMap network = build_network_map(plan);
  check_addresses(output_directory, previous_registry, plan, network);
  if (changes.is_applied_over_mesh && !changes.rotates_mesh_key)
    check_moves_use_ssh(previous_registry, plan, network, changes, pending_actions);
  restore_files(output_directory, previous_registry, changes.replaces_all_keys, result.warnings);
  auto sites_future = std::async(std::launch::async, format_registry_sites, std::cref(registry));
  NodeWriter writer(plan, registry, network, prepare_accounts(output_directory), output_directory);
  const std::string sites_text = sites_future.get();
  update_fleet_serial(registry, plan, writer.get_radio_texts(), changes.is_applied_over_mesh);
  // It reads only fields of the registry that no longer change.
  auto bundle_future = std::async(
      std::launch::async, [&] { return sign_fleet_bundle(registry, plan, network.radio, writer.get_radio_texts()); });
  if (changes.replaces_all_keys) revoke_certificates(output_directory, network);
  record_settings(output_directory, plan.settings);
  record_addresses(output_directory, network);
  registry.files = collect_files(output_directory, network);
  registry.file_hashes.clear();
  // No node file may hold a key or an ID that a later run would not know.
  save_registry(registry_path, registry, sites_text);

  std::map<NodeId, PendingAction> actions;
  const auto get_host = [&](NodeId id) {
    return (network.wired.contains(id) ? network.wired : network.radio).at(id).format_host();
  };
  const auto was_registered = [&](NodeId id) {
    return previous_registry.entries.contains(id) && !previous_registry.entries.at(id).is_removed;
  };
  const std::vector<NodeId> pending_list = pending_actions.list_nodes();
  const std::set<NodeId> pending_nodes(pending_list.begin(), pending_list.end());
  const auto record_change = [&](NodeId id, const PendingAction& change) {
    // Nearly every node has neither a change nor a file.
    if (change.action == NodeAction::kNone && !pending_nodes.contains(id) && actions.try_emplace(id).second) return;
    const PendingAction merged = pending_actions.add_change(id, get_host(id), change);
    if (merged.action != NodeAction::kNone || !actions.contains(id)) actions[id] = merged;
  };
  const bool is_restored = !has_finished_run(output_directory);
  // A restored pending/ may be older than the installation that a gateway's files come from.
  const bool may_be_installed = is_restored && std::ranges::any_of(network.gateways, [&](const auto& gateway) {
                                  return has_registry_copy(output_directory, gateway.first);
                                });
  for (const PlannedSite& site : plan.sites) {
    // A node may have applied a change that neither the backup nor any gateway has, and a gateway may not yet run the
    // files on its disk.
    if (is_restored && was_registered(site.id) &&
        (may_be_installed || pending_actions.read_action(site.id) != NodeAction::kInstall))
      record_change(site.id, {.action = NodeAction::kRestart, .may_be_installed = may_be_installed});
    // A pending file from the backup may name an earlier host.
    if (is_restored && pending_actions.contains(site.id)) record_change(site.id, {NodeAction::kReload});
  }
  writer.write_nodes(was_registered, record_change);
  result.relinked_nodes = writer.get_relinked_nodes();
  const auto record_reload = [&](NodeId id) { record_change(id, {NodeAction::kReload}); };
  write_terrain_files(plan, nodes_directory, record_reload);
  write_fleet_files(output_directory, plan, bundle_future.get(), record_reload);
  // Before the gateways' copies are replaced, so that an interrupted run loses no action.
  const std::map<NodeId, std::string> removed_hosts = find_unapplied_removals(output_directory, previous_registry);
  for (const auto& [id, host] : removed_hosts) {
    if (!host.empty() && !pending_actions.contains(id)) pending_actions.add_change(id, host, {NodeAction::kRemove});
  }
  std::vector<std::string> renewed_labels;
  const auto record_renewal = [&](NodeId id) {
    record_change(id, {NodeAction::kReload});
    renewed_labels.push_back(registry.entries.at(id).label);
  };
  const bool is_self_signed = plan.settings.http.tls_certificate_file.empty();
  const std::string certificates =
      is_self_signed ? write_certificates(output_directory, network, pending_actions, record_renewal) : "";
  write_client_files(output_directory, plan, network, certificates);
  registry.files = collect_files(output_directory, network);
  save_registry(registry_path, registry, sites_text);
  write_gateway_copies(output_directory, registry, sites_text, network, record_reload);

  if (!renewed_labels.empty() && !previous_registry.entries.empty()) {
    result.warnings.push_back(
        fmt::format("new certificate for {}. Before you apply the actions, install prometheus/ and mediamtx/ again, "
                    "and import it in the browsers",
                    format_list(renewed_labels, 10)));
  }
  warn_of_moves(plan, actions, result.warnings);
  result.fleet_serial = registry.signing_key ? registry.fleet_serial : 0;
  if (!registry.signing_key) {
    result.warnings.emplace_back(
        "the signing key is newer than the backup, so no change reaches a node through the mesh. Restore a newer "
        "backup, or pass --new-keys and use SSH");
  }
  if (registry.find_accepted_mesh_key()) result.rotation_step = registry.next_mesh_key ? 1 : 2;
  if (result.rotation_step > 0 && !changes.is_applied_over_mesh)
    result.warnings.push_back(describe_rotation(result.rotation_step));
  for (const auto& [id, entry] : registry.entries) {
    if (!entry.is_removed) {
      result.nodes.push_back({id, entry.label, actions.at(id).action, get_host(id)});
    } else if (const fs::path directory = nodes_directory / make_directory_name(id);
               was_registered(id) || fs::exists(directory)) {
      result.nodes.push_back({id, entry.label, NodeAction::kRemove, record_removal(id, directory, pending_actions)});
      fs::remove_all(directory);
    } else if (removed_hosts.contains(id)) {
      result.nodes.push_back({id, entry.label, NodeAction::kRemove, removed_hosts.at(id)});
    }
  }
  if (const std::size_t count = std::ranges::count_if(
          actions, [](const auto& entry) { return entry.second.revocation != NodeAction::kNone; });
      count > 0 && !changes.is_applied_over_mesh) {
    result.warnings.push_back(
        fmt::format("a revoked key or account stays valid on {}. Apply each node's action, then delete its file in {}",
                    format_count(count, "node"), (output_directory / "pending").string()));
  }
  return result;
}

}  // namespace ridgeline
