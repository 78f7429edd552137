// The registry records the last run's settings, since a run with lost or outdated ones would make the archive nodes
// delete footage.
#pragma once

#include "planning/registry.h"

namespace ridgeline {

// In the output directory. Empty after a run without a settings file.
inline constexpr const char* kLastSettingsFile = "last-settings.toml";

// Writes kLastSettingsFile from `registry`. Throws ConfigError if `settings` seem to be lost or outdated.
void check_settings(const std::filesystem::path& output_directory, const Registry& registry,
                    const PlanSettings& settings, bool is_restored);

void record_settings(const std::filesystem::path& output_directory, const PlanSettings& settings);

}  // namespace ridgeline
