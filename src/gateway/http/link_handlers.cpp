#include <fmt/format.h>
#include <sodium.h>

#include "gateway/http/incident_handlers.h"
#include "gateway/http/incident_json.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNameLength = 200;
constexpr double kDefaultDurationHours = 24;
constexpr double kMaxDurationHours = 366 * 24;
constexpr std::size_t kMaxLinkCount = 10'000;
constexpr std::size_t kIdLength = 16;
constexpr std::size_t kMacBytes = 16;
constexpr std::size_t kMaxNoteCount = 10;

// About 25 KB, which take 0.7 s at 300 kbit/s.
constexpr int kPictureWidth = 640;
constexpr int kQuantizer = 7;
// The page dates the picture, and an old one serves a crew better than none.
constexpr Duration kMaxPictureAge = 1h;
// Every visitor asks for the same frames, so caches have them.
using FrameInterval = std::chrono::duration<std::int64_t, std::ratio<30>>;
constexpr int kFrameCount = 12;
constexpr Duration kArchiveDelay = 5s;
// Leaves a slow client time to load the frames that it was given.
constexpr Duration kMaxFrameAge = 10min;

// Gateways store no secret for a link, and can still show it again.
std::string make_token(const ServerState& server, std::uint64_t id) {
  Key key{};
  crypto_kdf_derive_from_key(key.data(), key.size(), 0, "links___", server.config.session_key.data());
  std::array<std::uint8_t, kMacBytes> mac{};
  const auto message = std::bit_cast<std::array<std::uint8_t, sizeof id>>(id);
  crypto_generichash(mac.data(), mac.size(), message.data(), message.size(), key.data(), key.size());
  return fmt::format("{}{:02x}", format_record_id(id), fmt::join(mac, ""));
}

Json describe_link(const ShareLink& link) {
  return {{"id", format_record_id(link.id)},
          {"name", link.name},
          {"incident", convert_optional(link.incident, format_record_id)},
          {"camera", convert_optional(link.camera)},
          {"notes", link.shows_notes},
          {"created_by", link.user},
          {"created", format_utc(link.creation_time)},
          {"end", format_utc(link.end_time)}};
}

Json describe_link_with_token(const ServerState& server, const ShareLink& link) {
  Json result = describe_link(link);
  const std::string token = make_token(server, link.id);
  result["token"] = token;
  result["path"] = "/share.html#" + token;
  return result;
}

std::optional<ShareLink> find_link(ServerState& server, std::string_view id_text) {
  const ShareLink prototype{.id = parse_record_id(id_text).value_or(0)};
  return server.table.use_index([&](IncidentIndex& index) { return index.find_record(prototype); });
}

// Puts `link`, unless an earlier request has stored it in that or a later state.
Task<> save_link(Exchange& exchange, std::string_view action, ShareLink link) {
  const TableRecord record = exchange.server.table.use_index([&](IncidentIndex& index) {
    const std::optional<ShareLink> stored = index.find_record(link);
    if (stored && !link.is_revoked) link = *stored;
    if (!stored &&
        std::cmp_greater_equal(std::ranges::count(index.list_records<ShareLink>(), false, &ShareLink::is_revoked),
                               kMaxLinkCount))
      throw HttpError(http::status::conflict, "conflict", fmt::format("the limit is {} links", kMaxLinkCount));
    return index.put_record(link, link.end_time);
  });
  audit_request(exchange, action, {{"link", describe_link(link)}});
  co_await confirm_table_record(exchange.server, record);
  const Json body = describe_link_with_token(exchange.server, link);
  co_await exchange.connection.send_json(body);
}

struct LinkContent {
  ShareLink link;
  // Null for a camera's link.
  IncidentPointer incident;
  std::vector<CameraId> cameras;
};

Task<LinkContent> open_link(Exchange& exchange) {
  ServerState& server = exchange.server;
  co_await server.wait_for_table();
  // A link is trusted as long as a login from before a partition is.
  const SessionVerifier::Verdict verdict = co_await server.verify_session("");
  if (!server.table.is_caught_up() || verdict == SessionVerifier::Verdict::kUnknown)
    throw HttpError(http::status::service_unavailable, "not_ready",
                    "the gateway reaches too few other nodes to know whether the link is revoked");
  const std::string& token = get_path_id(exchange);
  const std::optional<ShareLink> link = find_link(server, token.substr(0, kIdLength));
  const std::string expected = link ? make_token(server, link->id) : "";
  if (!link || token.size() != expected.size() || sodium_memcmp(token.data(), expected.data(), token.size()) != 0 ||
      !link->is_valid(server.get_utc())) {
    throw HttpError(http::status::not_found, "unknown_link",
                    "the link has expired, has been revoked, or is incomplete");
  }
  LinkContent content{*link};
  if (link->camera) content.cameras = {*link->camera};
  if (link->incident) content.incident = co_await read_incident(server, format_record_id(*link->incident));
  // The cameras of an incident that has ended show other things.
  if (content.incident && content.incident->is_open()) content.cameras = content.incident->cameras;
  co_return content;
}

