#include <fmt/format.h>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "gateway/http/credentials.h"
#include "gateway/http/incident_json.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

const std::string kIncidentsPath = "/api/v1/incidents";
const std::string kLinksPath = "/api/v1/links";
// A gateway waits 10 s for the second copy.
constexpr Duration kChangeTimeout = 12s;

struct Options {
  GatewayOptions gateway;
  bool prints_json = false;
  std::string id;
  bool lists_all = false;
  std::vector<std::string> cameras;
  std::vector<std::string> removed_cameras;
  std::vector<double> position;
  // The fields that need no conversion.
  Json body = Json::object();
};

std::string get_text(const Json& object, const char* name) {
  return object.at(name).is_null() ? "" : replace_control_characters(object[name].get<std::string>());
}

std::string check_id(const std::string& id) {
  if (!parse_record_id(id)) throw ConfigError("ID must be the hexadecimal id that `list` prints");
  return id;
}

std::string format_position(const Json& position) {
  if (position.is_null()) return "no position";
  const Json& radius = position.at("radius_m");
  return fmt::format("{:.5f},{:.5f}{}", position.at("latitude_deg").get<double>(),
                     position.at("longitude_deg").get<double>(),
                     radius.is_null() ? "" : fmt::format(" within {} m", radius.get<int>()));
}

void print_incident(const Json& incident) {
  fmt::print("{}  {}  {:11}  {}  cameras {}  {}{}\n", get_text(incident, "id"), get_text(incident, "started"),
             get_text(incident, "state"), format_position(incident.at("position")), incident.at("cameras").dump(),
             get_text(incident, "name"), incident.at("simulated") == true ? " (simulated)" : "");
  for (const Json& change : incident.value("changes", Json::array())) {
    fmt::print("  {}  {}:", get_text(change, "time"), get_text(change, "user"));
    for (const auto& [name, value] : change.items()) {
      if (name != "time" && name != "user" && !value.empty())
        fmt::print(" {}={}", name, replace_control_characters(value.dump()));
    }
    fmt::print("\n");
  }
}

// `reply` is one item, or has them under `list_name`.
int print_reply(const Options& options, const Json& reply, const char* list_name,
                const std::function<void(const Json&)>& print_item) {
  if (options.prints_json) {
    print_json(reply);
    return 0;
  }
  const Json items = reply.value(list_name, Json::array({reply}));
  if (items.empty()) fmt::print("no {}\n", list_name);
  std::ranges::for_each(items, print_item);
  return 0;
}

// With `request_id`, a request that request_json() repeats through another gateway takes effect once.
ApiReply post_request(const Endpoints& endpoints, const std::string& path, Json body) {
  body["request_id"] = generate_api_token();
  return request_json(endpoints, http::verb::post, path, body, 0, kChangeTimeout);
}

std::vector<CameraId> resolve_cameras(const Endpoints& endpoints, const std::vector<std::string>& names) {
  const RemoteClient client(endpoints, /*is_archive_only=*/true);
  std::vector<CameraId> cameras(names.size());
  std::ranges::transform(names, cameras.begin(), std::bind_front(&RemoteClient::resolve_camera, &client));
  return cameras;
}

int run_incident(const Options& options, const std::string& command) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  const std::string path =
      command == "list" || command == "add" ? kIncidentsPath : kIncidentsPath + "/" + check_id(options.id);
  if (command == "list" || command == "show")
    return print_reply(options, fetch_json(endpoints, path + (options.lists_all ? "?all=true" : "")).body, "incidents",
                       print_incident);
  Json body = options.body;
  if (!options.position.empty())
    body["position"] = {{"latitude_deg", options.position[0]}, {"longitude_deg", options.position[1]}};
  if (!options.cameras.empty())
    body[command == "add" ? "cameras" : "add_cameras"] = resolve_cameras(endpoints, options.cameras);
  if (!options.removed_cameras.empty()) body["remove_cameras"] = resolve_cameras(endpoints, options.removed_cameras);
  return print_reply(options, post_request(endpoints, command == "add" ? path : path + "/changes", body).body,
                     "incidents", print_incident);
}

