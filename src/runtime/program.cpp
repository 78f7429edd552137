#include "runtime/program.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <fstream>

#include "core/error.h"
#include "runtime/file_descriptor.h"
#include "runtime/terminal_text.h"

namespace ridgeline {

int run_program(const char* program_name, const std::function<int()>& body) noexcept {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return body();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: error: %s\n", program_name, replace_control_characters(error.what(), "\n").c_str());
    return dynamic_cast<const ConfigError*>(&error) != nullptr ? kExitBadInput : kExitFailure;
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

double count_usable_cores() {
  cpu_set_t cores{};
  check_system_call(::sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  double quota = 0;
  double period = 0;
  const bool has_quota = static_cast<bool>(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period);
  return has_quota ? std::min<double>(CPU_COUNT(&cores), quota / period) : CPU_COUNT(&cores);
}

}  // namespace ridgeline
