#pragma once

#include <cstdint>
#include <optional>

namespace ridgeline {

struct Version {
  std::uint8_t major = 0;
  std::uint8_t minor = 0;
  std::uint8_t patch = 0;
  bool operator==(const Version&) const = default;
};

struct BatteryInfo {
  std::int8_t percent = 0;
  // Empty if the battery is not forecast to run out within 30 days.
  std::optional<std::uint16_t> minutes_left;
  bool operator==(const BatteryInfo&) const = default;
};

// What every node reports about its program and its host.
struct NodeInfo {
  // All zero if unknown.
  Version version;
  std::optional<BatteryInfo> battery;
  std::optional<std::int8_t> temperature_c;
  // compute_mesh_key_id() of each of the MeshKeys, or 0 for none.
  std::uint16_t mesh_key_id = 0;
  std::uint16_t accepted_mesh_key_id = 0;
  bool operator==(const NodeInfo&) const = default;
};

}  // namespace ridgeline