int run_link(const Options& options, const std::string& command) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  Json body = options.body;
  if (!options.cameras.empty()) body["camera"] = resolve_cameras(endpoints, options.cameras).front();
  const ApiReply reply = command == "add" ? post_request(endpoints, kLinksPath, body)
                         : command == "list"
                             ? fetch_json(endpoints, kLinksPath)
                             : request_json(endpoints, http::verb::delete_, kLinksPath + "/" + check_id(options.id),
                                            nullptr, 0, kChangeTimeout);
  std::string origin = endpoints.gateway_urls.at(reply.gateway_index);
  if (origin.ends_with('/')) origin.pop_back();
  return print_reply(options, reply.body, "links", [&](const Json& link) {
    fmt::print(
        "{}  {}  {}  {}\n", get_text(link, "id"),
        link.at("incident").is_null() ? "camera " + link.at("camera").dump() : "incident " + get_text(link, "incident"),
        command == "revoke" ? "revoked"
                            : fmt::format("until {}  {}{}", get_text(link, "end"), origin, get_text(link, "path")),
        get_text(link, "name"));
  });
}

template <typename Value = std::string>
CLI::Option* add_field(CLI::App& command, Options& options, const char* option_name, const char* field,
                       const char* help) {
  return command.add_option_function<Value>(
      option_name, [&options, field](const Value& value) { options.body[field] = value; }, help);
}

Subcommand::Action finish_definition(CLI::App& app, const std::shared_ptr<Options>& options,
                                     int (*run)(const Options&, const std::string&)) {
  app.require_subcommand(1);
  for (CLI::App* command : app.get_subcommands({})) {
    command->add_flag("--json", options->prints_json, "Print JSON");
    options->gateway.add_options(*command);
  }
  return [&app, options, run] { return run(*options, app.get_subcommands().front()->get_name()); };
}

const Subcommand kIncident("incident", "List, confirm and annotate fires", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_subcommand("list", "List the open incidents, and those of the last 24 h")
      ->add_flag("--all", options->lists_all, "Include the older ones");
  CLI::App* show = app.add_subcommand("show", "Print an incident with its changes and notes");
  CLI::App* add = app.add_subcommand("add", "Add a confirmed incident");
  CLI::App* change = app.add_subcommand("change", "Confirm, dismiss, edit or annotate an incident");
  for (CLI::App* command : {show, change})
    command->add_option("ID", options->id, "From `ridgeline incident list`")->required();
  add_field(*change, *options, "--state", "state", "confirmed, dismissed, contained or closed");
  for (CLI::App* command : {add, change}) {
    add_field(*command, *options, "--name", "name", "The fire's name");
    add_field(*command, *options, "--note", "note", "A note to append");
    command->add_option("--position", options->position, "In decimal degrees")
        ->type_name("LATITUDE,LONGITUDE")
        ->delimiter(',')
        ->expected(2);
    command->add_option("--camera", options->cameras, "A camera to add, by id or name")->allow_extra_args(false);
  }
  change->add_option("--remove-camera", options->removed_cameras, "A camera to remove")->allow_extra_args(false);
  return finish_definition(app, options, run_incident);
});

const Subcommand kLink("link", "Share one incident or camera with crews or the public", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* add = app.add_subcommand("add", "Make a link to --incident or --camera");
  add_field(*add, *options, "NAME", "name", "Who it is for")->required();
  add_field(*add, *options, "--incident", "incident", "From `ridgeline incident list`");
  add->add_option("--camera", options->cameras, "The camera's id or name")->expected(1)->allow_extra_args(false);
  add_field<double>(*add, *options, "--hours", "duration_h", "How long it works [24]");
  add->add_flag_callback(
      "--notes", [options] { options->body["notes"] = true; }, "Show the incident's notes");
  app.add_subcommand("list", "List the links in force");
  app.add_subcommand("revoke", "End a link")->add_option("ID", options->id, "From `ridgeline link list`")->required();
  return finish_definition(app, options, run_link);
});

}  // namespace
}  // namespace ridgeline
