// Chooses which nodes restart together.
#pragma once

#include "management/fleet_bundle.h"

namespace ridgeline {

struct WaveMember {
  // It answers, so routes can cross it.
  bool is_live = false;
  // It has staged the change.
  bool is_ready = false;
};

// How far a change has come with relays, or with cameras.
enum class RolloutStage : std::uint8_t { kWaiting, kCanaries, kProven };

// Returns indexes of ready nodes, and none only if no node of a started role is ready. Every camera keeps a route
// without the wave's relays, unless only relays that some camera cannot do without are left. `members` is indexed like
// bundle.nodes. `seed` varies the choice.
std::vector<std::uint32_t> plan_wave(const FleetBundle& bundle, const std::vector<WaveMember>& members,
                                     RolloutStage relay_stage, RolloutStage camera_stage, std::uint64_t seed);

}  // namespace ridgeline
