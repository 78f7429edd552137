#include "camera/backfill_rate_limit.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Several symbols then arrive within the lifetime of the gateway's assembly.
constexpr double kMinBytesPerSecond = 2000;
// A small block fits into the queues at any rate, so the increase is proportional to the size.
constexpr double kIncreasePerSecond = 0.25;

}  // namespace

void BackfillRateLimit::record_saved(const SavedRange& range) {
  std::erase_if(attempts_, [&](const Attempt& attempt) {
    if (!range.contains(attempt.block)) return false;
    const double increase =
        std::min(attempt.bytes_per_second, kIncreasePerSecond * static_cast<double>(attempt.sent_bytes));
    bytes_per_second_ = std::max(bytes_per_second_, attempt.bytes_per_second + increase);
    return true;
  });
}

void BackfillRateLimit::expire_attempts(MonotonicTime now) {
  std::erase_if(attempts_, [&](const Attempt& attempt) {
    if (now < attempt.deadline) return false;
    bytes_per_second_ = std::min(bytes_per_second_, std::max(kMinBytesPerSecond, attempt.bytes_per_second / 2));
    return true;
  });
}

}  // namespace ridgeline
