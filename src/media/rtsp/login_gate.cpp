#include "media/rtsp/login_gate.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace ridgeline {
namespace {

// At most 4 attempts in any 30 minutes.
constexpr Duration kMinBackoff = 2min;
constexpr int kBackoffFactor = 3;
constexpr Duration kMaxBackoff = 30min;
// Gives the next attempt to a source that has not been rejected.
constexpr Duration kRejectedSourceDelay = 1s;
// How long a source that has been accepted waits for the outcome of another's attempt.
constexpr Duration kMaxAttemptWait = 2s;

}  // namespace

struct LoginGate::Account {
  std::mutex mutex;
  int attempt_count = 0;
  MonotonicTime retry_time = kDistantPast;
  Duration next_backoff = kMinBackoff;
  MonotonicTime attempt_time = kDistantPast;
  // Until then, accepted sources wait too: one of them has been rejected, so the cause may be the account's.
  MonotonicTime shared_retry_time = kDistantPast;
};

LoginGate::LoginGate(const RtspCamera& camera) {
  static std::mutex mutex;
  static std::map<std::vector<std::string>, std::weak_ptr<Account>> accounts;
  const std::scoped_lock lock(mutex);
  std::weak_ptr<Account>& account = accounts[{camera.url.host, camera.url.port, camera.user}];
  account_ = account.lock();
  if (!account_) account = account_ = std::make_shared<Account>();
}

bool LoginGate::try_begin_attempt(MonotonicTime now) {
  const std::scoped_lock lock(account_->mutex);
  const Duration delay = last_outcome_ == Outcome::kRejected ? kRejectedSourceDelay : 0s;
  const bool is_accepted = last_outcome_ == Outcome::kAccepted;
  if (account_->attempt_count > 0 && (!is_accepted || now < account_->attempt_time + kMaxAttemptWait)) return false;
  if (now < (is_accepted ? account_->shared_retry_time : account_->retry_time + delay)) return false;
  ++account_->attempt_count;
  account_->attempt_time = now;
  return true;
}

void LoginGate::end_attempt(MonotonicTime now, Outcome outcome) {
  const std::scoped_lock lock(account_->mutex);
  --account_->attempt_count;
  // Attempts that overlap count as one rejection.
  if (outcome == Outcome::kRejected && now >= account_->shared_retry_time) {
    if (last_outcome_ == Outcome::kAccepted) account_->shared_retry_time = now + kMinBackoff;
    account_->retry_time = now + account_->next_backoff;
    account_->next_backoff = std::min(kBackoffFactor * account_->next_backoff, kMaxBackoff);
  } else if (outcome == Outcome::kSecondSessionRejected) {
    account_->next_backoff = std::min(kBackoffFactor * account_->next_backoff, kMaxBackoff);
  } else if (outcome == Outcome::kAccepted && has_lengthened_backoff_) {
    account_->next_backoff = kMinBackoff;
  }
  if (outcome == Outcome::kUnknown) return;
  has_lengthened_backoff_ = outcome != Outcome::kAccepted;
  if (outcome != Outcome::kSecondSessionRejected) last_outcome_ = outcome;
}

Duration LoginGate::get_remaining_backoff(MonotonicTime now) const {
  const std::scoped_lock lock(account_->mutex);
  const MonotonicTime retry_time =
      last_outcome_ == Outcome::kAccepted ? account_->shared_retry_time : account_->retry_time;
  return std::max<Duration>(retry_time - now, 0s);
}

}  // namespace ridgeline
