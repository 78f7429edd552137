#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/exponential_backoff.h"
#include "gateway/camera_offload.h"
#include "gateway/peer_messages.h"

namespace ridgeline {

// Detects that this gateway's wired link is too slow for its cameras: its blocks are saved ever later, while those of
// its peers are not. An outage or a pause, wherever it is, delays saving in one step, and so never counts.
// CameraOffload then moves some cameras. Only a link that carries under half of them would lose live video faster than
// that, and makes all leave. It looks healthy as soon as they have, so that verdict lasts for a hold-down time.
class UplinkMonitor {
 public:
  explicit UplinkMonitor(const NodeContext& context) : camera_offload_(context) {}

  // `hop_count` is that of the camera's route.
  void record_store(MonotonicTime now, const Block& block, bool is_live, std::size_t hop_count);
  void record_saved(MonotonicTime now, CameraId camera, BlockId block);
  void record_peer_state(MonotonicTime now, GatewayId peer, SaveState save_state);
  // `send_time` is a lower bound, on this gateway's clock.
  void record_peer_heartbeat(GatewayId peer, MonotonicTime send_time) { peers_[peer].heartbeat_time = send_time; }
  // Whether enough archive nodes are writable for every camera.
  void set_quorum(bool has_quorum) { has_quorum_ = has_quorum; }
  // Whether blocks queue in the network, with no viewers left to shed. Otherwise a lag says nothing about its capacity.
  void set_link_busy(bool is_busy) { is_link_busy_ = is_busy; }
  // As in ViewerBudget.
  void set_feed_timely(bool is_timely) { is_feed_timely_ = is_timely; }
  // As in CameraOffload.
  void set_watchable_rate(std::optional<double> rate) { camera_offload_.set_watchable_rate(rate); }

  // `delivered_bytes` is as in StoreTraffic. `working_peers` could take over the cameras. `is_interrupted` is
  // PeerMonitor::is_interrupted().
  void poll(MonotonicTime now, std::uint64_t delivered_bytes, const std::vector<GatewayId>& working_peers,
            bool is_interrupted);

  [[nodiscard]] SaveState get_save_state(MonotonicTime now) const;
  [[nodiscard]] int count_peers_without_quorum(MonotonicTime now) const;
  [[nodiscard]] const CameraOffload& get_camera_offload() const { return camera_offload_; }
  [[nodiscard]] bool is_too_slow() const { return is_too_slow_; }

 private:
  struct StoredBlock {
    MonotonicTime time;
    CameraId camera = 0;
    BlockId id;
  };
  struct PeerState {
    // Until when any report counts, and one of a link that is too slow.
    MonotonicTime lag_end_time = kDistantPast;
    MonotonicTime slow_end_time = kDistantPast;
    // The first and last of the consecutive reports of no quorum during which this gateway had one.
    MonotonicTime first_no_quorum_time = kDistantPast;
    MonotonicTime last_no_quorum_time = kDistantPast;
    // Until when the peer counts as cut off from a working archive.
    MonotonicTime cut_off_end_time = kDistantPast;
    // When its last heartbeat was sent. Empty before the first.
    std::optional<MonotonicTime> heartbeat_time;
    // Until when its heartbeats, and so its reports, count as queued on its own link.
    MonotonicTime delay_end_time = kDistantPast;
  };
  // The evidence since the link was last found slow.
  struct Slowdown {
    // How much the save latency has grown since its minimum, and the largest step of that growth.
    Duration latency_growth{};
    Duration largest_step{};
    // For how long, since the last save, blocks have waited although the archive answered.
    Duration stall_duration{};

    [[nodiscard]] Duration get_gradual_growth() const { return latency_growth - largest_step; }
    [[nodiscard]] bool is_severe() const;
  };

  [[nodiscard]] std::deque<StoredBlock>::iterator find_block(CameraId camera, BlockId block);
  // Whether blocks are waiting, of which the newest is recent.
  [[nodiscard]] bool has_backlog(MonotonicTime now) const;
  void update_delayed_peers(MonotonicTime now, bool is_interrupted);

  // Oldest first.
  std::deque<StoredBlock> unsaved_blocks_;
  std::map<GatewayId, PeerState> peers_;
  Slowdown slowdown_;
  // The age of the oldest unsaved block at the last save.
  Duration save_latency_{};
  MonotonicTime poll_time_ = kDistantPast;
  MonotonicTime interruption_time_ = kDistantPast;
  // When this gateway's own link or process could last have delayed the peers' heartbeats.
  MonotonicTime own_delay_time_ = kDistantPast;
  MonotonicTime slow_report_end_time_ = kDistantPast;
  ExponentialBackoff hold_down_{30s, 8min, 8min};
  CameraOffload camera_offload_;
  bool has_quorum_ = true;
  bool is_link_busy_ = false;
  bool is_feed_timely_ = false;
  bool is_too_slow_ = false;
};

}  // namespace ridgeline
