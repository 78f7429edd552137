#pragma once

#include <optional>
#include <string>

#include "core/units.h"

namespace ridgeline {

// RFC 3339 with microseconds: "2027-01-08T07:30:00.000000Z".
std::string format_utc(UtcTime time);
// Accepts RFC 3339, with the seconds optional. A time without "Z" or an offset is ambiguous, and is rejected.
std::optional<UtcTime> parse_utc(const std::string& text);

inline constexpr std::string_view kUtcSyntax = "a time such as 2027-01-08T07:30:00Z or 2027-01-08T09:30:00+02:00";

}  // namespace ridgeline
