#pragma once

#include "gateway/radio/camera_receiver.h"

namespace ridgeline {

// The radio side of a viewer gateway, which has no radio.
class NullReceiver final : public CameraReceiver {
 public:
  MonotonicTime poll(MonotonicTime /*now*/) override { return kNever; }
  void set_camera_keys(const std::map<CameraId, Key>& /*camera_keys*/) override {}
  void set_watcher_count(MonotonicTime /*now*/, CameraId /*camera*/, int /*watcher_count*/) override {}
  void set_pinned(CameraId /*camera*/, bool /*is_pinned*/) override {}
  void mark_saved(CameraId /*camera*/, BlockId /*block*/) override {}
  void observe_epoch(CameraId /*camera*/, std::uint32_t /*epoch*/) override {}
  void enable_epoch_grants() override {}
  void retract_gateway(MonotonicTime /*now*/, GatewayId /*gateway*/) override {}
  void set_isolation(MonotonicTime /*now*/, Isolation /*isolation*/) override {}
  [[nodiscard]] bool is_radio_working(MonotonicTime /*now*/) const override { return false; }
};

}  // namespace ridgeline
