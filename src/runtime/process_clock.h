#pragma once

#include "core/node.h"

namespace ridgeline {

// The clocks that a process gives its node: the host's. The test bed overrides them to add an origin, drift and steps.
class ProcessClock : public WallClock {
 public:
  [[nodiscard]] virtual MonotonicTime get_now() const;
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override;
};

// The host's own clocks, since their origins. No Node sees these values.
inline Duration read_steady_clock() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}
inline Duration read_wall_clock() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

// Draws from the operating system's random source.
BootId draw_boot_id();

}  // namespace ridgeline
