#include "camera/admission_controller.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// The limit is 4 Mbit/s at kReferencePrice, and falls by a factor of e per kPriceScale.
constexpr double kReferenceBytesPerSecond = 4e6 / 8;
constexpr double kReferencePrice = 22;
constexpr double kPriceScale = 6;
constexpr double kWatchedDiscount = 15;
// Leaves 600 ms of the live deadline for the rest of the route. A price would take many seconds to show a slow radio.
constexpr Duration kMaxSendDuration = 1400ms;
// Half of the longest gap allowed, so that one lost keyframe does not exceed it.
constexpr Duration kMaxKeyframeInterval = 5s;

Duration get_gop_duration(const AdmissionController::Request& request) {
  return request.gop_duration > 0us ? request.gop_duration : 1s;
}

}  // namespace

bool AdmissionController::is_within_budget(MonotonicTime now, const Request& request) {
  if (request.send_duration > kMaxSendDuration) return false;
  const double price = request.price - (request.is_watched ? kWatchedDiscount : 0);
  const double bytes_per_second = kReferenceBytesPerSecond * std::exp((kReferencePrice - price) / kPriceScale);
  const Duration duration = std::max(get_gop_duration(request), now - keyframe_time_);
  // The random threshold makes the mean rate follow the price smoothly, although blocks are whole.
  return gop_bytes_ + request.estimated_bytes * random_.draw_unit() <= bytes_per_second * to_seconds(duration);
}

bool AdmissionController::take_essential_keyframe(MonotonicTime now, Duration gop_duration) {
  // A random phase, or cameras that start together would send these keyframes together.
  if (!essential_keyframe_time_) {
    essential_keyframe_time_ = now - from_seconds(to_seconds(kMaxKeyframeInterval) * random_.draw_unit());
  }
  if (now + gop_duration - *essential_keyframe_time_ <= kMaxKeyframeInterval) return false;
  essential_keyframe_time_ = now;
  return true;
}

std::optional<Priority> AdmissionController::admit(MonotonicTime now, const Request& request) {
  if (request.is_keyframe) {
    gop_bytes_ = 0;
    keyframe_time_ = now;
  } else if (is_shedding_) {
    // Frames after a shed block cannot be decoded.
    return std::nullopt;
  }
  is_shedding_ = !is_within_budget(now, request);
  gop_bytes_ += request.estimated_bytes;
  if (request.is_keyframe && take_essential_keyframe(now, get_gop_duration(request))) return Priority::kEssential;
  if (is_shedding_) return std::nullopt;
  return request.is_watched ? Priority::kWatched : Priority::kNormal;
}

}  // namespace ridgeline
