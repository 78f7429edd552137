#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "management/channel_packets.h"
#include "management/tunnel/tunnel_end.h"
#include "management/tunnel_json.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

// A node takes 64 calls in 40 s, and the gateways need some.
constexpr Duration kExchangeInterval = 800ms;

struct NodeOptions {
  GatewayOptions gateway;
  std::string node;
  bool prints_json = false;
  std::uint16_t port = 0;
  bool uses_https = false;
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

class NodeClient {
 public:
  // Skips a hung gateway after the usual timeout, rather than after that of a call.
  explicit NodeClient(const NodeOptions& options)
      : endpoints_(options.gateway.resolve_endpoints()),
        path_("/api/v1/nodes/" + boost::urls::encode(options.node, boost::urls::unreserved_chars) + "/"),
        gateway_index_(fetch_json(endpoints_, "/api/v1/session").gateway_index) {}

  Json call_node(http::verb method, const std::string& operation, const Json& body = nullptr) {
    // A reboot takes two calls in a row.
    ApiReply reply =
        request_json(endpoints_, method, path_ + operation, body, gateway_index_, 2 * kCallTimeout + kApiTimeout);
    gateway_index_ = reply.gateway_index;
    return std::move(reply.body);
  }

 private:
  Endpoints endpoints_;
  std::string path_;
  std::size_t gateway_index_;
};

int run_operation(const NodeOptions& options, const std::string& operation) {
  const Json reply = NodeClient(options).call_node(operation == "log" ? http::verb::get : http::verb::post, operation);
  if (options.prints_json) {
    print_json(reply);
  } else if (operation == "log") {
    print_log(reply);
  } else {
    fmt::print("{}{}\n", reply.at("node").get<std::string>(),
               operation == "restart" ? " restarts" : "'s camera reboots");
  }
  return 0;
}

[[noreturn]] void run_tunnel(const NodeOptions& options) {
  NodeClient client(options);
  TunnelEnd tunnel(options.port);
  const auto session = static_cast<std::uint64_t>(draw_boot_id()) >> 11;
  bool is_announced = false;
  for (std::uint64_t sequence = 0;;) {
    const auto next_time = std::chrono::steady_clock::now() + kExchangeInterval;
    const Json reply = client.call_node(http::verb::post, "tunnel",
                                        {{"session", session},
                                         {"sequence", sequence++},
                                         {"https", options.uses_https},
                                         {"chunks", format_chunks(tunnel.take_chunks(kMaxTunnelRequestDataBytes))}});
    tunnel.write_chunks(parse_chunks(reply.at("chunks")));
    if (reply.at("reset") == true) {
      tunnel.close_connections();
      sequence = 0;
    }
    if (!std::exchange(is_announced, true)) {
      fmt::print("The camera's page is at {}://127.0.0.1:{}/ until Ctrl-C\n", options.uses_https ? "https" : "http",
                 tunnel.get_listen_port());
      std::fflush(stdout);
    }
    std::this_thread::sleep_until(next_time);
  }
}

const Subcommand kNode("node", "Diagnose a relay or a camera node through the mesh", [](CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  app.require_subcommand(1);
  CLI::App* log = app.add_subcommand("log", "Print the node's recent log, and its video source's last error");
  CLI::App* restart = app.add_subcommand("restart", "Restart the node's program");
  CLI::App* reboot = app.add_subcommand("reboot-camera", "Reboot the node's IP camera, with ONVIF");
  CLI::App* tunnel = app.add_subcommand("tunnel", "Open the IP camera's web page at a local port");
  for (CLI::App* command : {log, restart, reboot, tunnel}) {
    command->add_option("NODE", options->node, "A site id, or a name such as relay:7 or camera:3")->required();
    if (command != tunnel) command->add_flag("--json", options->prints_json, "Print JSON");
    options->gateway.add_options(*command);
  }
  tunnel->add_option("--port", options->port, "The local port [a free one]");
  tunnel->add_flag("--https", options->uses_https, "Reach the camera's HTTPS port instead of its HTTP port");
  return Subcommand::Action([=, &app] {
    if (tunnel->parsed()) run_tunnel(*options);
    return run_operation(*options, app.get_subcommands().front()->get_name());
  });
});

}  // namespace
}  // namespace ridgeline
