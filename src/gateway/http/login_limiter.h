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

  [[nodiscard]] bool is_blocked(MonotonicTime now, const boost::asio::ip::address& address) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = failure_counts_.find(get_limited_address(address));
    return now - window_start_ < kWindow && entry != failure_counts_.end() && entry->second >= max_failure_count_;
  }

  void record_failure(MonotonicTime now, const boost::asio::ip::address& address) {
    const std::scoped_lock lock(mutex_);
    if (now - window_start_ >= kWindow) {
      window_start_ = now;
      failure_counts_.clear();
    }
    ++failure_counts_[get_limited_address(address)];
  }

 private:
  static constexpr Duration kWindow = 1min;

  int max_failure_count_;
  mutable std::mutex mutex_;
  MonotonicTime window_start_ = kDistantPast;
  std::map<boost::asio::ip::address, int> failure_counts_;
};

}  // namespace ridgeline
