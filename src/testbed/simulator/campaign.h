// The fault campaign: each seed stands for three or four small random scenarios whose faults the five promises cover.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/units.h"

namespace ridgeline {

// A scenario with a drain this long must also recover fully from its faults.
inline constexpr Duration kRecoveryDrain = 60s;

// Each returns the text of a scenario file. The first has a dense map and short faults of every kind.
std::string generate_campaign_scenario(std::uint64_t seed);
// A ring or a ridge line with long delays, and faults that last or that strike a whole site.
std::string generate_sparse_scenario(std::uint64_t seed);
// The same maps, whose archive gains or loses a node.
std::string generate_membership_scenario(std::uint64_t seed);
// The same maps, with hard disks that fail.
std::string generate_disk_scenario(std::uint64_t seed);
// The dense map with a rate per link, sectors or shared channels, and rain.
std::string generate_radio_scenario(std::uint64_t seed);
// The dense map with viewer gateways, narrow wired links, and faults of the nodes that pass blocks on.
std::string generate_uplink_scenario(std::uint64_t seed);
// The dense map with more cameras, and a wired link that becomes too slow for them.
std::string generate_shortage_scenario(std::uint64_t seed);
// Wired nodes whose hosts stall in bursts.
std::string generate_steal_scenario(std::uint64_t seed);

// Writes `text` to OUTPUT_DIRECTORY/scenario.toml and simulates it there, on the calling thread.
// Returns what is wrong with the run, if anything. Throws what run_simulation() throws.
std::optional<std::string> run_campaign_scenario(const std::string& text,
                                                 const std::filesystem::path& output_directory);
// Runs the seed's scenarios, up to the first failure.
std::optional<std::string> run_campaign_seed(std::uint64_t seed, const std::filesystem::path& output_directory);

}  // namespace ridgeline
