#include <fmt/format.h>

#include <random>
#include <thread>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "runtime/terminal_text.h"
#include "steering/steering_messages.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kMoveRenewalInterval = 250ms;
constexpr Duration kPosePollInterval = 100ms;
// For a command that has expired while a slow camera looked up its preset.
constexpr Duration kRepetitionTimeout = 4s;
constexpr Duration kSettlingTimeout = 15s;

struct SteerOptions {
  GatewayOptions gateway;
  std::string camera;
  // The API's request body. Null to only print the state.
  Json command;
  bool lists_presets = false;
  double duration_s = 1;
  bool prints_json = false;
};

void print_state(const Json& state) {
  const auto get_text = [&](const char* key) { return replace_control_characters(state.at(key).get<std::string>()); };
  const Json& pose = state.at("pose");
  if (pose.is_null()) {
    fmt::print("pose unknown: {}\n", get_text("error"));
  } else {
    fmt::print("bearing {:.1f}, tilt {:.1f}, field of view {:.1f} degrees{}\n", pose.at("bearing_deg").get<double>(),
               pose.at("tilt_deg").get<double>(), pose.at("field_of_view_deg").get<double>(),
               pose.at("moving") ? ", moving" : "");
  }
  if (!state.at("holder").is_null()) fmt::print("held by {}\n", get_text("holder"));
}

void print_presets(const Json& reply) {
  for (const Json& name : reply.at("presets")) fmt::print("{}\n", replace_control_characters(name.get<std::string>()));
}

// Requests a path below the camera's, and returns the response's body.
using ApiCall = std::function<Json(http::verb method, const std::string& path, const Json& body)>;

// Returns the camera's state after the last command.
Json send_commands(const SteerOptions& options, const ApiCall& call_api) {
  // With an identity, a command that request_json() repeats through another gateway is applied once.
  std::random_device random;
  const std::string client = fmt::format("{:08x}{:08x}", random(), random());
  int sequence = 0;
  const auto send_command = [&](Json command) {
    command.update({{"client", client}, {"sequence", ++sequence}});
    return call_api(http::verb::post, "/steering", command);
  };
  if (options.command["action"] != "move") {
    const Duration deadline = read_steady_clock() + kRepetitionTimeout;
    try {
      return send_command(options.command);
    } catch (const RetryRequestedError&) {
      if (read_steady_clock() >= deadline) throw;
      return send_command(options.command);
    }
  }
  // The time for which the camera has moved. It stops by itself while a failover delays a renewal.
  Duration moved_duration{};
  const Duration duration = from_seconds(options.duration_s);
  send_command(options.command);
  for (Duration time = read_steady_clock(); moved_duration < duration;) {
    const Duration interval = std::min(kMoveRenewalInterval, duration - moved_duration);
    std::this_thread::sleep_for(interval);
    if (moved_duration + interval == duration) break;
    send_command(options.command);
    const Duration previous_time = std::exchange(time, read_steady_clock());
    moved_duration += std::min(time - previous_time, kMoveDuration);
  }
  return send_command({{"action", "stop"}});
}

int run_steer(const SteerOptions& options) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  const RemoteClient client(endpoints);
  const std::string camera_path = fmt::format("/api/v1/cameras/{}", client.resolve_camera(options.camera));
  // Each request starts at the gateway that answered the last, so a hung one costs one timeout.
  std::size_t gateway_index = client.get_responsive_gateway();
  const ApiCall call_api = [&](http::verb method, const std::string& path, const Json& body) {
    ApiReply reply = request_json(endpoints, method, camera_path + path, body, gateway_index);
    gateway_index = reply.gateway_index;
    return std::move(reply.body);
  };
  if (options.lists_presets) {
    (options.prints_json ? print_json : print_presets)(call_api(http::verb::get, "/presets", nullptr));
    return 0;
  }
  const auto fetch_state = [&] {
    Json state = call_api(http::verb::get, "", nullptr).value("steering", Json());
    if (state.is_null()) throw ConfigError("the camera is fixed, or has not reported since the gateway started");
    return state;
  };
  Json state = options.command.is_null() ? fetch_state() : send_commands(options, call_api);
  const Duration deadline = read_steady_clock() + (options.command.is_null() ? 0s : kSettlingTimeout);
  while (state["pose"].is_object() && state["pose"].at("moving") && read_steady_clock() < deadline) {
    std::this_thread::sleep_for(kPosePollInterval);
    state = fetch_state();
  }
  (options.prints_json ? print_json : print_state)(state);
  return 0;
}

Subcommand::Action define_steer(CLI::App& app) {
  auto options = std::make_shared<SteerOptions>();
  app.add_option("CAMERA", options->camera, "The camera's id or name")->required();
  app.add_flag("--json", options->prints_json, "Print JSON");
  options->gateway.add_options(app);
  app.require_subcommand(0, 1);
  const auto add_action = [&](const char* name, const char* action, const char* description) {
    return app.add_subcommand(name, description)->fallthrough()->parse_complete_callback([=] {
      options->command["action"] = action;
    });
  };
  const auto add_number = [&](CLI::App* action, const char* name, const char* field, const char* description) {
    action->add_option_function<double>(
        name, [=](double value) { options->command[field] = value; }, description);
  };

  CLI::App* aim = add_action("aim", "aim", "Turn to a direction; omitted angles stay");
  add_number(aim, "--bearing", "bearing_deg", "Degrees clockwise from true north");
  add_number(aim, "--tilt", "tilt_deg", "Degrees above the horizon");
  add_number(aim, "--field-of-view", "field_of_view_deg", "The picture's width in degrees");
  add_number(aim, "--right", "right", "Then turn right by this many picture widths, from -1 to 1");
  add_number(aim, "--up", "up", "Then turn up by this many picture widths");
  CLI::App* move = add_action("move", "move", "Move at speeds from -1 to 1");
  add_number(move, "--pan", "pan", "Positive is right");
  add_number(move, "--tilt", "tilt", "Positive is up");
  add_number(move, "--zoom", "zoom", "Positive is in");
  move->add_option("--duration-s", options->duration_s, "How long to move [1]")->check(CLI::Range(0.01, 600.0));
  for (CLI::App* action : {add_action("preset", "go_to_preset", "Turn to a preset"),
                           add_action("save-preset", "save_preset", "Save the current position as a preset"),
                           add_action("remove-preset", "remove_preset", "Remove a preset")}) {
    action
        ->add_option_function<std::string>(
            "NAME", [=](const std::string& name) { options->command["preset"] = name; }, "The preset")
        ->required();
  }
  add_action("stop", "stop", "Stop moving");
  add_action("release", "release", "End a move, and let other operators steer at once");
  app.add_subcommand("presets", "List the presets")->fallthrough()->parse_complete_callback([=] {
    options->lists_presets = true;
  });
  return [options] { return run_steer(*options); };
}

const Subcommand kSteer("steer", "Pan, tilt or zoom a camera, and print where it looks", define_steer);

}  // namespace
}  // namespace ridgeline
