#include "gateway/http/incident_handlers.h"

#include <fmt/format.h>

#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"
#include "incidents/detection_grouping.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNameLength = 200;
constexpr std::size_t kMaxNoteLength = 2000;
constexpr std::size_t kMaxChangeCount = 2000;
// Alarms do not count, so that a faulty detector cannot block a dispatcher's report.
constexpr std::ptrdiff_t kMaxActiveIncidentCount = 2000;
constexpr double kMaxRadiusM = 100'000;
// Of the dismissed and closed incidents in the default list, which a console must load before its first alarm.
constexpr Duration kRecentDuration = 24h;
constexpr std::ptrdiff_t kMaxEndedCount = 100;
constexpr int kPictureWidth = 1280;
constexpr Duration kMaxPictureAge = 30s;

HttpError make_conflict(const std::string& message) { return {http::status::conflict, "conflict", message}; }

IncidentState parse_state(const Json& body) {
  const auto* const name = std::ranges::find(kIncidentStateNames, get_string_field(body, "state", kMaxNameLength));
  if (name == kIncidentStateNames.end() || name == kIncidentStateNames.begin())
    throw make_bad_request("state must be confirmed, dismissed, contained or closed");
  return static_cast<IncidentState>(name - kIncidentStateNames.begin());
}

Task<IncidentChange> parse_change(Exchange& exchange, const Json& body, const char* cameras_field) {
  IncidentChange change{.id = make_record_id(exchange, body), .user = exchange.principal.value().name};
  if (body.contains("state")) change.state = parse_state(body);
  if (body.contains("name")) change.name = get_string_field(body, "name", kMaxNameLength);
  if (body.contains("note")) change.note = get_string_field(body, "note", kMaxNoteLength);
  if (body.contains("position")) {
    const Json& position = body["position"];
    change.position = {get_number_field(position, "latitude_deg", -90, 90),
                       get_number_field(position, "longitude_deg", -180, 180)};
    change.radius_m = find_number_field(position, "radius_m", 0, kMaxRadiusM);
  }
  if (body.contains(cameras_field)) change.added_cameras = get_cameras_field(body, cameras_field);
  if (body.contains("remove_cameras")) change.removed_cameras = get_cameras_field(body, "remove_cameras");
  if (std::max(change.added_cameras.size(), change.removed_cameras.size()) > kMaxIncidentCameraCount)
    throw make_bad_request(fmt::format("an incident has at most {} cameras", kMaxIncidentCameraCount));
  for (const CameraId camera : change.added_cameras) co_await check_camera(exchange, camera);
  co_return change;
}

void check_change(const Incident& incident, const IncidentChange& change, std::optional<double> expected_revision) {
  if (change.state && !is_valid_transition(incident.state, *change.state)) {
    throw make_conflict(
        fmt::format("the incident is {}, so it cannot be {}", to_string(incident.state), to_string(*change.state)));
  }
  if (expected_revision && std::cmp_not_equal(std::llround(*expected_revision), incident.revision))
    throw make_conflict(fmt::format("the incident has changed since revision {}", *expected_revision));
  if (incident.changes.size() >= kMaxChangeCount &&
      (incident.state == IncidentState::kClosed || change.state != IncidentState::kClosed))
    throw make_conflict(fmt::format("the limit is {} changes of one incident", kMaxChangeCount));
  std::set<CameraId> cameras(incident.cameras.begin(), incident.cameras.end());
  cameras.insert(change.added_cameras.begin(), change.added_cameras.end());
  for (const CameraId camera : change.removed_cameras) cameras.erase(camera);
  if (!change.added_cameras.empty() && cameras.size() > kMaxIncidentCameraCount)
    throw make_conflict(fmt::format("an incident has at most {} cameras", kMaxIncidentCameraCount));
}

TableRecord put_change(IncidentIndex& index, IncidentChange change, UtcTime now,
                       std::optional<double> expected_revision) {
  if (const TableRecordPointer repeated = index.find_stored_record(change)) return *repeated;
  const IncidentPointer incident = index.find_incident(change.incident);
  if (incident) {
    check_change(*incident, change, expected_revision);
  } else if (std::ranges::count_if(index.list_recent_incidents(UtcTime::max()), &Incident::is_active) >=
             kMaxActiveIncidentCount) {
    throw make_conflict(fmt::format("the limit is {} confirmed and contained incidents", kMaxActiveIncidentCount));
  }
  // The change follows all that its dispatcher could see, even if the clock has stepped back.
  change.time = incident ? std::max(now, incident->revision_time + 1us) : now;
  const bool is_confirmed = change.state >= IncidentState::kConfirmed || (incident && incident->was_confirmed());
  // A dismissal must outlast the sightings, or their alarm would sound again.
  return index.put_record(change, is_confirmed ? (incident ? incident->start_time : now) + kIncidentRetention
                                               : change.time + kAlarmRetention + 24h);
}

Task<> send_incident(Exchange& exchange, std::string id_text) {
  const IncidentPointer incident = co_await read_incident(exchange.server, std::move(id_text));
  Json body = describe_incident(*exchange.directory, *incident);
  body["changes"] = convert_range(incident->changes, describe_change);
  co_await exchange.connection.send_json(body);
}

Task<> save_change(Exchange& exchange, std::string_view action, IncidentChange change,
                   std::optional<double> expected_revision) {
  ServerState& server = exchange.server;
  const TableRecord record = server.table.use_index(
      [&](IncidentIndex& index) { return put_change(index, change, server.get_utc(), expected_revision); });
  Json details = describe_change(change);
  for (const char* field : {"time", "user"}) details.erase(field);
  audit_request(exchange, action, {{"incident", format_record_id(change.incident)}, {"change", details}});
  co_await confirm_table_record(server, record);
  co_await send_incident(exchange, format_record_id(change.incident));
}

