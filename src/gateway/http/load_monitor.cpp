#include "gateway/http/load_monitor.h"

#include <unistd.h>

#include <fstream>

namespace ridgeline {
namespace {

using Clock = std::chrono::steady_clock;

// Watches a thread from another one, so that a thread that is far behind is seen as such.
class ThreadProbe {
 public:
  struct Reading {
    // On a CPU, and waiting for one.
    Duration run_time{};
    Duration wait_time{};
    // How long the last task that was posted to the thread has waited.
    Duration task_delay{};
  };

  explicit ThreadProbe(asio::any_io_executor executor) : executor_(std::move(executor)) {}

  // Covers the time since the last call.
  Reading take_reading() {
    std::int64_t run_ns = 0;
    std::int64_t wait_ns = 0;
    std::ifstream("/proc/self/task/" + std::to_string(state_->thread_id) + "/schedstat") >> run_ns >> wait_ns;
    const Reading totals{Duration{run_ns / 1000}, Duration{wait_ns / 1000}};
    const Reading previous = std::exchange(totals_, totals);
    if (previous.run_time == 0s) return {.task_delay = measure_task_delay()};
    return {totals.run_time - previous.run_time, totals.wait_time - previous.wait_time, measure_task_delay()};
  }

 private:
  struct State {
    std::atomic<pid_t> thread_id = 0;
    // time_point::max() while the task waits.
    std::atomic<Clock::time_point> task_time = Clock::time_point();
  };

  // Posts the next task once the last has run.
  Duration measure_task_delay() {
    const Clock::time_point task_time = state_->task_time.exchange(Clock::time_point::max());
    const Clock::time_point now = Clock::now();
    const auto delay = std::chrono::floor<Duration>(std::min(task_time, now) - post_time_);
    if (task_time > now) return delay;
    post_time_ = now;
    asio::post(executor_, [state = state_] {
      state->thread_id = ::gettid();
      state->task_time = Clock::now();
    });
    return delay;
  }

  asio::any_io_executor executor_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  Clock::time_point post_time_;
  Reading totals_;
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

    const ThreadProbe::Reading protocol = protocol_probe.take_reading();
    ThreadProbe::Reading video;
    for (ThreadProbe& probe : video_probes) {
      const ThreadProbe::Reading reading = probe.take_reading();
      video.run_time += reading.run_time / std::ssize(video_probes);
      video.wait_time += reading.wait_time / std::ssize(video_probes);
      video.task_delay = std::max(video.task_delay, reading.task_delay);
    }
    const Duration busy_time = std::max(protocol.run_time + protocol.wait_time, video.run_time + video.wait_time);
    const double new_bytes = take_increase(server.counters.stream_sent_bytes, sent_bytes);
    const double new_late_bytes = take_increase(server.counters.late_stream_bytes, late_bytes);
    server.admission.record_load(
        {.thread_utilization = to_seconds(std::max(protocol.run_time, video.run_time)) / interval_s,
         .thread_busy_share = to_seconds(busy_time) / interval_s,
         .thread_delay = std::max(protocol.task_delay, video.task_delay),
         .network_utilization = uplink_bits_per_second > 0 ? 8 * new_bytes / interval_s / uplink_bits_per_second : 0,
         .late_share = new_late_bytes / std::max(new_bytes, 1.0)});
  }
}

}  // namespace ridgeline
