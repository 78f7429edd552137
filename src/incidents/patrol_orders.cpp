#include "incidents/patrol_orders.h"

#include <xxhash.h>

#include "wire/message_codec.h"

namespace ridgeline {
namespace {

// An alarm that nobody answers must not leave the other directions unwatched.
constexpr Duration kMaxAlarmStay = 5min;

std::optional<double> find_bearing_deg(const Incident& incident, CameraId camera, const PositionLookup& find_position) {
  const Sighting* sighting = incident.find_sighting(camera);
  if (sighting != nullptr && sighting->first.extent.has_pose) return sighting->first.extent.bearing_deg;
  const std::optional<GeographicPosition> origin = find_position(camera);
  if (!origin || !incident.fix) return std::nullopt;
  // Whole degrees, so that a refined position does not move the picture.
  return std::round(compute_bearing_deg(*origin, incident.fix->position));
}

}  // namespace

std::map<CameraId, PatrolOrders> make_patrol_orders(const std::vector<CameraPatrol>& patrols,
                                                    std::vector<IncidentPointer> incidents,
                                                    const PositionLookup& find_position, UtcTime now) {
  std::map<CameraId, PatrolOrders> orders;
  for (const CameraPatrol& patrol : patrols) orders[patrol.camera].plan = patrol.plan;
  std::erase_if(incidents, [&](const IncidentPointer& incident) {
    return incident->state != IncidentState::kConfirmed &&
           (incident->state != IncidentState::kUnconfirmed || now - incident->start_time > kMaxAlarmStay);
  });
  // The last one wins.
  std::ranges::sort(incidents, {}, [](const IncidentPointer& incident) {
    return std::tuple(incident->state, incident->start_time, incident->id);
  });
  for (const IncidentPointer& incident : incidents) {
    for (const CameraId camera : incident->cameras) {
      const auto entry = orders.find(camera);
      if (entry == orders.end()) continue;
      entry->second.has_incident = true;
      entry->second.incident_bearing_deg = find_bearing_deg(*incident, camera, find_position);
    }
  }
  for (auto& [camera, entry] : orders) {
    const Bytes encoded = encode_message({}, std::variant<PatrolOrders>(entry)).header;
    entry.id = XXH3_64bits_withSeed(encoded.data(), encoded.size(), camera);
  }
  return orders;
}

}  // namespace ridgeline