// No cache serves a response beyond the link's end.
std::string make_cache_control(const ServerState& server, const ShareLink& link, Duration max_age) {
  return fmt::format("public, max-age={}", std::clamp<Duration>(link.end_time - server.get_utc(), 0s, max_age) / 1s);
}

Json describe_notes(const Incident& incident) {
  Json notes = Json::array();
  for (auto change = incident.changes.rbegin(); change != incident.changes.rend() && notes.size() < kMaxNoteCount;
       ++change) {
    if (change->note) notes.push_back({{"time", format_utc(change->time)}, {"text", *change->note}});
  }
  return notes;
}

}  // namespace

Task<> handle_list_links(Exchange& exchange) {
  return send_valid_records<ShareLink>(exchange, "links",
                                       std::bind_front(describe_link_with_token, std::cref(exchange.server)));
}

Task<> handle_add_link(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  check_fields(body, {"request_id", "name", "incident", "camera", "notes", "duration_h"});
  if (body.contains("incident") == body.contains("camera"))
    throw make_bad_request("a link needs either incident or camera");
  ShareLink link{.id = make_record_id(exchange, body),
                 .name = get_string_field(body, "name", kMaxNameLength),
                 .shows_notes = get_boolean_field(body, "notes"),
                 .user = exchange.principal.value().name,
                 .creation_time = exchange.server.get_utc(),
                 .end_time = get_end_time(exchange, body, kDefaultDurationHours, kMaxDurationHours)};
  if (body.contains("camera")) {
    link.camera = get_camera_field(body);
    co_await check_camera(exchange, *link.camera);
  } else {
    const IncidentPointer incident =
        co_await read_incident(exchange.server, get_string_field(body, "incident", kMaxNameLength));
    link.incident = incident->id;
  }
  co_await save_link(exchange, "add_link", link);
}

Task<> handle_revoke_link(Exchange& exchange) {
  co_await exchange.server.wait_for_table();
  std::optional<ShareLink> link = find_link(exchange.server, get_path_id(exchange));
  if (!link) throw HttpError(http::status::not_found, "unknown_link", "there is no link with this id");
  link->is_revoked = true;
  co_await save_link(exchange, "revoke_link", *link);
}

Task<> handle_open_link(Exchange& exchange) {
  const LinkContent content = co_await open_link(exchange);
  const DirectoryIndex& directory = *exchange.directory;
  const UtcTime now = exchange.server.get_utc();
  Json body{{"time", format_utc(now)}, {"end", format_utc(content.link.end_time)},
            {"incident", nullptr},     {"cameras", Json::array()},
            {"frames", Json::array()}, {"gateways", directory.get_gateway_origins()}};
  if (const IncidentPointer& incident = content.incident) {
    body["incident"] = {{"name", get_incident_name(directory, *incident)},
                        {"state", to_string(incident->state)},
                        {"simulated", incident->is_simulated()},
                        {"started", format_utc(incident->start_time)},
                        {"position", describe_fix(incident->fix)},
                        {"notes", content.link.shows_notes ? describe_notes(*incident) : Json::array()}};
  }
  for (const CameraId camera : content.cameras)
    body["cameras"].push_back({{"id", camera}, {"name", directory.get_camera_name(camera)}});
  for (int index = kFrameCount - 1; index >= 0; --index)
    body["frames"].push_back(format_utc(std::chrono::floor<FrameInterval>(now - kArchiveDelay) - FrameInterval{index}));
  audit_repeated_request(exchange, "open_link", {{"link", format_record_id(content.link.id)}});
  exchange.connection.set_header("Cache-Control", make_cache_control(exchange.server, content.link, 5s));
  co_await exchange.connection.send_json(body);
}

Task<> handle_link_picture(Exchange& exchange) {
  const LinkContent content = co_await open_link(exchange);
  const ParsedRequest& request = exchange.connection.get_request();
  PictureQuery query{choose_camera(request, content.cameras), std::nullopt, kMaxPictureAge, kPictureWidth, kQuantizer};
  if (request.find_parameter("at")) {
    const UtcTime time = get_utc_parameter(request, "at");
    const UtcTime now = exchange.server.get_utc();
    if (time != std::chrono::floor<FrameInterval>(time) || time < now - kMaxFrameAge || time > now)
      throw make_bad_request("at must be one of the link's current frames");
    query.time = time;
  }
  co_await send_cached_picture(exchange, query,
                               make_cache_control(exchange.server, content.link, query.time ? 60s : 10s));
}

}  // namespace ridgeline
