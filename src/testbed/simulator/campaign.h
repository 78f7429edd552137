// The fault campaign: each seed stands for a small random scenario whose faults the five promises cover.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/units.h"

namespace ridgeline {

// A scenario with a drain this long must also recover fully from its faults.
inline constexpr Duration kRecoveryDrain = 60s;

// Returns the text of a scenario file.
std::string generate_campaign_scenario(std::uint64_t seed);

// Writes the seed's scenario to OUTPUT_DIRECTORY/scenario.toml and simulates it there, on the calling thread.
// Returns what is wrong with the run, if anything. Throws what run_simulation() throws.
std::optional<std::string> run_campaign_seed(std::uint64_t seed, const std::filesystem::path& output_directory);

}  // namespace ridgeline
