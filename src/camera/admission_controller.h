#pragma once

#include "core/random.h"
#include "core/units.h"
#include "wire/radio_frame.h"

namespace ridgeline {

// Sheds whole blocks, from the end of each GOP, when the route's price is high. Every camera turns a rate into the same
// bid, so cameras share fairly whatever their bitrate and hop count.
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
    // How long the camera's own radio needs for its queue and this block.
    Duration send_duration{};
    // Recent blocks were all lost to congestion, so only keyframes are worth sending.
    bool is_route_failing = false;
  };

  struct Admission {
    Priority priority = Priority::kNormal;
    Bid bid = 0;
  };

  // Called when a block opens. Empty if the block is shed.
  std::optional<Admission> admit(MonotonicTime now, const Request& request);
  // The rest of the GOP is shed. If the last block was admitted nevertheless, it must end with its keyframe.
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }

 private:
  // The price at which this block, with the earlier ones of its GOP, reaches the rate limit.
  double draw_max_price(MonotonicTime now, const Request& request);
  bool take_essential_keyframe(MonotonicTime now, Duration gop_duration);

  Random random_;
  bool is_shedding_ = false;
  double gop_bytes_ = 0;
  MonotonicTime keyframe_time_ = kDistantPast;
  std::optional<MonotonicTime> essential_keyframe_time_;
};

}  // namespace ridgeline
