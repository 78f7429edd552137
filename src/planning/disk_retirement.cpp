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

// A node that reports other disks than those of its file has yet to restart, and to lose its own retired disk.
void check_peers_reconciled(const std::string& retiring_label, const ReconciledDisks& expected_disks,
                            const ReconciledDisks& reconciled_disks) {
  std::vector<std::string> labels;
  for (const auto& [label, disks] : expected_disks) {
    const auto reported = reconciled_disks.find(label);
    if (reported == reconciled_disks.end() || reported->second != disks) labels.push_back(label);
  }
  if (labels.empty()) return;
  throw ConfigError(
      fmt::format("the disk that {} would lose may have the last copy of some footage. Wait until `ridgeline status` "
                  "shows {} as up, with the provisioned disks, and not \"catching up\"",
                  retiring_label, format_list(labels, 10)));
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
                                                 const PendingActions& pending_actions,
                                                 const std::function<ReconciledDisks()>& fetch_reconciled_disks) {
  std::map<std::string, std::vector<std::string>> unknown_sites = plan.settings.retired_disks;
  std::vector<std::string> retiring_labels;
  std::vector<std::string> pending_labels;
  ReconciledDisks expected_disks;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kArchive) continue;
    unknown_sites.erase(site.label);
    const std::vector<std::string> previous_disks =
        read_previous_disks(nodes_directory / make_directory_name(site.id) / "node.toml");
    std::vector<std::string> removed = previous_disks;
    for (const std::string& disk : list_site_disks(plan.settings, site)) std::erase(removed, disk);
    if (!removed.empty()) {
      retiring_labels.push_back(site.label);
      continue;
    }
    if (pending_actions.contains(site.id)) pending_labels.push_back(site.label);
    expected_disks[site.label] = previous_disks;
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
  if (expected_disks.empty())
    return fmt::format("{} has no peer, so `ridgeline restore` its retired disk's directory", retiring_labels.front());
  check_peers_reconciled(retiring_labels.front(), expected_disks,
                         fetch_reconciled_disks ? fetch_reconciled_disks() : ReconciledDisks());
  return fmt::format(
      "{} copies its retired disk's footage from its peers. Keep that disk while `ridgeline status` says "
      "\"catching up\"",
      retiring_labels.front());
}

}  // namespace ridgeline
