#pragma once

#include <stdexcept>

namespace ridgeline {

// Invalid configuration, scenario or command-line input. Programs print the message and exit with status 2.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace ridgeline

// Asserts an internal invariant, in release builds too. Never use it on input.
#define RIDGELINE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::ridgeline::abort_on_failed_check(#condition, __FILE__, __LINE__))
