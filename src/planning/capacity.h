#pragma once

#include "planning/reachability.h"

namespace ridgeline {

// The cut of the mesh that fills first when every camera's bitrate rises by the same factor.
struct Bottleneck {
  // The video that must cross the cut, and an upper bound on what the cut carries.
  double video_mbit_s = 0;
  double capacity_mbit_s = 0;
  // Indices into Plan::sites: the cameras behind the cut, and the sites that transmit across it.
  std::vector<std::uint32_t> cameras;
  std::vector<std::uint32_t> senders;

  [[nodiscard]] double get_load() const { return cameras.empty() ? 0 : video_mbit_s / capacity_mbit_s; }
};

// Considers only the sites that have a route in `routes`. A link carries its sender's rate times its reception rate,
// and a site sends at most what its best link carries.
Bottleneck find_bottleneck(const Plan& plan, const Routes& routes);

}  // namespace ridgeline
