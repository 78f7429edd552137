#include "gateway/http/incident_json.h"

#include <fmt/format.h>

#include <charconv>

#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

// By PositionSource.
constexpr std::array<std::string_view, 3> kSourceNames{"terrain", "bearings", "dispatcher"};

Json describe_detection(const Detection& detection) {
  const auto& [left, top, right, bottom] = detection.box;
  return {{"time", format_utc(detection.time)},
          {"box", {{"left", left}, {"top", top}, {"right", right}, {"bottom", bottom}}},
          {"score", detection.score},
          {"label", detection.label},
          {"detector", detection.detector}};
}

Json describe_sighting(const Sighting& sighting) {
  const Extent& extent = sighting.first.extent;
  return {{"camera", sighting.first.camera},
          {"bearing_deg", extent.has_pose ? Json(round_to(extent.bearing_deg, 100)) : Json()},
          {"bearing_sigma_deg", extent.has_pose ? Json(round_to(compute_bearing_sigma_deg(extent), 100)) : Json()},
          {"first", describe_detection(sighting.first)},
          {"latest", describe_detection(sighting.latest)}};
}

// Null if no change has one.
Json find_latest_note(const Incident& incident) {
  const auto has_note = [](const IncidentChange& change) { return change.note.has_value(); };
  const auto change = std::find_if(incident.changes.rbegin(), incident.changes.rend(), has_note);
  return change == incident.changes.rend() ? Json() : convert_optional(change->note);
}

// Who gave the incident its state. Null for an unconfirmed one.
Json find_state_user(const Incident& incident) {
  const auto change = std::ranges::find_if(incident.changes, [&](const IncidentChange& entry) {
    return entry.state == incident.state && entry.time == incident.state_time;
  });
  return change == incident.changes.end() ? Json() : Json(change->user);
}

Json describe_summary(const DirectoryIndex& directory, const Incident& incident) {
  return {{"id", format_record_id(incident.id)},        {"name", get_incident_name(directory, incident)},
          {"state", to_string(incident.state)},         {"state_by", find_state_user(incident)},
          {"simulated", incident.is_simulated()},       {"revision", incident.revision},
          {"started", format_utc(incident.start_time)}, {"updated", format_utc(incident.revision_time)},
          {"latest_note", find_latest_note(incident)}};
}

}  // namespace

std::string format_record_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::optional<std::uint64_t> parse_record_id(std::string_view text) {
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id, 16);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(id) : std::nullopt;
}

std::string get_incident_name(const DirectoryIndex& directory, const Incident& incident) {
  if (!incident.name.empty()) return incident.name;
  if (!incident.cameras.empty()) return "Smoke seen from " + directory.get_camera_name(incident.cameras.front());
  if (!incident.fix) return "Smoke";
  return fmt::format("Fire at {:.3f}, {:.3f}", incident.fix->position.latitude, incident.fix->position.longitude);
}

std::string_view to_string(IncidentState state) { return kIncidentStateNames.at(static_cast<std::size_t>(state)); }

bool is_held(const Incident& incident) {
  const std::optional<HoldPlan> plan = incident.plan_hold();
  return plan && std::ranges::any_of(incident.holds, [&](const IncidentHold& hold) {
           return hold.id == plan->id && !hold.is_released;
         });
}

Json describe_fix(const std::optional<FirePosition>& fix) {
  if (!fix) return nullptr;
  return {{"latitude_deg", round_to(fix->position.latitude, 1e6)},
          {"longitude_deg", round_to(fix->position.longitude, 1e6)},
          {"radius_m", convert_optional(fix->radius_m, [](double radius_m) { return std::lround(radius_m); })},
          {"source", kSourceNames.at(static_cast<std::size_t>(fix->source))}};
}

Json describe_change(const IncidentChange& change) {
  return {{"time", format_utc(change.time)},
          {"user", change.user},
          {"state", convert_optional(change.state, [](IncidentState state) { return to_string(state); })},
          {"name", convert_optional(change.name)},
          {"position", change.position ? describe_fix(FirePosition{*change.position, change.radius_m}) : Json()},
          {"add_cameras", change.added_cameras},
          {"remove_cameras", change.removed_cameras},
          {"note", convert_optional(change.note)}};
}

Json describe_incident(const DirectoryIndex& directory, const Incident& incident) {
  Json result = describe_summary(directory, incident);
  result["position"] = describe_fix(incident.fix);
  result["cameras"] = incident.cameras;
  result["held"] = is_held(incident);
  result["sightings"] = convert_range(incident.sightings, describe_sighting);
  return result;
}

Json describe_feature(const DirectoryIndex& directory, const Incident& incident) {
  Json properties = describe_summary(directory, incident);
  const Json fix = describe_fix(incident.fix);
  properties["radius_m"] = incident.fix ? fix["radius_m"] : Json();
  properties["position_source"] = incident.fix ? fix["source"] : Json();
  std::vector<std::string> names;
  names.reserve(incident.cameras.size());
  for (const CameraId camera : incident.cameras) names.push_back(directory.get_camera_name(camera));
  properties["cameras"] = fmt::format("{}", fmt::join(names, ", "));
  const std::vector<std::string>& origins = directory.get_gateway_origins();
  properties["url"] =
      origins.empty() ? Json() : Json(origins.front() + "/#/incidents/" + format_record_id(incident.id));
  const Json geometry =
      incident.fix ? Json{{"type", "Point"}, {"coordinates", {fix["longitude_deg"], fix["latitude_deg"]}}} : Json();
  return {
      {"type", "Feature"}, {"id", format_record_id(incident.id)}, {"geometry", geometry}, {"properties", properties}};
}

}  // namespace ridgeline
