#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/block.h"

namespace ridgeline {

// Detects that this gateway's wired link is too slow for its cameras: its blocks are saved ever later, while those of
// its peers are not. The link looks healthy as soon as the cameras have left, so the verdict lasts for a hold-down
// time, which grows when the link fails again.
class UplinkMonitor {
 public:
  void record_store(MonotonicTime now, CameraId camera, BlockId block);
  void record_saved(CameraId camera, BlockId block);
  void record_peer_lag(MonotonicTime now, GatewayId peer, Duration lag);
  // Whether enough archive nodes are writable for every camera.
  void set_quorum(bool has_quorum) { has_quorum_ = has_quorum; }

  // `working_peers` could take over the cameras. Unless `may_judge`, a pause or an outage explains the lag.
  void poll(MonotonicTime now, const std::vector<GatewayId>& working_peers, bool may_judge);

  // What peers must be told. Empty while saving works normally.
  [[nodiscard]] std::optional<Duration> find_reported_lag(MonotonicTime now) const;
  [[nodiscard]] bool is_too_slow() const { return is_too_slow_; }

 private:
  struct StoredBlock {
    MonotonicTime time;
    CameraId camera = 0;
    BlockId id;
  };
  // Until when a peer's reports count.
  struct PeerLag {
    MonotonicTime slight_end_time = kDistantPast;
    MonotonicTime severe_end_time = kDistantPast;
  };

  // How far saving is behind storing. A block that later ones have overtaken does not count.
  [[nodiscard]] Duration get_lag(MonotonicTime now) const;

  // Those after the last one that was saved, oldest first.
  std::deque<StoredBlock> unsaved_blocks_;
  std::map<GatewayId, PeerLag> peer_lags_;
  // The least lag since another cause could explain it. A backlog that drains is no fault.
  Duration base_lag_{};
  Duration hold_duration_{};
  MonotonicTime hold_end_time_ = kDistantPast;
  bool has_quorum_ = true;
  bool is_too_slow_ = false;
};

}  // namespace ridgeline
