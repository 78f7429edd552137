#include "testbed/model/layouts.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "sites/projection.h"
#include "sites/range_index.h"
#include "testbed/model/seeds.h"

namespace ridgeline {
namespace {

constexpr int kUnreachable = 1 << 20;
constexpr std::size_t kMaxNeighborCount = 1000;

// Finds the sites to which a position has links.
class LinkFinder {
 public:
  LinkFinder(const Scenario& scenario, const std::vector<Site>& sites)
      : scenario_(scenario), sites_(sites), range_index_(scenario.radio.range_m) {
    for (std::uint32_t index = 0; index < sites.size(); ++index) range_index_.add_site(index, sites[index].position);
  }

  [[nodiscard]] std::vector<std::uint32_t> find_linked_sites(Position position) const {
    std::vector<std::uint32_t> linked = range_index_.find_sites_in_range(position);
    std::erase_if(linked, [&](std::uint32_t index) { return crosses_void(position, sites_[index].position); });
    return linked;
  }

 private:
  [[nodiscard]] bool crosses_void(Position from, Position to) const {
    // A fixed order of the ends keeps links symmetric under rounding.
    if (std::tie(from.x_m, from.y_m) > std::tie(to.x_m, to.y_m)) std::swap(from, to);
    return std::ranges::any_of(scenario_.topology.voids,
                               [&](const Polygon& polygon) { return crosses_polygon(polygon, from, to); });
  }

  const Scenario& scenario_;
  const std::vector<Site>& sites_;
  RangeIndex range_index_;
};

// With `listed_links`, `sites` must be sorted by ID.
void link_sites(const Scenario& scenario, std::vector<Site>& sites,
                const std::map<NodeId, std::vector<NodeId>>& listed_links = {}) {
  const auto find_index = [&](NodeId id) { return std::ranges::lower_bound(sites, id, {}, &Site::id) - sites.begin(); };
  std::vector<std::set<std::uint32_t>> listed_neighbors(sites.size());
  for (const auto& [id, neighbors] : listed_links) {
    for (const NodeId neighbor : neighbors) {
      listed_neighbors[find_index(id)].insert(find_index(neighbor));
      listed_neighbors[find_index(neighbor)].insert(find_index(id));
    }
  }
  const auto has_list = [&](std::uint32_t index) { return listed_links.contains(sites[index].id); };
  const LinkFinder finder(scenario, sites);
  for (std::uint32_t index = 0; index < sites.size(); ++index) {
    std::set<std::uint32_t> neighbors = std::move(listed_neighbors[index]);
    if (!has_list(index)) {
      std::ranges::remove_copy_if(finder.find_linked_sites(sites[index].position),
                                  std::inserter(neighbors, neighbors.end()), has_list);
    }
    neighbors.erase(index);
    sites[index].neighbors.assign(neighbors.begin(), neighbors.end());
    if (sites[index].neighbors.size() <= kMaxNeighborCount) continue;
    scenario.throw_error("radio.range_km",
                         fmt::format("gives {} {} neighbors; the limit is {}", to_string(sites[index].id),
                                     sites[index].neighbors.size(), kMaxNeighborCount));
  }
}

void append_sites(Role role, const std::vector<Position>& positions, std::vector<Site>& sites) {
  for (std::uint32_t index = 0; index < positions.size(); ++index) {
    sites.push_back({.id = {role, index}, .position = positions[index]});
  }
}

bool is_in_void(const TopologySettings& settings, Position position) {
  return std::ranges::any_of(settings.voids,
                             [&](const Polygon& polygon) { return contains_position(polygon, position); });
}

// Refines the grid until enough of its cells yield a point outside the voids, and keeps a random subset of the points.
std::vector<Position> draw_relay_positions(const Scenario& scenario) {
  const TopologySettings& settings = scenario.topology;
  Random random(derive_seed(scenario.seed, SeedStream::kRelayPositions));
  std::vector<Position> positions;
  for (std::uint32_t cell_count = settings.relay_count; positions.size() < settings.relay_count;
       cell_count += 1 + cell_count / 50) {
    if (cell_count > 20 * settings.relay_count) scenario.throw_error("topology.void", "leaves no room for the relays");
    const int row_count = static_cast<int>(
        std::clamp<double>(std::round(std::sqrt(cell_count * settings.height_m / settings.width_m)), 1, cell_count));
    const int column_count = (static_cast<int>(cell_count) + row_count - 1) / row_count;
    positions.clear();
    for (int row = 0; row < row_count; ++row) {
      for (int column = 0; column < column_count; ++column) {
        const Position position{(column + random.draw_unit()) * settings.width_m / column_count,
                                (row + random.draw_unit()) * settings.height_m / row_count};
        if (!is_in_void(settings, position)) positions.push_back(position);
      }
    }
  }
  std::vector<Position> kept;
  std::ranges::sample(positions, std::back_inserter(kept), settings.relay_count, random);
  return kept;
}

// The fewest links from each site to a gateway.
std::vector<int> compute_hop_counts(const std::vector<Site>& sites) {
  std::vector<int> hop_counts(sites.size(), kUnreachable);
  std::vector<std::uint32_t> queue;
  for (std::uint32_t index = 0; index < sites.size(); ++index) {
    if (sites[index].id.role != Role::kGateway) continue;
    hop_counts[index] = 0;
    queue.push_back(index);
  }
  for (std::size_t head = 0; head < queue.size(); ++head) {
    for (const std::uint32_t neighbor : sites[queue[head]].neighbors) {
      if (hop_counts[neighbor] != kUnreachable) continue;
      hop_counts[neighbor] = hop_counts[queue[head]] + 1;
      queue.push_back(neighbor);
    }
  }
  return hop_counts;
}

// `backbone` holds the relays and gateways, with their links.
std::vector<Position> draw_camera_positions(const Scenario& scenario, const std::vector<Site>& backbone) {
  const TopologySettings& settings = scenario.topology;
  const LinkFinder finder(scenario, backbone);
  const std::vector<int> hop_counts = compute_hop_counts(backbone);
  Random random(derive_seed(scenario.seed, SeedStream::kCameraPositions));

  const auto draw_position = [&](const std::optional<Circle>& cluster) -> Position {
    constexpr int kMaxAttemptCount = 100'000;
    const auto [min_hops, max_hops] = cluster ? std::array{1, kUnreachable} : settings.camera_hops;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const Position position =
          cluster ? Position{cluster->center.x_m + random.draw_uniform(-1, 1) * cluster->radius_m,
                             cluster->center.y_m + random.draw_uniform(-1, 1) * cluster->radius_m}
                  : Position{random.draw_uniform(0, settings.width_m), random.draw_uniform(0, settings.height_m)};
      if ((cluster && !contains_position(*cluster, position)) || is_in_void(settings, position)) continue;
      int hop_count = kUnreachable;
      for (const std::uint32_t site : finder.find_linked_sites(position))
        hop_count = std::min(hop_count, hop_counts[site]);
      if (hop_count + 1 >= min_hops && hop_count + 1 <= max_hops) return position;
    }
    if (cluster) scenario.throw_error("topology.camera_cluster", "has no position with a path to a gateway");
    scenario.throw_error(
        "topology.camera_hops",
        fmt::format("is [{}, {}], but no position on the map is that many links from a gateway", min_hops, max_hops));
  };

