#pragma once

#include <array>

#include "testbed/analysis/history.h"

namespace ridgeline::analysis {

enum class Violation : std::uint8_t {
  kCorrupt,
  kDuplicate,
  kOutOfOrder,
  kLate,
  kHeldBack,
  kUnreportedMissing,
  kSavedLost,
  kSavedWithoutQuorum,
  kSlowReroute,
  kUnderstatedAge,
  kWrongDate,
  kNeverSaved,
};

// The keys of the report's `violations`, indexed by Violation.
inline constexpr std::array<std::string_view, 12> kViolationNames = {
    "corrupt",      "duplicate",          "out_of_order", "late",
    "held_back",    "unreported_missing", "saved_lost",   "saved_without_quorum",
    "slow_reroute", "understated_age",    "wrong_date",   "never_saved"};

struct ViolationExample {
  Time time{};
  CameraId camera = 0;
  bool is_substream = false;
  // Empty unless the violation concerns one viewer's events.
  std::optional<std::uint32_t> viewer;
  std::string description;
};

struct ViolationTally {
  std::uint64_t count = 0;
  // The earliest occurrence.
  Time first_time = kEndOfTime;
  std::string first_description;
  // A uniform sample of the occurrences.
  std::vector<ViolationExample> examples;
};

// Indexed by Violation.
using Violations = std::array<ViolationTally, kViolationNames.size()>;

Violations find_violations(const History& history);

// Returns why the absence of violations in `history` would prove nothing, or nothing if it is complete.
std::optional<std::string> find_incompleteness(const History& history);

}  // namespace ridgeline::analysis
