#pragma once

#include <vector>

#include "core/ids.h"

namespace ridgeline {

struct ExpectedVideo {
  CameraId camera = 0;
  // Otherwise its substream suffices.
  bool needs_main_stream = false;
  // It had no proof, so any picture counts as one.
  bool is_intermittent = false;
  bool operator==(const ExpectedVideo&) const = default;
};

// What worked before a trial, and must work again before its confirmation. The node stores it with the trial, so any
// gateway can judge that.
struct TrialBaseline {
  // The node's own camera, or those whose routes crossed it.
  std::vector<ExpectedVideo> cameras;
  // The neighbors that the node had heard lately, and that its new files omit or have at another address.
  std::vector<NodeId> dropped_neighbors;
  // Otherwise only neighbors and keys have changed.
  bool has_restart = false;
};

// Keeps a NodeStatus within a call's limit.
inline constexpr std::size_t kMaxExpectedCameraCount = 2000;

}  // namespace ridgeline
