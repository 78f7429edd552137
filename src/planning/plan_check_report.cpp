#include <nlohmann/json.hpp>

#include "planning/plan_check.h"
#include "planning/report_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxSectionLineCount = 20;
constexpr std::size_t kMaxListedSiteCount = 4;

std::vector<std::string> get_labels(const Plan& plan, std::vector<std::uint32_t> indices) {
  std::ranges::sort(indices);
  std::vector<std::string> labels(indices.size());
  std::ranges::transform(indices, labels.begin(), [&](std::uint32_t index) { return plan.sites[index].label; });
  return labels;
}

std::string describe_site(const PlannedSite& site) {
  const std::string name = site.name == site.label ? "" : fmt::format(" ({})", site.name);
  return fmt::format("{} {}{}", to_string(site.id.role), site.label, name);
}

std::string describe_entry(const Plan& plan, const UnreachableSite& entry) {
  return fmt::format("{}: the nearest connected site is {}, at {:.1f} km", describe_site(plan.sites[entry.site]),
                     describe_site(plan.sites[entry.nearest_site]), entry.distance_m / 1000);
}

std::string describe_entry(const Plan& plan, const SinglePoint& point) {
  return fmt::format("{} is the only route for {}: {}", describe_site(plan.sites[point.site]),
                     format_count(point.cameras.size(), "camera"),
                     format_list(get_labels(plan, point.cameras), kMaxListedSiteCount));
}

std::string describe_entry(const Plan& plan, const LoadCase& entry) {
  const Bottleneck& cut = entry.bottleneck;
  std::string text = entry.failed_gateway == kNoSite ? "every gateway up:"
                                                     : describe_site(plan.sites[entry.failed_gateway]) + " down:";
  if (entry.disconnected_camera_count > 0) {
    text += fmt::format(" {} disconnected;", format_count(entry.disconnected_camera_count, "camera"));
  }
  if (cut.cameras.empty()) return text + " no video arrives";
  const double headroom = entry.headroom;
  return text +
         fmt::format(
             " load {:.2f}, headroom {:+.0f}%{}\n      {:.1f} Mbit/s from {} must cross {:.1f} Mbit/s, sent by {}",
             cut.get_load(), 100 * headroom, headroom < 0 ? ", OVERLOADED" : "", cut.video_mbit_s,
             format_count(cut.cameras.size(), "camera"), cut.capacity_mbit_s,
             format_list(get_labels(plan, cut.senders), kMaxListedSiteCount));
}

std::string describe_entry(const Plan& plan, const WiredLoad& load) {
  const PlannedSite& site = plan.sites[load.site];
  const char* direction = "in and at most as much out, plus repair";
  if (site.has_radio()) direction = plan.count_viewer_gateways() > 0 ? "out" : "out, plus each watched stream";
  if (site.is_viewer_gateway) direction = "in at most, and as much out, plus each watched stream";
  return fmt::format("{}: {:.1f} Mbit/s {}", describe_site(site), load.rate_mbit_s, direction);
}

template <typename Entry>
std::string format_section(const Plan& plan, std::string_view title, const std::vector<Entry>& entries) {
  std::string text = fmt::format("\n{}:{}\n", title, entries.empty() ? " none" : "");
  const std::size_t line_count = std::min(entries.size(), kMaxSectionLineCount);
  for (const Entry& entry : std::span(entries).first(line_count)) text += "  " + describe_entry(plan, entry) + "\n";
  if (entries.size() > line_count)
    text += fmt::format("  and {} more; --json lists all\n", entries.size() - line_count);
  return text;
}

Json convert_entry(const Plan& plan, const UnreachableSite& entry) {
  return {{"id", plan.sites[entry.site].label},
          {"nearest_connected_id", plan.sites[entry.nearest_site].label},
          {"distance_m", std::lround(entry.distance_m)}};
}

Json convert_entry(const Plan& plan, const SinglePoint& point) {
  const PlannedSite& site = plan.sites[point.site];
  return {{"id", site.label}, {"role", to_string(site.id.role)}, {"cameras", get_labels(plan, point.cameras)}};
}

