#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/exponential_backoff.h"
#include "core/node.h"

namespace ridgeline {

// While a radio gateway's wired link is too slow for its viewers, this sends those of its most watched cameras to
// peers. Such a camera then crosses the link once, however many watch it. That costs a viewer one hop and no video, so
// it needs no proof that the link is the cause.
class ViewerOffload {
 public:
  struct Sample {
    // The queue that the slowest fifth of the viewers' bytes meet.
    Duration queue_delay{};
    // The subscriptions here, of each camera that this gateway decodes.
    std::map<CameraId, int> viewer_counts;
    // The peers that work, and those of them whose own links have room, with the queue toward each.
    std::vector<GatewayId> working_peers;
    std::vector<std::pair<GatewayId, Duration>> spare_peers;
  };

  static constexpr Duration kInterval = 100ms;

  explicit ViewerOffload(const NodeContext& context) : log_warning_(context.log_warning) {}

  // Call every kInterval.
  void poll(MonotonicTime now, const Sample& sample);

  // The peer that serves the viewers of `camera`.
  [[nodiscard]] std::optional<GatewayId> find_server(CameraId camera) const;
  // The same, once that peer has learned of it. Before, it would send the viewers back.
  [[nodiscard]] std::optional<GatewayId> find_ready_server(MonotonicTime now, CameraId camera) const;
  [[nodiscard]] std::size_t count_cameras() const { return cameras_.size(); }
  // Whether this gateway can take no viewers from its peers.
  [[nodiscard]] bool is_link_short() const { return is_delayed_ || !cameras_.empty(); }

 private:
  struct Offload {
    GatewayId server = 0;
    int viewer_count = 0;
    MonotonicTime ready_time;
  };

  void offload_cameras(MonotonicTime now, const Sample& sample);
  void recall_cameras(const Sample& sample);

  std::function<void(std::string_view)> log_warning_;
  std::map<CameraId, Offload> cameras_;
  // Of the last check for a growing queue.
  MonotonicTime step_time_ = kDistantPast;
  Duration step_delay_{};
  // Subscriptions that may return.
  double recall_credit_ = 0;
  bool is_delayed_ = false;
  // Until the viewers may return.
  ExponentialBackoff backoff_{30s, 8min, 2min};
};

}  // namespace ridgeline
