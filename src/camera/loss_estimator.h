#pragma once

#include <boost/circular_buffer.hpp>

#include "camera/coding_plan.h"

namespace ridgeline {

// A route's loss as fades that arrive at random, on top of independent losses. Losses of successive hops multiply, so
// the model uses the log loss, -ln(share of symbols that arrives), in which they add.
struct LossModel {
  double mean_log_loss = 0;
  // The mean length of the stream that one fade destroys. It measures burstiness.
  double fade_s = 0;

  // The symbols to send per source symbol, if they are spread over `window`. A block then decodes unless its loss is
  // more than `deviation_count` standard deviations above the mean.
  [[nodiscard]] double compute_send_ratio(Duration window, double source_symbol_count, double deviation_count) const;
};

// The limit of promise 4: 30% loss, in fades of 100 ms. A sender pauses in a fade, so each destroys less than that.
inline constexpr LossModel kPromiseLimit{.mean_log_loss = 0.357, .fade_s = 0.03};

// Fits a LossModel to the fates of recent blocks.
class LossEstimator {
 public:
  struct Sample {
    int sent_count = 0;
    int received_count = 0;
    // Lost symbols whose two adjacent symbols arrived.
    int isolated_loss_count = 0;
    CodingPlan plan;
  };

  // The model starts at `prior`, which the first samples replace.
  explicit LossEstimator(LossModel prior) : prior_(prior) {}

  void add_sample(const Sample& sample);
  [[nodiscard]] LossModel get_model() const;
  // The probability per byte that a symbol is lost outside a fade.
  [[nodiscard]] double get_loss_per_byte() const { return loss_per_byte_.get(); }
  // Whether the prior still has a notable effect.
  [[nodiscard]] bool is_starting() const;

 private:
  class MovingAverage {
   public:
    explicit MovingAverage(Duration time_constant) : time_constant_s_(to_seconds(time_constant)) {}
    void add(double value, Duration elapsed);
    [[nodiscard]] double get() const { return mean_; }

   private:
    double time_constant_s_;
    double mean_ = 0;
    double weight_ = 0;
  };

  LossModel prior_;
  double observed_s_ = 0;
  boost::circular_buffer<double> previous_log_losses_{3};
  // The greater of these two is the mean, so that it rises faster than it falls.
  MovingAverage recent_log_loss_{4s};
  MovingAverage log_loss_{20s};
  // The variance of the log loss beyond that of independent losses, times the window in seconds, and the mean over the
  // same blocks. A variance needs many samples.
  MovingAverage fade_variance_{120s};
  MovingAverage long_term_log_loss_{120s};
  MovingAverage loss_per_byte_{30s};
};

}  // namespace ridgeline
