// What the replicated table holds about fires. Fields are encoded in declaration order, as wire/message_codec.h
// describes, so changing one needs a new version and a migration. A new kind of record goes last.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "core/ids.h"
#include "replication/table_record.h"
#include "sites/site.h"
#include "steering/patrol_plan.h"

namespace ridgeline {

using IncidentId = std::uint64_t;

enum class IncidentState : std::uint8_t { kUnconfirmed, kDismissed, kConfirmed, kContained, kClosed };

// Fractions of a picture's width and height, from its top left corner.
struct Box {
  double left = 0;
  double top = 0;
  double right = 0;
  double bottom = 0;
};

// The directions that a box covers.
struct Extent {
  // If not, the angles are those of a nominal pose, and give no bearing.
  bool has_pose = false;
  double bearing_deg = 0;
  double half_width_deg = 0;
  // Above the horizontal.
  double bottom_deg = 0;
  double top_deg = 0;
};

struct Detection {
  CameraId camera = 0;
  // The picture's capture time.
  UtcTime time;
  Box box;
  Extent extent;
  double score = 0;
  std::string label;
  // The account that posted it.
  std::string detector;
  bool is_simulated = false;
};

// Where the base of a box meets the terrain, with the bounds of its 95% region.
struct GroundPoint {
  GeographicPosition position;
  double radius_m = 0;
  double min_distance_m = 0;
  double max_distance_m = 0;
};

// One camera's detections of one plume. The first gives the bearing, since smoke drifts from its source.
struct Sighting {
  IncidentId incident = 0;
  Detection first;
  Detection latest;
  // When gateways received those two.
  UtcTime start_time;
  UtcTime update_time;
  // Set if the camera has a site, and `first` a pose.
  std::optional<GeographicPosition> origin;
  std::optional<GroundPoint> ground;
};

// One request of a dispatcher. Immutable, so concurrent ones never replace each other.
struct IncidentChange {
  IncidentId incident = 0;
  std::uint64_t id = 0;
  UtcTime time;
  std::string user;
  std::optional<IncidentState> state;
  std::optional<std::string> name;
  std::optional<GeographicPosition> position;
  std::optional<double> radius_m;
  std::vector<CameraId> added_cameras;
  std::vector<CameraId> removed_cameras;
  std::optional<std::string> note;
};

// A hold that a gateway has made for an incident at `revision`.
struct IncidentHold {
  IncidentId incident = 0;
  std::uint64_t id = 0;
  std::uint64_t revision = 0;
  bool is_released = false;
};

// The latest revision of an incident that a webhook has accepted.
struct WebhookDelivery {
  IncidentId incident = 0;
  // A hash of its URL.
  std::uint64_t webhook = 0;
  std::uint64_t revision = 0;
};

// Suppresses the detections that lie within `extent`.
struct Mask {
  [[nodiscard]] bool is_valid(UtcTime now) const { return !is_removed && now < end_time; }

  std::uint64_t id = 0;
  CameraId camera = 0;
  Extent extent;
  std::string reason;
  std::string user;
  UtcTime creation_time;
  UtcTime end_time;
  bool is_removed = false;
};

// Opens one incident or one camera without a login.
struct ShareLink {
  [[nodiscard]] bool is_valid(UtcTime now) const { return !is_revoked && now < end_time; }

  std::uint64_t id = 0;
  std::optional<IncidentId> incident;
  std::optional<CameraId> camera;
  std::string name;
  bool shows_notes = false;
  std::string user;
  UtcTime creation_time;
  UtcTime end_time;
  bool is_revoked = false;
};

struct DetectorReport {
  [[nodiscard]] bool is_up(UtcTime now) const { return now < time + timeout; }

  std::string name;
  UtcTime time;
  // The detector counts as stopped this long after `time`.
  Duration timeout{};
  // In its last pass over the cameras.
  std::uint32_t analyzed_count = 0;
  std::uint32_t failed_count = 0;
  bool is_removed = false;
};

struct CameraPatrol {
  CameraId camera = 0;
  // When an operator set it.
  UtcTime time;
  PatrolPlan plan;
};

using IncidentRecord = std::variant<Sighting, IncidentChange, IncidentHold, WebhookDelivery, Mask, ShareLink,
                                    DetectorReport, CameraPatrol>;

// The keys of an incident's records all start with this.
std::string make_incident_prefix(IncidentId incident);
std::string make_record_key(const IncidentRecord& record);
// Its version orders it after the earlier states of the same key.
TableRecord encode_incident_record(const IncidentRecord& record, UtcTime expiry);
// Empty if `record` is of another kind or version.
std::optional<IncidentRecord> parse_incident_record(const TableRecord& record);

}  // namespace ridgeline
