#include "runtime/program.h"

#include <sys/resource.h>

#include <csignal>
#include <cstdio>

#include "core/error.h"
#include "runtime/file_descriptor.h"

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

void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace ridgeline
