#include "runtime/radio_loop.h"

#include <poll.h>

#include <cstdlib>

namespace ridgeline {
namespace {

int knob(const char* name, int value) { return getenv(name) ? atoi(getenv(name)) : value; }
const int kMaxIdleTickCount = knob("RL_IDLE", 2);
const Duration kTick{knob("RL_TICK", 2000)};
constexpr Duration kMaxSleep = 10s;

timespec to_timespec(std::chrono::nanoseconds duration) {
  return {duration.count() / std::nano::den, duration.count() % std::nano::den};
}

}  // namespace

void RadioLoop::run_once() {
  const MonotonicTime now = clock_.get_now();
  const std::chrono::nanoseconds host_time = std::chrono::steady_clock::now().time_since_epoch();
  idle_tick_count_ = radio_.deliver_frames(now, node_) ? 0 : std::min(idle_tick_count_ + 1, kMaxIdleTickCount);
  const MonotonicTime node_deadline = node_.poll(now);
  const MonotonicTime deadline = std::min({node_deadline, radio_.flush(now), now + kMaxSleep});

  if (idle_tick_count_ < kMaxIdleTickCount) {
    const timespec next_tick = to_timespec((host_time / kTick + 1) * kTick);
    ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &next_tick, nullptr);
    return;
  }
  const auto wake_time = ((host_time + (std::max(deadline, now) - now)) / kTick + 1) * kTick;
  const timespec timeout = to_timespec(
      std::max<std::chrono::nanoseconds>(wake_time - std::chrono::steady_clock::now().time_since_epoch(), 0ns));
  pollfd socket{radio_.get_transport().get_descriptor(), POLLIN, 0};
  ::ppoll(&socket, 1, &timeout, nullptr);
}

}  // namespace ridgeline
