#pragma once

#include <array>

#include "core/units.h"

namespace ridgeline {

// The links of one radio share its FIFO. A frame that a later one has overtaken therefore waited in a queue of its own
// link, such as that of a second radio.
class ReorderingDetector {
 public:
  // Returns how much longer the frame took than one that overtook it, or 0.
  Duration add_sample(MonotonicTime send_time, Duration excess_delay) {
    const MonotonicTime departure_time = send_time + excess_delay;
    for (const Sample& other : samples_) {
      if (other.send_time > send_time && departure_time - other.departure_time > kTolerance)
        return excess_delay - (other.departure_time - other.send_time);
    }
    if (send_time > samples_[0].send_time && departure_time - samples_[0].departure_time > kTolerance)
      samples_ = {Sample{send_time, departure_time}, samples_[0]};
    return 0us;
  }

 private:
  // The jitter of a scheduled radio, with a margin.
  static constexpr Duration kTolerance = 16ms;

  struct Sample {
    MonotonicTime send_time = kDistantPast;
    MonotonicTime departure_time = kDistantPast;
  };
  // The newer first. They departed more than kTolerance apart, so that the older one is always old enough to compare.
  std::array<Sample, 2> samples_;
};

}  // namespace ridgeline
