// Chooses which nodes restart together.
#pragma once

#include "management/fleet_bundle.h"

namespace ridgeline {

struct WaveMember {
  // It answers, so routes can cross it.
  bool is_live = false;
  // It has staged the change.
  bool is_ready = false;
  // The change has worked on a node of its role and machine. Otherwise a wave has only a few of those, as canaries.
  bool is_proven = false;
  // As in ProgramTarget.
  std::uint16_t machine = 0;
};

// Returns indexes of ready nodes, and none only if no live node is ready. Every camera keeps a route
// without the wave's relays, unless only relays that some camera cannot do without are left. `members` is indexed like
// bundle.nodes. `seed` varies the choice.
std::vector<std::uint32_t> plan_wave(const FleetBundle& bundle, const std::vector<WaveMember>& members,
                                     std::uint64_t seed);

}  // namespace ridgeline
