#include "gateway/uplink_monitor.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr Duration kSlightLag = 500ms;
// Longer than a slow sync, and short enough that the cameras have moved within promise 5's limit.
constexpr Duration kSevereLag = 1500ms;
constexpr Duration kSlightLagMemory = 5s;
// A peer that could not carry the cameras either is not tried again for this long.
constexpr Duration kSevereLagMemory = 60s;
constexpr Duration kMinHoldDuration = 30s;
constexpr Duration kMaxHoldDuration = 8min;
constexpr int kHoldGrowthFactor = 4;
// Without new blocks for this long, the old ones say nothing about the link.
constexpr Duration kIdleTimeout = 3s;
// Five seconds of 400 cameras.
constexpr std::size_t kMaxBlockCount = 4096;

}  // namespace

void UplinkMonitor::record_store(MonotonicTime now, CameraId camera, BlockId block) {
  if (!unsaved_blocks_.empty() && now - unsaved_blocks_.back().time > kIdleTimeout) unsaved_blocks_.clear();
  if (unsaved_blocks_.size() == kMaxBlockCount) unsaved_blocks_.pop_front();
  unsaved_blocks_.push_back({now, camera, block});
}

void UplinkMonitor::record_saved(CameraId camera, BlockId block) {
  const auto match = std::ranges::find_if(
      unsaved_blocks_, [&](const StoredBlock& stored) { return stored.camera == camera && stored.id == block; });
  if (match != unsaved_blocks_.end()) unsaved_blocks_.erase(unsaved_blocks_.begin(), match + 1);
}

void UplinkMonitor::record_peer_lag(MonotonicTime now, GatewayId peer, Duration lag) {
  peer_lags_[peer].slight_end_time = now + kSlightLagMemory;
  if (lag >= kSevereLag) peer_lags_[peer].severe_end_time = now + kSevereLagMemory;
}

Duration UplinkMonitor::get_lag(MonotonicTime now) const {
  if (unsaved_blocks_.empty() || now - unsaved_blocks_.back().time > kIdleTimeout) return 0us;
  return unsaved_blocks_.back().time - unsaved_blocks_.front().time;
}

// Without a quorum the archive is at fault, which a gateway without cameras must report too.
std::optional<Duration> UplinkMonitor::find_reported_lag(MonotonicTime now) const {
  if (!has_quorum_) return kSlightLag;
  const Duration lag = get_lag(now);
  return lag >= kSlightLag ? std::optional(lag) : std::nullopt;
}

void UplinkMonitor::poll(MonotonicTime now, const std::vector<GatewayId>& working_peers, bool may_judge) {
  const auto is_majority_without = [&](MonotonicTime PeerLag::*end_time) {
    const auto has_no_lag = [&](GatewayId peer) { return now >= peer_lags_[peer].*end_time; };
    return 2 * std::ranges::count_if(working_peers, has_no_lag) > std::ssize(working_peers);
  };
  const bool can_peers_take_over = is_majority_without(&PeerLag::severe_end_time);
  if (!can_peers_take_over && !working_peers.empty()) hold_end_time_ = std::min(hold_end_time_, now);

  const Duration lag = get_lag(now);
  const bool is_own_fault = may_judge && can_peers_take_over && is_majority_without(&PeerLag::slight_end_time);
  base_lag_ = is_own_fault && now >= hold_end_time_ ? std::min(base_lag_, lag) : lag;
  if (lag - base_lag_ >= kSevereLag) {
    const bool is_repeated = now - hold_end_time_ < kMaxHoldDuration;
    hold_duration_ = is_repeated ? std::min(kHoldGrowthFactor * hold_duration_, kMaxHoldDuration) : kMinHoldDuration;
    hold_end_time_ = now + hold_duration_;
  }
  is_too_slow_ = now < hold_end_time_ && can_peers_take_over;
}

}  // namespace ridgeline
