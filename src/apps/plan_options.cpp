#include "apps/plan_options.h"

#include "client/websocket/http_client.h"
#include "planning/plan_terrain.h"
#include "planning/report_text.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxListedNodeCount = 30;

ReconciledDisks fetch_reconciled_disks(const std::filesystem::path& output_directory) try {
  const ApiReply reply = fetch_json(read_endpoints_file(output_directory / "endpoints.json"), "/api/v1/status");
  ReconciledDisks disks;
  for (const auto& node : reply.body.at("archives")) {
    if (!node.at("up") || !node.at("reconciled")) continue;
    std::vector<std::string>& names = disks[node.at("site_id")];
    for (const auto& disk : node.at("disks")) names.push_back(disk.at("name"));
  }
  return disks;
} catch (const std::runtime_error& error) {
  throw ConfigError(fmt::format(
      "an archive node can lose a disk only if a gateway confirms that the others are reconciled: {}", error.what()));
}

}  // namespace

void PlanOptions::add_options(CLI::App& app) {
  app.add_option("SITES", sites_path, "The site list, as CSV or GeoJSON")->required()->type_name("FILE");
  app.add_option("--settings", settings_path, "Radio, video and archive settings [settings.toml beside SITES]")
      ->type_name("FILE");
  app.add_option("--terrain", terrain_paths, "Elevations: a GeoTIFF file, an SRTM tile or a directory; repeatable")
      ->type_name("FILE")
      ->allow_extra_args(false);
}

void ProvisionOptions::add_options(CLI::App& app, const std::string& rotation_description) {
  PlanOptions::add_options(app);
  app.add_option("OUTPUT", output_directory, "Created if absent. Use the same one for every run")
      ->required()
      ->type_name("DIR");
  app.add_option("--remove", changes.removed_labels, "Confirm that this site's row was deleted; revokes a camera's key")
      ->type_name("ID")
      ->allow_extra_args(false);
  app.add_option("--retire", changes.retiring_labels, "Move this archive node's footage to the others, before --remove")
      ->type_name("ID")
      ->allow_extra_args(false);
  app.add_flag("--no-terrain", drops_terrain, "Stop using the terrain of an earlier run")->excludes("--terrain");
  app.add_flag("--place-cameras", changes.places_cameras, "Move cameras that are placed by hash to near archive nodes");
  app.add_option("--new-camera-key", changes.rekeyed_camera_labels, "Replace this camera's key")
      ->type_name("ID")
      ->allow_extra_args(false);
  app.add_flag("--new-mesh-key", changes.replaces_mesh_key, "Replace the key of the cameras, relays and gateways");
  app.add_flag("--new-wired-key", changes.replaces_wired_key, "Replace the key of the gateways and archive nodes");
  app.add_flag("--new-keys", changes.replaces_all_keys, "Replace every node's keys and certificates");
  app.add_flag("--rotate-mesh-key", changes.rotates_mesh_key, rotation_description)
      ->excludes("--new-mesh-key", "--new-keys");
}

Plan ProvisionOptions::load_provisioned_plan() const {
  Plan plan = load_plan(sites_path, settings_path);
  // A forgotten option must not bring the obstructed links back.
  const std::vector<std::filesystem::path> paths =
      terrain_paths.empty() && !drops_terrain ? find_provisioned_terrain(output_directory) : terrain_paths;
  if (!paths.empty()) apply_terrain(plan, paths);
  return plan;
}

ProvisionResult ProvisionOptions::provision_plan(Plan plan, const RegistryChanges& registry_changes,
                                                 RegistryPreloader& preloader) const {
  return provision_nodes(
      std::move(plan), output_directory, registry_changes, [&] { return fetch_reconciled_disks(output_directory); },
      &preloader);
}

void print_text(const std::string& text) { fmt::print("{}", replace_control_characters(text, "\n")); }

void print_actions(const ProvisionResult& result, const std::filesystem::path& output_directory) {
  std::map<NodeAction, std::vector<std::string>> names_by_action;
  for (const ProvisionedNode& node : result.nodes) {
    if (node.action == NodeAction::kNone) continue;
    names_by_action[node.action].push_back(fmt::format("{} ({})", make_directory_name(node.id), node.label));
  }
  fmt::print("Output:   {}\n\n", (output_directory / "nodes").string());
  if (names_by_action.empty()) fmt::print("No node's files changed.\n");
  for (const auto& [action, names] : names_by_action) {
    print_text(fmt::format("To {}, {}: {}\n", to_string(action), format_count(names.size(), "node"),
                           format_list(names, kMaxListedNodeCount)));
  }
  for (const std::string& warning : result.warnings) print_text(fmt::format("warning: {}\n", warning));
}

}  // namespace ridgeline
