#include <fmt/format.h>

#include "gateway/http/archive_call.h"
#include "gateway/http/archive_reader.h"
#include "gateway/http/credentials.h"
#include "gateway/http/handlers.h"
#include "gateway/http/incident_job.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNameLength = 200;
constexpr std::size_t kMaxRequestIdBytes = 64;

using HoldAction = std::function<void(ArchiveClient&, MonotonicTime, ArchiveClient::HoldCallback)>;

Json describe_hold(const Hold& hold) {
  return {{"id", fmt::format("{:016x}", hold.id)},
          {"name", hold.name},
          {"cameras", hold.cameras},
          {"begin", format_utc(hold.start_utc)},
          {"end", format_utc(hold.end_utc)},
          {"created_by", hold.created_by},
          {"created", format_utc(hold.created_utc)}};
}

// The same at every gateway. It covers the hold's fields, so that no request can choose another hold's id.
std::uint64_t derive_hold_id(Hold hold, const std::string& request_id) {
  hold.created_utc = {};
  const std::string hash = hash_api_token(format_json(Json::array({request_id, describe_hold(hold)})));
  return std::stoull(hash.substr(0, 16), nullptr, 16);
}

HttpError make_unknown_hold_error() {
  return {http::status::not_found, "unknown_hold", "there is no hold with this id"};
}

// Returns the one hold of a successful `result`.
const Hold& check_change(const HoldResult& result) {
  if (result.status == HoldStatus::kNotFound) throw make_unknown_hold_error();
  if (result.status == HoldStatus::kTooMany) {
    throw HttpError(http::status::conflict, "conflict", fmt::format("the limit is {} holds", kMaxHoldCount));
  }
  if (result.status == HoldStatus::kUnavailable) {
    throw ArchiveUnavailableError("too few archive nodes confirmed the change, which may still take effect");
  }
  return result.holds.front();
}

// `subject` is what the audit log gets if the archive does not confirm the change.
Task<> change_hold(Exchange& exchange, std::string_view audit_action, Json subject, HoldAction action) {
  const HoldResult result = co_await call_archive<HoldResult>(exchange.server, std::move(action));
  if (result.status == HoldStatus::kUnavailable) {
    audit_request(exchange, audit_action, {{"hold", subject}, {"unconfirmed", true}});
  }
  // The header is part of the released API: kNotFound always has a quorum.
  if (result.status == HoldStatus::kNotFound) exchange.connection.set_header("Ridgeline-Confirmed", "true");
  const Json body = describe_hold(check_change(result));
  audit_request(exchange, audit_action, {{"hold", body}});
  if (audit_action == "release_hold") record_hold_release(exchange.server, result.holds.front());
  co_await exchange.connection.send_json(body);
}

}  // namespace

Task<> handle_list_holds(Exchange& exchange) {
  const HoldAction list_holds = std::mem_fn(&ArchiveClient::list_holds);
  const HoldResult result = co_await call_archive<HoldResult>(exchange.server, list_holds);
  if (result.status != HoldStatus::kOk)
    throw ArchiveUnavailableError("too few archive nodes answered to list every hold");
  Json body{{"holds", Json::array()}};
  for (const Hold& hold : result.holds) body["holds"].push_back(describe_hold(hold));
  co_await exchange.connection.send_json(body);
}

Task<> handle_add_hold(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  const FootageSpan range = get_range_fields(body);
  Hold hold{.name = get_string_field(body, "name", kMaxNameLength),
            .created_by = exchange.principal->name,
            .created_utc = exchange.server.get_utc(),
            .cameras = get_cameras_field(body),
            .start_utc = range.begin,
            .end_utc = range.end};
  if (const std::optional<std::string> error = find_hold_error(hold)) throw make_bad_request(*error);
  if (body.contains("request_id"))
    hold.id = derive_hold_id(hold, get_string_field(body, "request_id", kMaxRequestIdBytes));
  // A mistyped id would leave the intended footage unprotected.
  for (const CameraId camera : hold.cameras) co_await check_camera(exchange, camera);
  const HoldAction add_hold = [hold](ArchiveClient& archive, MonotonicTime now, ArchiveClient::HoldCallback callback) {
    archive.add_hold(now, hold, std::move(callback));
  };
  const Json subject = describe_hold(hold);
  co_await change_hold(exchange, "add_hold", subject, add_hold);
}

Task<> handle_release_hold(Exchange& exchange) {
  const std::string& text = get_path_id(exchange);
  const std::optional<std::uint64_t> id = parse_record_id(text);
  if (!id) throw make_unknown_hold_error();
  return change_hold(exchange, "release_hold", {{"id", text}},
                     [id = *id](ArchiveClient& archive, MonotonicTime now, ArchiveClient::HoldCallback callback) {
                       archive.release_hold(now, id, std::move(callback));
                     });
}

}  // namespace ridgeline
