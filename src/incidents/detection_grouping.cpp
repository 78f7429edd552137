#include "incidents/detection_grouping.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace ridgeline {
namespace {

// A sighting's record goes to every node, so it takes a further detection only this often.
constexpr Duration kUpdateInterval = 10s;
// After this pause in its detections, an alarm that nobody has handled takes no more, and the next one sounds again.
constexpr Duration kMaxAlarmPause = 30min;
// A dismissal suppresses its plume this long, unless the box grows by kMaxDismissedGrowth in area.
constexpr Duration kDismissalDuration = 1h;
constexpr double kMaxDismissedGrowth = 4;

double compute_area(const Extent& extent) { return extent.half_width_deg * (extent.top_deg - extent.bottom_deg); }

bool is_same_plume(const Incident& incident, const Sighting& sighting, const Detection& detection, UtcTime now) {
  if (!is_same_direction(sighting.latest.extent, detection.extent) &&
      !is_same_direction(sighting.first.extent, detection.extent)) {
    return false;
  }
  if (incident.state == IncidentState::kDismissed)
    return compute_area(detection.extent) <= kMaxDismissedGrowth * compute_area(sighting.latest.extent);
  return incident.is_active() || (incident.is_open() && now - sighting.update_time <= kMaxAlarmPause);
}

bool is_within_ground_range(const Sighting& sighting, double distance_m) {
  return sighting.ground && distance_m <= sighting.ground->max_distance_m;
}

bool is_same_fire(const Incident& incident, const Sighting& sighting, UtcTime now) {
  const CameraId camera = sighting.first.camera;
  const auto is_recent = [&](const Sighting& other) {
    return now - other.update_time <= kMaxAlarmPause && sighting.first.time - other.latest.time <= kMaxAlarmPause;
  };
  // A detector may post a backlog, whose bearings are of other plumes.
  if (sighting.first.time < incident.start_time - kMaxAlarmPause) return false;
  if (incident.is_simulated() != sighting.first.is_simulated || incident.find_sighting(camera) != nullptr ||
      incident.removed_cameras.contains(camera) || incident.cameras.size() >= kMaxIncidentCameraCount ||
      !(incident.is_active() || std::ranges::any_of(incident.sightings, is_recent))) {
    return false;
  }
  if (incident.fix && incident.fix->source != PositionSource::kTerrain) return is_aimed_at(sighting, *incident.fix);
  // Two bearings mostly cross. A dispatcher still checks an alarm's pictures, but a confirmed fire needs the terrain.
  return std::ranges::any_of(incident.sightings, [&](const Sighting& other) {
    const std::optional<Crossing> crossing = find_crossing(sighting, other);
    return crossing && (!incident.is_active() || (is_within_ground_range(sighting, crossing->distances_m[0]) &&
                                                  is_within_ground_range(other, crossing->distances_m[1])));
  });
}

// The same at every gateway, so that a request that is repeated after a failover raises one alarm.
IncidentId derive_incident_id(const Detection& detection) {
  const auto [left, top, right, bottom] = detection.box;
  const std::string text =
      fmt::format("{} {} {} {} {} {} {}", detection.camera, detection.time.time_since_epoch().count(), left, top, right,
                  bottom, detection.is_simulated);
  return XXH3_64bits(text.data(), text.size());
}

TableRecord put_sighting(IncidentIndex& index, const Sighting& sighting) {
  const IncidentPointer incident = index.find_incident(sighting.incident);
  const bool was_confirmed = incident && incident->was_confirmed();
  return index.put_record(
      sighting, was_confirmed ? incident->start_time + kIncidentRetention : sighting.update_time + kAlarmRetention);
}

}  // namespace

std::optional<DetectionResult> match_detection(IncidentIndex& index, const Detection& detection, UtcTime now) {
  using enum DetectionOutcome;
  std::optional<DetectionResult> result;
  std::size_t alarm_count = 0;
  // The open incidents come last, and win.
  for (const IncidentPointer& incident : index.list_recent_incidents(now - kDismissalDuration)) {
    const Sighting* sighting = incident->find_sighting(detection.camera);
    if (sighting == nullptr || sighting->first.is_simulated != detection.is_simulated) continue;
    if (incident->state == IncidentState::kUnconfirmed && now - sighting->update_time <= kMaxAlarmPause) ++alarm_count;
    if (!is_same_plume(*incident, *sighting, detection, now)) continue;
    result = {incident->is_open() ? kGrouped : kDismissed, incident->id};
    if (!incident->is_open()) continue;
    if (now - sighting->update_time >= kUpdateInterval && detection.time > sighting->latest.time) {
      Sighting updated = *sighting;
      updated.latest = detection;
      updated.update_time = now;
      result->record = put_sighting(index, updated);
    }
    return result;
  }
  const auto is_masking = [&](const Mask& mask) {
    return mask.is_valid(now) && contains_extent(mask.extent, detection.extent);
  };
  if (std::ranges::any_of(index.list_masks(detection.camera), is_masking)) return DetectionResult{kMasked};
  if (const IncidentPointer repeated = index.find_incident(derive_incident_id(detection)); repeated && !result)
    return DetectionResult{repeated->state == IncidentState::kDismissed ? kDismissed : kGrouped, repeated->id};
  if (!result && alarm_count >= kMaxAlarmsPerCamera) return DetectionResult{kCameraLimit};
  return result;
}

DetectionResult add_sighting(IncidentIndex& index, const Detection& detection, std::optional<GeographicPosition> origin,
                             std::optional<GroundPoint> ground, UtcTime now) {
  // Another request may have added the plume meanwhile.
  if (std::optional<DetectionResult> result = match_detection(index, detection, now)) return *std::move(result);
  Sighting sighting{derive_incident_id(detection), detection, detection, now, now, origin, ground};
  std::vector<IncidentId> matches;
  std::size_t alarm_count = 0;
  bool has_camera_alarm = false;
  for (const IncidentPointer& incident : index.list_recent_incidents(UtcTime::max())) {
    if (!incident->is_active()) ++alarm_count;
    has_camera_alarm |= !incident->is_active() && incident->find_sighting(detection.camera) != nullptr;
    if (is_same_fire(*incident, sighting, now)) matches.push_back(incident->id);
  }
  // A bearing that fits several fires may be of any, or of another.
  const bool is_grouped = matches.size() == 1;
  if (!is_grouped && has_camera_alarm && alarm_count >= kMaxAlarmCount) return {DetectionOutcome::kTotalLimit};
  if (is_grouped) sighting.incident = matches.front();
  return {is_grouped ? DetectionOutcome::kGrouped : DetectionOutcome::kCreated, sighting.incident,
          put_sighting(index, sighting), true};
}

}  // namespace ridgeline
