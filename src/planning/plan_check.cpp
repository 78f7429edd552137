#include "planning/plan_check.h"

#include <boost/geometry.hpp>

#include "archive/placement.h"
#include "planning/report_text.h"

namespace ridgeline {
namespace {

namespace geometry = boost::geometry;

void find_unreachable_sites(const Plan& plan, const Routes& routes, PlanCheck& check) {
  using Point = geometry::model::point<double, 2, geometry::cs::cartesian>;
  const auto get_point = [&](std::uint32_t index) {
    return Point(plan.sites[index].position.x_m, plan.sites[index].position.y_m);
  };
  std::vector<std::pair<Point, std::uint32_t>> entries;
  for (const std::uint32_t index : routes.order) {
    if (plan.sites[index].id.role != Role::kCamera) entries.emplace_back(get_point(index), index);
  }
  const geometry::index::rtree<std::pair<Point, std::uint32_t>, geometry::index::linear<16>> connected_sites(entries);
  for (std::uint32_t index = 0; index < plan.sites.size(); ++index) {
    const PlannedSite& site = plan.sites[index];
    if (routes.hop_counts[index] || !site.has_radio()) continue;
    const std::uint32_t nearest = connected_sites.qbegin(geometry::index::nearest(get_point(index), 1))->second;
    (site.id.role == Role::kCamera ? check.unreachable_cameras : check.unreachable_relays)
        .push_back({index, nearest, compute_distance_m(site.position, plan.sites[nearest].position)});
  }
}

std::vector<SinglePoint> find_single_points(const Plan& plan, const Routes& routes) {
  const std::vector<std::uint32_t> dominators = find_dominators(plan, routes);
  std::vector<SinglePoint> points(plan.sites.size());
  for (std::uint32_t camera = 0; camera < plan.sites.size(); ++camera) {
    if (plan.sites[camera].id.role != Role::kCamera) continue;
    for (std::uint32_t site = dominators[camera]; site != kNoSite; site = dominators[site]) {
      points[site].site = site;
      points[site].cameras.push_back(camera);
    }
  }
  std::erase_if(points, [](const SinglePoint& point) { return point.cameras.empty(); });
  std::ranges::stable_sort(points, std::greater{}, [](const SinglePoint& point) { return point.cameras.size(); });
  return points;
}

std::size_t count_cameras(const Plan& plan, const Routes& routes) {
  return std::ranges::count(routes.order, Role::kCamera,
                            [&](std::uint32_t index) { return plan.sites[index].id.role; });
}

std::vector<LoadCase> compute_load_cases(const Plan& plan, const Routes& routes) {
  std::vector<std::uint32_t> failed_gateways{kNoSite};
  std::copy_n(routes.order.begin(), plan.count_sites(Role::kGateway) - plan.count_viewer_gateways(),
              std::back_inserter(failed_gateways));
  std::vector<Bottleneck> bottlenecks = find_bottlenecks(plan, failed_gateways);
  const std::size_t camera_count = count_cameras(plan, routes);
  const double max_load = get_max_load(plan);
  std::vector<LoadCase> cases;
  for (std::size_t index = 0; index < failed_gateways.size(); ++index) {
    const Routes remaining = find_routes(plan, failed_gateways[index]);
    LoadCase entry{failed_gateways[index], camera_count - count_cameras(plan, remaining),
                   std::move(bottlenecks[index])};
    if (!entry.bottleneck.cameras.empty()) entry.headroom = max_load / entry.bottleneck.get_load() - 1;
    for (const std::uint32_t site : remaining.order)
      entry.video_mbit_s[remaining.gateways[site]] += plan.sites[site].bitrate_mbit_s;
    cases.push_back(std::move(entry));
  }
  return cases;
}

double compute_video_mbit_s(const Plan& plan) {
  double video_mbit_s = 0;
  for (const PlannedSite& site : plan.sites) video_mbit_s += site.bitrate_mbit_s;
  return video_mbit_s;
}

// The mean for one archive node.
double compute_archive_mbit_s(const Plan& plan) {
  const std::size_t node_count = std::max(plan.count_sites(Role::kArchive), archive::kMaxReplicaCount);
  return compute_video_mbit_s(plan) * archive::kMaxReplicaCount / node_count;
}

std::vector<WiredLoad> compute_wired_loads(const Plan& plan, std::span<const LoadCase> cases) {
  std::map<std::uint32_t, double> peak_video_mbit_s;
  for (const LoadCase& entry : cases) {
    for (const auto& [gateway, rate] : entry.video_mbit_s)
      peak_video_mbit_s[gateway] = std::max(peak_video_mbit_s[gateway], rate);
  }
  const double archive_mbit_s = compute_archive_mbit_s(plan);
  std::vector<WiredLoad> loads;
  for (std::uint32_t site = 0; site < plan.sites.size(); ++site) {
    // A viewer gateway gets all video if every camera is watched there.
    if (plan.sites[site].id.role == Role::kGateway)
      loads.push_back({site, plan.sites[site].has_radio() ? peak_video_mbit_s[site] : compute_video_mbit_s(plan)});
    if (plan.sites[site].id.role == Role::kArchive) loads.push_back({site, archive_mbit_s});
  }
  return loads;
}

// Returns the cameras that would show only stills in some load case.
std::vector<std::string> list_overloaded_cameras_without_substream(const Plan& plan, const PlanCheck& check) {
  std::set<std::string> labels;
  for (const LoadCase& entry : check.load_cases) {
    if (entry.bottleneck.get_load() <= check.max_load) continue;
    for (const std::uint32_t camera : entry.bottleneck.cameras) {
      if (plan.sites[camera].video.substream_source.empty()) labels.insert(plan.sites[camera].label);
    }
  }
  return {labels.begin(), labels.end()};
}

void add_findings(const Plan& plan, PlanCheck& check) {
  if (const std::size_t count = check.unreachable_cameras.size()) {
    check.errors.push_back(format_count(count, "camera") + " without a route to a gateway");
  }
  if (const std::size_t count = check.unreachable_relays.size()) {
    check.warnings.push_back(format_count(count, "relay") + " without a route to a gateway");
  }
  if (plan.count_viewer_gateways() == 1)
    check.warnings.emplace_back("only one viewer gateway: if it fails, viewers load the radio gateways' links");
  if (const std::size_t count = check.single_points.size()) {
    check.warnings.push_back(format_count(count, "single point") + " of failure");
  }
  const auto is_overloaded = [&](const LoadCase& entry) { return entry.bottleneck.get_load() > check.max_load; };
  if (is_overloaded(check.load_cases.front())) {
    check.errors.emplace_back("the mesh is overloaded with every gateway up");
  } else if (const std::size_t count = std::ranges::count_if(check.load_cases, is_overloaded)) {
    check.warnings.push_back(format_count(count, "gateway") + " whose failure overloads the mesh");
  }
  if (const auto labels = list_overloaded_cameras_without_substream(plan, check); !labels.empty()) {
    check.warnings.push_back("without a substream, these cameras freeze in that overload: " + format_list(labels, 10));
  }
  const std::size_t archive_count = plan.count_sites(Role::kArchive);
  if (archive_count == 0) {
    check.errors.emplace_back("no site has the role archive, so no video is saved");
  } else if (archive_count < archive::kMaxReplicaCount) {
    check.warnings.push_back(fmt::format("{}; saving video through the failure of one takes {}",
                                         format_count(archive_count, "archive node"), archive::kMaxReplicaCount));
  }
  const std::uint64_t quota_bytes = plan.settings.archive.quota_bytes;
  if (quota_bytes != 0 && static_cast<double>(quota_bytes) < check.archive_bytes) {
    check.warnings.push_back(fmt::format("archive.quota_mib holds {:.0f}% of archive.retention_days",
                                         std::floor(100.0 * quota_bytes / check.archive_bytes)));
  }
}

}  // namespace

PlanCheck check_plan(const Plan& plan) {
  const Routes routes = find_routes(plan);
  PlanCheck check{.single_points = find_single_points(plan, routes),
                  .max_load = get_max_load(plan),
                  .load_cases = compute_load_cases(plan, routes),
                  .archive_bytes = compute_archive_mbit_s(plan) * 1e6 / 8 * to_seconds(plan.settings.archive.retention),
                  .warnings = plan.warnings};
  check.wired_loads = compute_wired_loads(plan, check.load_cases);
  for (const std::uint32_t index : routes.order) {
    if (plan.sites[index].id.role == Role::kCamera) check.max_hop_count = *routes.hop_counts[index];
  }
  find_unreachable_sites(plan, routes, check);
  add_findings(plan, check);
  return check;
}

}  // namespace ridgeline
