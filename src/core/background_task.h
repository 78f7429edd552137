#pragma once

#include <future>

#include "core/node.h"

namespace ridgeline {

// Runs `function` through `run_in_background`, or at once if that is empty. The result carries any exception.
inline std::future<void> start_task(const BackgroundRunner& run_in_background, std::function<void()> function) {
  const auto task = std::make_shared<std::packaged_task<void()>>(std::move(function));
  std::future<void> result = task->get_future();
  if (run_in_background) {
    run_in_background([task] { (*task)(); });
  } else {
    (*task)();
  }
  return result;
}

}  // namespace ridgeline
