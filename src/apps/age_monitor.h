#pragma once

#include <future>
#include <map>

#include "client/websocket/http_client.h"

namespace ridgeline {

// Follows what the API says about the age of each camera's picture, and the video stream does not carry.
class AgeMonitor {
 public:
  // Requests only `sole_camera`, if given.
  AgeMonitor(Endpoints endpoints, std::optional<CameraId> sole_camera)
      : endpoints_(std::move(endpoints)), sole_camera_(sole_camera) {}

  // Never blocks. `gateway_index` is the gateway to ask first.
  void poll(MonotonicTime now, std::size_t gateway_index);
  [[nodiscard]] bool is_age_unverified(CameraId camera) const { return find_age(camera).is_unverified; }
  // When the newest picture of a camera in reserve mode was captured.
  [[nodiscard]] std::optional<MonotonicTime> find_still_time(CameraId camera) const {
    return find_age(camera).still_time;
  }

 private:
  struct Age {
    bool is_unverified = false;
    std::optional<MonotonicTime> still_time;
  };
  using Ages = std::map<CameraId, Age>;

  [[nodiscard]] Age find_age(CameraId camera) const { return ages_.contains(camera) ? ages_.at(camera) : Age{}; }
  // Empty if no gateway has answered.
  [[nodiscard]] std::optional<Ages> fetch_ages(MonotonicTime now, std::size_t gateway_index) const;

  const Endpoints endpoints_;
  const std::optional<CameraId> sole_camera_;
  Ages ages_;
  MonotonicTime request_time_ = kDistantPast;
  std::future<std::optional<Ages>> request_;
};

}  // namespace ridgeline