  std::vector<Position> positions;
  double clustered_share = 0;
  for (const CameraCluster& cluster : settings.camera_clusters) {
    clustered_share += cluster.share;
    const std::size_t end = std::llround(clustered_share * settings.camera_count);
    while (positions.size() < end) positions.push_back(draw_position(cluster.area));
  }
  while (positions.size() < settings.camera_count) positions.push_back(draw_position(std::nullopt));
  // Otherwise the cameras with the lowest indices would always be the clustered ones.
  std::ranges::shuffle(positions, random);
  return positions;
}

std::vector<Site> generate_valley(const Scenario& scenario) {
  for (const Position position : scenario.topology.gateway_positions) {
    if (!is_in_void(scenario.topology, position)) continue;
    scenario.throw_error("topology.gateway_positions_km", fmt::format("has a gateway inside a void, at [{}, {}]",
                                                                      position.x_m / 1000, position.y_m / 1000));
  }
  std::vector<Site> sites;
  append_sites(Role::kRelay, draw_relay_positions(scenario), sites);
  append_sites(Role::kGateway, scenario.topology.gateway_positions, sites);
  link_sites(scenario, sites);
  append_sites(Role::kCamera, draw_camera_positions(scenario, sites), sites);
  return sites;
}

std::vector<Site> generate_chain(const Scenario& scenario) {
  // Above half the range, so that no link skips a relay.
  const double spacing_m = 0.9 * scenario.radio.range_m;
  std::vector<Position> relays;
  for (std::uint32_t hop = 1; hop < scenario.topology.hop_count; ++hop) relays.push_back({hop * spacing_m, 0});
  std::vector<Site> sites;
  append_sites(Role::kRelay, relays, sites);
  append_sites(Role::kCamera, std::vector<Position>(scenario.topology.camera_count), sites);
  append_sites(Role::kGateway, {{scenario.topology.hop_count * spacing_m, 0}}, sites);
  return sites;
}

}  // namespace

SiteList build_sites(const Scenario& scenario) {
  const TopologySettings& settings = scenario.topology;
  SiteList list;
  if (settings.layout == Layout::kFile) {
    list = read_site_file(settings.sites_file);
  } else {
    list.sites = settings.layout == Layout::kValley ? generate_valley(scenario) : generate_chain(scenario);
    georeference_sites(list.sites);
  }
  if (list.archive_count == 0 || scenario.key_locations.contains("topology.archive_count")) {
    list.archive_count = settings.archive_count;
  }
  std::ranges::sort(list.sites, {}, &Site::id);
  link_sites(scenario, list.sites, list.listed_links);
  return list;
}

}  // namespace ridgeline
