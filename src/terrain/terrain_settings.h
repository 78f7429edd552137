#pragma once

namespace ridgeline {

inline constexpr double kDefaultMastM = 10;
inline constexpr double kMaxMastM = 700;

// The table [terrain] of examples/settings.toml.
struct TerrainSettings {
  double mast_m = kDefaultMastM;
  double frequency_ghz = 5.8;
  // The share of the first Fresnel zone's radius that a clear link has free.
  double fresnel_clearance = 0.6;
  // The Earth's effective radius for radio, relative to the true one.
  double earth_radius_factor = 4.0 / 3;
  double view_range_m = 20'000;
  double plume_height_m = 50;
};

}  // namespace ridgeline
