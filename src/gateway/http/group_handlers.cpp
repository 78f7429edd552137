#include <fmt/format.h>

#include "gateway/http/handlers.h"
#include "gateway/http/request_parameters.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNameBytes = 256;

// A user and an API token may have the same name.
std::string make_groups_key(const Principal& principal) {
  return fmt::format("{}_groups/{}", principal.is_session() ? "user" : "token", principal.name);
}

Json parse_groups(const Json& body) {
  if (!body.contains("groups") || !body["groups"].is_array()) throw make_bad_request("groups must be an array");
  Json groups = Json::array();
  for (const Json& group : body["groups"]) {
    const std::string name = get_string_field(group, "name", kMaxNameBytes);
    const std::vector<CameraId> cameras = get_cameras_field(group);
    groups.push_back({{"name", name}, {"cameras", cameras}});
  }
  return groups;
}

Task<> send_groups(Exchange& exchange, SharedRecord record) {
  const Json body{{"version", record.version}, {"groups", Json::parse(record.value)}};
  co_await exchange.connection.send_json(body);
}

}  // namespace

Task<> handle_get_groups(Exchange& exchange) {
  co_await exchange.server.wait_for_records();
  const SharedRecord record =
      exchange.server.records.find_record(make_groups_key(*exchange.principal)).value_or(SharedRecord{.value = "[]"});
  co_await send_groups(exchange, record);
}

Task<> handle_set_groups(Exchange& exchange) {
  ServerState& server = exchange.server;
  const Json body = parse_json_body(exchange.connection.get_request());
  if (!body.contains("version") || !body["version"].is_number_unsigned()) {
    throw make_bad_request("version must be the one that GET returned");
  }
  const std::uint64_t read_version = body["version"];
  // Of two edits on gateways that cannot reach each other, the later wins.
  const SharedRecord record{std::max<std::uint64_t>(read_version + 1, server.get_utc().time_since_epoch() / 1ms),
                            format_json(parse_groups(body))};
  const auto replace_groups = [&records = server.records, key = make_groups_key(*exchange.principal), read_version,
                               record](Gateway& /*gateway*/, MonotonicTime /*now*/) {
    return records.find_record(key).value_or(SharedRecord{}).version == read_version && records.put_record(key, record);
  };
  co_await server.wait_for_records();
  if (!co_await server.call_gateway(replace_groups)) {
    throw HttpError(http::status::conflict, "conflict",
                    fmt::format("the groups have changed since version {}", read_version));
  }
  co_await server.save_records();
  co_await send_groups(exchange, record);
}

}  // namespace ridgeline
