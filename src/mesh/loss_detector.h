#pragma once

#include <algorithm>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// A link's one timer, as in RFC 9002. When an ack is overdue, the link is silent, and is probed until any ack arrives.
// A long silence takes it down.
class LossDetector {
 public:
  // The link has been acked, and has not failed since.
  [[nodiscard]] bool is_up() const { return is_up_; }
  [[nodiscard]] bool is_silent() const { return silence_time_ != kNever; }
  [[nodiscard]] Duration get_silence(MonotonicTime now) const { return is_silent() ? now - silence_time_ : 0us; }
  [[nodiscard]] bool is_awaited() const { return is_awaited_; }
  // Since the silence began.
  [[nodiscard]] int get_probe_count() const { return probe_count_; }
  // When an ack is overdue, or the next probe is due. kNever if the link is idle.
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

  // Has no effect on a silent link.
  void set_ack_deadline(MonotonicTime deadline) {
    if (!is_silent()) deadline_ = deadline;
  }
  void record_ack() {
    *this = {};
    is_up_ = true;
  }
  void start_probes(MonotonicTime now) {
    if (!is_silent()) silence_time_ = deadline_ = now;
  }

  // The next probe follows after `timeout`, and later as the silence lasts. A probe needs both directions, so rare ones
  // miss the gaps between fades: on an awaited link, it follows after `min_interval`.
  void record_probe(MonotonicTime departure_time, Duration timeout, Duration min_interval) {
    ++probe_count_;
    probe_time_ = departure_time;
    // The silence includes any pause of this node, during which it sent no probe.
    const Duration silence = std::min(get_silence(departure_time), is_up_ ? kLinkTimeout : kMaxProbeDuration);
    const Duration interval =
        is_awaited_ ? silence / kAwaitedInverseBackoff : std::max(timeout, silence / kInverseBackoff);
    deadline_ = departure_time + std::max(interval, min_interval);
  }
  // Until the silence ends. Has no effect on a link that is down or not silent.
  void await_link(Duration min_interval) {
    if (!is_up_ || !is_silent() || std::exchange(is_awaited_, true) || probe_count_ == 0) return;
    deadline_ = std::min(deadline_, probe_time_ + min_interval);
  }

  // Call from get_deadline() on. Returns whether the silence has outlasted the link timeout and `extension`.
  bool handle_timeout(MonotonicTime now, Duration extension) {
    start_probes(now);
    if (get_silence(now) <= kLinkTimeout + extension || probe_count_ < kMinFailureProbeCount) return false;
    is_up_ = false;
    if (get_silence(now) >= kMaxProbeDuration) *this = {};
    return true;
  }

 private:
  // Six times the mean of the longest fades.
  static constexpr Duration kLinkTimeout = 600ms;
  static constexpr int kMinFailureProbeCount = 4;
  // After this, the neighbor's beacons or data start the probes again.
  static constexpr Duration kMaxProbeDuration = 5s;
  // The probe interval is at least these fractions of the silence so far, which makes the backoff exponential.
  static constexpr int kInverseBackoff = 4;
  static constexpr int kAwaitedInverseBackoff = 32;

  bool is_up_ = false;
  bool is_awaited_ = false;
  int probe_count_ = 0;
  MonotonicTime silence_time_ = kNever;
  MonotonicTime deadline_ = kNever;
  MonotonicTime probe_time_;
};

}  // namespace ridgeline
