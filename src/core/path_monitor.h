#pragma once

#include "core/exponential_backoff.h"
#include "core/rate_prober.h"

namespace ridgeline {

// Decides whether a wired path is slow, and whether another would be better, for viewers and between gateways. The
// sender's PathEstimator measures a connection in use, and probes measure any other. One instance follows a path over
// all its connections. web/src/stream/path_monitor.ts is its counterpart.
class PathMonitor {
 public:
  // Call when a connection opens or ends.
  void reset_connection(MonotonicTime now);
  // `slow_rate` is what the connection carries, if the sender finds it too slow for the video.
  void record_state(MonotonicTime now, std::optional<DataRate> slow_rate);

  // These return the size of the padding to request. No probing starts while one runs, or soon after a failure.
  std::optional<std::uint32_t> start_probing(MonotonicTime now, DataRate target);
  std::optional<std::uint32_t> handle_reply(MonotonicTime now, std::size_t size_bytes, Duration round_trip);
  void count_video(std::size_t size_bytes) { prober_.count_other_bytes(size_bytes); }

  // The path is left, and is faulty until it has shown get_required_rate().
  void record_fault(MonotonicTime now);
  // Another path has replaced one that needed `rate`. If this one has failed to, it is faulty too.
  void share_fault(MonotonicTime now, DataRate rate);
  void clear_fault() { recovery_rate_.reset(); }

  [[nodiscard]] bool is_slow(MonotonicTime now) const;
  // What another path must carry to replace this one, if it is slow or silent.
  [[nodiscard]] DataRate get_required_rate() const;
  // Set while the path is faulty.
  [[nodiscard]] std::optional<DataRate> get_recovery_rate() const { return recovery_rate_; }
  [[nodiscard]] bool has_shown_rate(MonotonicTime now, DataRate rate) const;
  [[nodiscard]] bool is_probing() const { return prober_.is_probing(); }
  // Whether it is faulty, or has failed a probe lately.
  [[nodiscard]] bool is_doubtful(MonotonicTime now) const { return recovery_rate_ || backoff_.is_waiting(now); }

 private:
  std::optional<DataRate> slow_rate_;
  MonotonicTime slow_start_time_ = kNever;
  std::optional<DataRate> recovery_rate_;
  RateProber prober_;
  MonotonicTime result_time_ = kDistantPast;
  Duration round_trip_ = Duration::max();
  ExponentialBackoff backoff_{3s, 60s, 60s};
};

}  // namespace ridgeline
