#pragma once

#include <mutex>
#include <set>
#include <string>

#include "gateway/snapshots.h"

namespace ridgeline {

// Tells whether this gateway would know of a session's logout. Thread-safe.
class SessionVerifier {
 public:
  enum class Verdict : std::uint8_t {
    kVerified,
    // The gateway has lost contact while it ran. Its viewers keep their video until the lease ends.
    kCutOff,
    // The gateway has had no contact since its start, or its lease has ended.
    kUnknown,
  };

  // `lease` counts from when the gateway last had contact, or reached most gateways.
  explicit SessionVerifier(Duration lease) : lease_(lease) {}

  // Each gateway has every logout, and so has each archive node. `archive_count` of those are up and have sent theirs.
  void update_contact(MonotonicTime now, const HealthSnapshot& health, bool has_peer_records,
                      std::size_t archive_count) {
    const bool has_contact = (has_peer_records && std::ranges::all_of(health.peers, &WiredNodeSnapshot::is_up)) ||
                             2 * archive_count > health.archives.size();
    const bool reaches_most_gateways =
        2 * (1 + std::ranges::count_if(health.peers, &WiredNodeSnapshot::is_up)) > 1 + std::ssize(health.peers);
    const std::scoped_lock lock(mutex_);
    if (has_contact) local_tokens_.clear();
    if (has_contact || (reaches_most_gateways && lease_end_time_ != kDistantPast)) lease_end_time_ = now + lease_;
    verdict_ = has_contact ? Verdict::kVerified : now < lease_end_time_ ? Verdict::kCutOff : Verdict::kUnknown;
  }

  void record_login(const std::string& token) {
    const std::scoped_lock lock(mutex_);
    if (verdict_ == Verdict::kVerified) return;
    if (local_tokens_.size() == kMaxLocalTokenCount) local_tokens_.erase(local_tokens_.begin());
    local_tokens_.insert(token);
  }

  [[nodiscard]] Verdict get_verdict(const std::string& token) const {
    const std::scoped_lock lock(mutex_);
    return local_tokens_.contains(token) ? Verdict::kVerified : verdict_;
  }

 private:
  static constexpr std::size_t kMaxLocalTokenCount = 10'000;

  Duration lease_;
  mutable std::mutex mutex_;
  MonotonicTime lease_end_time_ = kDistantPast;
  Verdict verdict_ = Verdict::kUnknown;
  // Of the logins here since the last contact.
  std::set<std::string> local_tokens_;
};

}  // namespace ridgeline
