#include <fmt/format.h>
#include <sodium.h>

#include "gateway/http/camera_pose.h"
#include "gateway/http/handlers.h"
#include "gateway/http/request_parameters.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxFieldBytes = 64;
constexpr std::size_t kMaxPresetCount = 1024;
constexpr int kMaxListingRestartCount = 2;
// By PatrolMode.
constexpr std::array kPatrolModeNames{"off", "touring", "yielding", "on_incident"};

struct ActionSyntax {
  std::string_view name;
  PtzAction action;
  std::array<std::string_view, 5> fields;
};
constexpr auto kActions = std::to_array<ActionSyntax>({
    {"move", PtzAction::kMove, {"pan", "tilt", "zoom"}},
    {"stop", PtzAction::kStop},
    {"release", PtzAction::kStop},
    {"aim", PtzAction::kAim, {"bearing_deg", "tilt_deg", "field_of_view_deg", "right", "up"}},
    {"go_to_preset", PtzAction::kGoToPreset, {"preset"}},
    {"save_preset", PtzAction::kSavePreset, {"preset"}},
    {"remove_preset", PtzAction::kRemovePreset, {"preset"}},
});

// Without `client`, each request is a client of its own.
CommandId make_command_id(const std::string& operator_name, const Json& body) {
  CommandId id{.sequence = kAnonymousSequence};
  if (!body.contains("client") && !body.contains("sequence")) {
    randombytes_buf(&id.client, sizeof id.client);
    return id;
  }
  if (!body.contains("sequence") || !body["sequence"].is_number_unsigned()) {
    throw make_bad_request("sequence must be an integer of at least 0");
  }
  const std::string text = operator_name + '\0' + get_string_field(body, "client", kMaxFieldBytes);
  Bytes digest(crypto_generichash_BYTES);
  crypto_generichash(digest.data(), digest.size(), Bytes(text.begin(), text.end()).data(), text.size(), nullptr, 0);
  return {ByteReader(digest).read<std::uint64_t>(),
          std::min(body["sequence"].get<std::uint64_t>(), kAnonymousSequence - 1)};
}

const ActionSyntax& check_syntax(const Json& body) {
  const std::string name = get_string_field(body, "action", kMaxFieldBytes);
  const auto* const syntax = std::ranges::find(kActions, name, &ActionSyntax::name);
  if (syntax == kActions.end()) {
    throw make_bad_request("action must be move, stop, release, aim, go_to_preset, save_preset or remove_preset");
  }
  for (const auto& [key, value] : body.items()) {
    const bool is_common = key == "action" || key == "client" || key == "sequence";
    if (!is_common && (key.empty() || std::ranges::count(syntax->fields, key) == 0)) {
      throw make_bad_request(fmt::format(R"(the action {} has no field "{}")", name, key));
    }
  }
  return *syntax;
}

SteeringCommand parse_command(const std::string& operator_name, const Json& body) {
  const ActionSyntax& syntax = check_syntax(body);
  const auto get_fraction = [&](const char* name) { return find_number_field(body, name, -1, 1).value_or(0); };
  const std::string preset = syntax.fields[0] == "preset" ? get_string_field(body, "preset", kMaxPresetNameBytes) : "";
  if (std::ranges::any_of(preset, [](unsigned char character) { return character < ' '; }) || preset.starts_with(' ') ||
      preset.ends_with(' ')) {
    throw make_bad_request("preset must have no control character, and no space at either end");
  }
  return {
      .id = make_command_id(operator_name, body),
      .operator_name = operator_name.substr(0, kMaxOperatorNameBytes),
      .action = syntax.action,
      .velocity = {get_fraction("pan"), get_fraction("tilt"), get_fraction("zoom")},
      .target = {find_number_field(body, "bearing_deg", 0, 360), find_number_field(body, "tilt_deg", -90, 90),
                 find_number_field(body, "field_of_view_deg", 0.01, 179), get_fraction("right"), get_fraction("up")},
      .preset = preset,
      .ends_lease = syntax.name == "release"};
}

// The earliest evidence of when the client sent the request.
MonotonicTime estimate_send_time(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  Duration age = exchange.connection.measure_request_age();
  if (request.find_parameter("sent_at")) {
    age = std::max(age, exchange.server.get_utc() - get_utc_parameter(request, "sent_at"));
  }
  return exchange.server.get_now() - std::min<Duration>(age, SteeringRouter::kCommandLifetime);
}

Task<SteeringReply> send_command(Exchange& exchange, SteeringCommand command, MonotonicTime send_time) {
  Mailbox<SteeringReply> replies(co_await asio::this_coro::executor);
  const auto submit_command = [&loop = exchange.server.loop, camera = exchange.camera, command, send_time,
                               sender = replies.get_sender()](Gateway& gateway, MonotonicTime now) {
    gateway.get_steering().submit_command(
        now, camera, command, [sender](SteeringReply reply) { sender.push(std::move(reply)); }, now - send_time);
    loop.request_poll();
    return true;
  };
  co_await exchange.server.call_gateway(submit_command);
  co_return co_await replies.pop();
}

