#include "core/path_monitor.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr DataRate kTarget{10'000'000};

struct Outcome {
  bool has_passed = false;
  std::size_t total_bytes = 0;
};

// TCP sends 14 kB in the first round trip, and doubles that in each.
Outcome probe_path(DataRate rate, Duration round_trip) {
  PathMonitor path;
  MonotonicTime now;
  Outcome outcome;
  std::size_t window_bytes = 14'000;
  for (auto size_bytes = path.start_probing(now, kTarget); size_bytes;) {
    Duration window_delay = round_trip;
    for (std::size_t sent_bytes = window_bytes; sent_bytes < *size_bytes; sent_bytes += window_bytes *= 2)
      window_delay += round_trip;
    now += std::max(window_delay,
                    round_trip + from_seconds(8.0 * *size_bytes / static_cast<double>(rate.bits_per_second)));
    window_bytes = std::max<std::size_t>(window_bytes, *size_bytes);
    outcome.total_bytes += *size_bytes;
    size_bytes = path.handle_reply(now, *size_bytes, round_trip);
  }
  outcome.has_passed = path.has_shown_rate(now, kTarget);
  EXPECT_EQ(path.start_probing(now, kTarget).has_value(), outcome.has_passed);
  return outcome;
}

TEST(PathMonitor, ProbesTellTheRateWhateverTheRoundTrip) {
  for (const Duration round_trip : {0ms, 20ms, 150ms, 600ms}) {
    EXPECT_TRUE(probe_path({11'000'000}, round_trip).has_passed) << to_milliseconds(round_trip);
    EXPECT_FALSE(probe_path({9'000'000}, round_trip).has_passed) << to_milliseconds(round_trip);
  }
}

TEST(PathMonitor, SlowPathGetsOnlyOneSmallProbe) { EXPECT_LT(probe_path({2'000'000}, 5ms).total_bytes, 32'000); }

}  // namespace
}  // namespace ridgeline
