#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace ridgeline {

struct Verdict {
  enum class Status : std::uint8_t { kHolds, kViolated, kNotApplicable };

  Status status = Status::kNotApplicable;
  // The first counterexample, the measured figure, or why the promise does not apply. May be empty.
  std::string detail;
};

struct CheckResult {
  // Why the history is unreadable or incomplete.
  std::optional<std::string> history_error;
  // Promises 1 to 5.
  std::array<Verdict, 5> verdicts;

  [[nodiscard]] bool is_passed() const;
};

// Judges OUTPUT_DIRECTORY/history against the five promises.
CheckResult check_history(const std::filesystem::path& output_directory);

// Returns one line for each promise, and one for a history error.
std::string format_check_result(const CheckResult& result);

}  // namespace ridgeline
