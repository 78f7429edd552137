#include "runtime/program.h"

#include <csignal>
#include <cstdio>

#include "core/error.h"

namespace ridgeline {

int run_program(const char* program_name, const std::function<int()>& body) noexcept {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return body();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: error: %s\n", program_name, error.what());
    return dynamic_cast<const ConfigError*>(&error) != nullptr ? kExitBadInput : kExitFailure;
  }
}

}  // namespace ridgeline
