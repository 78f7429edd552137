#include "camera/admission_controller.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// The limit is 4 Mbit/s at kReferencePrice, and falls by a factor of e per kPriceScale.
constexpr double kReferenceBytesPerSecond = 4e6 / 8;
constexpr double kReferencePrice = 20;
constexpr double kPriceScale = 6;
constexpr double kWatchedDiscount = 15;
// Half of the longest gap allowed, so that one lost keyframe does not exceed it.
constexpr Duration kMaxKeyframeInterval = 5s;

}  // namespace

bool AdmissionController::admit(MonotonicTime now, const Request& request) {
  // Frames after a shed block cannot be decoded.
  if (is_shedding_ && !request.is_keyframe) return false;
  if (request.is_keyframe) gop_bytes_ = 0;

  const double price = request.price - (request.is_watched ? kWatchedDiscount : 0);
  const double bytes_per_second = kReferenceBytesPerSecond * std::exp((kReferencePrice - price) / kPriceScale);
  const Duration gop_duration = request.gop_duration > 0us ? request.gop_duration : 1s;
  const Duration budget_duration = request.is_keyframe ? gop_duration : std::max(gop_duration, now - keyframe_time_);
  // The random threshold makes the mean rate follow the price smoothly, although blocks are whole.
  const bool is_within_budget =
      gop_bytes_ + request.estimated_bytes * random_.draw_unit() <= bytes_per_second * to_seconds(budget_duration);
  const bool is_keyframe_due = request.is_keyframe && now + gop_duration - keyframe_time_ > kMaxKeyframeInterval;

  is_shedding_ = !is_within_budget && !is_keyframe_due;
  if (is_shedding_) return false;
  gop_bytes_ += request.estimated_bytes;
  if (request.is_keyframe) keyframe_time_ = now;
  return true;
}

}  // namespace ridgeline
