#pragma once

#include <exception>

#include "terrain/parallel.h"

namespace ridgeline {

// Rethrows the exception of the lowest index, if there is any.
inline void run_checked_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function) {
  std::vector<std::exception_ptr> errors(count);
  run_in_parallel(count, [&](std::size_t index) {
    try {
      function(index);
    } catch (const std::exception&) {
      errors[index] = std::current_exception();
    }
  });
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace ridgeline
