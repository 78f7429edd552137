#include "gateway/uplink_monitor.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

constexpr Duration kMinReportedLag = 500ms;
// Short enough that the cameras have moved within promise 5's limit.
constexpr Duration kSevereLatencyGrowth = 1500ms;
// Of that, apart from its largest step. More than connections lose while they regain their speed after an outage.
constexpr Duration kMinGradualGrowth = 1s;
// More than the time to notice an outage plus that to save a block after it.
constexpr Duration kSevereStallDuration = 1500ms;
// A longer interval between polls means that this process did not run.
constexpr Duration kMaxPollInterval = 100ms;
// Longer than the interval between any two heartbeats, which the reports accompany.
constexpr Duration kMaxReportInterval = 1500ms;
constexpr Duration kLagMemory = 5s;
// A peer that could not carry the cameras either is not tried again for this long.
constexpr Duration kSlowPeerMemory = 60s;
// Gateways notice the failure and the return of the archive itself at different times.
constexpr Duration kMinCutOffDuration = 2s;
// A peer is delayed once its newest heartbeat is this old, or kMaxReportInterval if it has also reported a lag. That
// outlasts a brief outage, and leaves the cameras 2 s of promise 5's limit.
constexpr Duration kDelayedHeartbeatAge = 3s;
// It recovers after kMaxReportInterval below this age, since even a slow link passes a new connection's first messages.
constexpr Duration kTimelyHeartbeatAge = 1s;
// A link that saves more of its live video is left to CameraOffload.
constexpr double kMinSavedShare = 0.5;
// More than a burst of keyframes adds.
constexpr Duration kSaturatedGrowth = 300ms;
// The evidence takes seconds, which would freeze the cameras at each retry. So for this long after a hold-down, a
// block that has waited for kMaxRetryLatency without an interruption is enough.
constexpr Duration kRetryDuration = 30s;
constexpr Duration kMaxRetryLatency = 1s;
// Without new blocks for this long, the old ones say nothing about the link.
constexpr Duration kIdleTimeout = 15s;
// Blocks take different paths. One that is overtaken by more lacks a quorum, which says nothing about the link.
constexpr Duration kMaxReordering = 2s;
// Five seconds of 400 cameras.
constexpr std::size_t kMaxBlockCount = 4096;

}  // namespace

bool UplinkMonitor::Slowdown::is_severe() const {
  return (latency_growth >= kSevereLatencyGrowth && get_gradual_growth() >= kMinGradualGrowth) ||
         stall_duration >= kSevereStallDuration;
}

bool UplinkMonitor::has_backlog(MonotonicTime now) const {
  return !unsaved_blocks_.empty() && now - unsaved_blocks_.back().time <= kIdleTimeout;
}

std::deque<UplinkMonitor::StoredBlock>::iterator UplinkMonitor::find_block(CameraId camera, BlockId block) {
  return std::ranges::find_if(unsaved_blocks_,
                              [&](const StoredBlock& stored) { return stored.camera == camera && stored.id == block; });
}

void UplinkMonitor::record_store(MonotonicTime now, const Block& block, bool is_live, std::size_t hop_count) {
  const BlockHeader& header = block.header;
  if (is_live) camera_offload_.record_live_block(now, block, hop_count);
  if (!has_backlog(now)) unsaved_blocks_.clear();
  // A block that is backfilled while it waits is saved only once.
  if (find_block(header.camera, header.id) != unsaved_blocks_.end()) return;
  if (unsaved_blocks_.size() == kMaxBlockCount) unsaved_blocks_.pop_front();
  unsaved_blocks_.push_back({now, header.camera, header.id});
}

void UplinkMonitor::record_saved(MonotonicTime now, CameraId camera, BlockId block) {
  slowdown_.stall_duration = {};
  const auto match = find_block(camera, block);
  if (match == unsaved_blocks_.end()) return;
  const MonotonicTime store_time = match->time;
  const Duration latency = now - unsaved_blocks_.front().time;
  const Duration step = latency - std::exchange(save_latency_, latency);
  slowdown_.latency_growth = std::max(slowdown_.latency_growth + step, Duration::zero());
  slowdown_.largest_step = std::min(std::max(slowdown_.largest_step, step), slowdown_.latency_growth);
  unsaved_blocks_.erase(match);
  while (!unsaved_blocks_.empty() && unsaved_blocks_.front().time < store_time - kMaxReordering)
    unsaved_blocks_.pop_front();
}

