// How far the nodes are from their desired state.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "core/ids.h"

namespace ridgeline {

enum class UpdateState : std::uint8_t {
  kCurrent,
  kUpdating,
  // It catches up when it returns.
  kUnreachable,
  // It answered when it was given the change, and has not since, even after the time for its revert.
  kLost,
  kReverted,
  kRefused,
  // It takes no files or releases from a gateway, and no ticket.
  kUnmanaged,
  // The rollout has halted before its turn, or the release has no program for it.
  kSkipped,
};

inline constexpr std::array kUpdateStateNames{"current",  "updating", "unreachable", "lost",
                                              "reverted", "refused",  "unmanaged",   "skipped"};

constexpr std::string_view to_string(UpdateState state) {
  return kUpdateStateNames.at(static_cast<std::size_t>(state));
}

inline std::optional<UpdateState> parse_update_state(std::string_view text) {
  const auto* const name = std::ranges::find(kUpdateStateNames, text);
  return name == kUpdateStateNames.end() ? std::nullopt : std::optional(UpdateState(name - kUpdateStateNames.begin()));
}

struct NodeProgress {
  NodeId node;
  UpdateState state = UpdateState::kCurrent;
  // For kReverted, kRefused and kUnmanaged.
  std::string reason;
};

// Of the files, or of the release.
struct RolloutProgress {
  // 0 if there is none.
  std::uint64_t serial = 0;
  bool is_halted = false;
  // The waves of restarts that this gateway has started.
  std::uint32_t wave_count = 0;
  std::size_t current_count = 0;
  // The nodes that are not current.
  std::vector<NodeProgress> nodes;

  [[nodiscard]] std::size_t count_nodes(UpdateState state) const {
    return std::ranges::count(nodes, state, &NodeProgress::state);
  }
  // Nothing more happens until a node returns or the operator acts.
  [[nodiscard]] bool is_settled() const { return count_nodes(UpdateState::kUpdating) == 0; }
  [[nodiscard]] bool has_failed() const {
    return is_halted || count_nodes(UpdateState::kLost) + count_nodes(UpdateState::kReverted) +
                                count_nodes(UpdateState::kRefused) + count_nodes(UpdateState::kUnmanaged) >
                            0;
  }
};

struct FleetProgress {
  // One gateway calls the nodes. The others report only their serials.
  bool is_leader = false;
  RolloutProgress files;
  RolloutProgress release;
};

}  // namespace ridgeline
