#pragma once

#include <array>
#include <map>
#include <set>
#include <span>

#include "incidents/plume_geometry.h"

namespace ridgeline {

// By IncidentState.
inline constexpr std::array<std::string_view, 5> kIncidentStateNames{"unconfirmed", "dismissed", "confirmed",
                                                                     "contained", "closed"};

// From its start, for an incident that has been confirmed. The longest fires burn for about four months.
inline constexpr Duration kIncidentRetention = 180 * 24h;
// From the last detection, for any other.
inline constexpr Duration kAlarmRetention = 7 * 24h;

// The footage that an incident needs.
struct HoldPlan {
  // The same at every gateway, and new whenever the other fields change.
  std::uint64_t id = 0;
  std::vector<CameraId> cameras;
  UtcTime begin;
  UtcTime end;
};

// What an incident's records amount to. It depends only on their set, so all gateways agree once they have them all.
struct Incident {
  [[nodiscard]] bool was_confirmed() const { return state >= IncidentState::kConfirmed; }
  [[nodiscard]] bool is_active() const { return was_confirmed() && state != IncidentState::kClosed; }
  [[nodiscard]] bool is_open() const { return is_active() || state == IncidentState::kUnconfirmed; }
  [[nodiscard]] bool is_simulated() const { return !sightings.empty() && sightings.front().first.is_simulated; }
  [[nodiscard]] const Sighting* find_sighting(CameraId camera) const;
  // Empty unless it was confirmed and has cameras.
  [[nodiscard]] std::optional<HoldPlan> plan_hold() const;

  IncidentId id = 0;
  IncidentState state = IncidentState::kUnconfirmed;
  // Empty until a dispatcher gives one.
  std::string name;
  std::optional<FirePosition> fix;
  std::vector<CameraId> cameras;
  // Their detections start other incidents.
  std::set<CameraId> removed_cameras;
  // Oldest first. Without those of removed cameras.
  std::vector<Sighting> sightings;
  std::vector<IncidentChange> changes;
  // Counts the changes and sightings, but not a sighting's further detections.
  std::uint64_t revision = 0;
  // Of the first picture or change, of the latest revision, and of the latest change of `state`.
  UtcTime start_time = UtcTime::max();
  UtcTime revision_time = UtcTime::min();
  UtcTime state_time;
  std::vector<IncidentHold> holds;
  // By WebhookDelivery::webhook.
  std::map<std::uint64_t, std::uint64_t> delivered_revisions;
};

// Only an unconfirmed incident can be dismissed, so a confirmation wins over a concurrent dismissal.
constexpr bool is_valid_transition(IncidentState from, IncidentState to) {
  using enum IncidentState;
  if (to == kDismissed) return from == kUnconfirmed || from == kDismissed;
  return to == kConfirmed || (to > kConfirmed && from >= kConfirmed);
}

// Empty if `records` have neither a sighting nor a confirmation: those have expired, or have not arrived yet.
std::optional<Incident> build_incident(IncidentId id, std::span<const IncidentRecord* const> records);

}  // namespace ridgeline
