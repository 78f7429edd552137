#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <random>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "gateway/http/utc_text.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

const std::string kHoldsPath = "/api/v1/holds";
// A gateway waits 5 s for the archive nodes' lists, and 5 s for their acks.
constexpr Duration kChangeTimeout = 12s;

struct HoldOptions {
  GatewayOptions gateway;
  std::string name;
  std::vector<std::string> cameras;
  std::string begin;
  std::string end;
  std::string id;
  bool prints_json = false;
};

int print_holds(const HoldOptions& options, const Json& reply) {
  if (options.prints_json) {
    print_json(reply);
    return 0;
  }
  const Json holds = reply.contains("holds") ? reply["holds"] : Json::array({reply});
  if (holds.empty()) fmt::print("no holds\n");
  for (const Json& hold : holds) {
    fmt::print("{}  {} to {}  cameras {}  {} ({})\n", hold.at("id").get<std::string>(),
               hold.at("begin").get<std::string>(), hold.at("end").get<std::string>(),
               fmt::join(hold.at("cameras").get<std::vector<CameraId>>(), ","),
               replace_control_characters(hold.at("name").get<std::string>()),
               replace_control_characters(hold.at("created_by").get<std::string>()));
  }
  return 0;
}

int add_hold(const HoldOptions& options) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  std::random_device random;
  // With `request_id`, a request that request_json() repeats through another gateway adds one hold.
  Json body{{"request_id", fmt::format("{:08x}{:08x}", random(), random())},
            {"name", options.name},
            {"begin", format_utc(parse_time_option("--begin", options.begin))},
            {"end", format_utc(parse_time_option("--end", options.end))}};
  const RemoteClient client(endpoints);
  for (const std::string& camera : options.cameras) body["cameras"].push_back(client.resolve_camera(camera));
  return print_holds(options, request_json(endpoints, http::verb::post, kHoldsPath, body,
                                           client.get_responsive_gateway(), kChangeTimeout)
                                  .body);
}

int list_holds(const HoldOptions& options) {
  return print_holds(options, fetch_json(options.gateway.resolve_endpoints(), kHoldsPath).body);
}

// The body is null unless a gateway lists the hold.
ApiReply find_listed_hold(const Endpoints& endpoints, const std::string& id) try {
  const ApiReply reply = fetch_json(endpoints, kHoldsPath);
  for (const Json& hold : reply.body.at("holds")) {
    if (boost::iequals(hold.at("id").get<std::string>(), id)) return {reply.gateway_index, hold};
  }
  return {reply.gateway_index, nullptr};
} catch (const std::runtime_error&) {
  // A release needs fewer archive nodes than a list, and reports its own errors.
  return {};
}

int release_hold(const HoldOptions& options) {
  if (options.id.empty() || options.id.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    throw ConfigError("ID must be the hexadecimal id that `ridgeline hold list` prints");
  }
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  const ApiReply listed = find_listed_hold(endpoints, options.id);
  try {
    const std::string target = kHoldsPath + "/" + options.id;
    return print_holds(
        options,
        request_json(endpoints, http::verb::delete_, target, nullptr, listed.gateway_index, kChangeTimeout).body);
  } catch (const UnknownResourceError&) {
    // A gateway has released the hold without confirming it, and request_json() has repeated the request at the next.
    if (listed.body.is_null()) throw;
    return print_holds(options, listed.body);
  }
}

const Subcommand kHold("hold", "Keep an incident's footage beyond retention and quota", [](CLI::App& app) {
  auto options = std::make_shared<HoldOptions>();
  app.require_subcommand(1);
  CLI::App* add = app.add_subcommand("add", "Keep a range of these cameras; it may end in the future");
  add->add_option("NAME", options->name, "The incident")->required();
  add->add_option("CAMERA", options->cameras, "Each camera's id or name")->required();
  add->add_option("--begin", options->begin, "The range's start, such as 2027-01-08T07:30:00Z")->required();
  add->add_option("--end", options->end, "The range's end")->required();
  CLI::App* list = app.add_subcommand("list", "List the holds");
  CLI::App* release = app.add_subcommand("release", "Let a hold's footage expire");
  release->add_option("ID", options->id, "From `ridgeline hold list`")->required();
  for (CLI::App* command : {add, list, release}) {
    command->add_flag("--json", options->prints_json, "Print JSON");
    options->gateway.add_options(*command);
  }
  return Subcommand::Action([=] {
    return (add->parsed() ? add_hold : list->parsed() ? list_holds : release_hold)(*options);
  });
});

}  // namespace
}  // namespace ridgeline
