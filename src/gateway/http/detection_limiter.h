#pragma once

#include <map>
#include <mutex>
#include <string>

#include "core/units.h"

namespace ridgeline {

// Limits each account's requests in windows of one second, so that one detector's flood spares the others. Thread-safe.
class DetectionLimiter {
 public:
  // A state's 2,500 cameras, each once in 30 s, with smoke in half of them.
  static constexpr int kMaxCount = 50;

  [[nodiscard]] bool admit_request(MonotonicTime now, const std::string& account) {
    const std::scoped_lock lock(mutex_);
    if (now - window_start_ >= 1s) {
      window_start_ = now;
      counts_.clear();
    }
    return ++counts_[account] <= kMaxCount;
  }

 private:
  std::mutex mutex_;
  MonotonicTime window_start_ = kDistantPast;
  std::map<std::string, int> counts_;
};

}  // namespace ridgeline
