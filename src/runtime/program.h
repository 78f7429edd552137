#pragma once

#include <functional>

namespace ridgeline {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadInput = 2;

// Returns the exit status of `body`. An exception is printed, and gives kExitBadInput for ConfigError and
// kExitFailure otherwise.
int run_program(const char* program_name, const std::function<int()>& body) noexcept;

// Raises the limit on open files to the hard limit.
void raise_descriptor_limit();

// The cores that the affinity mask and the control group's quota allow.
double count_usable_cores();

}  // namespace ridgeline
