#include "steering/pose_tracker.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr Duration kMovingSampleInterval = 100ms;
// Leaves a failing or slow device free for commands.
constexpr Duration kBackoffSampleInterval = 1s;
// From an accepted operation to the first changed position.
constexpr Duration kMotorStartTime = 1500ms;
// Covers the encoder's delay after the motors stop.
constexpr Duration kSettlingTime = 500ms;
constexpr double kArrivalToleranceDeg = 2;
// Some cameras always report MOVING.
constexpr Duration kStuckStatusTimeout = 10s;
// Others keep reporting it after a turn. This exceeds a turn of a camera that reports its target position throughout.
constexpr Duration kStuckAfterTurnTimeout = 30s;
constexpr double kMinFieldChangeRatio = 0.005;
// Over a minute, for frames that arrive late.
constexpr std::size_t kMaxHistorySize = 1000;

}  // namespace

void PoseTracker::add_sample(MonotonicTime now, std::optional<PtzVector> position, SampleDetails details) {
  const MonotonicTime sample_time = now - details.latency;
  const Entry previous = history_.empty() ? Entry{} : history_.rbegin()->second;
  const bool was_at_rest = previous.pose && !previous.pose->is_moving;
  std::optional<Pose> pose;
  if (position) {
    pose = calibration_.compute_pose(*position);
    if (detect_motion(now, *pose, details.reports_motion)) {
      rest_time_ = std::max(rest_time_, now + kSettlingTime);
      if (was_at_rest) mark_moving(previous.sample_time);
    }
    pose->is_moving = sample_time < rest_time_;
    // Jitter must not add an SEI message and a report for each sample.
    if (was_at_rest && !pose->is_moving) pose = previous.pose;
    if (details.is_stale && !pose->is_moving) pose.reset();
  }
  history_[now] = {pose, sample_time};
  while (history_.size() > kMaxHistorySize) history_.erase(history_.begin());

  // The next response is due before this sample expires.
  const Duration slack = std::max<Duration>(kMaxSampleAge - kMovingSampleInterval - 2 * details.latency, 1ms);
  const Duration interval = std::min(slack, pose && pose->is_moving ? kMovingSampleInterval : kIdleSampleInterval);
  next_sample_time_ = now + (position && details.latency < kMaxSampleAge ? interval : kBackoffSampleInterval);
}

bool PoseTracker::detect_motion(MonotonicTime now, const Pose& pose, bool reports_motion) {
  const Pose reference = reference_pose_.value_or(pose);
  const bool has_changed = compute_angle_difference(pose.bearing_deg, reference.bearing_deg) >= kMinAngleChangeDeg ||
                           std::abs(pose.tilt_deg - reference.tilt_deg) >= kMinAngleChangeDeg ||
                           std::abs(pose.field_of_view_deg / reference.field_of_view_deg - 1) >= kMinFieldChangeRatio;
  reference_pose_ = has_changed ? pose : reference;
  status_trust_end_time_ = reports_motion ? status_trust_end_time_.value_or(now + kStuckStatusTimeout) : kNever;
  if (reports_motion && has_changed && now < *status_trust_end_time_) {
    status_trust_end_time_ = now + kStuckAfterTurnTimeout;
  }
  if (target_ && (compute_angle_difference(pose.bearing_deg, target_->bearing_deg) <= kArrivalToleranceDeg ||
                  now >= target_time_ + kArrivalTimeout)) {
    target_.reset();
  }
  return has_changed || target_ || (reports_motion && now < *status_trust_end_time_);
}

void PoseTracker::expect_motion(MonotonicTime now) {
  rest_time_ = std::max(rest_time_, now + kMotorStartTime);
  next_sample_time_ = std::min(next_sample_time_, now + kMovingSampleInterval);
  mark_moving(now);
}

void PoseTracker::set_target(MonotonicTime now, std::optional<Pose> target) {
  target_ = target;
  target_time_ = now;
}

void PoseTracker::mark_moving(MonotonicTime begin_time) {
  auto entry = history_.upper_bound(begin_time);
  if (entry != history_.begin()) entry = history_.emplace(begin_time, std::prev(entry)->second).first;
  for (; entry != history_.end(); ++entry) {
    if (entry->second.pose) entry->second.pose->is_moving = true;
  }
}

std::optional<Pose> PoseTracker::find_pose(MonotonicTime time, Duration max_age) const {
  const auto next = history_.upper_bound(time);
  if (next == history_.begin()) return std::nullopt;
  const Entry& entry = std::prev(next)->second;
  return time - entry.sample_time <= max_age ? entry.pose : std::nullopt;
}

}  // namespace ridgeline
