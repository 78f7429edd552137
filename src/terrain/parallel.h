#pragma once

#include <atomic>
#include <cmath>
#include <functional>
#include <thread>
#include <vector>

#include "runtime/program.h"

namespace ridgeline {

// Calls `function` with each index below `count`, on all usable cores. It must not throw.
inline void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(count, static_cast<std::size_t>(std::ceil(count_usable_cores()))));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < count; index = next_index++) function(index);
    });
  }
}

}  // namespace ridgeline
