#pragma once

#include "planning/reachability.h"

namespace ridgeline {

// The part of the mesh that fills first when every camera's bitrate rises by the same factor.
struct Bottleneck {
  // The video that must cross it, and the most that it could carry of that video: the capacity limit.
  double video_mbit_s = 0;
  double capacity_mbit_s = 0;
  // Indices into Plan::sites: the cameras behind it, and the sites that transmit across it.
  std::vector<std::uint32_t> cameras;
  std::vector<std::uint32_t> senders;

  [[nodiscard]] double get_load() const { return cameras.empty() ? 0 : video_mbit_s / capacity_mbit_s; }
};

// The linear program's time is about quadratic, and takes a few seconds at this many directed links.
inline constexpr std::size_t kMaxDistrictLinkCount = 100'000;

// Returns the bottleneck for each failed site, which may be kNoSite. Only the sites that have a route count.
// A plan with more links than `max_district_link_count` is divided into districts of adjacent gateways, and each site
// keeps to the district of its nearest gateway. That can only overstate the load.
std::vector<Bottleneck> find_bottlenecks(const Plan& plan, std::span<const std::uint32_t> failed_sites,
                                         std::size_t max_district_link_count = kMaxDistrictLinkCount);

// The share of the capacity limit that video may take: the settings', or what the mesh reaches on such radios.
double get_max_load(const Plan& plan);

}  // namespace ridgeline
