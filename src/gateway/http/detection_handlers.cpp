#include <fmt/format.h>

#include "gateway/http/camera_pose.h"
#include "gateway/http/incident_handlers.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"
#include "incidents/detection_grouping.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxLabelLength = 64;
constexpr Duration kMaxDetectionAge = 24h;
constexpr Duration kMaxDetectionLead = 1min;
constexpr double kDefaultAspectRatio = 16.0 / 9;
// Toward the nadir, a small error in the box or the tilt is a large one in the bearing.
constexpr double kMaxBearingTiltDeg = 30;
constexpr std::size_t kMaxDetectorCount = 100;
constexpr double kMaxCameraCount = 1e6;

Box parse_box(const Json& body) {
  const Json fields = body.value("box", Json());
  if (!fields.is_object()) throw make_bad_request("box must be an object with left, top, right and bottom");
  const Box box{get_number_field(fields, "left", 0, 1), get_number_field(fields, "top", 0, 1),
                get_number_field(fields, "right", 0, 1), get_number_field(fields, "bottom", 0, 1)};
  if (box.right <= box.left || box.bottom <= box.top)
    throw make_bad_request("box must have left < right and top < bottom");
  return box;
}

Task<Detection> parse_detection(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  check_fields(body, {"camera", "time", "box", "score", "label", "pose", "aspect_ratio", "simulated"});
  Detection detection{.camera = get_camera_field(body),
                      .time = get_utc_field(body, "time"),
                      .box = parse_box(body),
                      .score = get_number_field(body, "score", 0, 1),
                      .label = body.contains("label") ? get_string_field(body, "label", kMaxLabelLength) : "smoke",
                      .detector = exchange.principal.value().name,
                      .is_simulated = get_boolean_field(body, "simulated")};
  const double aspect_ratio = find_number_field(body, "aspect_ratio", 0.1, 20).value_or(kDefaultAspectRatio);
  const UtcTime now = exchange.server.get_utc();
  if (detection.time < now - kMaxDetectionAge || detection.time > now + kMaxDetectionLead) {
    throw make_bad_request(fmt::format("time must be the picture's capture time, within {} h before {}",
                                       kMaxDetectionAge / 1h, format_utc(now)));
  }
  co_await check_camera(exchange, detection.camera);
  std::optional<Pose> pose = parse_pose(body.value("pose", Json()));
  if (!body.contains("pose")) pose = co_await find_fixed_pose(exchange, detection.time);
  if (pose && (pose->is_moving || std::abs(pose->tilt_deg) > kMaxBearingTiltDeg)) pose.reset();
  detection.extent = compute_extent(detection.box, pose, aspect_ratio);
  co_return detection;
}

Task<DetectionResult> add_new_plume(Exchange& exchange, Detection detection) {
  ServerState& server = exchange.server;
  std::optional<GeographicPosition> origin;
  std::optional<GroundPoint> ground;
  const auto site = exchange.directory->get_sites().find({Role::kCamera, detection.camera});
  if (site != exchange.directory->get_sites().end() && detection.extent.has_pose) {
    origin = {site->second.latitude_deg, site->second.longitude_deg};
    ground = co_await locate_extent(server, site->second, detection.extent);
  }
  co_return server.table.use_index(
      [&](IncidentIndex& index) { return add_sighting(index, detection, origin, ground, server.get_utc()); });
}

[[noreturn]] void refuse_detection(Exchange& exchange, const std::string& limit) {
  ++exchange.server.counters.refused_detection_count;
  exchange.connection.set_header("Retry-After", "1");
  throw HttpError(http::status::too_many_requests, "too_many_detections", "the limit is " + limit);
}

std::string get_detector_name(const Exchange& exchange) {
  const std::string& name = get_path_id(exchange);
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '.' || byte == '_' || byte == '-';
  };
  if (name.empty() || name.size() > kMaxLabelLength || !std::ranges::all_of(name, is_allowed)) {
    throw make_bad_request(fmt::format(
        "a detector's name has 1 to {} ASCII letters, digits, dots, hyphens or underscores", kMaxLabelLength));
  }
  return name;
}

Json describe_detector(UtcTime now, const DetectorReport& report) {
  return {{"name", report.name},
          {"up", report.is_up(now)},
          {"reported", format_utc(report.time)},
          {"analyzed_count", report.analyzed_count},
          {"failed_count", report.failed_count}};
}

