// The part of the report's `diagnosis` that locates faults of the wired side, for runs whose history is too large to
// keep.
#pragma once

#include "testbed/analysis/figures.h"
#include "testbed/analysis/node_usage.h"
#include "testbed/analysis/violations.h"

namespace ridgeline::analysis {

// Returns the fields `lost_after_decoding`, `gateways` and `violation_examples`.
Json diagnose_wired_side(const History& history, std::span<const RecordingFigures> recordings,
                         const Violations& violations, std::span<const NodeUsage> nodes);

}  // namespace ridgeline::analysis
