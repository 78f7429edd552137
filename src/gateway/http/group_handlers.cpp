#include <fmt/format.h>

#include "gateway/http/handlers.h"
#include "gateway/http/request_parameters.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxNameLength = 256;
constexpr Duration kCoordinatorTimeout = 1s;
constexpr Duration kCoordinatorPollInterval = 2ms;

// A user and an API token may have the same name.
std::string make_groups_key(const Principal& principal) {
  return fmt::format("{}_groups/{}", principal.is_session() ? "user" : "token", principal.name);
}

Json parse_groups(const Json& body) {
  if (!body.contains("groups") || !body["groups"].is_array()) throw make_bad_request("groups must be an array");
  Json groups = Json::array();
  for (const Json& group : body["groups"]) {
    const std::string name = get_string_field(group, "name", kMaxNameLength);
    const std::vector<CameraId> cameras = get_cameras_field(group);
    groups.push_back({{"name", name}, {"cameras", cameras}});
  }
  return groups;
}

Task<> send_groups(Exchange& exchange, SharedRecord record) {
  const Json body{{"version", record.version}, {"groups", Json::parse(record.value)}};
  co_await exchange.connection.send_json(body);
}

// The first gateway that is up decides between concurrent edits. Without its answer this gateway decides alone, and
// the edits are merged once the two are connected again. Returns false if `base_version` is not the current one.
Task<bool> replace_groups(ServerState& server, std::string key, std::uint64_t base_version, SharedRecord record) {
  const EditId edit = server.list_writer.get_edit(record);
  const auto propose = [=, &records = server.records](Gateway& gateway, MonotonicTime now) {
    const HealthSnapshot health = gateway.get_health(now);
    NodeId coordinator = health.self.node;
    for (const WiredNodeSnapshot& peer : health.peers) {
      if (peer.is_up) coordinator = std::min(coordinator, peer.node);
    }
    if (coordinator == health.self.node) return false;
    records.propose_record(coordinator, key, base_version, record, edit);
    return true;
  };
  const bool is_proposed = co_await server.call_gateway(propose);
  const MonotonicTime deadline = server.get_now() + kCoordinatorTimeout;
  asio::steady_timer timer(co_await asio::this_coro::executor);
  while (is_proposed && server.records.get_version(key) == base_version && server.get_now() < deadline)
    co_await wait_for_timer(timer, kCoordinatorPollInterval);
  const auto replace = [=, &records = server.records](Gateway& /*gateway*/, MonotonicTime /*now*/) {
    return records.finish_proposal(edit) || records.replace_record(key, base_version, record);
  };
  co_return co_await server.call_gateway(replace);
}

HttpError make_conflict_error(std::uint64_t read_version) {
  return {http::status::conflict, "conflict", fmt::format("the groups have changed since version {}", read_version)};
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
  const Json groups = parse_groups(body);
  const std::string key = make_groups_key(*exchange.principal);
  co_await server.wait_for_records();
  const SharedRecord base = server.records.find_record(key).value_or(SharedRecord{});
  if (base.version != read_version) throw make_conflict_error(read_version);
  // With the time, gateways that cannot reach each other still give their edits different versions.
  const SharedRecord record = server.list_writer.replace_items(base, groups, server.get_utc().time_since_epoch() / 1ms);
  const bool is_replaced = co_await replace_groups(server, key, read_version, record);
  if (!is_replaced) throw make_conflict_error(read_version);
  audit_repeated_request(exchange, "set_groups", Json::object());
  co_await confirm_records(server);
  co_await send_groups(exchange, record);
}

}  // namespace ridgeline
