#include "camera/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <limits>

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

// Once the price's limit is within this factor of the video's rate, drops are left to the price. A cap would relieve
// them, keep the price from rising, and cost a sixth of the goodput (journal/congestion.md).
constexpr double kDistantLimitFactor = 5;
// Deep, because a camera whose blocks are all thinned delivers nothing until the drops end.
constexpr double kCapFactor = 0.3;
constexpr double kMinCapShare = 0.1;
constexpr double kCapGrowthPerSecond = 0.15;
constexpr double kCapReleasePrice = 8;
// A cut takes about this long to show.
constexpr Duration kCapInterval = 900ms;

Duration get_gop_duration(const AdmissionController::Request& request) {
  return request.gop_duration > 0us ? request.gop_duration : 1s;
}

}  // namespace

double AdmissionController::get_cap(MonotonicTime now) const {
  return cap_ ? *cap_ * std::exp(kCapGrowthPerSecond * to_seconds(now - cap_time_))
              : std::numeric_limits<double>::infinity();
}

void AdmissionController::record_drops(MonotonicTime now, double offered_bytes_per_second) {
  if (price_limit_ < kDistantLimitFactor * offered_bytes_per_second) return;
  if (now - cap_time_ < kCapInterval) return;
  cap_ =
      std::max(kMinCapShare * offered_bytes_per_second, kCapFactor * std::min(get_cap(now), offered_bytes_per_second));
  cap_time_ = now;
}

bool AdmissionController::is_within_budget(MonotonicTime now, const Request& request) {
  if (request.send_duration > kMaxSendDuration) return false;
  const double price = request.price - (request.is_watched ? kWatchedDiscount : 0);
  if (request.price < kCapReleasePrice && now - cap_time_ > kCapInterval) cap_.reset();
  price_limit_ = kReferenceBytesPerSecond * std::exp((kReferencePrice - price) / kPriceScale);
  const double bytes_per_second = std::min(get_cap(now), price_limit_);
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
