#pragma once

#include <limits>
#include <memory>

#include "camera/reserve_controller.h"
#include "core/node.h"
#include "media/video_source.h"
#include "mesh/mesh_config.h"
#include "steering/ptz_driver.h"

namespace ridgeline {

inline constexpr std::uint64_t kNoSpoolQuota = std::numeric_limits<std::uint64_t>::max();

struct CameraConfig {
  MeshConfig mesh;
  Key camera_key{};
  // Bounds the disk area that holds blocks until the archive has saved them. The disk's free space bounds it too.
  std::uint64_t spool_quota_bytes = kNoSpoolQuota;
  // Receives a line for the log when the spool loses footage.
  std::function<void(const std::string& message)> on_warning;
  // Differs in every boot of the host. If empty, a restart of the host is inferred from its clocks.
  std::string host_boot_id;
  ReserveConfig reserve;
  CameraPower power;
};

// Uses context.radio, context.file_system, context.wall_clock and, for the disk, context.run_in_background. Reports a
// relay's metrics, and symbol_bytes_sent_total (live symbols of both streams), substream_bytes_sent_total,
// backfill_bytes_sent_total and video_bytes_captured_total (the main stream).
std::unique_ptr<Node> make_camera(const NodeContext& context, const CameraConfig& config,
                                  std::unique_ptr<VideoSource> source,
                                  std::unique_ptr<VideoSource> substream_source = nullptr, const PtzCamera& ptz = {});

}  // namespace ridgeline