std::optional<HttpError> find_error(const SteeringReply& reply) {
  using enum http::status;
  switch (reply.result.outcome) {
    case SteeringOutcome::kApplied:
      break;
    case SteeringOutcome::kHeld:
      return HttpError(conflict, "camera_held", fmt::format("{} is steering this camera", reply.state.holder));
    case SteeringOutcome::kSuperseded:
      return HttpError(conflict, "superseded", "a later command has reached the camera");
    case SteeringOutcome::kNotSteerable:
      return HttpError(conflict, "not_steerable", "the camera is fixed, or has not reported since the gateway started");
    case SteeringOutcome::kFailed:
      return HttpError(conflict, "steering_failed", reply.result.error);
    case SteeringOutcome::kExpired:
      return HttpError(
          gateway_timeout, "command_expired",
          reply.result.error.empty() ? "the command reached the camera too late to be applied" : reply.result.error);
    case SteeringOutcome::kUnconfirmed:
      return HttpError(gateway_timeout, "command_unconfirmed",
                       "the camera does not answer, and may or may not have applied the command");
  }
  return std::nullopt;
}

}  // namespace

Json describe_steering(const SteeringState& state) {
  const auto convert_text = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  return {{"pose", describe_pose(state.pose)},
          {"holder", convert_text(state.holder)},
          {"error", convert_text(state.error)},
          {"patrol", kPatrolModeNames.at(static_cast<std::size_t>(state.patrol_mode))}};
}

Task<> handle_steer(Exchange& exchange) {
  Json body = parse_json_body(exchange.connection.get_request());
  const SteeringCommand command = parse_command(exchange.principal->name, body);
  const SteeringReply reply = co_await send_command(exchange, command, estimate_send_time(exchange));
  const std::optional<HttpError> error = find_error(reply);
  body.erase("client");
  body.erase("sequence");
  const Json details{{"camera", exchange.camera}, {"command", body}, {"outcome", error ? error->code : "applied"}};
  if (command.action == PtzAction::kMove) {
    audit_repeated_request(exchange, "steer", details, Json::array({exchange.camera, details["outcome"]}));
  } else {
    audit_request(exchange, "steer", details);
  }
  // Only a preset's lookup gives an expiry a reason. The camera node keeps its result for a prompt repetition.
  if (reply.result.outcome == SteeringOutcome::kExpired && !reply.result.error.empty()) {
    exchange.connection.set_header("Retry-After", "0");
  }
  if (error) throw HttpError(*error);
  const Json state = describe_steering(reply.state);
  co_await exchange.connection.send_json(state);
}

Task<> release_cameras(ServerState& server, std::string operator_name) {
  const SteeringCommand command = parse_command(operator_name, {{"action", "release"}});
  const auto submit_commands = [&loop = server.loop, command](Gateway& gateway, MonotonicTime now) {
    for (const CameraSnapshot& camera : gateway.get_cameras(now)) {
      if (camera.steering && camera.steering->holder == command.operator_name)
        gateway.get_steering().submit_command(now, camera.camera, command, [](const SteeringReply& /*reply*/) {});
    }
    loop.request_poll();
    return true;
  };
  co_await server.call_gateway(submit_commands);
}

// Each page comes from a new listing in the camera. Pages overlap by one name, which shows whether the list has
// shifted.
Task<> handle_list_presets(Exchange& exchange) {
  std::vector<std::string> names;
  int restart_count = 0;
  SteeringCommand command{.action = PtzAction::kListPresets};
  for (bool has_more = true; has_more && names.size() < kMaxPresetCount;) {
    command.id = make_command_id("", Json::object());
    command.first_preset_index = names.empty() ? 0 : names.size() - 1;
    const SteeringReply reply = co_await send_command(exchange, command, exchange.server.get_now());
    if (const std::optional<HttpError> error = find_error(reply)) throw HttpError(*error);
    const std::vector<std::string>& page = reply.result.presets;
    if (names.empty() || (!page.empty() && page.front() == names.back())) {
      names.resize(command.first_preset_index);
      names.insert(names.end(), page.begin(), page.end());
      has_more = reply.result.has_more_presets && page.size() > 1;
    } else if (restart_count++ < kMaxListingRestartCount) {
      names.clear();
    } else {
      throw HttpError(http::status::conflict, "steering_failed", "the camera's presets changed while they were listed");
    }
  }
  const Json body{{"presets", names}};
  co_await exchange.connection.send_json(body);
}

}  // namespace ridgeline
