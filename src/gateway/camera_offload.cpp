#include "gateway/camera_offload.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace ridgeline {
namespace {

constexpr double kRateTimeConstantS = 1;
// Longer than the queues that a restart or a pause leaves on a fast link.
constexpr Duration kMeasurementDuration = 700ms;
// Shares of the capacity: what is allocated, and the band of live video in which no camera moves. The allocation is
// above the band, so that cameras move rather than shed.
constexpr double kAllocatedShare = 0.95;
constexpr double kMaxLiveShare = 0.85;
constexpr double kMinLiveShare = 0.7;
// Cameras return up to this share.
constexpr double kReturnShare = 0.8;
// A camera that still sends after this long has no other gateway.
constexpr Duration kLeaveDuration = 2500ms;
constexpr Duration kSettlingDuration = 2 * kLeaveDuration;
// Most cameras have left by then. The watchable rate counts every byte on the link, so their leaving does not hide it.
constexpr Duration kCorrectionInterval = 1s;
// It learns of its readmission with its next status, and returns at a random time.
constexpr Duration kReturnDuration = 20s;
constexpr double kProbeGrowthPerS = 0.03;

}  // namespace

void CameraOffload::RateMeter::update_rate(double elapsed_s) {
  const double weight = -std::expm1(-elapsed_s / kRateTimeConstantS);
  rate += weight * (static_cast<double>(std::exchange(added_bytes, 0)) / elapsed_s - rate);
}

void CameraOffload::record_live_block(MonotonicTime now, const Block& block, std::size_t hop_count) {
  live_.added_bytes += block.media.size();
  Camera& camera = cameras_[block.header.camera];
  camera.rate.add_block(now, block);
  camera.block_time = now;
  camera.hop_count = hop_count;
}

void CameraOffload::poll(MonotonicTime now, std::uint64_t saved_bytes, bool is_link_busy, bool is_lagging,
                         bool can_move_cameras) {
  if (now <= poll_time_) return;
  const double elapsed_s = std::min(to_seconds(now - std::exchange(poll_time_, now)), kRateTimeConstantS);
  live_.update_rate(elapsed_s);
  saved_.added_bytes = saved_bytes - std::exchange(saved_bytes_, saved_bytes);
  saved_.update_rate(elapsed_s);
  const bool is_saturated = is_link_busy && is_lagging;
  // While cameras leave, blocks that expire or cross twice hide the capacity.
  if (!is_link_busy || now < get_relief_end_time()) measurement_ = {now, saved_bytes};
  if (is_saturated && now - measurement_.start_time >= kMeasurementDuration) record_capacity(now, can_move_cameras);
  if (now - measurement_.start_time >= 2 * kMeasurementDuration) measurement_ = {now, saved_bytes};
  if (!is_saturated) probe_capacity(now, elapsed_s);
  if (!capacity_ && !watchable_rate_) return;
  const double demand = compute_demand(now);
  if (watchable_rate_ && demand > kMaxLiveShare * *watchable_rate_ && can_move_cameras &&
      now - turn_away_time_ >= kCorrectionInterval) {
    if (!capacity_ || !moves_cameras_)
      log_warning_(
          fmt::format("the wired link saves and shows {:.1f} of {:.1f} Mbit/s: moving cameras to other gateways",
                      *watchable_rate_ * 8e-6, demand * 8e-6));
    capacity_ = watchable_rate_;
    limits_live_video_ = false;
    moves_cameras_ = true;
    if (!backoff_.is_waiting(now)) backoff_.record_failure(now);
  }
  if (!capacity_) return;
  if (demand > kMaxLiveShare * *capacity_ && can_move_cameras && moves_cameras_) {
    turn_cameras_away(now, demand - kMinLiveShare * *capacity_);
  } else if (!is_saturated && now - turn_away_time_ > kReturnDuration) {
    readmit_cameras(now, kReturnShare * *capacity_ - demand);
  }
}