void remove_old_incidents(std::vector<IncidentPointer>& incidents, UtcTime now) {
  std::erase_if(incidents, [&](const IncidentPointer& incident) {
    return !incident->is_open() && incident->revision_time < now - kRecentDuration;
  });
  const auto ended = std::ranges::partition(incidents, &Incident::is_open);
  std::ranges::sort(ended, std::greater{}, &Incident::revision_time);
  incidents.erase(ended.begin() + std::min(std::ssize(ended), kMaxEndedCount), ended.end());
}

// A cursor is valid for one run of one gateway. Any other gives 0.
std::uint64_t parse_cursor(const Exchange& exchange) {
  const std::string cursor = exchange.connection.get_request().find_parameter("cursor").value_or("0-0");
  const std::size_t separator = cursor.find('-');
  const std::optional<std::uint64_t> run_id = parse_record_id(cursor.substr(0, separator));
  const std::optional<std::uint64_t> sequence = parse_record_id(cursor.substr(separator + 1));
  if (!run_id || !sequence) throw make_bad_request("cursor must be that of an earlier response");
  return *run_id == exchange.server.run_id ? *sequence : 0;
}

}  // namespace

Task<> handle_list_incidents(Exchange& exchange) {
  ServerState& server = exchange.server;
  const std::uint64_t sequence = parse_cursor(exchange);
  const bool includes_all = get_boolean_parameter(exchange.connection.get_request(), "all");
  co_await server.wait_for_table();
  const auto format_body = [&server, directory = exchange.directory, sequence, includes_all] {
    IncidentIndex::Changes changes =
        server.table.use_index([&](IncidentIndex& index) { return index.list_changes(sequence); });
    const UtcTime now = server.get_utc();
    if (changes.is_complete && !includes_all) remove_old_incidents(changes.incidents, now);
    std::ranges::sort(changes.incidents, std::greater{}, &Incident::start_time);
    const auto describe = [&](const IncidentPointer& incident) { return describe_incident(*directory, *incident); };
    return format_json({{"time", format_utc(now)},
                        {"cursor", fmt::format("{:x}-{:x}", server.run_id, changes.sequence)},
                        {"complete", changes.is_complete},
                        {"incidents", convert_range(changes.incidents, describe)}});
  };
  // Every console polls for changes, which are small, and must not wait behind the long lists.
  std::string body;
  if (sequence == 0) {
    body = co_await call_on(server.workers.choose_executor(), format_body);
  } else {
    body = format_body();
  }
  co_await exchange.connection.send_response(http::status::ok, kJsonType, body);
}

Task<> handle_incident_feed(Exchange& exchange) {
  const bool includes_unconfirmed = get_boolean_parameter(exchange.connection.get_request(), "unconfirmed");
  co_await exchange.server.wait_for_table();
  const auto format_body = [&table = exchange.server.table, directory = exchange.directory, includes_unconfirmed] {
    Json features = Json::array();
    for (const IncidentPointer& incident :
         table.use_index([](IncidentIndex& index) { return index.list_recent_incidents(UtcTime::max()); })) {
      if (incident->is_active() || includes_unconfirmed) features.push_back(describe_feature(*directory, *incident));
    }
    return format_json({{"type", "FeatureCollection"}, {"features", std::move(features)}});
  };
  const std::string body = co_await call_on(exchange.server.workers.choose_executor(), format_body);
  co_await exchange.connection.send_response(http::status::ok, "application/geo+json", body);
}

Task<> handle_add_incident(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  check_fields(body, {"request_id", "name", "position", "cameras", "note"});
  IncidentChange change = co_await parse_change(exchange, body, "cameras");
  if (!change.position && change.added_cameras.empty())
    throw make_bad_request("an incident needs a position or cameras");
  change.incident = change.id;
  change.state = IncidentState::kConfirmed;
  co_await save_change(exchange, "add_incident", change, std::nullopt);
}

Task<> handle_get_incident(Exchange& exchange) { return send_incident(exchange, get_path_id(exchange)); }

Task<> handle_change_incident(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  check_fields(body, {"request_id", "revision", "state", "name", "position", "add_cameras", "remove_cameras", "note"});
  IncidentChange change = co_await parse_change(exchange, body, "add_cameras");
  if (!change.state && !change.name && !change.position && !change.note && change.added_cameras.empty() &&
      change.removed_cameras.empty()) {
    throw make_bad_request("a change needs state, name, position, add_cameras, remove_cameras or note");
  }
  const IncidentPointer incident = co_await read_incident(exchange.server, get_path_id(exchange));
  change.incident = incident->id;
  co_await save_change(exchange, "change_incident", change, find_number_field(body, "revision", 0, 1e9));
}

Task<> handle_incident_picture(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  const IncidentPointer incident = co_await read_incident(exchange.server, get_path_id(exchange));
  PictureQuery query{
      .camera = choose_camera(request, incident->cameras), .max_age = kMaxPictureAge, .max_width = kPictureWidth};
  if (request.find_parameter("at")) query.time = get_utc_parameter(request, "at");
  audit_repeated_request(exchange, "view_incident",
                         {{"incident", format_record_id(incident->id)}, {"camera", query.camera}});
  co_await send_cached_picture(exchange, query, "no-store");
}

}  // namespace ridgeline
