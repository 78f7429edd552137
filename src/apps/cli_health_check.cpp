#include "apps/cli_health_check.h"

#include <fmt/format.h>

#include <thread>

#include "client/websocket/http_client.h"

namespace ridgeline {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::ordered_json;

// Exceeds the time after which a gateway reports a stall.
constexpr Duration kStallDelay = 2s;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kRecoveryTimeout = 60s;
// The time of promise 5.
constexpr Duration kStableDuration = 5s;

Endpoints read_optional_endpoints(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? read_endpoints_file(path) : Endpoints{};
}

// Null if no gateway answers. Leaves `gateway_index` at the one that has.
Json fetch_list(const Endpoints& endpoints, const std::string& name, std::size_t& gateway_index) try {
  ApiReply reply = fetch_json(endpoints, "/api/v1/" + name, gateway_index);
  gateway_index = reply.gateway_index;
  return std::move(reply.body.at(name));
} catch (const std::runtime_error&) {
  return {};
}

// A node switches off only a camera whose video works.
bool has_working_video(const Json& camera) {
  return camera.at("live") == true || camera.at("stall_cause") == "reserve";
}

bool is_waking(const Json& camera) { return camera.at("stall_cause") == "reserve_waking"; }

}  // namespace

InstallationHealth fetch_installation_health(const std::filesystem::path& endpoints_path) {
  const Endpoints endpoints = read_optional_endpoints(endpoints_path);
  std::size_t gateway_index = 0;
  InstallationHealth health;
  std::set<CameraId> earlier_cameras;
  const Json cameras = fetch_list(endpoints, "cameras", gateway_index);
  if (cameras.is_null()) return health;
  const auto end_time = Clock::now() + kStallDelay;
  for (const Json& camera : cameras) {
    if (has_working_video(camera) || is_waking(camera)) earlier_cameras.insert(camera.at("id").get<CameraId>());
  }
  for (const Json& node : fetch_list(endpoints, "nodes", gateway_index)) {
    if (node.at("up") == true) health.up_nodes.insert(parse_node_id(node.at("node").get<std::string>()).value());
  }
  std::this_thread::sleep_until(end_time);
  for (const Json& camera : fetch_list(endpoints, "cameras", gateway_index)) {
    if ((has_working_video(camera) || is_waking(camera)) && earlier_cameras.contains(camera.at("id")))
      health.working_cameras[camera.at("id")] = camera.at("site_id");
  }
  return health;
}

std::vector<std::string> wait_for_cameras(const std::filesystem::path& endpoints_path,
                                          const InstallationHealth& health) {
  const Endpoints endpoints = read_optional_endpoints(endpoints_path);
  std::size_t gateway_index = 0;
  std::map<CameraId, std::string> causes;
  for (const auto& [camera, label] : health.working_cameras) causes[camera] = "no gateway answers";
  for (auto deadline = Clock::now() + kRecoveryTimeout; !causes.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    const Json cameras = fetch_list(endpoints, "cameras", gateway_index);
    if (cameras.is_null()) continue;
    std::map<CameraId, std::string> remaining_causes;
    for (const Json& camera : cameras) {
      if (has_working_video(camera) || !causes.contains(camera.at("id"))) continue;
      remaining_causes[camera.at("id")] = camera.at("stall_cause");
      // reserve.boot_timeout_s ends that state.
      if (is_waking(camera)) deadline = std::max(deadline, Clock::now() + kStableDuration);
    }
    causes = std::move(remaining_causes);
  }
  std::vector<std::string> descriptions;
  descriptions.reserve(causes.size());
  for (const auto& [camera, cause] : causes)
    descriptions.push_back(fmt::format("{} ({})", health.working_cameras.at(camera), cause));
  return descriptions;
}

WiredNodeProbe::WiredNodeProbe(const std::filesystem::path& endpoints_path, NodeId node)
    : endpoints_(read_optional_endpoints(endpoints_path)), node_(node) {}

bool WiredNodeProbe::is_up() {
  const std::string name = to_string(node_);
  for (std::size_t offset = 0; offset < endpoints_.gateway_urls.size(); ++offset) {
    const std::size_t index = (gateway_index_ + offset) % endpoints_.gateway_urls.size();
    Endpoints gateway = endpoints_;
    gateway.gateway_urls = {endpoints_.gateway_urls[index]};
    try {
      const Json status = fetch_json(gateway, "/api/v1/status").body;
      if (node_.role == Role::kGateway && status.value("node", "") != name) continue;
      gateway_index_ = index;
      if (node_.role == Role::kGateway) return status.at("ready");
      return std::ranges::any_of(status.at("archives"),
                                 [&](const Json& node) { return node.at("node") == name && node.at("up") == true; });
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return false;
}

bool WiredNodeProbe::wait_until_stable() {
  const auto start_time = Clock::now();
  for (auto down_time = start_time; down_time - start_time < kRecoveryTimeout;
       std::this_thread::sleep_for(kPollInterval)) {
    if (!is_up()) down_time = Clock::now();
    if (Clock::now() - down_time >= kStableDuration) return true;
  }
  return false;
}

}  // namespace ridgeline