// Its time orders it after the stored one, even if the clock has stepped back.
TableRecord put_report(IncidentIndex& index, DetectorReport report) {
  if (const std::optional<DetectorReport> stored = index.find_record(report)) {
    report.time = std::max(report.time, stored->time + 1us);
  } else if (index.list_records<DetectorReport>().size() >= kMaxDetectorCount) {
    throw HttpError(http::status::conflict, "conflict", fmt::format("the limit is {} detectors", kMaxDetectorCount));
  }
  return index.put_record(report, report.time + kIncidentRetention);
}

}  // namespace

Task<> handle_add_detection(Exchange& exchange) {
  using enum DetectionOutcome;
  ServerState& server = exchange.server;
  if (!server.detection_limiter.admit_request(server.get_now(), exchange.principal.value().name))
    refuse_detection(exchange, fmt::format("{} detections a second from one account", DetectionLimiter::kMaxCount));
  const Detection detection = co_await parse_detection(exchange);
  co_await server.wait_for_table();
  std::optional<DetectionResult> match =
      server.table.use_index([&](IncidentIndex& index) { return match_detection(index, detection, server.get_utc()); });
  if (!match) match = co_await add_new_plume(exchange, detection);
  const DetectionResult result = *std::move(match);
  if (result.outcome == kCameraLimit)
    refuse_detection(exchange, fmt::format("{} unconfirmed incidents of one camera", kMaxAlarmsPerCamera));
  if (result.outcome == kTotalLimit)
    refuse_detection(exchange, fmt::format("{} unconfirmed incidents", kMaxAlarmCount));
  ++server.counters.detection_count;

  constexpr std::array kOutcomeNames{"created", "grouped", "dismissed", "masked"};
  const Json body{
      {"outcome", kOutcomeNames.at(static_cast<std::size_t>(result.outcome))},
      {"incident", convert_optional(result.incident, format_record_id)},
      {"bearing_deg", detection.extent.has_pose ? Json(round_to(detection.extent.bearing_deg, 100)) : Json()}};
  if (result.record && result.is_new_sighting) {
    audit_request(exchange, "detect",
                  {{"camera", detection.camera},
                   {"incident", body["incident"]},
                   {"label", detection.label},
                   {"score", detection.score}});
    co_await confirm_table_record(server, *result.record);
  } else if (result.record) {
    server.table.put_records({*result.record});
  }
  co_await exchange.connection.send_json(body);
}

Task<> handle_list_detectors(Exchange& exchange) {
  co_await exchange.server.wait_for_table();
  std::vector<DetectorReport> reports =
      exchange.server.table.use_index(std::mem_fn(&IncidentIndex::list_records<DetectorReport>));
  std::erase_if(reports, std::mem_fn(&DetectorReport::is_removed));
  const Json body{{"detectors", convert_range(reports, std::bind_front(describe_detector, exchange.server.get_utc()))}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_report_detector(Exchange& exchange) {
  ServerState& server = exchange.server;
  if (!server.detection_limiter.admit_request(server.get_now(), "reports of " + exchange.principal.value().name))
    refuse_detection(exchange, fmt::format("{} reports a second from one account", DetectionLimiter::kMaxCount));
  const Json body = parse_json_body(exchange.connection.get_request());
  check_fields(body, {"timeout_s", "analyzed_count", "failed_count"});
  const DetectorReport report{
      get_detector_name(exchange), server.get_utc(),
      std::chrono::round<Duration>(get_number_field(body, "timeout_s", 1, 24h / 1s) * 1s),
      static_cast<std::uint32_t>(find_number_field(body, "analyzed_count", 0, kMaxCameraCount).value_or(0)),
      static_cast<std::uint32_t>(find_number_field(body, "failed_count", 0, kMaxCameraCount).value_or(0))};
  server.table.put_records({server.table.use_index([&](IncidentIndex& index) { return put_report(index, report); })});
  const Json reply = describe_detector(report.time, report);
  co_await exchange.connection.send_json(reply);
}

Task<> handle_remove_detector(Exchange& exchange) {
  ServerState& server = exchange.server;
  const DetectorReport removal{.name = get_detector_name(exchange), .time = server.get_utc(), .is_removed = true};
  co_await server.wait_for_table();
  const TableRecord record = server.table.use_index([&](IncidentIndex& index) {
    if (!index.find_record(removal)) throw HttpError(http::status::not_found, "not_found", "there is no such detector");
    return put_report(index, removal);
  });
  audit_request(exchange, "remove_detector", {{"detector", removal.name}});
  co_await confirm_table_record(server, record);
  const Json body = Json::object();
  co_await exchange.connection.send_json(body);
}

}  // namespace ridgeline
