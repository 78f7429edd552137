#include <nlohmann/json.hpp>

#include "apps/cli_gateway.h"
#include "planning/provision.h"
#include "planning/report_text.h"
#include "planning/terrain_report.h"
#include "runtime/program.h"
#include "runtime/terminal_text.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxListedNodeCount = 30;

struct PlanOptions {
  std::filesystem::path sites_path;
  std::filesystem::path settings_path;
  std::vector<std::filesystem::path> terrain_paths;
  bool prints_json = false;

  void add_options(CLI::App& app) {
    app.add_option("SITES", sites_path, "The site list, as CSV or GeoJSON")->required()->type_name("FILE");
    app.add_option("--settings", settings_path, "Radio, video and archive settings [settings.toml beside SITES]")
        ->type_name("FILE");
    app.add_option("--terrain", terrain_paths, "Elevations: a GeoTIFF file, an SRTM tile or a directory; repeatable")
        ->type_name("FILE")
        ->allow_extra_args(false);
    app.add_flag("--json", prints_json, "Print the result as JSON");
  }
};

void print_text(const std::string& text) { fmt::print("{}", replace_control_characters(text, "\n")); }

struct CheckOptions : PlanOptions {
  std::filesystem::path map_path;
  bool is_strict = false;
};

int run_check_plan(const CheckOptions& options) {
  Plan plan = load_plan(options.sites_path, options.settings_path);
  if (!options.terrain_paths.empty()) apply_terrain(plan, options.terrain_paths);
  const PlanCheck check = check_plan(plan);
  const std::optional<TerrainCheck> terrain = plan.terrain ? std::optional(check_terrain(plan, check)) : std::nullopt;
  if (terrain && !options.map_path.empty()) write_text_file(options.map_path, draw_coverage_map(plan, *terrain));
  if (options.prints_json) {
    nlohmann::ordered_json document = make_plan_check_json(plan, check);
    if (terrain) document.update(make_terrain_check_json(plan, *terrain));
    print_json(document);
  } else {
    print_text(format_plan_check(plan, check, terrain ? format_terrain_check(plan, check, *terrain) : ""));
  }
  return check.errors.empty() && (!options.is_strict || check.warnings.empty()) ? 0 : kExitFailure;
}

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

nlohmann::ordered_json make_actions_json(const ProvisionResult& result) {
  nlohmann::ordered_json document{{"warnings", result.warnings}};
  for (const ProvisionedNode& node : result.nodes) {
    document["nodes"].push_back({{"id", node.label},
                                 {"node", to_string(node.id)},
                                 {"directory", make_directory_name(node.id)},
                                 {"host", node.host},
                                 {"action", to_string(node.action)}});
  }
  return document;
}

struct ProvisionOptions : PlanOptions {
  std::filesystem::path output_directory;
  RegistryChanges changes;
  bool drops_terrain = false;
};

int run_provision(const ProvisionOptions& options) {
  Plan plan = load_plan(options.sites_path, options.settings_path);
  // A forgotten option must not bring the obstructed links back.
  const std::vector<std::filesystem::path> terrain_paths = options.terrain_paths.empty() && !options.drops_terrain
                                                               ? find_provisioned_terrain(options.output_directory)
                                                               : options.terrain_paths;
  if (!terrain_paths.empty()) apply_terrain(plan, terrain_paths);
  const std::string inputs = describe_inputs(plan);
  const ProvisionResult result = provision_nodes(std::move(plan), options.output_directory, options.changes);
  if (options.prints_json) {
    print_json(make_actions_json(result));
  } else {
    print_text(inputs);
    print_actions(result, options.output_directory);
  }
  return 0;
}

Subcommand::Action define_check_plan(CLI::App& app) {
  auto options = std::make_shared<CheckOptions>();
  options->add_options(app);
  const auto check_extension = [](const std::string& path) {
    return path.ends_with(".svg") ? "" : "must end with .svg";
  };
  app.add_option("--map", options->map_path, "Draw what no camera sees, and the sites for the next relay")
      ->type_name("FILE.svg")
      ->check(check_extension)
      ->needs("--terrain");
  app.add_flag("--strict", options->is_strict, "Exit with status 1 on a warning too");
  return [options] { return run_check_plan(*options); };
}

Subcommand::Action define_provision(CLI::App& app) {
  auto options = std::make_shared<ProvisionOptions>();
  RegistryChanges& changes = options->changes;
  options->add_options(app);
  app.add_option("OUTPUT", options->output_directory, "Created if absent. Use the same one for every run")
      ->required()
      ->type_name("DIR");
  app.add_option("--remove", changes.removed_labels, "Confirm that this site's row was deleted; revokes a camera's key")
      ->type_name("ID")
      ->allow_extra_args(false);
  app.add_option("--retire", changes.retiring_labels, "Move this archive node's footage to the others, before --remove")
      ->type_name("ID")
      ->allow_extra_args(false);
  app.add_flag("--no-terrain", options->drops_terrain, "Stop using the terrain of an earlier run")
      ->excludes("--terrain");
  app.add_flag("--place-cameras", changes.places_cameras, "Move cameras that are placed by hash to near archive nodes");
  app.add_option("--new-camera-key", changes.rekeyed_camera_labels, "Replace this camera's key")
      ->type_name("ID")
      ->allow_extra_args(false);
  app.add_flag("--new-mesh-key", changes.replaces_mesh_key, "Replace the key of the cameras, relays and gateways");
  app.add_flag("--new-wired-key", changes.replaces_wired_key, "Replace the key of the gateways and archive nodes");
  app.add_flag("--new-keys", changes.replaces_all_keys, "Replace every node's keys and certificates");
  app.add_flag("--rotate-mesh-key", changes.rotates_mesh_key,
               "Take the next of three steps that replace the mesh key without an outage")
      ->excludes("--new-mesh-key", "--new-keys");
  return [options] { return run_provision(*options); };
}

const Subcommand kCheckPlan("check-plan", "Check a site list for reach, redundancy and headroom", define_check_plan);
const Subcommand kProvision("provision", "Write each node's configuration and keys from a site list", define_provision);

}  // namespace
}  // namespace ridgeline
