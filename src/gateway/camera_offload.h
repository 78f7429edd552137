#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/exponential_backoff.h"
#include "core/node.h"
#include "gateway/stream_rate.h"

namespace ridgeline {

// Makes a wired link that cannot carry all its cameras a constraint of the mesh. The gateway turns away those with the
// longest routes, which are the nearest to another one, until the rest fit. The measured capacity also bounds the rates
// that it allocates.
class CameraOffload {
 public:
  explicit CameraOffload(const NodeContext& context) : log_warning_(context.log_warning) {}

  void record_live_block(MonotonicTime now, const Block& block, std::size_t hop_count);
  // While subscribers starve on the link: the video that it can both save and show, in bytes per second.
  void set_watchable_rate(std::optional<double> rate) { watchable_rate_ = rate; }
  // `saved_bytes` counts from boot. While `is_link_busy`, blocks queue for this gateway's link, so the rate of saving
  // is its capacity. `is_lagging`: that queue grows. Unless `can_move_cameras`, the peers have no room, or the cameras
  // have left for another reason.
  void poll(MonotonicTime now, std::uint64_t saved_bytes, bool is_link_busy, bool is_lagging, bool can_move_cameras);

  // Of the live video, over about a second.
  [[nodiscard]] double get_saved_share() const { return live_.rate > 0 ? saved_.rate / live_.rate : 1; }
  // Until when the queues should shrink because of the cameras that were last turned away.
  [[nodiscard]] MonotonicTime get_relief_end_time() const;
  // For the cameras' video. Empty while no limit is known.
  [[nodiscard]] std::optional<DataRate> get_capacity() const;
  [[nodiscard]] const std::set<CameraId>& get_turned_away_cameras() const { return turned_away_; }

 private:
  struct RateMeter {
    std::size_t added_bytes = 0;
    // Bytes per second.
    double rate = 0;

    void update_rate(double elapsed_s);
  };

  struct Camera {
    StreamRate rate;
    MonotonicTime block_time;
    std::size_t hop_count = 0;
    // When it was last turned away or readmitted, and its rate at the former.
    MonotonicTime change_time = kDistantPast;
    double former_rate = 0;
  };

  // The start of an interval in which the link has been busy.
  struct Measurement {
    MonotonicTime start_time;
    std::uint64_t saved_bytes = 0;
  };

  void record_capacity(MonotonicTime now, bool can_move_cameras);
  void probe_capacity(MonotonicTime now, double elapsed_s);
  // What the cameras send once they have followed the changes so far.
  [[nodiscard]] double compute_demand(MonotonicTime now) const;
  void turn_cameras_away(MonotonicTime now, double excess_rate);
  void readmit_cameras(MonotonicTime now, double spare_rate);

  std::function<void(std::string_view)> log_warning_;
  RateMeter live_;
  RateMeter saved_;
  std::uint64_t saved_bytes_ = 0;
  Measurement measurement_;
  MonotonicTime poll_time_ = kDistantPast;
  // Bytes per second.
  std::optional<double> capacity_;
  std::optional<double> watchable_rate_;
  // The peers had room when `capacity_` was measured. Otherwise the archive may be slow, which must cost no live video.
  bool limits_live_video_ = false;
  // That, or `capacity_` is a watchable rate, for which no camera should shed.
  bool moves_cameras_ = false;
  std::map<CameraId, Camera> cameras_;
  std::set<CameraId> turned_away_;
  MonotonicTime turn_away_time_ = kDistantPast;
  // Until the link is probed for more capacity.
  ExponentialBackoff backoff_{30s, 8min, 2min};
};

}  // namespace ridgeline
