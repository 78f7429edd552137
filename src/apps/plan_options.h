// The options of the subcommands that read a site list.
#pragma once

#include "apps/cli.h"
#include "planning/provision.h"

namespace ridgeline {

struct PlanOptions {
  std::filesystem::path sites_path;
  std::filesystem::path settings_path;
  std::vector<std::filesystem::path> terrain_paths;

  void add_options(CLI::App& app);
};

struct ProvisionOptions : PlanOptions {
  std::filesystem::path output_directory;
  RegistryChanges changes;
  bool drops_terrain = false;

  void add_options(CLI::App& app, const std::string& rotation_description);
  // With the terrain of the options, or of the last run.
  [[nodiscard]] Plan load_provisioned_plan() const;
  // Calls provision_nodes(), which asks the gateways of an earlier run before it takes a disk from an archive node.
  ProvisionResult provision_plan(Plan plan, const RegistryChanges& registry_changes,
                                 RegistryPreloader& preloader) const;
};

void print_text(const std::string& text);
void print_actions(const ProvisionResult& result, const std::filesystem::path& output_directory);

}  // namespace ridgeline
