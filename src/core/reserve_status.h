// What a camera node reports about its reserve mode.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "core/units.h"

namespace ridgeline {

// Why a node keeps its IP camera on, whatever its battery. The values are part of the wire format.
enum class ReserveFault : std::uint8_t {
  kHookFailed,
  // The camera gave no video within the boot timeout.
  kBootTimeout,
  kBatteryUnreadable,
  // The node started while the camera was off.
  kNodeRestarted,
};
inline constexpr ReserveFault kLastReserveFault = ReserveFault::kNodeRestarted;

// Returns the snake_case name used in the API.
inline std::string_view to_string(ReserveFault fault) {
  constexpr std::array<std::string_view, 4> kNames = {"hook_failed", "boot_timeout", "battery_unreadable",
                                                      "node_restarted"};
  return kNames.at(static_cast<std::size_t>(fault));
}

struct StillReport {
  UtcTime capture_utc;
  Duration age{};

  bool operator==(const StillReport&) const = default;
};

struct ReserveStatus {
  // Since live video ended. Empty outside the mode.
  std::optional<Duration> duration;
  // The newest one since then.
  std::optional<StillReport> still;
  std::optional<ReserveFault> fault;

  bool operator==(const ReserveStatus&) const = default;
};

}  // namespace ridgeline
