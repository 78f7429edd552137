#include <fmt/format.h>

#include "gateway/http/camera_pose.h"
#include "gateway/http/incident_handlers.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxReasonLength = 200;
constexpr double kDefaultDurationHours = 30 * 24;
constexpr double kMaxDurationHours = 366 * 24;
constexpr std::size_t kMaxMasksPerCamera = 100;

Json describe_mask(const Mask& mask) {
  const Extent& extent = mask.extent;
  return {{"id", format_record_id(mask.id)},
          {"camera", mask.camera},
          {"bearing_deg", extent.has_pose ? Json(round_to(extent.bearing_deg, 100)) : Json()},
          {"width_deg", round_to(2 * extent.half_width_deg, 100)},
          {"reason", mask.reason},
          {"created_by", mask.user},
          {"created", format_utc(mask.creation_time)},
          {"end", format_utc(mask.end_time)}};
}

// Puts `mask`, unless an earlier request has stored it in that or a later state.
Task<> save_mask(Exchange& exchange, std::string_view action, Mask mask) {
  const TableRecord record = exchange.server.table.use_index([&](IncidentIndex& index) {
    const std::optional<Mask> stored = index.find_record(mask);
    if (stored && !mask.is_removed) mask = *stored;
    if (!stored && std::cmp_greater_equal(std::ranges::count(index.list_masks(mask.camera), false, &Mask::is_removed),
                                          kMaxMasksPerCamera))
      throw HttpError(http::status::conflict, "conflict",
                      fmt::format("the limit is {} masks of one camera", kMaxMasksPerCamera));
    return index.put_record(mask, mask.end_time);
  });
  const Json body = describe_mask(mask);
  audit_request(exchange, action, {{"mask", body}});
  co_await confirm_table_record(exchange.server, record);
  co_await exchange.connection.send_json(body);
}

}  // namespace

Task<> handle_list_masks(Exchange& exchange) { return send_valid_records<Mask>(exchange, "masks", describe_mask); }

Task<> handle_add_mask(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  check_fields(body, {"request_id", "incident", "camera", "reason", "duration_h"});
  Mask mask{.id = make_record_id(exchange, body),
            .camera = get_camera_field(body),
            .reason = get_string_field(body, "reason", kMaxReasonLength),
            .user = exchange.principal.value().name,
            .creation_time = exchange.server.get_utc(),
            .end_time = get_end_time(exchange, body, kDefaultDurationHours, kMaxDurationHours)};
  const IncidentPointer incident =
      co_await read_incident(exchange.server, get_string_field(body, "incident", kMaxReasonLength));
  const Sighting* sighting = incident->find_sighting(mask.camera);
  if (sighting == nullptr)
    throw make_bad_request(fmt::format("the incident has no detection of camera {}", mask.camera));
  mask.extent = add_mask_margin(sighting->latest.extent);
  exchange.camera = mask.camera;
  // Such a mask would hide the same part of the picture wherever the camera looks.
  const bool is_steerable = co_await is_camera_steerable(exchange);
  if (is_steerable && !mask.extent.has_pose)
    throw HttpError(http::status::conflict, "conflict", "the camera is steerable, and this detection has no pose");
  co_await save_mask(exchange, "add_mask", mask);
}

Task<> handle_remove_mask(Exchange& exchange) {
  co_await exchange.server.wait_for_table();
  const Mask prototype{.id = parse_record_id(get_path_id(exchange)).value_or(0)};
  std::optional<Mask> mask =
      exchange.server.table.use_index([&](IncidentIndex& index) { return index.find_record(prototype); });
  if (!mask) throw HttpError(http::status::not_found, "not_found", "there is no mask with this id");
  mask->is_removed = true;
  co_await save_mask(exchange, "remove_mask", *mask);
}

}  // namespace ridgeline
