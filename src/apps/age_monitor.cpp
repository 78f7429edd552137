#include "apps/age_monitor.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

constexpr Duration kRequestInterval = 10s;
// The program's exit waits for a request.
constexpr Duration kRequestTimeout = 2s;

}  // namespace

void AgeMonitor::poll(MonotonicTime now, std::size_t gateway_index) {
  if (request_.valid() && request_.wait_for(0s) == std::future_status::ready) {
    unverified_cameras_ = request_.get().value_or(unverified_cameras_);
  }
  if (request_.valid() || now < request_time_) return;
  request_time_ = now + kRequestInterval;
  request_ = std::async(std::launch::async, &AgeMonitor::fetch_unverified_cameras, this, gateway_index);
}

std::optional<std::set<CameraId>> AgeMonitor::fetch_unverified_cameras(std::size_t gateway_index) const try {
  const std::string target = sole_camera_ ? fmt::format("/api/v1/cameras/{}", *sole_camera_) : "/api/v1/cameras";
  const auto body = request_json(endpoints_, http::verb::get, target, nullptr, gateway_index, kRequestTimeout).body;
  std::set<CameraId> cameras;
  for (const auto& camera : sole_camera_ ? nlohmann::ordered_json::array({body}) : body.at("cameras")) {
    if (camera.value("age_unverified", false)) cameras.insert(camera.at("id").get<CameraId>());
  }
  return cameras;
} catch (const std::exception&) {
  // The stream's own connection reports an outage or a refused token.
  return std::nullopt;
}

}  // namespace ridgeline
