#include "camera/backfill_rate_limit.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Several symbols then arrive within the lifetime of the gateway's assembly.
constexpr double kMinBytesPerSecond = 2000;
// A small block fits into the queues at any rate, so the increase is proportional to the size.
constexpr double kIncreasePerSecond = 0.25;
// Above this share of a rate that has failed, the increase slows, since each failure wastes a whole block.
constexpr double kSafeShare = 0.75;
constexpr double kSlowIncreaseShare = 0.1;
constexpr Duration kMaxSaveDelay = 120s;

}  // namespace

void BackfillRateLimit::record_attempt(const Attempt& attempt) {
  std::erase_if(attempts_, [&](const Attempt& other) { return other.block == attempt.block; });
  attempts_.push_back(attempt);
}

bool BackfillRateLimit::has_pending_attempt() const { return !std::ranges::all_of(attempts_, &Attempt::has_expired); }

void BackfillRateLimit::record_saved(const SavedRange& range) {
  std::erase_if(attempts_, [&](const Attempt& attempt) {
    if (!range.contains(attempt.block)) return false;
    const double rate = attempt.bytes_per_second;
    if (rate >= failed_bytes_per_second_) failed_bytes_per_second_ = std::numeric_limits<double>::infinity();
    const double increase = std::min(rate, kIncreasePerSecond * static_cast<double>(attempt.sent_bytes));
    const double next_rate =
        std::clamp(kSafeShare * failed_bytes_per_second_, rate + kSlowIncreaseShare * increase, rate + increase);
    bytes_per_second_ = std::max(bytes_per_second_, next_rate);
    return true;
  });
}

void BackfillRateLimit::expire_attempts(MonotonicTime now) {
  std::erase_if(attempts_, [&](const Attempt& attempt) { return now > attempt.deadline + kMaxSaveDelay; });
  for (Attempt& attempt : attempts_) {
    if (now < attempt.deadline || attempt.has_expired) continue;
    attempt.has_expired = true;
    failed_bytes_per_second_ = std::min(failed_bytes_per_second_, attempt.bytes_per_second);
    bytes_per_second_ = std::min(bytes_per_second_, std::max(kMinBytesPerSecond, attempt.bytes_per_second / 2));
  }
}

}  // namespace ridgeline
