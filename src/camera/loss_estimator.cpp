#include "camera/loss_estimator.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr double kMinReceivedShare = 0.1;
// In the slow averages, a block's log loss exceeds what its plan could repair by at most this. An outage, which no
// send ratio repairs, would otherwise multiply the ratio for minutes.
constexpr double kMaxExcessLogLoss = 0.2;
// Below this mean, too few fades have been seen to measure their length.
constexpr double kMinLogLoss = 0.005;
// In seconds of reported video: the time constant of the prior's mean, and the weight of its fade length.
constexpr double kMeanPriorSeconds = 3;
constexpr double kFadePriorSeconds = 3;
constexpr double kStartSeconds = 30;

}  // namespace

// The sum of a Poisson number of exponential fades has a square root that is close to normal, with a variance of half
// a fade. Unlike a normal fit, that keeps the long tail of a route with rare fades. A single lost symbol adds the
// variance of a fade of half a symbol.
double LossModel::compute_send_ratio(Duration window, double source_symbol_count, double deviation_count) const {
  const double fade_share =
      fade_s / to_seconds(window) + 0.5 / std::max(1.0, source_symbol_count) * std::exp(-mean_log_loss);
  return std::exp(std::pow(std::sqrt(mean_log_loss) + deviation_count * std::sqrt(fade_share / 2), 2));
}

void LossEstimator::MovingAverage::add(double value, Duration elapsed) {
  const double elapsed_s = std::max(1e-3, to_seconds(elapsed));
  weight_ = weight_ * std::exp(-elapsed_s / time_constant_s_) + elapsed_s;
  mean_ += (value - mean_) * elapsed_s / weight_;
}

void LossEstimator::add_sample(const Sample& sample) {
  const CodingPlan& plan = sample.plan;
  const Duration duration = kBlockDuration;
  const double received_count =
      std::clamp<double>(sample.received_count, kMinReceivedShare * sample.sent_count, sample.sent_count);
  const double unclipped_log_loss = std::log(sample.sent_count / received_count);
  recent_log_loss_.add(unclipped_log_loss, duration);

  const double log_loss = std::min(unclipped_log_loss, std::log(plan.send_ratio) + kMaxExcessLogLoss);
  log_loss_.add(log_loss, duration);
  long_term_log_loss_.add(log_loss, duration);
  // A difference between blocks whose windows do not overlap, unlike one from the mean, ignores a change of weather.
  if (previous_log_losses_.full()) {
    const double variance = std::pow(log_loss - previous_log_losses_.front(), 2) / 2;
    const double independent_variance = std::expm1(log_loss_.get()) / sample.sent_count;
    fade_variance_.add((variance - independent_variance) * to_seconds(std::max(plan.pacing_window, duration)),
                       duration);
  }
  previous_log_losses_.push_back(log_loss);
  loss_per_byte_.add(sample.isolated_loss_count / received_count / static_cast<double>(plan.symbol_size), duration);
  observed_s_ += to_seconds(duration);
}

LossModel LossEstimator::get_model() const {
  const double mean_log_loss = std::max(log_loss_.get(), recent_log_loss_.get());
  const double fade_s = std::max(0.0, fade_variance_.get()) / (2 * std::max(kMinLogLoss, long_term_log_loss_.get()));
  const double mean_weight = std::exp(-observed_s_ / kMeanPriorSeconds);
  const double fade_weight = kFadePriorSeconds / (kFadePriorSeconds + observed_s_);
  return {std::lerp(mean_log_loss, prior_.mean_log_loss, mean_weight), std::lerp(fade_s, prior_.fade_s, fade_weight)};
}

bool LossEstimator::is_starting() const { return observed_s_ < kStartSeconds; }

}  // namespace ridgeline
