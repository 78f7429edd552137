#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "management/channel_packets.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

struct NodeOptions {
  GatewayOptions gateway;
  std::string node;
  bool prints_json = false;
};

std::string format_line(const Json& line) {
  return fmt::format("{}  {}", line.at("time").get<std::string>(),
                     replace_control_characters(line.at("text").get<std::string>()));
}

void print_log(const Json& log) {
  fmt::print("{} has run for {:.0f} s\n", log.at("node").get<std::string>(), log.at("uptime_s").get<double>());
  for (const Json& line : log.at("lines")) fmt::print("{}\n", format_line(line));
  if (!log.at("source_error").is_null()) fmt::print("last source error: {}\n", format_line(log["source_error"]));
}

int call_node(const NodeOptions& options, bool is_restart) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  const std::string target =
      fmt::format("/api/v1/nodes/{}/{}", boost::urls::encode(options.node, boost::urls::unreserved_chars),
                  is_restart ? "restart" : "log");
  // Skips a hung gateway after the usual timeout, rather than after that of a call.
  const std::size_t gateway_index = fetch_json(endpoints, "/api/v1/session").gateway_index;
  const Json reply = request_json(endpoints, is_restart ? http::verb::post : http::verb::get, target, nullptr,
                                  gateway_index, kCallTimeout + kApiTimeout)
                         .body;
  if (options.prints_json) {
    print_json(reply);
  } else if (is_restart) {
    fmt::print("{} restarts\n", reply.at("node").get<std::string>());
  } else {
    print_log(reply);
  }
  return 0;
}

const Subcommand kNode("node", "Diagnose a relay or a camera node through the mesh", [](CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  app.require_subcommand(1);
  CLI::App* log = app.add_subcommand("log", "Print the node's recent log, and its video source's last error");
  CLI::App* restart = app.add_subcommand("restart", "Restart the node's program");
  for (CLI::App* command : {log, restart}) {
    command->add_option("NODE", options->node, "A site id, or a name such as relay:7 or camera:3")->required();
    command->add_flag("--json", options->prints_json, "Print JSON");
    options->gateway.add_options(*command);
  }
  return Subcommand::Action([=] { return call_node(*options, restart->parsed()); });
});

}  // namespace
}  // namespace ridgeline
