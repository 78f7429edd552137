#include "planning/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "planning/link_rates.h"
#include "planning/report_text.h"
#include "planning/steering_columns.h"
#include "sites/projection.h"
#include "sites/range_index.h"

namespace ridgeline {
namespace {

// Below the size of a node's neighbor table.
constexpr std::size_t kMaxNeighborCount = 1000;
constexpr double kMaxRadioCount = 64;

PlannedSite convert_row(SiteRow row, const PlanSettings& settings) {
  PlannedSite site{std::move(row.site), std::move(row.record)};
  const SiteRecord& record = site.record;
  site.rate_mbit_s = record.find_number("rate_mbit_s", kMinRateMbitS, kMaxRadioRateMbitS);
  if (!site.rate_mbit_s) site.rate_mbit_s = settings.rate_mbit_s;
  const double radio_count = record.find_number("radio_count", 1, kMaxRadioCount).value_or(1);
  site.radio_count = static_cast<std::uint32_t>(radio_count);
  if (site.radio_count != radio_count) {
    record.throw_error(fmt::format("radio_count must be an integer, got {}", radio_count));
  }
  if (site.id.role != Role::kCamera) return site;
  site.bitrate_mbit_s =
      record.find_number("bitrate_mbit_s", kMinRateMbitS, kMaxVideoRateMbitS).value_or(settings.bitrate_mbit_s);
  // The default substream belongs to the default source.
  const std::string default_substream = record.fields.contains("video_source") ? "" : settings.substream_source;
  site.video = {.source = record.find_field("video_source").value_or(settings.video_source),
                .substream_source = record.find_field("video_substream_source").value_or(default_substream),
                .user = record.find_field("video_user").value_or(""),
                .password = record.find_field("video_password").value_or(""),
                .certificate_sha256 = record.find_field("video_certificate_sha256").value_or("")};
  for (std::string* source : {&site.video.source, &site.video.substream_source}) {
    if (boost::iequals(*source, kSyntheticSourceName)) *source = kSyntheticSourceName;
  }
  if (const auto problem = find_video_problem(site.video)) record.throw_error(*problem);
  site.steering = read_steering_columns(record, site.video);
  return site;
}

void project_plan(Plan& plan) {
  std::vector<GeographicPosition> positions;
  for (const PlannedSite& site : plan.sites) {
    if (site.has_radio()) positions.push_back(site.geographic_position);
  }
  plan.center = find_center(positions);
  for (PlannedSite& site : plan.sites) {
    if (has_radio(site.id.role)) site.position = project_position(plan.center, site.geographic_position);
  }
}

// Only relays forward, so a link between two cameras or two gateways carries nothing.
void add_link(Plan& plan, std::uint32_t first, std::uint32_t second) {
  std::vector<PlannedSite>& sites = plan.sites;
  const Role role = sites[first].id.role;
  if (first == second || (role == sites[second].id.role && role != Role::kRelay)) return;
  if (std::ranges::binary_search(sites[first].neighbors, second)) return;
  if (++plan.link_count > kMaxLinkCount) {
    sites[first].record.throw_error(
        fmt::format("the sites have more than {} links; lower radio.range_km", kMaxLinkCount));
  }
  for (const auto& [from, to] : {std::pair(first, second), std::pair(second, first)}) {
    std::vector<std::uint32_t>& neighbors = sites[from].neighbors;
    neighbors.insert(std::ranges::lower_bound(neighbors, to), to);
    if (neighbors.size() <= kMaxNeighborCount) continue;
    sites[from].record.throw_error(
        fmt::format("the site has more than {} neighbors; lower radio.range_km", kMaxNeighborCount));
  }
}

// A site that lists its links has no others by range.
void add_links_by_range(Plan& plan) {
  const std::vector<PlannedSite>& sites = plan.sites;
  RangeIndex range_index(plan.settings.range_m);
  for (std::uint32_t index = 0; index < sites.size(); ++index) {
    const PlannedSite& site = sites[index];
    if (!site.has_radio() || site.record.fields.contains("links")) continue;
    for (const std::uint32_t neighbor : range_index.find_sites_in_range(site.position)) add_link(plan, index, neighbor);
    range_index.add_site(index, site.position);
  }
}

// Dispatchers and commands find a camera by its name or its id, in any letter case.
void warn_of_ambiguous_cameras(Plan& plan) {
  std::map<std::string, std::vector<std::string>> labels_by_text;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kCamera) continue;
    for (const std::string& text : std::set{boost::to_lower_copy(site.name), boost::to_lower_copy(site.label)}) {
      labels_by_text[text].push_back(site.label);
    }
  }
  std::vector<std::string> groups;
  for (const auto& [text, labels] : labels_by_text) {
    if (labels.size() > 1) groups.push_back(fmt::format(R"("{}" ({}))", text, format_list(labels, 4)));
  }
  if (!groups.empty()) plan.warnings.push_back("several cameras share a name or id: " + format_list(groups, 10));
}

// A survey may lack its sources on purpose.
void warn_of_sourceless_cameras(Plan& plan) {
  std::vector<std::string> labels;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role == Role::kCamera && site.video.source.empty()) labels.push_back(site.label);
  }
  if (labels.empty()) return;
  plan.warnings.push_back(
      "these cameras will not start without a video_source column, or video.source in the settings: " +
      format_list(labels, 10));
}

}  // namespace

std::size_t Plan::count_sites(Role role) const {
  return std::ranges::count(sites, role, [](const PlannedSite& site) { return site.id.role; });
}

std::size_t Plan::count_viewer_gateways() const { return std::ranges::count(sites, true, &Site::is_viewer_gateway); }

std::size_t Plan::count_substreams() const {
  return std::ranges::count_if(sites, [](const PlannedSite& site) { return !site.video.substream_source.empty(); });
}

Plan load_plan(const std::filesystem::path& sites_path, std::filesystem::path settings_path) {
  const std::filesystem::path default_path = sites_path.parent_path() / "settings.toml";
  if (settings_path.empty() && std::filesystem::exists(default_path)) settings_path = default_path;
  SiteTable table = read_site_table(sites_path);
  Plan plan{.settings = settings_path.empty() ? PlanSettings{} : load_plan_settings(settings_path),
            .ignored = std::move(table.ignored)};
  const auto listed_links = parse_listed_links(table.rows);
  for (SiteRow& row : table.rows) plan.sites.push_back(convert_row(std::move(row), plan.settings));
  project_plan(plan);
  for (const auto& [first, second] : listed_links) add_link(plan, first, second);
  add_links_by_range(plan);
  read_link_rates(plan);
  warn_of_ambiguous_cameras(plan);
  warn_of_sourceless_cameras(plan);
  return plan;
}

}  // namespace ridgeline
