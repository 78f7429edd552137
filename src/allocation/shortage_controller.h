#pragma once

#include "core/units.h"

namespace ridgeline {

// Finds the shortage that holds a bottleneck's standing queue at a target delay: a PI controller. A shortage is the
// logarithm of the demand over the allocated rate, so the loop's gain does not depend on the size of the overload.
class ShortageController {
 public:
  void add_sample(MonotonicTime now, Duration delay, Duration target_delay);
  [[nodiscard]] double get_shortage() const;
  [[nodiscard]] double get_error_s() const { return error_s_; }

 private:
  double integral_ = 0;
  double error_s_ = 0;
  MonotonicTime sample_time_ = kDistantPast;
  // When the bottleneck last had a queue.
  MonotonicTime queue_time_ = kDistantPast;
};

}  // namespace ridgeline
