#pragma once

#include <boost/container/static_vector.hpp>
#include <utility>

#include "wire/radio_frame.h"

namespace ridgeline {

// Measures an incoming link's rate from the spacing of frames that its sender queued together. Delay and jitter shift
// such frames alike, so the result includes the radio's own retries, and neither channel access nor queues.
class AirtimeEstimator {
 public:
  struct Arrival {
    MonotonicTime time;
    std::size_t size_bytes = 0;
    // The sender queued it directly behind the frame that arrived before it.
    bool is_consecutive = false;
  };

  void add_data_frame(const Arrival& arrival);
  // A train replaces all earlier samples, since only a link without recent ones gets a train.
  void add_train_probe(const Arrival& arrival);

  // Of a frame of kMaxFrameBytes. 0 if unknown.
  [[nodiscard]] Airtime get_frame_airtime() const { return frame_airtime_; }
  // The same, or 0 if no sample has been added since the last call, or the newest frame contradicts the estimate.
  Airtime take_report() {
    return outlier_sign_ == 0 && std::exchange(has_new_sample_, false) ? frame_airtime_ : Airtime{};
  }

 private:
  static constexpr std::size_t kSampleCount = 7;

  struct Sum {
    Duration spacing{};
    std::size_t airtime_bytes = 0;
  };

  void add_sample(const Sum& sum);

  MonotonicTime arrival_time_ = kDistantPast;
  bool is_aggregate_held_up_ = false;
  bool has_new_sample_ = false;
  // 1 if the newest spacing was far longer than the estimate, and -1 if it was far shorter.
  int outlier_sign_ = 0;
  Sum sum_;
  Airtime frame_airtime_{};
  boost::container::static_vector<Airtime, kSampleCount> samples_;
};

}  // namespace ridgeline
