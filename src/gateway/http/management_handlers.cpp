#include <fmt/format.h>

#include "gateway/http/handlers.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"
#include "management/channel_client.h"
#include "management/fleet_progress.h"
#include "management/operations.h"
#include "management/tunnel_json.h"

namespace ridgeline {
namespace {

constexpr std::size_t kNodeSegmentIndex = 3;
constexpr Duration kRebootPollInterval = 1s;

// Takes a node's name, such as relay:7, or its site id.
NodeId resolve_node(const Exchange& exchange) {
  const std::string& text = exchange.connection.get_request().path_segments[kNodeSegmentIndex];
  const auto& sites = exchange.directory->get_sites();
  auto site = sites.end();
  if (const std::optional<NodeId> id = parse_node_id(text)) site = sites.find(*id);
  if (site == sites.end()) {
    site =
        std::ranges::find(sites, text, [&](const auto& entry) { return exchange.directory->get_site_id(entry.first); });
  }
  if (site == sites.end()) {
    throw HttpError(http::status::not_found, "unknown_node",
                    fmt::format(R"(no node has the name or site id "{}"; expected a name such as relay:7)", text));
  }
  if (site->first.role != Role::kRelay && site->first.role != Role::kCamera) {
    throw make_bad_request(fmt::format("the node must be a relay or a camera node, got {}", to_string(site->first)));
  }
  return site->first;
}

Task<CallResult> call_node(Exchange& exchange, NodeId node, OperationRequest request) {
  Mailbox<CallResult> results(co_await asio::this_coro::executor);
  const auto start_call = [&loop = exchange.server.loop, node, bytes = encode_operation_request(request),
                           sender = results.get_sender()](Gateway& gateway, MonotonicTime now) {
    gateway.get_control_channel().start_call(now, node, bytes,
                                             [sender](CallResult result) { sender.push(std::move(result)); });
    loop.request_poll();
    return true;
  };
  co_await exchange.server.call_gateway(start_call);
  co_return co_await results.pop();
}

// Every gateway has tried, and a repeated restart would be a second one. So these are not 5xx, at which clients fail
// over.
template <typename Response>
std::variant<HttpError, Response> parse_result(const CallResult& result) {
  const auto make_error = [](const char* code, const std::string& message) {
    return HttpError(http::status::conflict, code, message);
  };
  switch (result.outcome) {
    case CallOutcome::kAnswered:
      break;
    case CallOutcome::kNotConfigured:
      return make_error("management_disabled", "the gateway has no management_secret; run `ridgeline provision`");
    case CallOutcome::kUnreachable:
      return make_error("node_unreachable",
                        fmt::format("the node has not answered for {} s: it is down, has no route, or lacks the "
                                    "management_key that `ridgeline provision` writes",
                                    kCallTimeout / 1s));
    case CallOutcome::kTimedOut:
      return make_error("operation_unconfirmed", "the node has stopped answering, and may have run the operation");
    case CallOutcome::kNodeRestarted:
      if constexpr (std::is_same_v<Response, RestartResponse>) return RestartResponse{};
      return make_error("operation_unconfirmed", "the node restarted during the operation");
  }
  const std::optional<OperationResponse> response = parse_operation_response(result.response);
  if (response && std::holds_alternative<Response>(*response)) return std::get<Response>(*response);
  const OperationError* const error = response ? std::get_if<OperationError>(&*response) : nullptr;
  return make_error("operation_failed", error ? error->message : "the node's response has an unknown format");
}

template <typename Response>
Response audit_result(const Exchange& exchange, std::string_view action, NodeId node, const CallResult& result) {
  const std::variant<HttpError, Response> response = parse_result<Response>(result);
  const HttpError* const error = std::get_if<HttpError>(&response);
  audit_request(exchange, action, {{"node", to_string(node)}, {"outcome", error ? error->code : "done"}});
  if (error) throw HttpError(*error);
  return std::get<Response>(response);
}

bool is_reboot_pending(const CallResult& result) {
  const auto response = parse_result<RebootCameraResponse>(result);
  return std::holds_alternative<RebootCameraResponse>(response) &&
         !std::get<RebootCameraResponse>(response).is_confirmed;
}

TunnelRequest parse_tunnel_request(const Json& body) try {
  TunnelRequest request{body.at("session"), body.at("sequence"), body.value("https", false)};
  request.chunks = parse_chunks(body.at("chunks"));
  return request;
} catch (const std::exception&) {
  throw make_bad_request(
      "the body must have the numbers session and sequence, and chunks with connection, data in hexadecimal, and end");
}

Json describe_progress(const RolloutProgress& progress, const DirectoryIndex& directory) {
  Json nodes = Json::array();
  for (const NodeProgress& node : progress.nodes) {
    nodes.push_back({{"node", to_string(node.node)},
                     {"site_id", directory.get_site_id(node.node)},
                     {"state", to_string(node.state)},
                     {"reason", node.reason}});
  }
  return {{"serial", progress.serial},
          {"halted", progress.is_halted},
          {"wave_count", progress.wave_count},
          {"current_count", progress.current_count},
          {"nodes", std::move(nodes)}};
}

}  // namespace

Task<> handle_reboot_camera(Exchange& exchange) {
  const NodeId node = resolve_node(exchange);
  audit_request(exchange, "reboot_camera", {{"node", to_string(node)}, {"outcome", "requested"}});
  asio::steady_timer timer(exchange.connection.get_executor());
  OperationRequest request = RebootCameraRequest{true};
  CallResult result = co_await call_node(exchange, node, request);
  request = RebootCameraRequest{false};
  while (is_reboot_pending(result) && exchange.server.get_now() - exchange.start_time < kCallTimeout) {
    co_await wait_for_timer(timer, kRebootPollInterval);
    result = co_await call_node(exchange, node, request);
  }
  if (is_reboot_pending(result)) result.outcome = CallOutcome::kTimedOut;
  audit_result<RebootCameraResponse>(exchange, "reboot_camera", node, result);
  const Json body{{"node", to_string(node)}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_tunnel(Exchange& exchange) {
  const NodeId node = resolve_node(exchange);
  const OperationRequest request = parse_tunnel_request(parse_json_body(exchange.connection.get_request()));
  audit_repeated_request(exchange, "use_tunnel", {{"node", to_string(node)}});
  const CallResult result = co_await call_node(exchange, node, request);
  const auto response = parse_result<TunnelResponse>(result);
  if (const auto* const error = std::get_if<HttpError>(&response);
      error && error->code != std::string_view("operation_unconfirmed"))
    throw HttpError(*error);
  const auto* const tunnel = std::get_if<TunnelResponse>(&response);
  const Json body{{"reset", !tunnel || tunnel->is_reset},
                  {"chunks", format_chunks(tunnel ? tunnel->chunks : std::vector<TunnelChunk>())}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_get_fleet(Exchange& exchange) {
  const FleetProgress progress = co_await exchange.server.call_gateway(
      [](Gateway& gateway, MonotonicTime now) { return gateway.get_fleet_progress(now); });
  const Json body{{"leader", progress.is_leader},
                  {"files", describe_progress(progress.files, *exchange.directory)},
                  {"release", describe_progress(progress.release, *exchange.directory)}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_read_node_log(Exchange& exchange) {
  const NodeId node = resolve_node(exchange);
  const OperationRequest request = ReadLogRequest{};
  const CallResult result = co_await call_node(exchange, node, request);
  const auto log = audit_result<LogResponse>(exchange, "read_node_log", node, result);
  const UtcTime utc = exchange.server.get_utc();
  const auto describe_line = [&](const LogLine& line) {
    return Json{{"time", format_utc(utc - std::min(line.age, utc.time_since_epoch()))}, {"text", line.text}};
  };
  Json body{{"node", to_string(node)},
            {"uptime_s", to_seconds(log.uptime)},
            {"source_error", log.source_error ? describe_line(*log.source_error) : Json()},
            {"lines", Json::array()}};
  for (const LogLine& line : log.lines) body["lines"].push_back(describe_line(line));
  co_await exchange.connection.send_json(body);
}

Task<> handle_restart_node(Exchange& exchange) {
  const NodeId node = resolve_node(exchange);
  // The node may restart even if this gateway stops before the result.
  audit_request(exchange, "restart_node", {{"node", to_string(node)}, {"outcome", "requested"}});
  const OperationRequest request = RestartRequest{exchange.principal->name.substr(0, kMaxOperatorNameBytes)};
  const CallResult result = co_await call_node(exchange, node, request);
  audit_result<RestartResponse>(exchange, "restart_node", node, result);
  const Json body{{"node", to_string(node)}};
  co_await exchange.connection.send_json(body);
}

}  // namespace ridgeline
