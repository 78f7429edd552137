#pragma once

#include <optional>

#include "core/units.h"

namespace ridgeline {

// Finds the rate at which a camera's backfill fills the spare airtime of its route. Backfill yields to live video only
// for a bounded time, so that no busy relay starves it. It must therefore slow down before live video is late.
class BackfillRateController {
 public:
  struct Inputs {
    // The route's queues of backfill and of live video, and all of its waits.
    Duration backfill_delay{};
    Duration live_delay{};
    Duration total_delay{};
    double main_bytes_per_second = 0;
    // RateGrant::max_backfill_bytes_per_second.
    std::optional<double> max_bytes_per_second;
    bool is_shedding = false;
    bool is_paced = false;
    bool is_backfilling = false;
  };

  // For live blocks too.
  void record_saved_bytes(std::uint64_t size_bytes) { saved_bytes_ += static_cast<double>(size_bytes); }
  // Returns the allowed rate in bytes per second.
  double update_rate(double elapsed_s, const Inputs& inputs);

 private:
  [[nodiscard]] double compute_floor(const Inputs& inputs) const;

  // What a route without queues would be given.
  double base_bytes_per_second_ = 0;
  // For how long the backfill has met hardly any queue, and has had nothing to send.
  double queueless_s_ = 0;
  double idle_s_ = 0;
  // For how long the main stream has had its whole share, or has not.
  double unshed_s_ = 0;
  double shed_s_ = 0;
  // Decays, and so measures a rate.
  double saved_bytes_ = 0;
};

}  // namespace ridgeline
