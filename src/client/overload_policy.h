#pragma once

#include <algorithm>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// Decides when a viewer gives up a camera's main stream for its substream, because the viewer's connection cannot carry
// it. The counterpart of web/src/video/overload_policy.ts.
class OverloadPolicy {
 public:
  explicit OverloadPolicy(bool has_substream = true) : has_substream_(has_substream) {}

  // Video of the main stream is missing or stalled because of a slow connection.
  void record_overload(MonotonicTime now) {
    const Duration elapsed = now - incident_time_;
    if (elapsed < kIncidentDuration || now - overload_time_ < kMinRetryDelay) return;
    incident_time_ = now;
    if (elapsed > kOverloadWindow) return;
    const bool has_retry_failed = now - retry_time_ < kMinRetryDelay;
    retry_delay_ = has_retry_failed ? std::min(2 * retry_delay_, kMaxRetryDelay) : kMinRetryDelay;
    retry_time_ = now + retry_delay_;
    overload_time_ = now;
    if (std::exchange(has_substream_, false)) substream_deadline_ = now + kSubstreamTimeout;
  }

  // The substream arrives, or a fault has stopped both streams.
  void restart_substream_timeout(MonotonicTime now) {
    has_substream_ = true;
    substream_deadline_ = now + kSubstreamTimeout;
  }

  // False while the main stream is to be tried.
  [[nodiscard]] bool is_overloaded(MonotonicTime now) const { return now < retry_time_; }
  // A request for an absent substream outlasts the overload: it costs nothing, and each new subscription repeats a GOP.
  [[nodiscard]] bool should_request_substream(MonotonicTime now) const {
    return is_overloaded(now) || (overload_time_ != kDistantPast && !has_substream_);
  }
  // A part of the main stream is better than a substream that does not arrive.
  [[nodiscard]] bool should_use_substream(MonotonicTime now) const {
    return is_overloaded(now) && now < substream_deadline_;
  }

 private:
  // Reports closer together than this are one incident.
  static constexpr Duration kIncidentDuration = 1s;
  // Two incidents within this time are an overload.
  static constexpr Duration kOverloadWindow = 10s;
  static constexpr Duration kMinRetryDelay = 30s;
  static constexpr Duration kMaxRetryDelay = 480s;
  // For the line to drain, the request to reach the camera, and a long GOP to end, also after a lost block.
  static constexpr Duration kSubstreamTimeout = 15s;

  // As stated at the start, or seen since the last overload.
  bool has_substream_;
  MonotonicTime incident_time_ = kDistantPast;
  MonotonicTime overload_time_ = kDistantPast;
  MonotonicTime substream_deadline_ = kDistantPast;
  MonotonicTime retry_time_ = kDistantPast;
  Duration retry_delay_ = kMinRetryDelay;
};

}  // namespace ridgeline
