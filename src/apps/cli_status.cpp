#include <fmt/format.h>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

struct StatusOptions {
  GatewayOptions gateway;
  bool lists_all = false;
  bool prints_json = false;
};

std::string get_site_id(const Json& object) {
  return replace_control_characters(object.at("site_id").get<std::string>());
}

std::string describe_node(const Json& node) {
  const std::string name = node.at("node");
  const std::string site_id = get_site_id(node);
  return site_id == name ? name : fmt::format("{} ({})", site_id, name);
}

void print_relays(const Json& relays) {
  std::vector<std::string> down_relays;
  for (const Json& relay : relays.at("down")) down_relays.push_back(describe_node(relay));
  fmt::print("relays: {} up{}\n", relays.at("up_count").get<int>(),
             down_relays.empty() ? "" : fmt::format(", {} DOWN: {}", down_relays.size(), fmt::join(down_relays, ", ")));
}

std::string describe_archive(const Json& node) {
  if (!node.at("up")) return "DOWN";
  const double hours = node.at("oldest_footage_age_s").get<double>() / 3600;
  return fmt::format("{}, {:.1f} GB, {} of footage{}{}", node.at("writable") ? "up" : "CANNOT WRITE",
                     node.at("used_bytes").get<double>() / 1e9,
                     hours < 48 ? fmt::format("{:.1f} h", hours) : fmt::format("{:.1f} days", hours / 24),
                     node.at("reconciled") ? "" : ", catching up",
                     node.at("retention_shortened") ? ", RETENTION SHORTENED" : "");
}

void print_gateway(const std::string& url, const Json& status) {
  std::string_view state = status.at("ready") ? "ready" : "starting";
  if (!status.at("radio_working")) state = "RADIO DOWN";
  if (status.at("isolated")) state = "ISOLATED";
  fmt::print("{}: {}, {} viewer connections\n", url, state, status.at("viewer_connection_count").get<int>());
  for (const Json& node : status.at("peers")) {
    fmt::print("{}: {}\n", describe_node(node), node.at("up") ? "up" : "DOWN");
  }
  for (const Json& node : status.at("archives")) {
    fmt::print("{}: {}\n", describe_node(node), describe_archive(node));
  }
  print_relays(status.at("relays"));
}

void print_camera(const Json& camera) {
  const Json& age_ms = camera.at("last_picture_age_ms");
  fmt::print("{:>6}  {:<12}  {:<24}  {:<15}  {:>11}  {:>6}  {:>5.1f}%  {:>7}{}\n", camera.at("id").get<int>(),
             get_site_id(camera), replace_control_characters(camera.at("name").get<std::string>()),
             camera.at("live") ? "live" : camera.at("stall_cause").get<std::string>(),
             age_ms.is_null() ? "none" : fmt::format("{:.1f} s", age_ms.get<double>() / 1e3), camera.at("route").size(),
             100 * camera.at("symbol_loss").get<double>(), camera.at("viewer_count").get<int>(),
             camera.at("pinned") ? "  pinned" : "");
}

void print_cameras(const Json& cameras, bool lists_all) {
  // A longer list would bury the cameras that need attention.
  constexpr std::size_t kMaxFullListCount = 24;
  std::vector<Json> rows;
  std::size_t live_count = 0;
  for (const Json& camera : cameras) {
    live_count += camera.at("live") ? 1 : 0;
    if (lists_all || cameras.size() <= kMaxFullListCount || !camera.at("live")) rows.push_back(camera);
  }
  fmt::print("cameras: {} of {} live\n", live_count, cameras.size());
  if (rows.empty()) return;
  fmt::print("\nCAMERA  {:<12}  {:<24}  {:<15}  PICTURE AGE  RELAYS    LOSS  VIEWERS\n", "SITE", "NAME", "STATE");
  for (const Json& camera : rows) print_camera(camera);
}

int show_status(const StatusOptions& options) {
  Endpoints endpoints = options.gateway.resolve_endpoints();
  const ApiReply status = fetch_json(endpoints, "/api/v1/status");
  const std::string url = endpoints.gateway_urls[status.gateway_index];
  endpoints.gateway_urls = {url};
  const Json cameras = fetch_json(endpoints, "/api/v1/cameras").body.at("cameras");
  if (options.prints_json) {
    print_json({{"url", url}, {"status", status.body}, {"cameras", cameras}});
  } else {
    print_gateway(url, status.body);
    print_cameras(cameras, options.lists_all);
  }
  return 0;
}

const Subcommand kStatus("status", "Show the state of the gateways, the archive and the cameras", [](CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  app.add_flag("--all", options->lists_all, "List the live cameras of a large installation too");
  app.add_flag("--json", options->prints_json, "Print everything as JSON");
  options->gateway.add_options(app);
  return Subcommand::Action([options] { return show_status(*options); });
});

}  // namespace
}  // namespace ridgeline
