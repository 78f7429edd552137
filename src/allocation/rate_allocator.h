#pragma once

#include <map>

#include "allocation/mesh_capacity_estimator.h"
#include "wire/camera_messages.h"

namespace ridgeline {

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

  // Unless `controls_mesh`, the cameras alone react to the mesh's queues.
  explicit RateAllocator(bool controls_mesh) : controls_mesh_(controls_mesh) {}

  // For each status of a camera that sends its video to this gateway.
  void set_camera(MonotonicTime now, CameraId id, const Camera& camera) { cameras_[id] = {camera, now}; }
  void remove_camera(CameraId id) { cameras_.erase(id); }
  void record_live_bytes(std::size_t size_bytes) { live_rate_.add_bytes(size_bytes); }
  void record_backfill_bytes(std::size_t size_bytes) { backfill_rate_.add_bytes(size_bytes); }
  // Empty for no limit.
  void set_wired_capacity(std::optional<DataRate> capacity) { wired_capacity_ = capacity; }
  // Call a few times per second, with the mean busy share of the gateway's neighbors.
  void update_grant(MonotonicTime now, double last_hop_utilization);

  [[nodiscard]] const RateGrant& get_grant() const { return grant_; }

 private:
  struct Entry {
    Camera camera;
    MonotonicTime status_time;
  };

  class RateMeter {
   public:
    void add_bytes(std::size_t size_bytes) { size_bytes_ += size_bytes; }
    // Returns the smoothed rate.
    double update_rate(double elapsed_s);

   private:
    // Since the last update.
    std::size_t size_bytes_ = 0;
    double bytes_per_second_ = 0;
  };

  // These rates are in bytes per second.
  [[nodiscard]] double sum_live_rates(double shortage) const;
  [[nodiscard]] double find_shortage(double capacity) const;
  [[nodiscard]] std::vector<Duration> list_queue_delays() const;

  bool controls_mesh_;
  std::map<CameraId, Entry> cameras_;
  std::optional<DataRate> wired_capacity_;
  MeshCapacityEstimator mesh_;
  RateMeter live_rate_;
  RateMeter backfill_rate_;
  MonotonicTime update_time_ = kDistantPast;
  RateGrant grant_;
};

}  // namespace ridgeline
