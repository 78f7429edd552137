#pragma once

#include <map>

#include "gateway/peer_messages.h"
#include "gateway/peer_monitor.h"
#include "gateway/snapshots.h"

namespace ridgeline {

// The state of every camera and relay, whichever gateway they report to. Gateways replicate it to each other.
class Directory {
 public:
  Directory(MonotonicTime boot_time, const PeerMonitor& monitor) : boot_time_(boot_time), monitor_(monitor) {}

  // These record what this gateway observed, and queue it for take_update().
  void publish_picture(const PictureReport& picture);
  void publish_status(const StatusReport& status);
  void publish_relay(const RelayReport& relay);
  void set_pinned(CameraId camera, bool is_pinned, UtcTime utc);
  // Pins `camera`, unless any change by an operator is or becomes known.
  void restore_pin(CameraId camera);

  // These record what a peer observed, unless something newer is known.
  void merge_picture(const PictureReport& picture);
  // Adding `clock_offset` converts the times in `update` to this gateway's clock.
  void merge_update(const DirectoryUpdate& update, Duration clock_offset);

  [[nodiscard]] bool is_update_full() const { return pending_.count_reports() >= kMaxReportsPerUpdate; }
  DirectoryUpdate take_update() { return std::exchange(pending_, {}); }
  // For a peer that has just connected: the state that is not republished periodically.
  [[nodiscard]] std::vector<DirectoryUpdate> make_initial_updates() const;

  // Empty while the camera's blocks arrive at some gateway.
  [[nodiscard]] std::optional<GapCause> find_stall_cause(MonotonicTime now, CameraId camera) const;
  // The most likely reason for a gap before the block of `camera` that `gateway` has just decoded.
  [[nodiscard]] GapCause find_gap_cause(MonotonicTime now, CameraId camera, GatewayId gateway) const;
  // Empty if no change to the pin is known.
  [[nodiscard]] std::optional<bool> find_pin(CameraId camera) const;
  // Leaves out the fields on demand.
  [[nodiscard]] CameraSnapshot get_camera(MonotonicTime now, CameraId camera) const;
  [[nodiscard]] std::vector<RelaySnapshot> get_relays(MonotonicTime now) const;

 private:
  struct Camera {
    std::optional<PictureReport> picture;
    std::optional<StatusReport> status;
    std::uint64_t pin_version = 0;
    MonotonicTime picture_publish_time = kDistantPast;
    // When the camera last reported that it sheds video.
    MonotonicTime congestion_time = kDistantPast;

    // Why a block that the camera sent would not arrive in time.
    [[nodiscard]] GapCause find_mesh_cause(MonotonicTime now) const;
  };

  // The most likely reason why a block of `camera` is lost now.
  [[nodiscard]] GapCause find_loss_cause(MonotonicTime now, CameraId camera) const;
  [[nodiscard]] const Camera& find_camera(CameraId camera) const;
  void merge_status(const StatusReport& status);
  void merge_relay(const RelayReport& relay);

  MonotonicTime boot_time_;
  const PeerMonitor& monitor_;
  std::map<CameraId, Camera> cameras_;
  std::map<NodeId, RelayReport> relays_;
  DirectoryUpdate pending_;
};

}  // namespace ridgeline
