#pragma once

#include <optional>
#include <string>

#include "core/units.h"

namespace ridgeline {

// Switches an IP camera's power, one operation at a time.
class PowerSwitch {
 public:
  virtual ~PowerSwitch() = default;

  // Does not block. Requires that take_result() has returned the previous operation's result.
  virtual void start_operation(MonotonicTime now, bool is_on) = 0;
  // Empty while the operation runs, which is for a bounded time. Then its error, or "" if it has succeeded.
  virtual std::optional<std::string> take_result(MonotonicTime now) = 0;
  // Whether the node's previous boot ended without video because it had switched the camera off.
  [[nodiscard]] virtual bool was_off_at_boot() const = 0;
  // For a node that stops while the camera is off. Blocks, and returns the error or "".
  virtual std::string restore_power(MonotonicTime now) = 0;
};

}  // namespace ridgeline
