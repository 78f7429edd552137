#pragma once

#include <map>
#include <mutex>

#include "core/units.h"
#include "gateway/http/address_slots.h"

namespace ridgeline {

// Limits failed logins per client address in one-minute windows. Each entry costs its client one password hash, so
// the hashing rate bounds the table. Thread-safe.
class LoginLimiter {
 public:
  explicit LoginLimiter(int max_failure_count) : max_failure_count_(max_failure_count) {}

  // Counts the attempt as failed until record_success(), so that parallel attempts cannot exceed the limit.
  [[nodiscard]] bool admit_attempt(MonotonicTime now, const boost::asio::ip::address& address) {
    const std::scoped_lock lock(mutex_);
    if (now - window_start_ >= 1min) {
      window_start_ = now;
      failure_counts_.clear();
    }
    int& failure_count = failure_counts_[get_limited_address(address)];
    if (failure_count >= max_failure_count_) return false;
    ++failure_count;
    return true;
  }

  void record_success(const boost::asio::ip::address& address) {
    const std::scoped_lock lock(mutex_);
    int& failure_count = failure_counts_[get_limited_address(address)];
    failure_count = std::max(failure_count - 1, 0);
  }

 private:
  int max_failure_count_;
  std::mutex mutex_;
  MonotonicTime window_start_ = kDistantPast;
  std::map<boost::asio::ip::address, int> failure_counts_;
};

}  // namespace ridgeline
