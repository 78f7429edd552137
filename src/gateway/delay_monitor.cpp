#include "gateway/delay_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

using Connection = DelayMonitor::Connection;

// Timers are this late on an idle host too.
constexpr Duration kTimerSlack = 2ms;
// Well above the 100 ms for which a viewer may delay its ack. Three such hops still meet kLiveDeadline.
constexpr Duration kSlowDelay = 300ms;
// One stall of this length, or a fifth of all time.
constexpr Duration kSlowLostTime = 400ms;
constexpr Duration kSlowMemory = 1s;
constexpr Duration kLogInterval = 1min;
// When all gateways are delayed, as by their viewers' network, moves only add load.
constexpr int kMinDelayFactor = 3;
constexpr int kMeanPollCount = 20;
// Longer than one of TCP's retransmission timeouts adds beyond kSlowDelay.
constexpr Duration kMinExcessDuration = 200ms;
// A move shows in the queues after the first. With the second, the work that a gateway takes back doubles in 4 s.
constexpr Duration kReliefInterval = 600ms;
constexpr Duration kRecoveryInterval = 2s;
// Stalls hurt whatever the load, so kSlowLostTime costs a gateway all its work. Each doubling adds this level again.
constexpr double kStallLevel = 8;
constexpr double kMaxLevel = 24;
// Only the slowest third of the gateways is relieved. Behind this queue of the link most video is late, so it outranks
// any stalls, which may have ended long ago.
constexpr Duration kLateDelay = 1s;
constexpr double kLateLevel = kMaxLevel + kStallLevel;
// Of the bytes. A delay of fewer is due to the other ends.
constexpr double kMinorityShare = 0.2;
constexpr double kMajorityShare = 0.5;

// The longest delay that at least `min_count` of `connections` reach, which have `min_share` of the `bytes`.
// `connections` are in descending order of delay.
Duration find_shared_delay(const std::vector<Connection>& connections, double Connection::*bytes, double min_share,
                           std::size_t min_count, bool (*is_counted)(const Connection&)) {
  double total_bytes = 0;
  for (const Connection& connection : connections) total_bytes += is_counted(connection) ? connection.*bytes : 0;
  double delayed_bytes = 0;
  std::size_t count = 0;
  for (const Connection& connection : connections) {
    if (!is_counted(connection) || connection.*bytes == 0) continue;
    delayed_bytes += connection.*bytes;
    if (++count >= min_count && delayed_bytes >= min_share * total_bytes) return connection.queue_delay;
  }
  return {};
}

}  // namespace

void DelayMonitor::poll(MonotonicTime now, MonotonicTime due_time, const std::vector<Connection>& connections,
                        Duration typical_delay) {
  const Duration lateness = due_time == kDistantPast ? 0us : std::max(now - due_time - kTimerSlack, 0us);
  total_lost_time_ += lateness;
  lost_seconds_.add_value(now, to_seconds(lateness));
  lost_time_ = from_seconds(lost_seconds_.get_sum(now));

  std::vector<Connection> sorted = connections;
  std::ranges::sort(sorted, std::greater(), &Connection::queue_delay);
  viewer_delay_ = find_shared_delay(sorted, &Connection::acked_bytes, kMinorityShare, /*min_count=*/2,
                                    [](const Connection& each) { return !each.is_peer; });
  const auto is_fast_peer = [](const Connection& each) { return each.is_peer && !each.is_remote_slow; };
  peer_delay_ = find_shared_delay(sorted, &Connection::offered_bytes, kMajorityShare, /*min_count=*/1, is_fast_peer);
  const auto is_fast = [](const Connection& each) { return !each.is_remote_slow; };
  // Fair queueing delays only the largest flows. A slow peer says so, unlike a viewer, so fewer peers are evidence.
  const Duration shared_delay =
      std::max(find_shared_delay(sorted, &Connection::offered_bytes, kMajorityShare, /*min_count=*/2, is_fast),
               find_shared_delay(sorted, &Connection::offered_bytes, kMinorityShare, /*min_count=*/2, is_fast_peer));
  mean_delay_ += (shared_delay - mean_delay_) / kMeanPollCount;
  update_slowness(now, shared_delay);
  if (can_be_relieved_) update_relief_level(now, shared_delay, typical_delay);
}

void DelayMonitor::update_slowness(MonotonicTime now, Duration shared_delay) {
  if (shared_delay >= kSlowDelay || lost_time_ >= kSlowLostTime) slow_time_ = now;
  const bool is_slow = now - slow_time_ < kSlowMemory;
  if (std::exchange(own_delay_.is_slow, is_slow) || !is_slow) return;
  ++slow_count_;
  if (now - log_time_ < kLogInterval) return;
  log_time_ = now;
  log_warning_(fmt::format("this gateway delays video by {:.0f} ms, and its host has just lost {:.0f} ms",
                           to_milliseconds(shared_delay), to_milliseconds(lost_time_)));
}

void DelayMonitor::update_relief_level(MonotonicTime now, Duration shared_delay, Duration typical_delay) {
  const bool is_excessive = shared_delay >= std::max(kSlowDelay, kMinDelayFactor * typical_delay);
  excess_start_time_ = is_excessive ? std::min(excess_start_time_, now) : kNever;
  const bool is_overloaded = excess_start_time_ <= now - kMinExcessDuration;
  double level = own_delay_.relief_level;
  if (lost_time_ >= kSlowLostTime)
    level = std::max(level, kStallLevel * (1 + std::log2(to_seconds(lost_time_) / to_seconds(kSlowLostTime))));
  // A queue that still grows after one step needs a larger one.
  if (is_overloaded && now - step_time_ >= kReliefInterval)
    level += 1 + 2 * std::log2(to_seconds(shared_delay) / to_seconds(kSlowDelay));
  const bool is_late = is_overloaded && discount_lost_time(shared_delay) >= kLateDelay;
  level = is_late || own_delay_.relief_level == kLateLevel ? kLateLevel : std::min(level, kMaxLevel);
  if ((is_overloaded || lost_time_ >= kSlowLostTime) && !hold_down_.is_waiting(now)) hold_down_.record_failure(now);
  if (!hold_down_.is_waiting(now) && now - step_time_ >= kRecoveryInterval)
    level = std::min(level - 1, kStallLevel - 1);
  const auto new_level = static_cast<std::uint8_t>(std::max(level, 0.0));
  if (std::exchange(own_delay_.relief_level, new_level) != new_level) step_time_ = now;
}

void DelayMonitor::visit_metrics(const MetricVisitor& visitor) const {
  visitor("host_lost_seconds_total", to_seconds(total_lost_time_));
  visitor("host_slowdowns_total", static_cast<double>(slow_count_));
}

}  // namespace ridgeline
