// Decides what becomes of a detection. When in doubt it raises a new alarm, since a wrong group can hide a fire.
#pragma once

#include "incidents/incident_index.h"

namespace ridgeline {

// A flood from one camera must leave room for the others.
inline constexpr std::size_t kMaxAlarmsPerCamera = 4;
// Beyond this, each camera still gets its first alarm.
inline constexpr std::size_t kMaxAlarmCount = 500;
inline constexpr std::size_t kMaxIncidentCameraCount = 32;

enum class DetectionOutcome : std::uint8_t { kCreated, kGrouped, kDismissed, kMasked, kCameraLimit, kTotalLimit };

struct DetectionResult {
  DetectionOutcome outcome = DetectionOutcome::kCreated;
  std::optional<IncidentId> incident;
  // For the table. The index already has it.
  std::optional<TableRecord> record;
  // `record` is the first of its camera and incident.
  bool is_new_sighting = false;
};

// Empty if `detection` is of a plume that is new to its camera. Then locate it, and call add_sighting().
std::optional<DetectionResult> match_detection(IncidentIndex& index, const Detection& detection, UtcTime now);
// `origin` and `ground` are as in Sighting.
DetectionResult add_sighting(IncidentIndex& index, const Detection& detection, std::optional<GeographicPosition> origin,
                             std::optional<GroundPoint> ground, UtcTime now);

}  // namespace ridgeline
