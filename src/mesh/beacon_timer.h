#pragma once

#include <algorithm>

#include "core/random.h"
#include "core/units.h"

namespace ridgeline {

// Beacons follow a change at once, repeat a few times because each neighbor may lose any one, and then become rare.
class BeaconTimer {
 public:
  BeaconTimer(MonotonicTime now, std::uint64_t random_seed) : random_(random_seed) { trigger(now); }

  // Announces a change that every neighbor must learn.
  void trigger(MonotonicTime now) {
    interval_ = kFirstRepeatInterval;
    deadline_ = std::min(deadline_, std::max(now + add_jitter(kTriggerDelay), last_beacon_time_ + kMinInterval));
  }
  // Asks for one beacon, no sooner than `min_interval` after the last.
  void request(MonotonicTime now, Duration min_interval) {
    deadline_ = std::min(deadline_, std::max(now + kTriggerDelay, last_beacon_time_ + min_interval));
  }
  void record_beacon(MonotonicTime now) {
    last_beacon_time_ = now;
    deadline_ = now + add_jitter(interval_);
    interval_ = std::min(interval_ * 3, kMaxInterval);
  }
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  static constexpr Duration kTriggerDelay = 6ms;
  static constexpr Duration kMinInterval = 30ms;
  static constexpr Duration kFirstRepeatInterval = 40ms;
  static constexpr Duration kMaxInterval = 5s;

  Duration add_jitter(Duration duration) {
    return std::chrono::duration_cast<Duration>(duration * random_.draw_uniform(0.75, 1.25));
  }

  Random random_;
  Duration interval_{};
  MonotonicTime deadline_ = kNever;
  MonotonicTime last_beacon_time_ = kDistantPast;
};

}  // namespace ridgeline
