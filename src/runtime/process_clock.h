#pragma once

#include "core/node.h"

namespace ridgeline {

// The clocks that a process gives its node: the host's. The test bed overrides them to add an origin, drift and steps.
class ProcessClock : public WallClock {
 public:
  [[nodiscard]] virtual MonotonicTime get_now() const;
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override;
};

// Draws from the operating system's random source.
BootId draw_boot_id();

}  // namespace ridgeline
