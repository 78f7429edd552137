#pragma once

#include "core/random.h"
#include "core/units.h"
#include "wire/radio_frame.h"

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
    // How long the camera's own radio needs for its queue and this block.
    Duration send_duration{};
  };

  // Called when a block opens. Returns the block's priority, or nothing if it is shed.
  std::optional<Priority> admit(MonotonicTime now, const Request& request);
  // Relays are dropping this camera's packets. The price can take many seconds to reach a low-rate or watched camera's
  // limit, so the camera also caps its own rate, starting from the `offered_bytes_per_second` of its whole video.
  void record_drops(MonotonicTime now, double offered_bytes_per_second);
  // The rest of the GOP is shed. If the last block was admitted nevertheless, it must end with its keyframe.
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }

 private:
  [[nodiscard]] double get_cap(MonotonicTime now) const;
  bool is_within_budget(MonotonicTime now, const Request& request);
  bool take_essential_keyframe(MonotonicTime now, Duration gop_duration);

  Random random_;
  bool is_shedding_ = false;
  // Both in bytes per second. The cap is as of cap_time_, and grows from then.
  double price_limit_ = 0;
  std::optional<double> cap_;
  MonotonicTime cap_time_ = kDistantPast;
  double gop_bytes_ = 0;
  MonotonicTime keyframe_time_ = kDistantPast;
  std::optional<MonotonicTime> essential_keyframe_time_;
};

}  // namespace ridgeline
