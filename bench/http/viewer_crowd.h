#pragma once

#include <deque>

#include "client/websocket/endpoints.h"
#include "gateway/http/io_threads.h"
#include "workload.h"

namespace ridgeline {

// Thousands of WebSocket viewers on a few threads. They ack as real ones do, but discard the video in the kernel.
// One that is refused tries again after 2 to 8 s.
class ViewerCrowd {
 public:
  using Clock = std::chrono::steady_clock;

  ViewerCrowd(const Workload& workload, const Endpoints& endpoints);

  // Each connects at once, and subscribes to workload.tile_count cameras at `subscription_time`.
  void add_viewers(int count, Clock::time_point subscription_time);
  // Stops the viewers, and describes those from `first_index` on.
  std::string summarize_viewers(std::size_t first_index);
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  struct Viewer {
    CameraId first_camera = 0;
    Clock::time_point subscription_time;
    // From subscription_time to the first block or refusal.
    std::optional<Clock::duration> answer_delay;
    bool is_watching = false;
    bool was_cut_off = false;
  };

  Task<> run_viewer(Viewer& viewer);
  Task<> watch_video(Viewer& viewer);

  const Workload& workload_;
  std::uint16_t port_;
  std::string token_;
  std::deque<Viewer> viewers_;
  std::atomic<std::uint64_t> received_bytes_ = 0;
  IoThreads threads_{4, "crowd"};
};

}  // namespace ridgeline
