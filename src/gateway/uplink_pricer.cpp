#include "gateway/uplink_pricer.h"

#include <fmt/format.h>

#include <cmath>

namespace ridgeline {
namespace {

constexpr double kRateTimeConstantS = 1;
// Shares of the capacity: what is allocated, and the band of live video in which no camera moves. The allocation is
// above the band, so that cameras move rather than shed.
constexpr double kAllocatedShare = 0.95;
constexpr double kMaxLiveShare = 0.85;
constexpr double kMinLiveShare = 0.7;
// Per second. A route takes about a second to carry a change to the cameras, so a faster rise would overshoot.
constexpr double kMinRiseM = 500;
constexpr double kMaxRiseM = 8000;
constexpr double kDecayM = 300;
constexpr double kMaxSurchargeM = 60'000;
constexpr double kProbeGrowthPerS = 0.03;

}  // namespace

void UplinkPricer::RateMeter::update_rate(double elapsed_s) {
  const double weight = -std::expm1(-elapsed_s / kRateTimeConstantS);
  rate += weight * (static_cast<double>(std::exchange(added_bytes, 0)) / elapsed_s - rate);
}

void UplinkPricer::poll(MonotonicTime now, std::uint64_t saved_bytes, bool is_saturated, bool can_move_cameras) {
  if (now <= poll_time_) return;
  const double elapsed_s = std::min(to_seconds(now - std::exchange(poll_time_, now)), kRateTimeConstantS);
  live_.update_rate(elapsed_s);
  saved_.added_bytes = saved_bytes - std::exchange(saved_bytes_, saved_bytes);
  saved_.update_rate(elapsed_s);
  if (is_saturated && can_move_cameras && !(capacity_ && limits_live_video_)) {
    log_warning_(fmt::format("the wired link saves {:.1f} of {:.1f} Mbit/s: moving cameras to other gateways",
                             saved_.rate * 8e-6, live_.rate * 8e-6));
  } else if (is_saturated && !capacity_) {
    log_warning_(fmt::format("only {:.1f} Mbit/s are saved: limiting backfill", saved_.rate * 8e-6));
  }
  if (is_saturated) limits_live_video_ = can_move_cameras;
  update_capacity(now, elapsed_s, is_saturated);
  if (!capacity_) return;
  if (const double max_rate = kMaxLiveShare * *capacity_;
      live_.rate > max_rate && can_move_cameras && limits_live_video_) {
    surcharge_m_ =
        std::min(surcharge_m_ + elapsed_s * std::lerp(kMaxRiseM, kMinRiseM, max_rate / live_.rate), kMaxSurchargeM);
  } else if (live_.rate < kMinLiveShare * *capacity_ && !is_saturated) {
    surcharge_m_ = std::max(surcharge_m_ - elapsed_s * kDecayM, 0.0);
  }
}

void UplinkPricer::update_capacity(MonotonicTime now, double elapsed_s, bool is_saturated) {
  if (is_saturated) {
    capacity_ = saved_.rate;
    if (!backoff_.is_waiting(now)) backoff_.record_failure(now);
  } else if (capacity_ && !backoff_.is_waiting(now)) {
    *capacity_ = std::max(*capacity_ * (1 + kProbeGrowthPerS * elapsed_s), saved_.rate);
    if (surcharge_m_ > 0 || live_.rate > kMinLiveShare * *capacity_) return;
    capacity_.reset();
    log_warning_("the wired link no longer limits cameras");
  }
}

std::optional<DataRate> UplinkPricer::get_capacity() const {
  if (!capacity_) return std::nullopt;
  const double rate = std::max(kAllocatedShare * *capacity_, limits_live_video_ ? 0 : live_.rate / kMinLiveShare);
  return DataRate{std::llround(8 * rate)};
}

}  // namespace ridgeline
