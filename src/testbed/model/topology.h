#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "archive/placement.h"
#include "core/radio.h"
#include "sites/site.h"
#include "testbed/model/scenario.h"

namespace ridgeline {

// One direction of a link, at the start of the run.
struct RadioLink {
  // An index into Topology::sites.
  std::uint32_t receiver = 0;
  // Each numbers its own site's radios. With RadioSettings::channel_count above 0, both are the link's channel.
  RadioIndex sender_radio = 0;
  RadioIndex receiver_radio = 0;
  DataRate rate;
  // The share of transmissions of a 1,250-byte frame that arrive.
  double reception_rate = 0;
};

struct Topology {
  // The relays, then the cameras, then the gateways, each in index order.
  std::vector<Site> sites;
  // Each site's outgoing links, in the order of its neighbors.
  std::vector<std::vector<RadioLink>> links;
  std::uint32_t relay_count = 0;
  std::uint32_t camera_count = 0;
  // Those with a radio.
  std::uint32_t gateway_count = 0;
  std::uint32_t archive_count = 0;
  // Numbered after the other gateways. They have no site.
  std::uint32_t viewer_gateway_count = 0;
  // Indexed by CameraId.
  std::vector<DataRate> camera_bitrates;

  // The archive nodes are spread evenly over the gateways' sites.
  archive::PlacementConfig placement;

  // The rate of every link, or the highest with link_rates, with load_factor applied.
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
  [[nodiscard]] bool has_site(NodeId id) const {
    return has_radio(id.role) && id.index < (id.role == Role::kGateway ? gateway_count : get_node_count(id.role));
  }
  // Requires has_site(id).
  [[nodiscard]] std::uint32_t get_site_index(NodeId id) const;
  [[nodiscard]] const Site& get_site(NodeId id) const { return sites[get_site_index(id)]; }
};

// A site's least costly path to a gateway.
struct BestPath {
  // Null for a gateway, and for a site without a path.
  const RadioLink* first_link = nullptr;
  double cost = 0;
};
// Indexed like Topology::sites. No path crosses a camera.
std::vector<BestPath> find_best_paths(const Topology& topology,
                                      const std::function<double(const RadioLink&)>& get_cost);

// A function of the scenario alone. Throws ConfigError if the map cannot be built.
Topology build_topology(const Scenario& scenario);

}  // namespace ridgeline
