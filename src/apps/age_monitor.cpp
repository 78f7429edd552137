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
    ages_ = request_.get().value_or(ages_);
  }
  if (request_.valid() || now < request_time_) return;
  request_time_ = now + kRequestInterval;
  request_ = std::async(std::launch::async, &AgeMonitor::fetch_ages, this, now, gateway_index);
}

std::optional<AgeMonitor::Ages> AgeMonitor::fetch_ages(MonotonicTime now, std::size_t gateway_index) const try {
  const std::string target = sole_camera_ ? fmt::format("/api/v1/cameras/{}", *sole_camera_) : "/api/v1/cameras";
  const auto body = request_json(endpoints_, http::verb::get, target, nullptr, gateway_index, kRequestTimeout).body;
  Ages ages;
  for (const auto& camera : sole_camera_ ? nlohmann::ordered_json::array({body}) : body.at("cameras")) {
    Age& age = ages[camera.at("id").get<CameraId>()] = {camera.value("age_unverified", false)};
    const auto& cause = camera.at("stall_cause");
    const auto& age_ms = camera.at("last_picture_age_ms");
    if ((cause == "reserve" || cause == "reserve_waking") && !age_ms.is_null())
      age.still_time = now - from_seconds(age_ms.get<double>() / 1e3);
  }
  return ages;
} catch (const std::exception&) {
  // The stream's own connection reports an outage or a refused token.
  return std::nullopt;
}

}  // namespace ridgeline
