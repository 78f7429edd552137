#pragma once

#include "core/units.h"

namespace ridgeline {

// Virtual time advances in steps of this length. Inputs and deadlines round up to the next step, and nothing that a
// node sends arrives within the same step, so the nodes of one step can run in parallel.
inline constexpr Duration kStep = 1ms;

// Requires time > -kStep.
constexpr Duration round_up_to_step(Duration time) { return (time + kStep - 1us) / kStep * kStep; }

}  // namespace ridgeline