void UplinkMonitor::record_peer_state(MonotonicTime now, GatewayId peer, SaveState save_state) {
  if (save_state == SaveState::kNormal) return;
  PeerState& state = peers_[peer];
  state.lag_end_time = now + kLagMemory;
  if (save_state == SaveState::kTooSlow) state.slow_end_time = now + kSlowPeerMemory;
  if (save_state != SaveState::kNoQuorum) return;
  if (!has_quorum_ || now - state.last_no_quorum_time > kMaxReportInterval) state.first_no_quorum_time = now;
  state.last_no_quorum_time = now;
  // The cameras that return can congest the link so much that this gateway loses its own quorum.
  if (now < state.cut_off_end_time || now - state.first_no_quorum_time >= kMinCutOffDuration) {
    state.cut_off_end_time = now + kLagMemory;
  }
}

// Without a quorum the archive may be at fault, which a gateway without cameras must report too.
SaveState UplinkMonitor::get_save_state(MonotonicTime now) const {
  if (now < slow_report_end_time_) return SaveState::kTooSlow;
  if (!has_quorum_) return SaveState::kNoQuorum;
  const bool is_lagging =
      has_backlog(now) && unsaved_blocks_.back().time - unsaved_blocks_.front().time >= kMinReportedLag;
  return is_lagging ? SaveState::kLagging : SaveState::kNormal;
}

// A link can be too slow to carry the report of its slowness in time.
void UplinkMonitor::update_delayed_peers(MonotonicTime now, bool is_interrupted) {
  if (is_interrupted || get_save_state(now) != SaveState::kNormal) own_delay_time_ = now;
  for (auto& [peer, state] : peers_) {
    if (!state.heartbeat_time) continue;
    const Duration age = now - *state.heartbeat_time;
    const Duration max_age = now < state.lag_end_time ? kMaxReportInterval : kDelayedHeartbeatAge;
    const bool is_newly_delayed = age >= max_age && now - own_delay_time_ >= kDelayedHeartbeatAge;
    if (now < slow_report_end_time_) {
      state.delay_end_time = kDistantPast;
    } else if (is_newly_delayed || (now < state.delay_end_time && age > kTimelyHeartbeatAge)) {
      state.delay_end_time = now + kMaxReportInterval;
    }
  }
}

int UplinkMonitor::count_peers_without_quorum(MonotonicTime now) const {
  return static_cast<int>(std::ranges::count_if(
      peers_, [&](const auto& entry) { return now - entry.second.last_no_quorum_time <= kMaxReportInterval; }));
}

void UplinkMonitor::poll(MonotonicTime now, std::uint64_t delivered_bytes, const std::vector<GatewayId>& working_peers,
                         bool is_interrupted) {
  const auto is_majority_without = [&](auto... end_times) {
    const auto has_no_report = [&](GatewayId peer) { return ((now >= peers_[peer].*end_times) && ...); };
    return 2 * std::ranges::count_if(working_peers, has_no_report) > std::ssize(working_peers);
  };
  if (!working_peers.empty() && !is_majority_without(&PeerState::slow_end_time)) {
    hold_down_.cancel_delay(now);
  }

  const Duration elapsed = std::min(now - std::exchange(poll_time_, now), kMaxPollInterval);
  if (has_quorum_) slowdown_.stall_duration += elapsed;
  if (!has_backlog(now)) slowdown_.stall_duration = {};
  if (is_interrupted) interruption_time_ = now;
  const bool has_retry_failed = !hold_down_.is_waiting(now) && now - hold_down_.get_end_time() < kRetryDuration &&
                                has_backlog(now) && unsaved_blocks_.front().time > interruption_time_ &&
                                now - unsaved_blocks_.front().time >= kMaxRetryLatency;
  const bool is_own_fault =
      !is_feed_timely_ && is_majority_without(&PeerState::lag_end_time, &PeerState::slow_end_time);
  const bool is_lagging =
      get_save_state(now) != SaveState::kNormal && slowdown_.get_gradual_growth() >= kSaturatedGrowth;
  camera_offload_.poll(now, delivered_bytes, is_link_busy_ && has_quorum_ && !is_interrupted, is_lagging,
                       /*can_move_cameras=*/is_own_fault && !is_too_slow_);
  if ((slowdown_.is_severe() || (has_retry_failed && is_own_fault)) &&
      camera_offload_.get_saved_share() < kMinSavedShare) {
    slowdown_ = {};
    slow_report_end_time_ = now + kMaxReportInterval;
    if (!hold_down_.is_waiting(now) && is_own_fault) hold_down_.record_failure(now);
  }
  update_delayed_peers(now, is_interrupted);
  is_too_slow_ =
      hold_down_.is_waiting(now) &&
      is_majority_without(&PeerState::slow_end_time, &PeerState::cut_off_end_time, &PeerState::delay_end_time);
}

}  // namespace ridgeline
