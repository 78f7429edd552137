#pragma once

#include <optional>

#include "core/exponential_backoff.h"
#include "core/node.h"

namespace ridgeline {

// Makes a wired link that cannot carry all its cameras a constraint of the mesh. Its measured capacity bounds the rates
// that the gateway allocates. A surcharge on the gateway's distance moves the cameras that are nearest to another one,
// until the rest fit.
class UplinkPricer {
 public:
  explicit UplinkPricer(const NodeContext& context) : log_warning_(context.log_warning) {}

  void record_live_block(std::size_t size_bytes) { live_.added_bytes += size_bytes; }
  // `saved_bytes` counts from boot. `is_saturated`: blocks queue for this gateway's link, so the rate of saving is its
  // capacity. Unless `can_move_cameras`, the peers have no room, or the cameras have left for another reason.
  void poll(MonotonicTime now, std::uint64_t saved_bytes, bool is_saturated, bool can_move_cameras);

  // Of the live video, over about a second.
  [[nodiscard]] double get_saved_share() const { return live_.rate > 0 ? saved_.rate / live_.rate : 1; }
  // For the cameras' video. Empty while no limit is known.
  [[nodiscard]] std::optional<DataRate> get_capacity() const;
  [[nodiscard]] double get_surcharge_m() const { return surcharge_m_; }

 private:
  struct RateMeter {
    std::size_t added_bytes = 0;
    // Bytes per second.
    double rate = 0;

    void update_rate(double elapsed_s);
  };

  // The start of an interval in which the link has been saturated.
  struct Measurement {
    MonotonicTime start_time;
    std::uint64_t saved_bytes = 0;
  };

  void record_capacity(MonotonicTime now, bool can_move_cameras);
  void probe_capacity(MonotonicTime now, double elapsed_s);

  std::function<void(std::string_view)> log_warning_;
  RateMeter live_;
  RateMeter saved_;
  std::uint64_t saved_bytes_ = 0;
  Measurement measurement_;
  MonotonicTime poll_time_ = kDistantPast;
  // Bytes per second.
  std::optional<double> capacity_;
  // The peers had room when `capacity_` was measured. Otherwise the archive may be slow, which must cost no live video.
  bool limits_live_video_ = false;
  double surcharge_m_ = 0;
  // Until the link is probed for more capacity.
  ExponentialBackoff backoff_{30s, 8min, 2min};
};

}  // namespace ridgeline
