#pragma once

#include "runtime/toml_table.h"
#include "testbed/model/scenario.h"

namespace ridgeline {

// Limits that keep all time and distance arithmetic far from overflow.
inline constexpr double kMaxScenarioSeconds = 1e8;
inline constexpr double kMaxDistanceKm = 1e4;

constexpr Position convert_kilometres(TomlTable::Pair pair) { return {pair[0] * 1000, pair[1] * 1000}; }

// Reads the required keys center_km and radius_km.
Circle parse_circle(const TomlTable& table);
// Reads one [[event]] table, and only the keys that its action uses.
Event parse_event(const TomlTable& table);

}  // namespace ridgeline