double CameraOffload::compute_demand(MonotonicTime now) const {
  double demand = 0;
  for (const auto& [id, camera] : cameras_) {
    const double rate = camera.rate.get_rate(now);
    if (turned_away_.contains(id)) {
      demand += camera.block_time - camera.change_time < kLeaveDuration ? 0 : rate;
    } else {
      demand += rate == 0 && now - camera.change_time < kReturnDuration ? camera.former_rate : rate;
    }
  }
  return demand;
}

void CameraOffload::turn_cameras_away(MonotonicTime now, double excess_rate) {
  std::vector<std::pair<std::size_t, CameraId>> candidates;
  for (const auto& [id, camera] : cameras_) {
    if (!turned_away_.contains(id) && camera.rate.get_rate(now) > 0) candidates.emplace_back(camera.hop_count, id);
  }
  std::ranges::sort(candidates, std::greater());
  for (auto entry = candidates.begin(); entry != candidates.end() && excess_rate > 0; ++entry) {
    Camera& camera = cameras_.at(entry->second);
    camera.change_time = turn_away_time_ = now;
    camera.former_rate = camera.rate.get_rate(now);
    excess_rate -= camera.former_rate;
    turned_away_.insert(entry->second);
  }
}

void CameraOffload::readmit_cameras(MonotonicTime now, double spare_rate) {
  while (!turned_away_.empty()) {
    const CameraId id =
        std::ranges::min(turned_away_, {}, [&](CameraId other) { return cameras_.at(other).hop_count; });
    Camera& camera = cameras_.at(id);
    // One that has stayed is part of the demand.
    spare_rate -= camera.rate.get_rate(now) > 0 ? 0 : camera.former_rate;
    if (spare_rate < 0) return;
    camera.change_time = now;
    turned_away_.erase(id);
  }
}

void CameraOffload::record_capacity(MonotonicTime now, bool can_move_cameras) {
  const Measurement start = std::exchange(measurement_, {now, saved_bytes_});
  const double rate = static_cast<double>(saved_bytes_ - start.saved_bytes) / to_seconds(now - start.start_time);
  if (rate == 0) return;
  if (can_move_cameras && !(capacity_ && limits_live_video_)) {
    log_warning_(fmt::format("the wired link saves {:.1f} of {:.1f} Mbit/s: moving cameras to other gateways",
                             rate * 8e-6, live_.rate * 8e-6));
  } else if (!capacity_) {
    log_warning_(fmt::format("only {:.1f} Mbit/s are saved: limiting backfill", rate * 8e-6));
  }
  limits_live_video_ = moves_cameras_ = can_move_cameras;
  capacity_ = std::midpoint(capacity_.value_or(rate), rate);
  if (!backoff_.is_waiting(now)) backoff_.record_failure(now);
}

void CameraOffload::probe_capacity(MonotonicTime now, double elapsed_s) {
  if (!capacity_ || backoff_.is_waiting(now)) return;
  *capacity_ = std::max(*capacity_ * (1 + kProbeGrowthPerS * elapsed_s), saved_.rate);
  if (!turned_away_.empty() || live_.rate > kMinLiveShare * *capacity_) return;
  capacity_.reset();
  log_warning_("the wired link no longer limits cameras");
}

MonotonicTime CameraOffload::get_relief_end_time() const { return turn_away_time_ + kSettlingDuration; }

std::optional<DataRate> CameraOffload::get_capacity() const {
  if (!capacity_) return std::nullopt;
  // No camera should shed for those that are about to leave.
  const bool limits_live_video = limits_live_video_ && poll_time_ - turn_away_time_ >= kLeaveDuration;
  const double rate = std::max(kAllocatedShare * *capacity_, limits_live_video ? 0 : live_.rate / kMinLiveShare);
  return DataRate{std::llround(8 * rate)};
}

}  // namespace ridgeline
