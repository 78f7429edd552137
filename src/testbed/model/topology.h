#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/placement.h"
#include "sites/site.h"
#include "testbed/model/scenario.h"

namespace ridgeline {

struct Topology {
  // The relays, then the cameras, then the gateways, each in index order.
  std::vector<Site> sites;
  std::uint32_t relay_count = 0;
  std::uint32_t camera_count = 0;
  std::uint32_t gateway_count = 0;
  std::uint32_t archive_count = 0;
  // Indexed by CameraId.
  std::vector<DataRate> camera_bitrates;

  // The archive nodes are spread evenly over the gateways' sites.
  archive::PlacementConfig placement;

  // Every radio's transmit rate, with load_factor applied.
  DataRate rate;
  // The figures below describe the links at the start of the run.
  DataRate capacity_bound;
  // Transmissions per delivered frame on the best paths, averaged over the cameras that have a path.
  double cost_floor = 0;
  struct LossSummary {
    double min = 0;
    double mean = 0;
    double max = 0;
  } link_loss;

  // Returns 0 for Role::kViewer.
  [[nodiscard]] std::uint32_t get_node_count(Role role) const;
  // Requires a relay, camera or gateway that exists.
  [[nodiscard]] std::uint32_t get_site_index(NodeId id) const;
  [[nodiscard]] const Site& get_site(NodeId id) const { return sites[get_site_index(id)]; }
};

// A function of the scenario alone. Throws ConfigError if the map cannot be built.
Topology build_topology(const Scenario& scenario);

}  // namespace ridgeline
