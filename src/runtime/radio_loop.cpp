#include "runtime/radio_loop.h"

#include <poll.h>

#include <algorithm>

namespace ridgeline {
namespace {

constexpr Duration kMaxSleep = 10s;
// Input after a longer silence is probably a lone beacon, which does not justify a second wake-up to look for more.
constexpr Duration kIdleDuration = 30ms;

timespec to_timespec(std::chrono::nanoseconds duration) {
  return {duration.count() / std::nano::den, duration.count() % std::nano::den};
}

}  // namespace

void RadioLoop::run_once() {
  const UdpRadioDevice::Batch batch = device_.deliver_batch(clock_, node_);
  const MonotonicTime now = clock_.get_now();
  const Duration host_time = read_steady_clock();
  if (batch.has_delivered_frame || now >= node_deadline_) node_deadline_ = node_.poll(now);
  const MonotonicTime deadline = std::clamp(std::min(node_deadline_, device_.flush()), now, now + kMaxSleep);
  if (device_.get_radio().is_backlogged()) return;

  const Duration min_sleep = throttle_.get_min_sleep(node_.get_route_cpu_delay());
  const auto find_tick_after = [&](Duration delay) {
    return ((host_time + std::max(delay, min_sleep)) / tick_interval_ + 1) * tick_interval_;
  };
  const Duration deadline_tick = find_tick_after(deadline - now);
  // No frame that has yet to reach the socket is handled before this tick.
  const Duration input_tick = find_tick_after(device_.get_lookahead());
  const bool is_busy = batch.has_read_socket && now < std::exchange(idle_time_, now + kIdleDuration);
  if (deadline_tick <= input_tick || is_busy) {
    const Duration wake_tick = std::min(deadline_tick, input_tick);
    const timespec wake_time = to_timespec(wake_tick);
    ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake_time, nullptr);
    throttle_.add_sample(read_steady_clock() - wake_tick);
    return;
  }
  const timespec timeout = to_timespec(std::max(deadline_tick - read_steady_clock(), Duration::zero()));
  pollfd socket{device_.get_transport().get_descriptor(), POLLIN, 0};
  ::ppoll(&socket, 1, &timeout, nullptr);
}

}  // namespace ridgeline
