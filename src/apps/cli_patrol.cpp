#include <fmt/format.h>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

// A gateway waits 10 s for the second copy.
constexpr Duration kChangeTimeout = 12s;

struct PatrolOptions {
  GatewayOptions gateway;
  std::string camera;
  std::vector<std::tuple<double, double, double>> stops;
  // The fields besides the stops.
  Json body = Json::object();
  bool ends_patrol = false;
  bool prints_json = false;
};

void print_patrol(const Json& patrol) {
  if (patrol.at("stops").empty()) return fmt::print("no patrol\n");
  fmt::print("{} s at each stop, and resumes {} s after an operator{}\n", patrol.at("dwell_s").get<int>(),
             patrol.at("resume_s").get<int>(),
             patrol.at("applied") == true ? "" : "; the camera has yet to confirm this");
  for (const Json& stop : patrol["stops"]) {
    fmt::print("bearing {:.1f}, tilt {:.1f}, field of view {:.1f} degrees\n", stop.at("bearing_deg").get<double>(),
               stop.at("tilt_deg").get<double>(), stop.at("field_of_view_deg").get<double>());
  }
}

int run_patrol(const PatrolOptions& options) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  const RemoteClient client(endpoints, /*is_archive_only=*/true);
  const std::string path = fmt::format("/api/v1/cameras/{}/patrol", client.resolve_camera(options.camera));
  Json body = options.body;
  body["stops"] = Json::array();
  for (const auto& [bearing_deg, tilt_deg, field_of_view_deg] : options.stops)
    body["stops"].push_back(
        {{"bearing_deg", bearing_deg}, {"tilt_deg", tilt_deg}, {"field_of_view_deg", field_of_view_deg}});
  const bool is_change = options.ends_patrol || !options.stops.empty();
  const ApiReply reply = request_json(endpoints, is_change ? http::verb::put : http::verb::get, path,
                                      is_change ? body : Json(), client.get_responsive_gateway(), kChangeTimeout);
  (options.prints_json ? print_json : print_patrol)(reply.body);
  return 0;
}

const Subcommand kPatrol("patrol", "Print or replace a steerable camera's tour", [](CLI::App& app) {
  const auto options = std::make_shared<PatrolOptions>();
  app.add_option("CAMERA", options->camera, "The camera's id or name")->required();
  CLI::Option* stop = app.add_option("--stop", options->stops, "A stop, in degrees; repeat it for each")
                          ->type_name("BEARING,TILT,FIELD_OF_VIEW")
                          ->delimiter(',')
                          ->allow_extra_args(false);
  app.add_option_function<int>(
         "--dwell-s", [options](int value) { options->body["dwell_s"] = value; },
         "The time of each stop, with its turn [15]")
      ->needs(stop);
  app.add_option_function<int>(
         "--resume-s", [options](int value) { options->body["resume_s"] = value; },
         "The pause after an operator's hold [120]")
      ->needs(stop);
  app.add_flag("--off", options->ends_patrol, "End the patrol")->excludes(stop);
  app.add_flag("--json", options->prints_json, "Print JSON");
  options->gateway.add_options(app);
  return Subcommand::Action([options] { return run_patrol(*options); });
});

}  // namespace
}  // namespace ridgeline
