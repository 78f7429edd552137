// A steerable camera's tour. It follows the clock, so a gateway knows when each stop was shown without being told.
#pragma once

#include <optional>
#include <vector>

#include "core/units.h"
#include "steering/pose.h"

namespace ridgeline {

// Keeps the orders within one radio packet.
inline constexpr std::size_t kMaxPatrolStopCount = 24;
inline constexpr Duration kMinPatrolDwell = 5s;

// Stored by camera nodes and gateways, so changing a field needs a migration.
struct PatrolPlan {
  // Requires stops, as do the next two. Slots of `dwell` count from the Unix epoch.
  [[nodiscard]] std::int64_t get_slot(UtcTime utc) const { return utc.time_since_epoch() / dwell; }
  [[nodiscard]] std::size_t get_stop_index(std::int64_t slot) const {
    return static_cast<std::size_t>(slot) % stops.size();
  }
  // The end of the stop's last slot that has ended by `utc`.
  [[nodiscard]] UtcTime get_last_visit_end(std::size_t stop_index, UtcTime utc) const {
    const std::int64_t last_slot = get_slot(utc) - 1;
    const auto slot_count =
        static_cast<std::int64_t>((get_stop_index(last_slot) + stops.size() - stop_index) % stops.size());
    return UtcTime{(last_slot - slot_count + 1) * dwell};
  }
  bool operator==(const PatrolPlan&) const = default;

  // Empty for no patrol.
  std::vector<Pose> stops;
  // The time of each stop, including the turn to it.
  Duration dwell = 15s;
  // From the end of an operator's lease until the tour continues.
  Duration resume_delay = 2min;
};

struct PatrolOrders {
  // A hash of the other fields, which the node reports. 0 for none.
  std::uint64_t id = 0;
  PatrolPlan plan;
  bool has_incident = false;
  // Without one, the camera stays where it is.
  std::optional<double> incident_bearing_deg;
};

// The values are part of the wire format.
enum class PatrolMode : std::uint8_t { kOff, kTouring, kYielding, kOnIncident };

}  // namespace ridgeline
