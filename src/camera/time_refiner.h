#pragma once

#include <optional>

#include "core/units.h"

namespace ridgeline {

// A gateway's clock reads `utc`, or up to `uncertainty` more.
struct GatewayTime {
  UtcTime utc;
  Duration uncertainty{};
};

// Waits for a time that is precise enough to correct spooled footage. A slow route gives none, so the ranges of the
// samples are intersected.
class TimeRefiner {
 public:
  // The anchor ignores an error of up to 500 ms beyond a sample's range, and a date may be off by 1 s.
  static constexpr Duration kMaxUncertainty = 500ms;
  static constexpr Duration kTimeout = 10s;

  // Starts or continues a wait. Returns the time for `now` once it is precise, or after kTimeout.
  std::optional<GatewayTime> add_sample(MonotonicTime now, GatewayTime time, bool is_confirmed);
  // Only a sample ends a wait, so this lasts beyond kTimeout, but not for good: the feedback may have ceased.
  [[nodiscard]] bool is_waiting(MonotonicTime now) const { return now < deadline_ + kTimeout; }

 private:
  MonotonicTime deadline_ = kDistantPast;
  // Of UTC minus the monotonic time, in the current wait.
  Duration min_offset_{};
  Duration max_offset_{};
  bool is_confirmed_ = false;
};

}  // namespace ridgeline
