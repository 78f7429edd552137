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
  // On time, and every earlier block of its GOP was delivered or recovered within kDeliveryLimit of its capture.
  bool is_shown = false;
};

// Returns one outcome for each block of `stream.captured`, given one viewer's events.
std::vector<Outcome> compute_outcomes(const StreamHistory& stream, std::span<const ViewerEvent> events);

// What one viewer got of both streams of a camera.
struct Reception {
  // For each captured block of the main stream: its outcome, and how much of it a shown block of either stream covers.
  std::vector<Outcome> outcomes;
  std::vector<Duration> live_durations;
  // The size of that video: the block's own if it is shown, and otherwise that of the substream which replaces it.
  std::vector<double> shown_bytes;
  // The capture periods of the shown blocks of both streams.
  std::vector<Period> shown_periods;
};

Reception compute_reception(const CameraHistory& camera, std::span<const ViewerEvent> main_events,
                            std::span<const ViewerEvent> substream_events);
// Over all of `viewer`'s events.
Reception compute_reception(const CameraHistory& camera, std::uint32_t viewer);

struct Subscription {
  // Ends at the end of the drain at the latest.
  Period period;
  std::span<const ViewerEvent> events;
  // In `captured`: the first block captured after subscribing or, if it is earlier, the first one shown live.
  std::size_t first_index = 0;
};

std::vector<Subscription> find_subscriptions(const History& history, const StreamHistory& stream,
                                             std::span<const ViewerEvent> events);

// Returns when any fault whose action satisfies `is_relevant` was in force on `node`, in time order.
std::vector<Period> find_fault_periods(const History& history, NodeId node,
                                       bool (*is_relevant)(std::string_view action));
// Returns when `node` was killed or paused by a fault, in time order.
std::vector<Period> find_down_periods(const History& history, NodeId node);

// A part of the measured interval in which a viewer had no video of a running, reachable camera.
struct Gap {
  Period period;
  // Captured video within `period`, and the part of it that is exempt.
  Duration video_duration{};
  Duration exempt_duration{};
};

// Returns the capture periods of the blocks whose outcome has `property`, merged and in time order.
std::vector<Period> list_periods(const StreamHistory& stream, std::span<const Outcome> outcomes,
                                 bool Outcome::*property);

std::vector<Gap> find_gaps(const History& history, CameraId camera_id, std::vector<Period> covered_periods);

// Over the blocks that a camera captured in the measured interval and sent.
struct SymbolStatistics {
  std::uint64_t sent_symbol_count = 0;
  std::uint64_t lost_symbol_count = 0;
  std::uint64_t sent_block_count = 0;
  std::vector<const BlockHistory*> undecoded_blocks;

  // Empty if no symbol was sent.
  [[nodiscard]] std::optional<double> compute_loss() const;
};

SymbolStatistics compute_symbol_statistics(const History& history, const StreamHistory& stream);

}  // namespace ridgeline::analysis
