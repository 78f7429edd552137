#include "steering/pose_tracker.h"

#include <cmath>

namespace ridgeline {
namespace {

constexpr Duration kMovingSampleInterval = 100ms;
// Finds motion that another client or the camera's own tour has started.
constexpr Duration kIdleSampleInterval = 1s;
// Covers the motors' start, and the encoder's delay after they stop.
constexpr Duration kSettlingTime = 500ms;
// 0.04 degrees of pan. A position sensor at rest jitters.
constexpr double kMinPositionChange = 2e-4;
// Over a minute of motion, for frames that arrive late.
constexpr std::size_t kMaxHistorySize = 1000;

}  // namespace

void PoseTracker::add_sample(MonotonicTime now, std::optional<PtzVector> position) {
  if (!position || !position_) {
    position_ = position;
  } else if (std::hypot(position->pan - position_->pan, position->tilt - position_->tilt,
                        position->zoom - position_->zoom) >= kMinPositionChange) {
    position_ = position;
    motion_time_ = now;
  }
  const bool is_moving = now - motion_time_ < kSettlingTime;
  if (is_moving) position_ = position;
  next_sample_time_ = now + (is_moving ? kMovingSampleInterval : kIdleSampleInterval);
  record_pose(now);
}

void PoseTracker::expect_motion(MonotonicTime now) {
  motion_time_ = now;
  next_sample_time_ = std::min(next_sample_time_, now + kMovingSampleInterval);
  record_pose(now);
}

void PoseTracker::record_pose(MonotonicTime now) {
  std::optional<Pose> pose;
  if (position_) {
    pose = calibration_.compute_pose(*position_);
    pose->is_moving = now - motion_time_ < kSettlingTime;
  }
  if (pose != find_pose(now)) history_[now] = pose;
  if (history_.size() > kMaxHistorySize) history_.erase(history_.begin());
}

std::optional<Pose> PoseTracker::find_pose(MonotonicTime time) const {
  const auto next = history_.upper_bound(time);
  return next == history_.begin() ? std::nullopt : std::prev(next)->second;
}

}  // namespace ridgeline
