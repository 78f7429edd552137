#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace ridgeline {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// A node's monotonic clock. It has an arbitrary positive origin per boot, so values from two nodes or two boots are
// comparable only through a ClockBound. It has no now(): the runtime passes time in.
struct MonotonicClock {};
using MonotonicTime = std::chrono::time_point<MonotonicClock, Duration>;
inline constexpr MonotonicTime kNever = MonotonicTime::max();
// Precedes every clock reading by years, and can be subtracted from one without overflow.
inline constexpr MonotonicTime kDistantPast{Duration{-(std::int64_t{1} << 60)}};

// Labels footage. Never used for ordering or deadlines, because it can step.
using UtcTime = std::chrono::sys_time<Duration>;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr double to_milliseconds(Duration duration) { return to_seconds(duration) * 1e3; }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// Metres east and north of an origin that all nodes share.
struct Position {
  double x_m = 0;
  double y_m = 0;
};

struct DataRate {
  std::int64_t bits_per_second = 0;
  auto operator<=>(const DataRate&) const = default;
};

// Requires rate.bits_per_second > 0. Rounds up so that a link never exceeds `rate`.
constexpr std::chrono::nanoseconds compute_transmission_time(std::size_t size_bytes, DataRate rate) {
  const auto scaled_bits = static_cast<std::int64_t>(size_bytes) * 8 * 1'000'000'000;
  return std::chrono::nanoseconds{(scaled_bits + rate.bits_per_second - 1) / rate.bits_per_second};
}

}  // namespace ridgeline
