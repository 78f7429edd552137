#pragma once

#include "core/units.h"

namespace ridgeline {

// Notices that a camera's symbols take longer to arrive than its blocks last, so that its blocks are about to overtake
// each other. A route's price cannot show that: the same price is harmless on a long, steady route.
class LatenessDetector {
 public:
  // A block decodes without its slowest symbol, and a packet just past due is rarely overtaken.
  static constexpr Duration kTolerance = 15ms;
  static constexpr int kMinLateSymbolCount = 3;
  static constexpr Duration kCountInterval = 200ms;
  static constexpr Duration kWarningInterval = 500ms;

  // Returns whether to warn the camera now.
  bool add_symbol(MonotonicTime now, Duration time_to_due) {
    if (time_to_due >= -kTolerance || now - warning_time_ < kWarningInterval) return false;
    if (now - count_start_time_ > kCountInterval) {
      count_start_time_ = now;
      late_symbol_count_ = 0;
    }
    if (++late_symbol_count_ < kMinLateSymbolCount) return false;
    warning_time_ = now;
    return true;
  }

 private:
  MonotonicTime count_start_time_ = kDistantPast;
  MonotonicTime warning_time_ = kDistantPast;
  int late_symbol_count_ = 0;
};

}  // namespace ridgeline
