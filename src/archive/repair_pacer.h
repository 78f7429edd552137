#pragma once

#include "core/units.h"

namespace ridgeline::archive {

// Gives repair the capacity that live blocks leave, without knowing the rate of the link or the disk: a PI controller
// sets the rate of a token bucket so that the live blocks' lag stays at a small target.
class RepairPacer {
 public:
  RepairPacer(MonotonicTime now, bool has_footage_disks);

  void record_live_block(std::size_t size_bytes) { live_bytes_ += static_cast<double>(size_bytes); }
  void record_repaired_block(std::size_t size_bytes) { repaired_bytes_ += static_cast<double>(size_bytes); }
  // Call before the methods below.
  void update_rate(MonotonicTime now, Duration lag);

  // A negative `size_bytes` returns tokens.
  void spend_tokens(double size_bytes) { token_bytes_ -= size_bytes; }
  // When the next fetch may start.
  [[nodiscard]] MonotonicTime get_ready_time() const;
  [[nodiscard]] double get_bytes_per_second() const { return rate_; }
  [[nodiscard]] bool is_at_minimum() const { return is_at_minimum_; }

 private:
  Duration target_lag_;
  MonotonicTime refill_time_;
  MonotonicTime update_time_;
  double token_bytes_ = 0;
  // Received since `update_time_`.
  double live_bytes_ = 0;
  double repaired_bytes_ = 0;
  // All in bytes per second. The first two are moving averages.
  double live_rate_ = 0;
  double repaired_rate_ = 0;
  double integral_rate_ = 0;
  double rate_ = 1e6;
  bool is_at_minimum_ = false;
  // Since `update_time_`.
  bool has_lacked_tokens_ = false;
};

}  // namespace ridgeline::archive
