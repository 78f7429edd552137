#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "core/units.h"

namespace ridgeline {

// Decides which live streams a gateway serves. It admits new ones at the rate that the measured load leaves room for,
// and closes the newest if it has admitted too many, so that the earlier ones never lose video. Thread-safe.
class StreamAdmission {
  // The greatest is closed first.
  using Rank = std::pair<bool, std::uint64_t>;
  struct Release {
    void operator()(StreamAdmission* admission) const;
    Rank rank;
  };

 public:
  static constexpr Duration kSampleInterval = 100ms;

  // Over the last kSampleInterval.
  struct LoadSample {
    // Of the busiest kind of thread that carries video.
    double thread_utilization = 0;
    // The same, with the time that they wait for a CPU.
    double thread_busy_share = 0;
    // How long those threads' tasks wait.
    Duration thread_delay{};
    double network_utilization = 0;
    // Of the bytes sent. Slow viewers take few, so a large share has a cause that all viewers have in common: a full
    // uplink, or threads that other programs keep from the CPU.
    double late_share = 0;
  };
  using Ticket = std::unique_ptr<StreamAdmission, Release>;

  explicit StreamAdmission(std::size_t guaranteed_count) : guaranteed_count_(guaranteed_count) {}

  void record_load(const LoadSample& sample);

  // Null if there is no room now. `close` is called at most once, on any thread, and must not block. Preferred streams
  // are admitted beyond the limit, and closed only after all others.
  [[nodiscard]] Ticket try_admit(bool is_preferred, std::function<void()> close);
  // Whether try_admit() is likely to succeed within `timeout`, behind `waiting_count` other callers.
  [[nodiscard]] bool has_room(bool is_preferred, std::size_t waiting_count, Duration timeout) const;

  [[nodiscard]] std::size_t count_streams() const;
  [[nodiscard]] std::uint64_t get_closed_count() const;

 private:
  struct Estimate {
    double stream_count = 0;
    double capacity = 0;
  };

  // Call once for each sample. Returns how many streams are known to fit.
  std::size_t estimate_capacity(double load);
  [[nodiscard]] bool has_reserve(bool is_preferred) const;
  void close_newest_streams(std::size_t kept_count);

  std::size_t guaranteed_count_;
  mutable std::mutex mutex_;
  std::map<Rank, std::function<void()>> streams_;
  std::size_t preferred_count_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t closed_count_ = 0;
  double thread_load_ = 0;
  double network_load_ = 0;
  std::deque<Estimate> history_;
  int overloaded_sample_count_ = 0;
  // New streams per kSampleInterval, and what is left of that.
  std::size_t admission_rate_ = guaranteed_count_;
  std::size_t allowance_ = admission_rate_;
};

}  // namespace ridgeline
