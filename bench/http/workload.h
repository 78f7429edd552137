// The video that the HTTP benchmarks feed to a gateway.
#pragma once

#include "client/viewer_client.h"
#include "http/test_nodes.h"

namespace ridgeline {

struct Workload {
  CameraId camera_count = 400;
  int viewer_count = 60;
  CameraId tile_count = 16;
  int recording_viewer_count = 2;
  int block_ms = 500;
  // Each block is preceded by its frames, 30 a second, and the crowd subscribes to them.
  bool has_early_frames = false;
  int duration_s = 10;
  std::string export_video_file;
  CameraId export_camera_count = 1;
  HttpConfig http{.port = 0, .limits = {.max_connection_count = 16384, .max_connections_per_address = 16384}};
};

struct DeliveryCounter final : ViewerClient::Listener {
  void handle_live_block(MonotonicTime now, const Block& block, Duration /*age*/) override {
    received_bytes += block.media.size();
    delays.push_back(now - block.header.capture_time);
  }

  std::size_t received_bytes = 0;
  std::vector<Duration> delays;
};

// Sums the run time of this process's threads that are named `name`.
double read_cpu_seconds(const std::string& name);

// Sends live blocks for workload.duration_s, spread evenly over time. Returns the number of blocks per camera.
std::uint32_t inject_blocks(const Workload& workload, TestGateway& gateway);

// Stores workload.duration_s of each camera's video from 1970 on.
void fill_archive(const Workload& workload, TestGateway& gateway);

}  // namespace ridgeline
