#include <fmt/format.h>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "planning/report_text.h"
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
  std::string disks;
  for (const Json& disk : node.value("disks", Json::array())) {
    const char* state = !disk.at("online")     ? "OFFLINE"
                        : !disk.at("writable") ? "CANNOT WRITE"
                        : disk.at("slow")      ? "SLOW"
                                               : "up";
    disks += fmt::format("\n      disk {}: {}, {:.1f} GB, {:.1f} GB free",
                         replace_control_characters(disk.at("name").get<std::string>()), state,
                         disk.at("used_bytes").get<double>() / 1e9, disk.at("free_bytes").get<double>() / 1e9);
  }
  return fmt::format("{}, {:.1f} GB, {} of footage{}{}{}", node.at("writable") ? "up" : "CANNOT WRITE",
                     node.at("used_bytes").get<double>() / 1e9,
                     hours < 48 ? fmt::format("{:.1f} h", hours) : fmt::format("{:.1f} days", hours / 24),
                     node.at("reconciled") ? "" : ", catching up",
                     node.at("retention_shortened") ? ", RETENTION SHORTENED" : "", disks);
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

constexpr std::size_t kMaxListedNodeCount = 5;

std::string format_value(const Json& value, std::string_view unit = "") {
  if (value.is_null()) return "-";
  return value.is_string() ? replace_control_characters(value.get<std::string>()) : value.dump().append(unit);
}

std::string format_version(const Json& node) { return format_value(node.at("version")); }

std::string format_battery(const Json& node) {
  const Json hours = node.value("battery_hours_left", Json());
  return format_value(node.at("battery_percent"), "%") + (hours.is_null() ? "" : ", " + format_value(hours, " h"));
}

std::string format_mesh_keys(const Json& node) {
  const Json& accepted = node.at("accepted_mesh_key_id");
  return format_value(node.at("mesh_key_id")) + (accepted.is_null() ? "" : ", accepting " + format_value(accepted));
}

// Names the nodes only if they differ.
void print_groups(std::string_view title, const Json& nodes, std::string (*format_group)(const Json&)) {
  std::map<std::string, std::vector<std::string>> groups;
  for (const Json& node : nodes) groups[format_group(node)].push_back(get_site_id(node));
  groups.erase(format_value(nullptr));
  for (const auto& [group, site_ids] : groups) {
    fmt::print("{}: {} on {}{}\n", title, group, format_count(site_ids.size(), "node"),
               groups.size() == 1 ? "" : ": " + format_list(site_ids, kMaxListedNodeCount));
  }
}

template <typename Compare>
void print_extremes(std::string_view title, const Json& nodes, const char* field, std::string_view unit) {
  std::multimap<int, std::string, Compare> readings;
  for (const Json& node : nodes) {
    const Json value = node.value(field, Json());
    if (!value.is_null()) readings.emplace(value.get<int>(), get_site_id(node) + " " + format_value(value, unit));
  }
  std::vector<std::string> texts;
  texts.reserve(readings.size());
  for (const auto& [value, text] : readings) texts.push_back(text);
  if (!texts.empty()) fmt::print("{}: {}\n", title, format_list(texts, kMaxListedNodeCount));
}

void print_nodes(const Json& nodes, bool lists_all) {
  print_groups("version", nodes, format_version);
  print_groups("mesh key", nodes, format_mesh_keys);
  print_extremes<std::less<>>("lowest batteries", nodes, "battery_percent", "%");
  print_extremes<std::less<>>("first to run out", nodes, "battery_hours_left", " h");
  print_extremes<std::greater<>>("highest temperatures", nodes, "temperature_c", " C");
  if (!lists_all) return;
  constexpr const char* kRowFormat = "{:<28}  {:<7}  {:<8}  {:>11}  {:>11}  {}\n";
  fmt::print("\n");
  fmt::print(kRowFormat, "NODE", "STATE", "VERSION", "BATTERY", "TEMPERATURE", "MESH KEY");
  for (const Json& node : nodes) {
    const std::string_view state = node.at("up") == true ? "up" : "DOWN";
    fmt::print(kRowFormat, describe_node(node), node.at("up").is_null() ? "unknown" : state, format_version(node),
               format_battery(node), format_value(node.at("temperature_c"), " C"), format_mesh_keys(node));
  }
  fmt::print("\n");
}

bool is_age_unverified(const Json& camera) { return camera.at("live") && camera.value("age_unverified", false); }

bool has_reserve_fault(const Json& camera) { return camera.value("reserve_fault", Json()).is_string(); }

void print_camera(const Json& camera) {
  const Json& age_ms = camera.at("last_picture_age_ms");
  fmt::print("{:>6}  {:<12}  {:<24}  {:<15}  {:>11}  {:>6}  {:>5.1f}%  {:>7}{}{}\n", camera.at("id").get<int>(),
             get_site_id(camera), replace_control_characters(camera.at("name").get<std::string>()),
             is_age_unverified(camera) ? "age unverified"
             : camera.at("live")       ? "live"
                                       : camera.at("stall_cause").get<std::string>(),
             age_ms.is_null() ? "none" : fmt::format("{:.1f} s", age_ms.get<double>() / 1e3), camera.at("route").size(),
             100 * camera.at("symbol_loss").get<double>(), camera.at("viewer_count").get<int>(),
             camera.at("pinned") ? "  pinned" : "",
             has_reserve_fault(camera) ? "  reserve fault: " + camera.at("reserve_fault").get<std::string>() : "");
}

void print_cameras(const Json& cameras, bool lists_all) {
  // A longer list would bury the cameras that need attention.
  constexpr std::size_t kMaxFullListCount = 24;
  std::vector<Json> rows;
  std::size_t live_count = 0;
  for (const Json& camera : cameras) {
    live_count += camera.at("live") ? 1 : 0;
    if (lists_all || cameras.size() <= kMaxFullListCount || !camera.at("live") || is_age_unverified(camera) ||
        has_reserve_fault(camera))
      rows.push_back(camera);
  }
  fmt::print("cameras: {} of {} live\n", live_count, cameras.size());
  if (rows.empty()) return;
  fmt::print("\nCAMERA  {:<12}  {:<24}  {:<15}  PICTURE AGE  RELAYS    LOSS  VIEWERS\n", "SITE", "NAME", "STATE");
  for (const Json& camera : rows) print_camera(camera);
}

int show_status(const StatusOptions& options) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  const ApiReply camera_reply = fetch_json(endpoints, "/api/v1/cameras");
  const ApiReply node_reply = fetch_json(endpoints, "/api/v1/nodes", camera_reply.gateway_index);
  // Last, so that it names a gateway that still answers.
  const ApiReply status = fetch_json(endpoints, "/api/v1/status", node_reply.gateway_index);
  const std::string url = endpoints.gateway_urls[status.gateway_index];
  const Json& cameras = camera_reply.body.at("cameras");
  const Json& nodes = node_reply.body.at("nodes");
  if (options.prints_json) {
    print_json({{"url", url}, {"status", status.body}, {"cameras", cameras}, {"nodes", nodes}});
  } else {
    print_gateway(url, status.body);
    print_nodes(nodes, options.lists_all);
    print_cameras(cameras, options.lists_all);
  }
  return 0;
}

const Subcommand kStatus("status", "Show the state of the gateways, the archive and the cameras", [](CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  app.add_flag("--all", options->lists_all, "List every node and every camera");
  app.add_flag("--json", options->prints_json, "Print everything as JSON");
  options->gateway.add_options(app);
  return Subcommand::Action([options] { return show_status(*options); });
});

}  // namespace
}  // namespace ridgeline
