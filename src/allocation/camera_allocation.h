#pragma once

#include "allocation/backfill_rate_controller.h"
#include "allocation/shortage_controller.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// What a camera may send.
struct Allocation {
  // Of the main stream's duration. The substream and refresh keyframes are a floor, which needs no allocation.
  double main_share = 1;
  double backfill_bytes_per_second = 0;
};

// Derives a camera's Allocation from the queues on its route, and from its gateway's RateGrant.
class CameraAllocation {
 public:
  struct Inputs {
    // The standing queues of the route's bottleneck, and the route's waits for the CPU.
    Duration live_delay{};
    Duration backfill_delay{};
    Duration cpu_delay{};
    // All of the waits on the route.
    Duration total_delay{};
    Duration base_round_trip{};
    // Beyond `base_round_trip`: the mean delay of the camera's confirmations, and the wait for the oldest missing one.
    Duration own_delay{};
    Duration own_wait{};
    int watcher_count = 0;
    double main_bytes_per_second = 0;
    // The blocks are paced, which leaves less of their deadline for queues.
    bool is_paced = false;
    bool is_backfilling = false;
  };

  // `is_gateway_in_control` tells that the gateway's grants cover the queues that its cameras share.
  explicit CameraAllocation(bool is_gateway_in_control) : is_gateway_in_control_(is_gateway_in_control) {}

  // For the primary gateway's feedback.
  void set_grant(MonotonicTime now, const RateGrant& grant);
  // For live blocks too.
  void record_saved_bytes(std::uint64_t size_bytes) { backfill_controller_.record_saved_bytes(size_bytes); }
  void update(MonotonicTime now, const Inputs& inputs);

  [[nodiscard]] const Allocation& get() const { return allocation_; }
  // The delay that RateDemand reports.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  // From 1 on a route without queues to 0 on one that has no capacity to spare.
  [[nodiscard]] double get_spare_share() const;

 private:
  void update_main_share(MonotonicTime now, const Inputs& inputs);
  void update_spare_capacity(double elapsed_s, const Inputs& inputs);

  bool is_gateway_in_control_;
  ShortageController controller_;
  BackfillRateController backfill_controller_;
  RateGrant grant_;
  MonotonicTime grant_time_ = kDistantPast;
  MonotonicTime update_time_ = kDistantPast;
  Duration queue_delay_{};
  // These decay.
  double peak_standing_delay_s_ = 0;
  double peak_cpu_delay_s_ = 0;
  double peak_cpu_backlog_s_ = 0;
  double peak_own_delay_s_ = 0;
  double mean_total_delay_s_ = 0;
  double latest_backfill_delay_s_ = 0;
  double mean_backfill_delay_s_ = 0;
  Allocation allocation_;
};

}  // namespace ridgeline
