#include "planning/disk_retirement.h"

#include <algorithm>

#include "planning/provision.h"
#include "planning/report_text.h"
#include "runtime/text_file.h"
#include "runtime/toml_table.h"

namespace ridgeline {
namespace {

std::vector<std::string> read_previous_disks(const std::filesystem::path& node_file) try {
  // The placement follows, and lists every camera.
  const std::string text = read_text_file(node_file);
  return TomlTable::parse_text(text.substr(0, text.find("\n[placement")), node_file)
      .get_table("archive")
      .find_strings("disks")
      .value_or(std::vector<std::string>());
} catch (const ConfigError&) {
  // The node is new, or its file is about to be restored.
  return {};
}

}  // namespace

std::vector<std::string> list_site_disks(const PlanSettings& settings, const PlannedSite& site) {
  std::vector<std::string> disks = settings.archive.disks;
  if (const auto retired = settings.retired_disks.find(site.label); retired != settings.retired_disks.end()) {
    for (const std::string& disk : retired->second) std::erase(disks, disk);
  }
  return disks;
}

std::optional<std::string> check_disk_retirement(const Plan& plan, const std::filesystem::path& nodes_directory,
                                                 const PendingActions& pending_actions) {
  std::map<std::string, std::vector<std::string>> unknown_sites = plan.settings.retired_disks;
  std::vector<std::string> retiring_labels;
  std::vector<std::string> pending_labels;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kArchive) continue;
    unknown_sites.erase(site.label);
    std::vector<std::string> removed =
        read_previous_disks(nodes_directory / make_directory_name(site.id) / "node.toml");
    for (const std::string& disk : list_site_disks(plan.settings, site)) std::erase(removed, disk);
    if (!removed.empty()) {
      retiring_labels.push_back(site.label);
    } else if (pending_actions.contains(site.id)) {
      pending_labels.push_back(site.label);
    }
  }
  if (!unknown_sites.empty()) {
    throw ConfigError(fmt::format(R"(archive.retired_disks: no archive node in the site list has the id "{}")",
                                  unknown_sites.begin()->first));
  }
  if (retiring_labels.empty()) return std::nullopt;
  if (retiring_labels.size() > 1) {
    throw ConfigError(fmt::format(
        "{} would all lose a disk, and with it every copy of some footage. Keep it in archive.disks, and add it to "
        "archive.retired_disks for one node at a time",
        format_list(retiring_labels, 10)));
  }
  if (!pending_labels.empty()) {
    throw ConfigError(fmt::format("before {} loses a disk, apply the actions of {}, and delete their files in pending/",
                                  retiring_labels.front(), format_list(pending_labels, 10)));
  }
  return fmt::format(
      "{} copies its retired disk's footage from its peers. Retire no other disk while `ridgeline status` says "
      "\"catching up\"",
      retiring_labels.front());
}

}  // namespace ridgeline
