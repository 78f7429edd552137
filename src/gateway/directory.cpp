#include "gateway/directory.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr Duration kPicturePublishInterval = 250ms;
// A camera is stalled once the next block is kStallSlack late, but not before kMinStallTimeout.
constexpr Duration kMinStallTimeout = 1s;
constexpr Duration kStallSlack = 500ms;
// A status sent just after the last block says nothing about a route that broke with that block.
constexpr Duration kMinStatusDelay = 300ms;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kMaxFailoverDuration = 3s;
// A viewer blames its own connection if it has no notice by the next block's deadline.
constexpr Duration kStallNoticeLead = 100ms;
// In overload a camera sheds in nearly every GOP, and queues delay or drop the blocks that it sends in between.
constexpr Duration kCongestionMemory = 5s;

}  // namespace

void Directory::publish_picture(const PictureReport& picture) {
  merge_picture(picture);
  MonotonicTime& publish_time = cameras_[picture.camera].picture_publish_time;
  if (picture.arrival_time - publish_time < kPicturePublishInterval) return;
  publish_time = picture.arrival_time;
  pending_.pictures.push_back(picture);
}

void Directory::publish_status(const StatusReport& status) {
  merge_status(status);
  pending_.statuses.push_back(status);
}

void Directory::publish_relay(const RelayReport& relay) {
  merge_relay(relay);
  pending_.relays.push_back(relay);
}

// The time orders this change after earlier ones that this gateway has missed, during a restart or a partition.
void Directory::set_pinned(CameraId camera, bool is_pinned, UtcTime utc) {
  std::uint64_t& version = cameras_[camera].pin_version;
  const auto utc_us = static_cast<std::uint64_t>(std::max(utc.time_since_epoch(), Duration::zero()).count());
  version = 2 * std::max(version / 2 + 1, utc_us) + (is_pinned ? 1 : 0);
  pending_.pins.push_back({camera, version});
}

void Directory::restore_pin(CameraId camera) {
  std::uint64_t& version = cameras_[camera].pin_version;
  version = std::max<std::uint64_t>(version, 1);
  pending_.pins.push_back({camera, version});
}

void Directory::merge_picture(const PictureReport& picture) {
  std::optional<PictureReport>& known = cameras_[picture.camera].picture;
  if (!known || picture.block > known->block) known = picture;
}

void Directory::merge_status(const StatusReport& status) {
  Camera& camera = cameras_[status.status.camera];
  if (camera.status && status.arrival_time < camera.status->arrival_time) return;
  camera.status = status;
  if (status.status.pause_cause == GapCause::kCongestion) camera.congestion_time = status.arrival_time;
}

void Directory::merge_relay(const RelayReport& relay) {
  RelayReport& known = relays_.try_emplace(relay.telemetry.relay, relay).first->second;
  if (relay.arrival_time >= known.arrival_time) known = relay;
}

void Directory::merge_update(const DirectoryUpdate& update, Duration clock_offset) {
  for (PictureReport picture : update.pictures) {
    picture.arrival_time += clock_offset;
    picture.capture_time += clock_offset;
    merge_picture(picture);
  }
  for (const StatusReport& status : update.statuses) {
    merge_status({status.gateway, status.arrival_time + clock_offset, status.status});
  }
  for (const RelayReport& relay : update.relays) merge_relay({relay.arrival_time + clock_offset, relay.telemetry});
  for (const PinReport& pin : update.pins) {
    std::uint64_t& version = cameras_[pin.camera].pin_version;
    version = std::max(version, pin.version);
  }
}

std::vector<DirectoryUpdate> Directory::make_initial_updates() const {
  std::vector<DirectoryUpdate> updates(1);
  for (const auto& [id, camera] : cameras_) {
    if (updates.back().count_reports() >= kMaxReportsPerUpdate) updates.emplace_back();
    if (camera.picture) updates.back().pictures.push_back(*camera.picture);
    if (camera.pin_version > 0) updates.back().pins.push_back({id, camera.pin_version});
  }
  return updates;
}

