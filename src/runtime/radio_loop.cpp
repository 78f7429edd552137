#include "runtime/radio_loop.h"

#include <poll.h>

#include <algorithm>
#include <array>

namespace ridgeline {
namespace {

constexpr Duration kMaxSleep = 10s;

timespec to_timespec(std::chrono::nanoseconds duration) {
  return {.tv_sec = duration.count() / std::nano::den, .tv_nsec = static_cast<long>(duration.count() % std::nano::den)};
}

}  // namespace

void RadioLoop::run_once() {
  if (poll_request_ != nullptr && poll_request_->is_pending()) accept_poll_request();
  const UdpRadioDevice::Batch batch = device_.deliver_batch(clock_, node_);
  const MonotonicTime now = clock_.get_now();
  const Duration host_time = read_steady_clock();
  if (batch.has_delivered_frame || now >= node_deadline_) node_deadline_ = node_.poll(now);
  const MonotonicTime deadline = std::clamp(std::min(node_deadline_, device_.flush()), now, now + kMaxSleep);
  if (device_.get_radio().is_backlogged()) return;

  const Duration tick_interval = policy_.get_tick_interval();
  const Duration min_sleep = policy_.get_min_sleep(node_.get_route_cpu_delay());
  const auto find_tick_after = [&](Duration delay) {
    return ((host_time + std::max(delay, min_sleep)) / tick_interval + 1) * tick_interval;
  };
  const Duration deadline_tick = find_tick_after(deadline - now);
  // No frame that has yet to reach the socket is handled before this tick.
  const Duration input_tick = find_tick_after(device_.get_lookahead());
  const Duration poll_interval = std::max(device_.get_lookahead(), min_sleep) + tick_interval;
  const bool is_busy = batch.has_read_socket && policy_.record_input(now, poll_interval);
  if (is_busy || deadline_tick <= input_tick) return sleep_until(std::min(deadline_tick, input_tick));
  wait_for_input(deadline_tick);
}

void RadioLoop::sleep_until(Duration wake_time) {
  const timespec time = to_timespec(wake_time);
  ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, nullptr);
  policy_.add_lateness(read_steady_clock() - wake_time);
}

void RadioLoop::wait_for_input(Duration wake_time) {
  std::array<pollfd, 2> inputs{{{device_.get_transport().get_descriptor(), POLLIN, 0},
                                {poll_request_ != nullptr ? poll_request_->get_descriptor() : -1, POLLIN, 0}}};
  const timespec timeout = to_timespec(std::max(wake_time - read_steady_clock(), Duration::zero()));
  ::ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
  if (inputs[1].revents != 0) accept_poll_request();
}

void RadioLoop::accept_poll_request() {
  poll_request_->clear();
  node_deadline_ = kDistantPast;
}

}  // namespace ridgeline
