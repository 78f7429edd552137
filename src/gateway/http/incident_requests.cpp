#include "gateway/http/camera_pose.h"
#include "gateway/http/credentials.h"
#include "gateway/http/incident_handlers.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"

namespace ridgeline {
namespace {

constexpr Duration kSaveTimeout = 10s;
constexpr Duration kSavePollInterval = 500ms;
constexpr std::size_t kMaxRequestIdLength = 64;
constexpr double kMinDurationHours = 0.001;

}  // namespace

Task<> confirm_table_record(ServerState& server, TableRecord record) {
  Mailbox<bool> confirmations(co_await asio::this_coro::executor);
  server.table.save_records({std::move(record)}, [sender = confirmations.get_sender()] { sender.push(true); });
  const MonotonicTime deadline = server.get_now() + kSaveTimeout;
  do {
    const std::optional<bool> confirmation = co_await confirmations.pop(kSavePollInterval);
    if (confirmation) co_return;
  } while (server.get_now() < deadline && !server.table.is_disconnected());
  throw HttpError(http::status::service_unavailable, "unavailable",
                  "the change has taken effect at this gateway, but fewer than two nodes have saved it so far");
}

Task<IncidentPointer> read_incident(ServerState& server, std::string id_text) {
  co_await server.wait_for_table();
  const std::optional<IncidentId> id = parse_record_id(id_text);
  const IncidentPointer incident =
      server.table.use_index([&](IncidentIndex& index) { return id ? index.find_incident(*id) : nullptr; });
  if (incident) co_return incident;
  throw HttpError(http::status::not_found, "unknown_incident", "there is no incident with this id");
}

std::uint64_t make_record_id(const Exchange& exchange, const Json& body) {
  std::string text = generate_api_token();
  if (body.contains("request_id")) {
    get_string_field(body, "request_id", kMaxRequestIdLength);
    // It covers the whole request, so that none can choose the id of another's record.
    text = hash_api_token(
        format_json({exchange.principal.value().name, exchange.connection.get_request().path_segments, body}));
  }
  return parse_record_id(text.substr(0, 16)).value();
}

UtcTime get_end_time(const Exchange& exchange, const Json& body, double default_duration_h, double max_duration_h) {
  const double duration_h =
      find_number_field(body, "duration_h", kMinDurationHours, max_duration_h).value_or(default_duration_h);
  return exchange.server.get_utc() + std::chrono::round<Duration>(duration_h * 1h);
}

Task<> send_cached_picture(Exchange& exchange, PictureQuery query, std::string cache_control) {
  exchange.camera = query.camera;
  const PictureCache::Reader read = [&exchange, query] { return read_picture(exchange, query); };
  const std::shared_ptr<const Picture> picture = co_await exchange.server.pictures.get_picture(query, read);
  exchange.connection.set_header("Cache-Control", std::move(cache_control));
  if (!picture->pose_text.empty())
    exchange.connection.set_header("Ridgeline-Pose", format_json(describe_pose(parse_pose_text(picture->pose_text))));
  co_await send_picture(exchange, *picture);
}

}  // namespace ridgeline
