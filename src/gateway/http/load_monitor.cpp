#include "gateway/http/load_monitor.h"

#include <pthread.h>

namespace ridgeline {
namespace {

using Clock = std::chrono::steady_clock;

// Watches a thread from another one, so that a thread that is far behind is seen as such.
class ThreadProbe {
 public:
  struct Reading {
    Duration cpu_time{};
    Duration delay{};
  };

  explicit ThreadProbe(asio::any_io_executor executor) : executor_(std::move(executor)) {}

  // Returns the thread's CPU time since the last call, and how long the last task posted to it has waited.
  Reading take_reading() {
    const std::scoped_lock lock(state_->mutex);
    const Clock::time_point now = Clock::now();
    Reading reading{.delay = std::chrono::floor<Duration>(state_->run_time.value_or(now) - post_time_)};
    timespec time{};
    if (state_->cpu_clock && ::clock_gettime(*state_->cpu_clock, &time) == 0) {
      const Duration cpu_time = time.tv_sec * 1s + Duration{time.tv_nsec / 1000};
      reading.cpu_time = cpu_time - std::exchange(cpu_time_, cpu_time).value_or(cpu_time);
    }
    if (!std::exchange(state_->run_time, std::nullopt)) return reading;
    post_time_ = now;
    asio::post(executor_, [state = state_] {
      const std::scoped_lock task_lock(state->mutex);
      ::pthread_getcpuclockid(::pthread_self(), &state->cpu_clock.emplace());
      state->run_time = Clock::now();
    });
    return reading;
  }

 private:
  struct State {
    std::mutex mutex;
    std::optional<clockid_t> cpu_clock;
    // Empty while the task waits.
    std::optional<Clock::time_point> run_time = Clock::time_point();
  };

  asio::any_io_executor executor_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  Clock::time_point post_time_;
  std::optional<Duration> cpu_time_;
};

double take_increase(std::uint64_t total, std::uint64_t& previous_total) {
  return static_cast<double>(total - std::exchange(previous_total, total));
}

}  // namespace

Task<> monitor_load(ServerState& server, std::vector<asio::any_io_executor> video_executors) {
  ThreadProbe protocol_probe(server.loop.get_io_context().get_executor());
  std::vector<ThreadProbe> video_probes(video_executors.begin(), video_executors.end());
  const auto uplink_bits_per_second = static_cast<double>(server.config.limits.uplink_rate.bits_per_second);
  asio::steady_timer timer(co_await asio::this_coro::executor);
  MonotonicTime sample_time = server.get_now();
  std::uint64_t sent_bytes = 0;
  std::uint64_t late_bytes = 0;
  while (true) {
    co_await wait_for_timer(timer, StreamAdmission::kSampleInterval);
    const MonotonicTime now = server.get_now();
    const double interval_s = to_seconds(now - std::exchange(sample_time, now));

    auto [cpu_time, delay] = protocol_probe.take_reading();
    Duration video_cpu_time{};
    for (ThreadProbe& probe : video_probes) {
      const ThreadProbe::Reading reading = probe.take_reading();
      video_cpu_time += reading.cpu_time / std::ssize(video_probes);
      delay = std::max(delay, reading.delay);
    }
    const double new_bytes = take_increase(server.counters.stream_sent_bytes, sent_bytes);
    const double new_late_bytes = take_increase(server.counters.late_stream_bytes, late_bytes);
    server.admission.record_load(
        {.thread_utilization = to_seconds(std::max(cpu_time, video_cpu_time)) / interval_s,
         .thread_delay = delay,
         .network_utilization = uplink_bits_per_second > 0 ? 8 * new_bytes / interval_s / uplink_bits_per_second : 0,
         .late_share = new_late_bytes / std::max(new_bytes, 1.0)});
  }
}

}  // namespace ridgeline