Json convert_entry(const Plan& plan, const LoadCase& entry) {
  const Bottleneck& cut = entry.bottleneck;
  return {{"gateway_down", entry.failed_gateway == kNoSite ? Json() : Json(plan.sites[entry.failed_gateway].label)},
          {"disconnected_camera_count", entry.disconnected_camera_count},
          {"load", cut.get_load()},
          {"headroom", cut.cameras.empty() ? Json() : Json(entry.headroom)},
          {"bottleneck",
           {{"video_mbit_s", cut.video_mbit_s},
            {"capacity_mbit_s", cut.capacity_mbit_s},
            {"camera_count", cut.cameras.size()},
            {"senders", get_labels(plan, cut.senders)}}}};
}

Json convert_entry(const Plan& plan, const WiredLoad& load) {
  const PlannedSite& site = plan.sites[load.site];
  return {{"id", site.label}, {"role", to_string(site.id.role)}, {"mbit_s", load.rate_mbit_s}};
}

template <typename Entry>
Json convert_entries(const Plan& plan, const std::vector<Entry>& entries) {
  Json array = Json::array();
  for (const Entry& entry : entries) array.push_back(convert_entry(plan, entry));
  return array;
}

}  // namespace

std::string format_plan_check(const Plan& plan, const PlanCheck& check, std::string_view more_sections) {
  std::string text = describe_inputs(plan);
  text += fmt::format("Routes:   up to {}\nStorage:  {:.1f} TB per archive node for {:g} days\n",
                      format_count(check.max_hop_count, "hop"), check.archive_bytes / 1e12,
                      to_seconds(plan.settings.archive.retention) / to_seconds(24h));
  text += format_section(plan, "Unreachable cameras", check.unreachable_cameras);
  if (!check.unreachable_relays.empty()) text += format_section(plan, "Unreachable relays", check.unreachable_relays);
  text += format_section(plan, "Single points of failure", check.single_points);

  std::vector<LoadCase> cases = check.load_cases;
  std::ranges::stable_sort(std::span(cases).subspan(1), std::greater{}, [](const LoadCase& entry) {
    // The solver's rounding errors must not order equal loads.
    return std::pair(entry.disconnected_camera_count, std::llround(1e6 * entry.bottleneck.get_load()));
  });
  text += format_section(plan, fmt::format("Load at the bottleneck, of at most {:.2f}", check.max_load), cases);
  text += format_section(plan, "Wired bandwidth, with any one gateway down", check.wired_loads);
  text += fmt::format("{}\n", more_sections);
  for (const std::string& error : check.errors) text += "error: " + error + "\n";
  for (const std::string& warning : check.warnings) text += "warning: " + warning + "\n";
  return check.errors.empty() && check.warnings.empty() ? text + "No errors or warnings.\n" : text;
}

Json make_plan_check_json(const Plan& plan, const PlanCheck& check) {
  Json site_counts;
  for (const Role role : {Role::kCamera, Role::kRelay, Role::kGateway, Role::kArchive}) {
    site_counts[std::string(to_string(role))] = plan.count_sites(role);
  }
  site_counts["viewer_gateway"] = plan.count_viewer_gateways();
  return {{"errors", check.errors},
          {"warnings", check.warnings},
          {"site_counts", site_counts},
          {"substream_count", plan.count_substreams()},
          {"ignored_columns", plan.ignored.headings},
          {"ignored_rows", plan.ignored.rows},
          {"link_count", plan.link_count},
          {"max_hop_count", check.max_hop_count},
          {"archive_bytes_per_node", std::llround(check.archive_bytes)},
          {"unreachable_cameras", convert_entries(plan, check.unreachable_cameras)},
          {"unreachable_relays", convert_entries(plan, check.unreachable_relays)},
          {"single_points_of_failure", convert_entries(plan, check.single_points)},
          {"max_load", check.max_load},
          {"load_cases", convert_entries(plan, check.load_cases)},
          {"wired_bandwidth", convert_entries(plan, check.wired_loads)}};
}

}  // namespace ridgeline
