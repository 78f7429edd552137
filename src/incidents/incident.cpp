#include "incidents/incident.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace ridgeline {
namespace {

// An investigation needs the ignition, which precedes the first smoke.
constexpr Duration kHoldMargin = 1h;

void add_camera(Incident& incident, CameraId camera) {
  if (std::ranges::count(incident.cameras, camera) == 0) incident.cameras.push_back(camera);
}

void apply_change(Incident& incident, const IncidentChange& change) {
  if (change.state && *change.state != incident.state && is_valid_transition(incident.state, *change.state)) {
    incident.state = *change.state;
    incident.state_time = change.time;
  }
  incident.name = change.name.value_or(incident.name);
  if (change.position) incident.fix = {*change.position, change.radius_m};
  for (const CameraId camera : change.added_cameras) {
    add_camera(incident, camera);
    incident.removed_cameras.erase(camera);
  }
  for (const CameraId camera : change.removed_cameras) {
    std::erase(incident.cameras, camera);
    incident.removed_cameras.insert(camera);
  }
  incident.start_time = std::min(incident.start_time, change.time);
  incident.revision_time = std::max(incident.revision_time, change.time);
}

}  // namespace

const Sighting* Incident::find_sighting(CameraId camera) const {
  const auto sighting = std::ranges::find(sightings, camera, [](const Sighting& entry) { return entry.first.camera; });
  return sighting == sightings.end() ? nullptr : &*sighting;
}

std::optional<HoldPlan> Incident::plan_hold() const {
  if (!was_confirmed() || cameras.empty()) return std::nullopt;
  HoldPlan plan{.cameras = cameras,
                .begin = start_time - kHoldMargin,
                .end = is_active() ? start_time + kIncidentRetention : state_time + kHoldMargin};
  // The id of a released hold cannot be used again, so a return to earlier fields needs a new one.
  const auto change_count = std::ranges::count_if(changes, [](const IncidentChange& change) {
    return change.state == IncidentState::kClosed || !change.removed_cameras.empty();
  });
  const std::string text = fmt::format("{} {} {} {} {}", id, change_count, plan.begin.time_since_epoch().count(),
                                       plan.end.time_since_epoch().count(), fmt::join(cameras, ","));
  plan.id = XXH3_64bits(text.data(), text.size());
  return plan;
}

std::optional<Incident> build_incident(IncidentId id, std::span<const IncidentRecord* const> records) {
  Incident incident{.id = id};
  for (const IncidentRecord* record : records) {
    if (const auto* sighting = std::get_if<Sighting>(record)) incident.sightings.push_back(*sighting);
    if (const auto* change = std::get_if<IncidentChange>(record)) incident.changes.push_back(*change);
    if (const auto* hold = std::get_if<IncidentHold>(record)) incident.holds.push_back(*hold);
    if (const auto* delivery = std::get_if<WebhookDelivery>(record))
      incident.delivered_revisions[delivery->webhook] = delivery->revision;
  }
  std::ranges::sort(incident.sightings, {},
                    [](const Sighting& entry) { return std::pair(entry.start_time, entry.first.camera); });
  std::ranges::sort(incident.changes, {}, [](const IncidentChange& entry) { return std::pair(entry.time, entry.id); });
  incident.revision = incident.sightings.size() + incident.changes.size();

  // A dispatcher's report keeps its first camera, and so its name, when detections join it.
  if (!incident.changes.empty() && incident.changes.front().id == id) {
    for (const CameraId camera : incident.changes.front().added_cameras) add_camera(incident, camera);
  }
  for (const Sighting& sighting : incident.sightings) {
    add_camera(incident, sighting.first.camera);
    incident.start_time = std::min(incident.start_time, sighting.first.time);
    incident.revision_time = std::max(incident.revision_time, sighting.start_time);
  }
  incident.state_time = incident.start_time;
  for (const IncidentChange& change : incident.changes) apply_change(incident, change);
  if (incident.sightings.empty() && !incident.was_confirmed()) return std::nullopt;
  std::erase_if(incident.sightings,
                [&](const Sighting& sighting) { return incident.removed_cameras.contains(sighting.first.camera); });
  if (!incident.fix) incident.fix = estimate_position(incident.sightings);
  return incident;
}

}  // namespace ridgeline
