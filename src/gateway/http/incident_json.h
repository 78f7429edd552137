// Incidents as the API, the GeoJSON feed and webhooks show them.
#pragma once

#include "gateway/http/directory_index.h"
#include "gateway/http/http_connection.h"
#include "incidents/incident.h"

namespace ridgeline {

// For incidents, masks, links and holds.
std::string format_record_id(std::uint64_t id);
std::optional<std::uint64_t> parse_record_id(std::string_view text);

// Falls back to its first camera's name, or to its position.
std::string get_incident_name(const DirectoryIndex& directory, const Incident& incident);
std::string_view to_string(IncidentState state);
// Whether the archive has confirmed the hold that the incident needs now, and nobody has released it.
bool is_held(const Incident& incident);

Json describe_fix(const std::optional<FirePosition>& fix);
Json describe_change(const IncidentChange& change);
// Without its changes.
Json describe_incident(const DirectoryIndex& directory, const Incident& incident);
// An RFC 7946 Feature. Its properties are flat, since many GIS programs read no others.
Json describe_feature(const DirectoryIndex& directory, const Incident& incident);

}  // namespace ridgeline
