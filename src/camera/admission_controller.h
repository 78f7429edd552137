#pragma once

#include "core/random.h"
#include "core/units.h"

namespace ridgeline {

// Sheds whole blocks, from the end of each GOP, when the route's price is high. Every camera turns a price into the
// same rate limit, so cameras share fairly whatever their bitrate and hop count.
class AdmissionController {
 public:
  explicit AdmissionController(std::uint64_t random_seed) : random_(random_seed) {}

  struct Request {
    bool is_keyframe = false;
    bool is_watched = false;
    double price = 0;
    // Repair symbols included.
    double estimated_bytes = 0;
    Duration gop_duration{};
  };

  // Called when a block opens. Returns whether to send it.
  bool admit(MonotonicTime now, const Request& request);
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }

 private:
  Random random_;
  bool is_shedding_ = false;
  double gop_bytes_ = 0;
  MonotonicTime keyframe_time_ = kDistantPast;
};

}  // namespace ridgeline
