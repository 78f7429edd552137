#include "core/path_monitor.h"

namespace ridgeline {
namespace {

// After a cut or a pause, the sender needs a round trip and a report to notice that the path works.
constexpr Duration kMinSlowDuration = 250ms;
// A line that is slow as a whole gives one connection twice the rate of two that share it.
constexpr int kRateFactor = 3;
constexpr DataRate kMinRate{50'000};
// A line that is silent for a second during a large keyframe is slower than this.
constexpr DataRate kSilentPathRate{3'000'000};
constexpr Duration kResultLifetime = 1s;

}  // namespace

void PathMonitor::reset_connection(MonotonicTime now) {
  if (prober_.is_probing()) backoff_.record_failure(now);
  prober_ = {};
  record_state(now, std::nullopt);
}

void PathMonitor::record_state(MonotonicTime now, std::optional<DataRate> slow_rate) {
  slow_rate_ = slow_rate;
  slow_start_time_ = slow_rate ? std::min(slow_start_time_, now) : kNever;
}

std::optional<std::uint32_t> PathMonitor::start_probing(MonotonicTime now, DataRate target) {
  if (prober_.is_probing() || backoff_.is_waiting(now)) return std::nullopt;
  result_time_ = kDistantPast;
  return prober_.start_probing(now, target);
}

std::optional<std::uint32_t> PathMonitor::handle_reply(MonotonicTime now, std::size_t size_bytes, Duration round_trip) {
  if (!prober_.is_probing()) return std::nullopt;
  round_trip_ = std::min(round_trip_, round_trip);
  if (const auto next_size_bytes = prober_.handle_reply(now, size_bytes, round_trip_)) return next_size_bytes;
  result_time_ = now;
  if (prober_.get_rate() < prober_.get_target()) backoff_.record_failure(now);
  if (recovery_rate_ && prober_.get_rate() >= *recovery_rate_) clear_fault();
  return std::nullopt;
}

void PathMonitor::record_fault(MonotonicTime now) {
  recovery_rate_ = get_required_rate();
  // A path that was cut answers no probe until it works again.
  if (slow_rate_) backoff_.record_failure(now);
}

void PathMonitor::share_fault(MonotonicTime now, DataRate rate) {
  if (!recovery_rate_ && (is_probing() || backoff_.is_waiting(now))) recovery_rate_ = rate;
}

bool PathMonitor::is_slow(MonotonicTime now) const { return slow_start_time_ <= now - kMinSlowDuration; }

DataRate PathMonitor::get_required_rate() const {
  return slow_rate_ ? DataRate{kRateFactor * std::max(*slow_rate_, kMinRate).bits_per_second} : kSilentPathRate;
}

bool PathMonitor::has_shown_rate(MonotonicTime now, DataRate rate) const {
  return now - result_time_ < kResultLifetime && prober_.get_rate() >= rate;
}

}  // namespace ridgeline
