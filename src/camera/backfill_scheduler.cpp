#include "camera/backfill_scheduler.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr Duration kRecheckInterval = 100ms;
// Backfill runs at the video's rate, or at least this, times the spare share.
constexpr double kMinBytesPerSecond = 100'000;
// The spare share falls by a factor of e per kPriceScale. A long route can cost 6 without any saturated relay.
constexpr double kPriceScale = 4.5;
constexpr double kMaxPrice = 8;
// While nothing is being saved, backfill only probes for the archive's return.
constexpr Duration kProbeInterval = 5s;

double compute_spare_share(double price) { return std::exp(-price / kPriceScale); }

}  // namespace

bool BackfillScheduler::poll(MonotonicTime now, double price, bool is_connected) {
  if (now < deadline_) return false;
  deadline_ = now + kRecheckInterval;
  return is_connected && price <= kMaxPrice && (now - save_time_ < kSaveTimeout || now - send_time_ >= kProbeInterval);
}

void BackfillScheduler::record_sent(MonotonicTime now, std::size_t sent_bytes, double price,
                                    double video_bytes_per_second) {
  const double bytes_per_second = compute_spare_share(price) * std::max(video_bytes_per_second, kMinBytesPerSecond);
  deadline_ = now + from_seconds(static_cast<double>(sent_bytes) / bytes_per_second);
  send_time_ = now;
}

}  // namespace ridgeline
