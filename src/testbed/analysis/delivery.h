// What became of each camera's blocks. Shared by the checker and the report.
#pragma once

#include <span>

#include "testbed/analysis/history.h"

namespace ridgeline::analysis {

inline constexpr Duration kDeliveryLimit = 2s;

struct Outcome {
  // At any time and with any digest.
  bool is_delivered = false;
  bool is_on_time = false;
  bool is_viewable = false;
};

// Returns one outcome for each block of `camera.captured`, given one viewer's events.
std::vector<Outcome> compute_outcomes(const CameraHistory& camera, std::span<const ViewerEvent> events);

struct Subscription {
  // Ends at the end of the drain at the latest.
  Period period;
  std::span<const ViewerEvent> events;
  // In `captured`: the first block captured after subscribing or, if it is earlier, the first one delivered.
  std::size_t first_index = 0;
};

std::vector<Subscription> find_subscriptions(const History& history, const CameraHistory& camera,
                                             std::span<const ViewerEvent> events);

// Returns when `node` was killed or paused by a fault, in time order.
std::vector<Period> find_down_periods(const History& history, NodeId node);

// A part of the measured interval in which a running, reachable camera had nothing delivered to a viewer.
struct Gap {
  Period period;
  // Captured video within `period`, and the part of it that the camera shed.
  Duration video_duration{};
  Duration shed_duration{};
};

std::vector<Gap> find_gaps(const History& history, CameraId camera_id, std::span<const Outcome> outcomes);

// Over the blocks that a camera captured in the measured interval and sent.
struct SymbolStatistics {
  std::uint64_t sent_symbol_count = 0;
  std::uint64_t lost_symbol_count = 0;
  std::uint64_t sent_block_count = 0;
  std::vector<const BlockHistory*> undecoded_blocks;

  // Empty if no symbol was sent.
  [[nodiscard]] std::optional<double> compute_loss() const;
};

SymbolStatistics compute_symbol_statistics(const History& history, const CameraHistory& camera);

}  // namespace ridgeline::analysis
