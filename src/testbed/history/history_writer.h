// The events of docs/history-and-report.md. Every time is a Duration since the origin of the test bed's clock.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/block.h"
#include "testbed/history/history_file.h"

namespace ridgeline {

// A saved block need not be read back if it reached the archive before `start`, or before the last `size_bytes` did.
struct RetentionBounds {
  std::optional<Duration> start;
  std::optional<std::uint64_t> size_bytes;
};

inline constexpr int kHistoryVersion = 1;

// The NodeId::index of a viewer.
using ViewerId = std::uint32_t;

// The test bed's clock as one boot of one node sees it.
class HistoryClock {
 public:
  virtual ~HistoryClock() = default;
  [[nodiscard]] virtual Duration get_testbed_time() const = 0;
  // Removes from `node_time` the origin and drift that the node's clock had in the boot `boot_id`.
  [[nodiscard]] virtual Duration to_testbed_time(BootId boot_id, MonotonicTime node_time) const = 0;
};

struct RunDescription {
  // The measured interval.
  Duration start{};
  Duration end{};
  std::vector<ViewerId> recording_viewers;
  std::vector<ViewerId> slow_viewers;
  // Cameras 0 to camera_count - 1 are expected to send video.
  std::uint32_t camera_count = 0;
  bool is_simulated = false;
  // The scenario's protocol.link_retry_limit.
  int link_retry_limit = -1;
  std::uint32_t gateway_count = 0;
  std::uint32_t archive_count = 0;
  // The true date at time 0.
  UtcTime origin_utc;
};

// Consecutive early frames of one block, as a viewer's application got them.
struct EarlyFrameRun {
  CameraId camera = 0;
  StreamKind stream = StreamKind::kMain;
  BlockId block;
  int first_index = 0;
  std::vector<Duration> times;
  std::vector<std::uint32_t> digests;
  // The age of the block that came with the last frame.
  Duration last_age{};
};

std::uint32_t compute_frame_digest(ByteView frame_record);

// Only a synthetic source knows the truth. For other video, this is the time that ingest estimated.
MonotonicTime find_true_capture_time(const Block& block);

// Returns "gateway-0" for gateway:0. A recording viewer that is divided among processes appends "-PART".
std::string make_recorder_name(NodeId id);

// Appends to OUTPUT_DIRECTORY/history/RECORDER_NAME.jsonl, which is created on the first line. Not thread-safe: use one
// writer per node. Flush or destroy every writer before the history is read.
class HistoryWriter {
 public:
  HistoryWriter(const std::filesystem::path& output_directory, std::string_view recorder_name, HistoryMode mode);

  // Test bed. The interval may be written at any time; if it is written again, the last one counts.
  void write_interval(Duration time, const RunDescription& run);
  // Cameras start as reachable.
  void write_reachable(Duration time, CameraId camera, bool is_reachable);
  // Write a fault before it is applied, and its undo before the node runs again.
  void write_fault(Duration time, std::string_view action, std::span<const NodeId> nodes, bool is_undo);
  // Last, after the read-back; a history without it never passes. `read_back_start` defaults to `drain_end`.
  void write_finished(Duration time, Duration drain_end, const RetentionBounds& retention = {},
                      Duration clock_error = {}, std::optional<Duration> read_back_start = {});

  // Any node with a radio. That radio was busy for `busy_ratio` of the time since `start_time`.
  void write_congested(Duration time, Duration start_time, NodeId node, std::size_t radio, double busy_ratio,
                       std::span<const CameraId> cameras);

  // Camera. `capture_time` is the true time of the first frame.
  void write_captured(Duration time, const Block& block, Duration capture_time);
  void write_captured_without_epoch(Duration time, const Block& block, Duration capture_time);
  void write_sent(Duration time, CameraId camera, BlockId block, int source_symbol_count, int symbol_count,
                  bool is_shed);

  // Gateway and archive node.
  void write_received(Duration time, GatewayId gateway, CameraId camera, BlockId block, int symbol_count);
  void write_decoded(Duration time, GatewayId gateway, CameraId camera, BlockId block);
  void write_released(Duration time, GatewayId gateway, CameraId camera, BlockId block);
  void write_saved(Duration time, CameraId camera, BlockId block);
  void write_durable(Duration time, std::uint32_t archive, CameraId camera, BlockId block);

  // Viewer.
  void write_subscribed(Duration time, ViewerId viewer, CameraId camera);
  void write_unsubscribed(Duration time, ViewerId viewer, CameraId camera);
  void write_primed(Duration time, ViewerId viewer, const Block& block);
  // `age` is the one that the application is told. `frame_times` has one time for each frame, or is empty for a viewer
  // without early frames.
  void write_delivered(Duration time, ViewerId viewer, const Block& block, Duration age,
                       std::span<const Duration> frame_times = {});
  void write_recovered(Duration time, ViewerId viewer, const Block& block);
  // The event has the time of the last frame. Requires at least one.
  void write_early_frames(ViewerId viewer, const EarlyFrameRun& run);
  // An empty `last_block` makes it a stall notice. `gateway` serves the subscription.
  void write_missing(Duration time, ViewerId viewer, CameraId camera, BlockId first_block,
                     std::optional<BlockId> last_block, GapCause cause, StreamKind stream = StreamKind::kMain,
                     std::optional<GatewayId> gateway = {});
  void write_read_back(Duration time, const Block& block);

  void flush() { file_.flush(); }

 private:
  HistoryFile file_;
};

}  // namespace ridgeline
