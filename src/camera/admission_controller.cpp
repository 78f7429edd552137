#include "camera/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace ridgeline {
namespace {

// A camera sends 4 Mbit/s at kReferencePrice, and e times less for each kPriceScale above it.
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

double AdmissionController::draw_max_price(MonotonicTime now, const Request& request) {
  const Duration duration = std::max(get_gop_duration(request), now - keyframe_time_);
  // The random share makes the mean rate follow the price smoothly, although blocks are whole.
  const double bytes_per_second = (gop_bytes_ + request.estimated_bytes * random_.draw_unit()) / to_seconds(duration);
  return kReferencePrice - kPriceScale * std::log(bytes_per_second / kReferenceBytesPerSecond) +
         (request.is_watched ? kWatchedDiscount : 0);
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

std::optional<AdmissionController::Admission> AdmissionController::admit(MonotonicTime now, const Request& request) {
  if (request.is_keyframe) {
    gop_bytes_ = 0;
    keyframe_time_ = now;
  } else if (is_shedding_) {
    // Frames after a shed block cannot be decoded.
    return std::nullopt;
  }
  const double max_price = draw_max_price(now, request);
  const bool is_affordable = request.price <= max_price && request.send_duration <= kMaxSendDuration;
  is_shedding_ = !is_affordable || request.is_route_failing;
  gop_bytes_ += request.estimated_bytes;
  const auto bid = static_cast<Bid>(std::clamp<double>(max_price / kPricePerBid, 1, std::numeric_limits<Bid>::max()));
  if (request.is_keyframe && take_essential_keyframe(now, get_gop_duration(request))) {
    return Admission{Priority::kEssential, bid};
  }
  if (!is_affordable || (is_shedding_ && !request.is_keyframe)) return std::nullopt;
  return Admission{request.is_watched ? Priority::kWatched : Priority::kNormal, bid};
}

}  // namespace ridgeline
