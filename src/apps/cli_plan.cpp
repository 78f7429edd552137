#include <nlohmann/json.hpp>

#include "apps/cli_gateway.h"
#include "apps/plan_options.h"
#include "planning/plan_terrain.h"
#include "planning/report_text.h"
#include "planning/terrain_report.h"
#include "runtime/program.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

struct CheckOptions : PlanOptions {
  bool prints_json = false;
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

int run_provision(const ProvisionOptions& options, bool prints_json) {
  RegistryPreloader preloader(options.output_directory);
  Plan plan = options.load_provisioned_plan();
  const std::string inputs = describe_inputs(plan);
  const ProvisionResult result = options.provision_plan(std::move(plan), options.changes, preloader);
  if (prints_json) {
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
  app.add_flag("--json", options->prints_json, "Print the result as JSON");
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
  options->add_options(app, "Take the next of three steps that replace the mesh key without an outage");
  auto prints_json = std::make_shared<bool>();
  app.add_flag("--json", *prints_json, "Print the result as JSON");
  return [options, prints_json] { return run_provision(*options, *prints_json); };
}

const Subcommand kCheckPlan("check-plan", "Check a site list for reach, redundancy and headroom", define_check_plan);
const Subcommand kProvision("provision", "Write each node's configuration and keys from a site list", define_provision);

}  // namespace
}  // namespace ridgeline
