#include "gateway/uplink_pricer.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace ridgeline {
namespace {

constexpr double kRateTimeConstantS = 1;
// Longer than the queues that a restart or a pause leaves on a fast link.
constexpr Duration kMeasurementDuration = 700ms;
// Shares of the capacity: what is allocated, and the band of live video in which no camera moves. The allocation is
// above the band, so that cameras move rather than shed.
constexpr double kAllocatedShare = 0.95;
constexpr double kMaxLiveShare = 0.85;
constexpr double kMinLiveShare = 0.7;
// Per second. The rise overshoots, since cameras take seconds to follow, but a slower one lets pictures freeze.
constexpr double kMinRiseM = 500;
constexpr double kMaxRiseM = 8000;
constexpr double kMinDecayM = 100;
constexpr double kMaxDecayM = 1000;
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
  if (!is_saturated) measurement_ = {now, saved_bytes};
  if (now - measurement_.start_time >= kMeasurementDuration) record_capacity(now, can_move_cameras);
  if (!is_saturated) probe_capacity(now, elapsed_s);
  if (!capacity_) return;
  if (const double max_rate = kMaxLiveShare * *capacity_;
      live_.rate > max_rate && can_move_cameras && limits_live_video_) {
    surcharge_m_ =
        std::min(surcharge_m_ + elapsed_s * std::lerp(kMaxRiseM, kMinRiseM, max_rate / live_.rate), kMaxSurchargeM);
  } else if (live_.rate < kMinLiveShare * *capacity_ && !is_saturated) {
    surcharge_m_ = std::max(
        surcharge_m_ - elapsed_s * std::lerp(kMaxDecayM, kMinDecayM, live_.rate / (kMinLiveShare * *capacity_)), 0.0);
  }
}

void UplinkPricer::record_capacity(MonotonicTime now, bool can_move_cameras) {
  const Measurement start = std::exchange(measurement_, {now, saved_bytes_});
  const double rate = static_cast<double>(saved_bytes_ - start.saved_bytes) / to_seconds(now - start.start_time);
  if (rate == 0) return;
  if (can_move_cameras && !(capacity_ && limits_live_video_)) {
    log_warning_(fmt::format("the wired link saves {:.1f} of {:.1f} Mbit/s: moving cameras to other gateways",
                             rate * 8e-6, live_.rate * 8e-6));
  } else if (!capacity_) {
    log_warning_(fmt::format("only {:.1f} Mbit/s are saved: limiting backfill", rate * 8e-6));
  }
  limits_live_video_ = can_move_cameras;
  capacity_ = std::midpoint(capacity_.value_or(rate), rate);
  if (!backoff_.is_waiting(now)) backoff_.record_failure(now);
}

void UplinkPricer::probe_capacity(MonotonicTime now, double elapsed_s) {
  if (!capacity_ || backoff_.is_waiting(now)) return;
  *capacity_ = std::max(*capacity_ * (1 + kProbeGrowthPerS * elapsed_s), saved_.rate);
  if (surcharge_m_ > 0 || live_.rate > kMinLiveShare * *capacity_) return;
  capacity_.reset();
  log_warning_("the wired link no longer limits cameras");
}

std::optional<DataRate> UplinkPricer::get_capacity() const {
  if (!capacity_) return std::nullopt;
  const double rate = std::max(kAllocatedShare * *capacity_, limits_live_video_ ? 0 : live_.rate / kMinLiveShare);
  return DataRate{std::llround(8 * rate)};
}

}  // namespace ridgeline
