#pragma once

#include <map>
#include <utility>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// Tells a sender with another mesh key or radio format, whose frames all fail, from occasional corruption.
class MismatchDetector {
 public:
  // `authentic_time` is that of the last valid frame of `sender`. Returns true when the mismatch is due to be logged.
  bool record_rejection(MonotonicTime now, NodeId sender, MonotonicTime authentic_time) {
    if (now >= reset_time_) {
      senders_.clear();
      reset_time_ = now + kLogInterval;
    }
    if (senders_.size() == kMaxSenderCount && !senders_.contains(sender)) return false;
    Rejections& rejections = senders_[sender];
    if (authentic_time >= rejections.first_time) rejections = {now};
    ++rejections.count;
    return rejections.count >= kMinCount && now - rejections.first_time >= kMinDuration &&
           !std::exchange(rejections.is_logged, true);
  }

 private:
  static constexpr std::uint64_t kMinCount = 3;
  static constexpr Duration kMinDuration = 3s;
  static constexpr Duration kLogInterval = 600s;
  // The sender of a rejected frame is not authenticated.
  static constexpr std::size_t kMaxSenderCount = 1024;

  struct Rejections {
    MonotonicTime first_time = kDistantPast;
    std::uint64_t count = 0;
    bool is_logged = false;
  };

  std::map<NodeId, Rejections> senders_;
  MonotonicTime reset_time_ = kDistantPast;
};

}  // namespace ridgeline
