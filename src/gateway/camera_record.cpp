#include "gateway/camera_record.h"

#include <algorithm>

namespace ridgeline {
namespace {

// A camera is stalled once the next block is kStallSlack late, but not before kMinStallTimeout.
constexpr Duration kMinStallTimeout = 1s;
constexpr Duration kStallSlack = 500ms;
// A status sent just after the last block says nothing about a route that broke with that block.
constexpr Duration kMinStatusDelay = 300ms;
// From the status that ends a pause to the arrival of the first block.
constexpr Duration kMaxFillTime = 700ms;
constexpr Duration kStatusTimeout = 2s;
// Blocks still reach the old gateway for this long after the first status has reached the new one.
constexpr Duration kHandoverDuration = 1s;
constexpr Duration kMaxFailoverDuration = 3s;
// A viewer blames its own connection if it has no notice by the next block's deadline.
constexpr Duration kStallNoticeLead = 150ms;
// In overload a camera sheds in nearly every GOP, and queues delay or drop the blocks that it sends in between.
constexpr Duration kCongestionMemory = 5s;
// Until a camera has measured its GOP.
constexpr Duration kAssumedGopDuration = 10s;

}  // namespace

void CameraRecord::merge_picture(const PictureReport& report) {
  if (!picture || report.block > picture->block) picture = report;
}

void CameraRecord::merge_status(const StatusReport& report) {
  if (status && report.arrival_time < status->arrival_time) return;
  if (!status || report.status.next_block.epoch != epoch_start_block.epoch) {
    epoch_start_block = report.status.next_block;
    start_time = report.arrival_time;
  }
  if (status && status->status.pause_cause && !report.status.pause_cause) {
    ended_pause_cause = *status->status.pause_cause;
    resume_time = report.arrival_time;
  }
  status = report;
  if (report.status.pause_cause == GapCause::kCongestion) congestion_time = report.arrival_time;
  if (report.status.pause_cause == GapCause::kSourceLate) source_late_time = report.arrival_time;
}

std::optional<GatewayId> CameraRecord::find_gateway() const {
  if (status && (!picture || status->arrival_time > picture->arrival_time - kHandoverDuration)) return status->gateway;
  return picture ? std::optional(picture->gateway) : std::nullopt;
}

std::optional<GapCause> CameraRecord::find_stall_cause(MonotonicTime now, const PeerMonitor& monitor) const {
  const MonotonicTime quiet_since = picture ? picture->arrival_time : monitor.get_boot_time();
  const Duration interval = std::max(picture ? picture->duration : Duration::zero(),
                                     status ? status->status.frame_interval : Duration::zero());
  const Duration lateness = now - quiet_since - std::max(kMinStallTimeout, interval + kStallSlack);
  const bool is_overdue =
      picture && now >= picture->capture_time + picture->duration + kLiveDeadline - kStallNoticeLead;
  if (lateness < Duration::zero() && !is_overdue) return std::nullopt;

  const bool has_status =
      status && status->arrival_time > quiet_since + kMinStatusDelay && now - status->arrival_time < kStatusTimeout;
  if (has_status && status->status.pause_cause) return status->status.pause_cause;
  // The first block after a pause is still filling.
  if (has_status && resume_time > quiet_since && now < resume_time + kMaxFillTime) return ended_pause_cause;
  const GapCause loss_cause = find_loss_cause(now, monitor);
  if (!has_status) {
    if (!picture || picture->block == unreachable_block) return GapCause::kNoRoute;
    // The camera may still be sending to a failed gateway, so nothing is known about its route.
    if (monitor.has_failed(picture->gateway)) return GapCause::kGatewayFailover;
    return lateness < Duration::zero() || loss_cause == GapCause::kGatewayFailover ? loss_cause : GapCause::kNoRoute;
  }
  // A restarted camera's IDs jump although it may have captured nothing yet.
  if (picture && picture->block.epoch < epoch_start_block.epoch && status->status.next_block == epoch_start_block)
    return GapCause::kWaitingForKeyframe;
  if (!picture || status->status.next_block > picture->block.get_successor()) return loss_cause;
  if (loss_cause == GapCause::kGatewayFailover) return loss_cause;
  // This status may have waited in the mesh, so only the camera can tell that its source has paused. Wait for that.
  if (!is_overdue) return std::nullopt;
  return loss_cause == GapCause::kRadioLoss ? GapCause::kNoRoute : loss_cause;
}

GapCause CameraRecord::find_loss_cause(MonotonicTime now, const PeerMonitor& monitor) const {
  const std::optional<GatewayId> gateway = picture ? picture->gateway : find_gateway();
  if (!gateway) return GapCause::kNoRoute;
  const MonotonicTime quiet_since = picture ? picture->arrival_time : monitor.get_boot_time();
  // A camera that has left a failed gateway and still loses its blocks has another problem.
  MonotonicTime outage_time = monitor.has_failed(*gateway) ? quiet_since : monitor.get_outage_time(*gateway);
  // A pause of this gateway also interrupts its peers' reports.
  if (quiet_since + kStatusTimeout > monitor.get_pause_start_time()) {
    outage_time = std::max(outage_time, monitor.get_outage_time(monitor.get_self_id()));
  }
  if (outage_time >= quiet_since && now - outage_time < kMaxFailoverDuration) return GapCause::kGatewayFailover;
  // A late source's blocks can miss their deadline at any time, with no status since the last one that met it.
  if (now - source_late_time < kStatusTimeout) return GapCause::kSourceLate;
  return now - congestion_time < kCongestionMemory ? GapCause::kCongestion : GapCause::kRadioLoss;
}

std::optional<GapCause> CameraRecord::correct_start_cause(MonotonicTime now, std::optional<GapCause> cause,
                                                          MonotonicTime decode_time) const {
  if (cause != GapCause::kRadioLoss && cause != GapCause::kCongestion) return cause;
  // The camera itself has reported it.
  if (cause == GapCause::kCongestion && now - congestion_time < kCongestionMemory) return cause;
  const Duration gop_duration = status ? status->status.gop_duration : 0us;
  const bool is_starting = gop_duration > 0us ? now < start_time + gop_duration + kLiveDeadline
                                              : now < start_time + kAssumedGopDuration && decode_time < start_time;
  return is_starting ? GapCause::kWaitingForKeyframe : cause;
}

}  // namespace ridgeline
