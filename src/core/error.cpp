#include "core/error.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace ridgeline {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace ridgeline
