#include "steering/position_sampler.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

// After a password change all of them are rejected, and one more login. Cameras lock an account at 5 failures.
constexpr int kMaxPendingCount = 3;
// The second of two queued requests to a slower device would time out.
constexpr Duration kMaxProbedLatency = 1400ms;
constexpr Duration kMinProbeBackoff = 2s;
constexpr Duration kMaxProbeBackoff = 10min;
// Overlapping that has lasted this long resets the backoff.
constexpr Duration kStableOverlapDuration = 1min;

}  // namespace

MonotonicTime PositionSampler::start_requests(MonotonicTime now, MonotonicTime due_time, PtzDevice& device,
                                              bool has_zoom) {
  if (!is_idle()) due_time = kNever;
  if (can_overlap(now) && latency_ > 0s && latency_ < PoseTracker::kMaxSampleAge &&
      requests_.size() < kMaxPendingCount) {
    const Duration interval = std::max(PoseTracker::kIdleSampleInterval, latency_ / kMaxPendingCount);
    due_time = std::min(due_time, last_request_time_ + interval);
  }
  if (now < due_time) return due_time;
  is_probing_ = !max_overlapped_latency_ && now >= next_probe_time_ && latency_ > PoseTracker::kIdleSampleInterval &&
                latency_ < kMaxProbedLatency;
  last_request_time_ = now;
  for (int index = 0; index < (is_probing_ ? 2 : 1); ++index) {
    requests_.push_back({now, device.start_operation(now, {.action = PtzAction::kReadPosition, .has_zoom = has_zoom})});
  }
  return now;
}

std::optional<PositionSampler::Sample> PositionSampler::take_sample(MonotonicTime now) {
  for (auto request = requests_.begin(); request != requests_.end();) {
    std::optional<PtzResult> result = request->take_result(now);
    if (!result) {
      ++request;
      continue;
    }
    const MonotonicTime start_time = request->start_time;
    request = requests_.erase(request);
    Sample sample{*std::move(result), now - start_time};
    // A device may refuse a second connection.
    const bool is_failed_probe = is_probing_ && !is_idle() && !sample.result.error.empty();
    update_concurrency(now, sample);
    if (is_failed_probe || start_time <= last_sample_time_) continue;
    last_sample_time_ = start_time;
    return sample;
  }
  return std::nullopt;
}

bool PositionSampler::can_overlap(MonotonicTime now) const {
  return max_overlapped_latency_ && (is_idle() || now - requests_.front().start_time < *max_overlapped_latency_);
}

void PositionSampler::update_concurrency(MonotonicTime now, const Sample& sample) {
  const bool has_failed = !sample.result.error.empty();
  const Duration previous_latency = std::exchange(latency_, has_failed ? 0s : sample.latency);
  if (is_probing_ && is_idle()) {
    is_probing_ = false;
    if (latency_ <= PoseTracker::kIdleSampleInterval || 2 * latency_ >= 3 * previous_latency)
      return stop_overlapping(now);
    max_overlapped_latency_ = latency_ < PoseTracker::kMaxSampleAge ? PoseTracker::kMaxSampleAge : 2 * latency_;
  } else if (max_overlapped_latency_ && (has_failed || latency_ >= *max_overlapped_latency_)) {
    if (now >= next_probe_time_ + kStableOverlapDuration) probe_backoff_ = {};
    stop_overlapping(now);
  }
}

void PositionSampler::stop_overlapping(MonotonicTime now) {
  max_overlapped_latency_.reset();
  probe_backoff_ = std::clamp(4 * probe_backoff_, kMinProbeBackoff, kMaxProbeBackoff);
  next_probe_time_ = now + probe_backoff_;
}

}  // namespace ridgeline
