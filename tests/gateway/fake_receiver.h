#pragma once

#include <set>

#include "gateway/radio/camera_receiver.h"

namespace ridgeline {

// Records what a gateway tells its radio side.
struct FakeReceiver : CameraReceiver {
  explicit FakeReceiver(Listener& gateway) : listener(gateway) {}

  MonotonicTime poll(MonotonicTime /*now*/) override { return kNever; }
  void set_camera_keys(const std::map<CameraId, Key>& /*camera_keys*/) override {}
  void set_watcher_count(MonotonicTime /*now*/, CameraId camera, int watcher_count) override {
    watched[camera] = watcher_count > 0;
    watcher_counts[camera] = watcher_count;
  }
  void set_substream_requested(MonotonicTime /*now*/, CameraId camera, bool is_requested) override {
    substream_requests[camera] = is_requested;
  }
  void set_pinned(CameraId /*camera*/, bool /*is_pinned*/) override {}
  void mark_saved(CameraId camera, BlockId block) override { saved.emplace(camera, block); }
  void observe_epoch(CameraId camera, std::uint32_t epoch) override {
    epochs[camera] = std::max(epochs[camera], epoch);
  }
  void observe_viewer_epoch(MonotonicTime /*now*/, CameraId camera, std::uint32_t epoch) override {
    observe_epoch(camera, epoch);
  }
  void enable_epoch_grants() override { epochs_at_first_grant = epochs; }
  void retract_gateway(MonotonicTime /*now*/, GatewayId gateway) override { retracted.push_back(gateway); }
  void set_clock_confirmed(bool value) override { is_clock_confirmed = value; }
  void set_cameras_without_quorum(const std::set<CameraId>& cameras) override { cameras_without_quorum = cameras; }
  void set_isolation(MonotonicTime /*now*/, Isolation value) override { isolation = value; }
  void set_uplink_capacity(MonotonicTime /*now*/, std::optional<DataRate> value) override { uplink_capacity = value; }
  void set_turned_away_cameras(const std::set<CameraId>& cameras) override { turned_away_cameras = cameras; }
  [[nodiscard]] bool is_radio_working(MonotonicTime /*now*/) const override { return has_radio; }

  Listener& listener;
  bool has_radio = true;
  bool is_clock_confirmed = false;
  std::set<CameraId> cameras_without_quorum;
  Isolation isolation = Isolation::kNone;
  std::optional<DataRate> uplink_capacity;
  std::set<CameraId> turned_away_cameras;
  std::map<CameraId, bool> watched;
  std::map<CameraId, int> watcher_counts;
  std::map<CameraId, bool> substream_requests;
  std::set<std::pair<CameraId, BlockId>> saved;
  std::map<CameraId, std::uint32_t> epochs;
  std::optional<std::map<CameraId, std::uint32_t>> epochs_at_first_grant;
  std::vector<GatewayId> retracted;
};

}  // namespace ridgeline
