#pragma once

#include <future>
#include <set>

#include "client/websocket/http_client.h"

namespace ridgeline {

// Follows which cameras have `age_unverified` in the API. The video stream does not carry that.
class AgeMonitor {
 public:
  // Requests only `sole_camera`, if given.
  AgeMonitor(Endpoints endpoints, std::optional<CameraId> sole_camera)
      : endpoints_(std::move(endpoints)), sole_camera_(sole_camera) {}

  // Never blocks. `gateway_index` is the gateway to ask first.
  void poll(MonotonicTime now, std::size_t gateway_index);
  [[nodiscard]] bool is_age_unverified(CameraId camera) const { return unverified_cameras_.contains(camera); }

 private:
  // Empty if no gateway has answered.
  [[nodiscard]] std::optional<std::set<CameraId>> fetch_unverified_cameras(std::size_t gateway_index) const;

  const Endpoints endpoints_;
  const std::optional<CameraId> sole_camera_;
  std::set<CameraId> unverified_cameras_;
  MonotonicTime request_time_ = kDistantPast;
  std::future<std::optional<std::set<CameraId>>> request_;
};

}  // namespace ridgeline