std::optional<GapCause> Directory::find_stall_cause(MonotonicTime now, CameraId camera) const {
  const Camera& entry = find_camera(camera);
  const std::optional<PictureReport>& picture = entry.picture;
  const std::optional<StatusReport>& status = entry.status;
  const MonotonicTime quiet_since = picture ? picture->arrival_time : boot_time_;
  const Duration timeout = std::max(kMinStallTimeout, picture ? picture->duration + kStallSlack : Duration::zero());
  if (now - quiet_since < timeout) {
    const bool is_overdue =
        picture && now >= picture->capture_time + picture->duration + kLiveDeadline - kStallNoticeLead;
    return is_overdue ? std::optional(find_loss_cause(now, camera)) : std::nullopt;
  }
  const bool has_gateway_failed = picture && monitor_.has_failed(picture->gateway);
  if (status && status->arrival_time > quiet_since + kMinStatusDelay && now - status->arrival_time < kStatusTimeout) {
    // A camera's status reaches its new gateway before its first block does.
    const bool is_failing_over = has_gateway_failed && now - quiet_since < kMaxFailoverDuration;
    return status->status.pause_cause.value_or(is_failing_over ? GapCause::kGatewayFailover
                                                               : entry.find_mesh_cause(now));
  }
  // The camera may still be sending to that gateway, so nothing is known about its route.
  return has_gateway_failed ? GapCause::kGatewayFailover : GapCause::kNoRoute;
}

GapCause Directory::find_loss_cause(MonotonicTime now, CameraId camera) const {
  const Camera& entry = find_camera(camera);
  if (!entry.picture) return GapCause::kNoRoute;
  return monitor_.has_failed(entry.picture->gateway) ? GapCause::kGatewayFailover : entry.find_mesh_cause(now);
}

GapCause Directory::find_gap_cause(MonotonicTime now, CameraId camera, GatewayId gateway) const {
  const GapCause cause = find_loss_cause(now, camera);
  const std::optional<PictureReport>& picture = find_camera(camera).picture;
  // A camera can leave a failed gateway before that gateway's peers know of the failure.
  const bool has_moved = picture && picture->gateway != gateway;
  return cause == GapCause::kRadioLoss && has_moved ? GapCause::kGatewayFailover : cause;
}

GapCause Directory::Camera::find_mesh_cause(MonotonicTime now) const {
  return now - congestion_time < kCongestionMemory ? GapCause::kCongestion : GapCause::kRadioLoss;
}

std::optional<bool> Directory::find_pin(CameraId camera) const {
  const std::uint64_t version = find_camera(camera).pin_version;
  return version == 0 ? std::nullopt : std::optional(version % 2 == 1);
}

CameraSnapshot Directory::get_camera(MonotonicTime now, CameraId camera) const {
  const std::optional<PictureReport>& picture = find_camera(camera).picture;
  const std::optional<StatusReport>& status = find_camera(camera).status;
  CameraSnapshot snapshot{
      .camera = camera, .stall_cause = find_stall_cause(now, camera), .is_pinned = find_pin(camera).value_or(false)};
  if (picture) {
    snapshot.gateway = picture->gateway;
    snapshot.last_picture_utc = picture->capture_utc;
    snapshot.last_picture_age = now - picture->capture_time;
  } else if (!snapshot.stall_cause) {
    snapshot.stall_cause = GapCause::kNoRoute;
  }
  if (status) {
    if (!picture || status->arrival_time > picture->arrival_time) snapshot.gateway = status->gateway;
    snapshot.route = status->status.route;
    snapshot.symbol_loss = status->status.symbol_loss;
    snapshot.gop_duration = status->status.gop_duration;
    snapshot.unsaved_bytes = status->status.unsaved_bytes;
  }
  return snapshot;
}

std::vector<RelaySnapshot> Directory::get_relays(MonotonicTime now) const {
  std::vector<RelaySnapshot> snapshots;
  snapshots.reserve(relays_.size());
  for (const auto& [id, relay] : relays_) snapshots.push_back({relay.telemetry, now - relay.arrival_time});
  return snapshots;
}

const Directory::Camera& Directory::find_camera(CameraId camera) const {
  static const Camera kUnknownCamera;
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() ? kUnknownCamera : entry->second;
}

}  // namespace ridgeline
