#pragma once

#include <functional>
#include <thread>

#include "core/units.h"

namespace ridgeline {

// Far above what any step needs, so that only a real failure reaches it.
inline constexpr Duration kTestTimeout = 30s;

// Calls `step` until `condition` holds. Returns false after kTestTimeout.
[[nodiscard]] inline bool repeat_until(const std::function<void()>& step, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  for (; !condition(); step()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  return repeat_until([] { std::this_thread::sleep_for(10ms); }, condition);
}

}  // namespace ridgeline
