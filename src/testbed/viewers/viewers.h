// The test bed's clients of the gateways' public API. Each uses context.network, and context.id.index as its viewer ID.
// `writer` and `clock` must outlive the node.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/node.h"
#include "testbed/history/history_writer.h"

namespace ridgeline {

// A slow viewer's runtime limits its connection to this fraction of the bitrate that it subscribes to.
inline constexpr double kSlowViewerReadFraction = 0.1;

// The same for every ordinary viewer of a run.
struct WorkloadConfig {
  // Ranks the cameras by popularity and, with the viewer ID, seeds the viewer's choices.
  std::uint64_t seed = 0;
  std::uint32_t gateway_count = 1;
  std::uint32_t camera_count = 0;
  std::uint32_t cameras_per_viewer = 16;
  double zipf_exponent = 1;
  // 0 disables switching.
  Duration switch_interval = 10s;
  // The ID of the first of the `gateway_count` gateways that viewers use.
  GatewayId gateway_offset = 0;
};

// A dispatcher. It starts on gateway (viewer ID mod gateway_count).
class WorkloadViewer : public Node {
 public:
  // Applies or undoes a `focus` event. Call poll() afterwards.
  virtual void set_focus(MonotonicTime now, std::span<const CameraId> cameras, bool is_focused) = 0;
};

std::unique_ptr<WorkloadViewer> make_workload_viewer(const NodeContext& context, const WorkloadConfig& config,
                                                     HistoryWriter& writer, const HistoryClock& clock);

// For the nodes that cover every camera.
struct RecorderConfig {
  std::uint32_t gateway_count = 1;
  GatewayId first_gateway = 0;
  std::uint32_t camera_count = 0;
  // This node covers the cameras whose ID mod part_count is part_index. Each part needs its own writer.
  std::uint32_t part_index = 0;
  std::uint32_t part_count = 1;
  // As in WorkloadConfig. `first_gateway` counts from it.
  GatewayId gateway_offset = 0;
};

// Subscribes to its cameras without counting as demand. All parts record under `viewer`, whatever their context.id.
std::unique_ptr<Node> make_recording_viewer(const NodeContext& context, ViewerId viewer, const RecorderConfig& config,
                                            HistoryWriter& writer, const HistoryClock& clock);

// Seeks to a random saved moment of a random camera and reads 10 s from there, without a pause. It records nothing.
std::unique_ptr<Node> make_seeking_viewer(const NodeContext& context, const RecorderConfig& config,
                                          HistoryWriter& writer, const HistoryClock& clock);

// Reads its cameras' whole archive and records every block. Start it after the drain.
class ArchiveReadBack : public Node {
 public:
  // Becomes true in bounded time, also if no gateway or archive node answers.
  [[nodiscard]] virtual bool is_finished() const = 0;
};

std::unique_ptr<ArchiveReadBack> make_archive_read_back(const NodeContext& context, const RecorderConfig& config,
                                                        HistoryWriter& writer, const HistoryClock& clock);

}  // namespace ridgeline
