#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/exponential_backoff.h"
#include "core/node.h"

namespace ridgeline {

// While a radio gateway's wired link is too slow for its viewers, this sends those of its most watched cameras to
// peers. Such a camera then crosses the link once, however many watch it. That costs a viewer one hop and no video, so
// it needs no proof that the link is the cause. A queue shows the link's capacity, which is remembered, so that later
// viewers move before there is one.
class ViewerOffload {
 public:
  // Rates are in bytes per second.
  struct CameraLoad {
    double rate = 0;
    // The subscriptions here to its whole main stream.
    int viewer_count = 0;
    int peer_count = 0;
  };
  struct Sample {
    // The queue that the slowest fifth of the viewers' bytes meet.
    Duration queue_delay{};
    // What the link has carried in the last fraction of a second.
    double link_rate = 0;
    // The cameras that this gateway decodes, and what the subscribers of all others need.
    std::map<CameraId, CameraLoad> cameras;
    double relayed_rate = 0;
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
  // The link's least load per byte of this gateway's cameras, however many viewers move. Empty while none have.
  [[nodiscard]] std::optional<double> get_min_copy_count() const { return min_copy_count_; }
  // Until when the queues should shrink because of the last move.
  [[nodiscard]] MonotonicTime get_relief_end_time() const;
  // Whether this gateway can take no viewers from its peers.
  [[nodiscard]] bool is_link_short() const { return is_delayed_ || !cameras_.empty(); }

 private:
  struct Offload {
    GatewayId server = 0;
    // What its viewers here needed, less the copy for the server.
    double freed_rate = 0;
    MonotonicTime ready_time;
  };

  // What the link must carry once the viewers have followed the moves so far.
  [[nodiscard]] double compute_demand(MonotonicTime now, const Sample& sample) const;
  void offload_cameras(MonotonicTime now, const Sample& sample, double excess_rate);
  void recall_cameras(MonotonicTime now, double spare_rate);

  std::function<void(std::string_view)> log_warning_;
  std::map<CameraId, Offload> cameras_;
  // Of the last check for a growing queue.
  MonotonicTime step_time_ = kDistantPast;
  MonotonicTime offload_time_ = kDistantPast;
  MonotonicTime recall_time_ = kDistantPast;
  std::optional<double> capacity_;
  std::optional<double> min_copy_count_;
  bool is_delayed_ = false;
  // Until the link is probed for more capacity.
  ExponentialBackoff backoff_{30s, 8min, 2min};
};

}  // namespace ridgeline
