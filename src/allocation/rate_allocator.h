#pragma once

#include <limits>
#include <map>

#include "wire/camera_messages.h"

namespace ridgeline {

// Long enough that a bottleneck stays busy between the turns of its cameras.
inline constexpr Duration kTargetQueueDelay = 170ms;

// The share of its main stream that a camera may send under a gateway's RateGrant::shortage. It is the same for all
// cameras with as many watchers, whatever their bitrates.
double compute_main_share(double shortage, int watcher_count);

// Divides the capacity that all of a gateway's cameras share, by weighted max-min fairness: that of the wired link, and
// that of the mesh around the gateway. Substreams come first, then main streams, then backfill.
class RateAllocator {
 public:
  struct Camera {
    RateDemand demand;
    int watcher_count = 0;
    bool has_backlog = false;
  };

  // Unless `controls_mesh`, the cameras alone react to the mesh's queues. `is_paced` tells that they pace their
  // blocks with repair symbols, as they do with limited link retries.
  explicit RateAllocator(bool controls_mesh, bool is_paced = false)
      : controls_mesh_(controls_mesh), is_paced_(is_paced) {}

  // For each status of a camera that sends its video to this gateway.
  void set_camera(MonotonicTime now, CameraId id, const Camera& camera) { cameras_[id] = {camera, now}; }
  void remove_camera(CameraId id) { cameras_.erase(id); }
  void record_live_bytes(std::size_t size_bytes) { live_bytes_ += size_bytes; }
  // Empty for no limit.
  void set_wired_capacity(std::optional<DataRate> capacity) { wired_capacity_ = capacity; }
  // Call a few times per second.
  void update_grant(MonotonicTime now);

  [[nodiscard]] const RateGrant& get_grant() const { return grant_; }

 private:
  struct Entry {
    Camera camera;
    MonotonicTime status_time;
  };

  struct Delays {
    // The mean, as far as most cameras share it.
    Duration shared{};
    // What few cameras exceed.
    Duration high{};
  };

  // These rates are in bytes per second.
  [[nodiscard]] double sum_live_rates(double shortage) const;
  [[nodiscard]] double find_shortage(double capacity) const;
  [[nodiscard]] Delays summarize_delays() const;
  void measure_saturated_rate(double elapsed_s, double latest_rate, Duration delay);
  void update_mesh_capacity(double elapsed_s, Delays delays, double demand);
  void update_min_shortage(double elapsed_s);

  bool controls_mesh_;
  bool is_paced_;
  // For paced blocks: a lower bound on the shortage, and the time since it last rose.
  double min_shortage_ = 0;
  double min_shortage_age_s_ = 0;
  std::map<CameraId, Entry> cameras_;
  std::optional<DataRate> wired_capacity_;
  double mesh_capacity_ = std::numeric_limits<double>::infinity();
  // What has arrived while the mesh last had a standing queue.
  double saturated_rate_ = 0;
  // For how long it has had this one.
  double saturation_s_ = 0;
  Duration previous_delay_{};
  // Since the last update, and smoothed.
  std::size_t live_bytes_ = 0;
  double live_bytes_per_second_ = 0;
  MonotonicTime update_time_ = kDistantPast;
  RateGrant grant_;
};

}  // namespace ridgeline
