#pragma once

#include <optional>

#include "core/units.h"
#include "mesh/ambient_delay.h"
#include "mesh/reordering_detector.h"

namespace ridgeline {

// Keeps the queue inside the radio short, so that packets wait in the Scheduler, where they have priorities. The radio
// reveals nothing, so this is a model of its FIFO that the one-way delays in acks correct (a Smith predictor). Whatever
// slows the radio (a low rate, channel access, half duplex, its own retries) appears as such a correction.
class Pacer {
 public:
  // What the model expected of one frame.
  struct Prediction {
    MonotonicTime send_time;
    MonotonicTime departure_time;
    // The modelled airtime of all frames up to this one, and their airtime bytes.
    std::chrono::nanoseconds total_airtime{};
    std::uint64_t total_bytes = 0;
    // See AmbientDelay::Sample.
    std::uint64_t min_queued_bytes = 0;
    std::uint64_t max_queued_bytes = 0;
  };

  explicit Pacer(std::optional<DataRate> max_rate);

  // Frames leave in batches, because each channel access costs airtime. An idle node sends at once.
  [[nodiscard]] MonotonicTime get_batch_time() const { return batch_time_; }
  void begin_batch(MonotonicTime now);
  // Whether the open batch has room for another packet.
  [[nodiscard]] bool has_room(MonotonicTime now) const { return get_backlog(now) < max_backlog_; }
  // Call when the batch is full and packets still wait. Returns when to begin the next batch.
  MonotonicTime defer_packets(MonotonicTime now);

  Prediction record_frame(MonotonicTime now, std::size_t size_bytes);
  // The frame reached its neighbor `excess_delay` later than one that finds the radio idle.
  // Returns its wait in a queue of its own link, if any. Such a sample says nothing about the shared one.
  Duration add_delay_sample(MonotonicTime now, const Prediction& prediction, Duration excess_delay,
                            bool is_base_settled = false);
  // The radio's queue has dropped frames, so it is shorter than a batch.
  void record_overflow(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_overflow_time() const { return overflow_time_; }

  [[nodiscard]] Duration get_backlog(MonotonicTime now) const;
  // The time that the radio has been busy since boot, and the airtime bytes that it has sent in that time.
  [[nodiscard]] Duration get_busy_time() const {
    return std::chrono::duration_cast<Duration>(total_airtime_ + total_correction_);
  }
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  // The smoothed wait in the radio that the model misses: jitter, channel access, reception and retries.
  [[nodiscard]] Duration get_unpredicted_delay() const { return unpredicted_delay_; }
  [[nodiscard]] Duration get_ambient_delay() const { return ambient_delay_.get_delay(); }
  [[nodiscard]] Duration compute_airtime(std::size_t airtime_bytes) const;

 private:
  using Nanoseconds = std::chrono::nanoseconds;

  [[nodiscard]] Duration compute_batch_interval() const;
  void discard_stale_backlog(MonotonicTime now);
  void increase_rate(MonotonicTime now, Duration elapsed, Duration round_trip);
  void decrease_rate(MonotonicTime now, MonotonicTime send_time, Nanoseconds correction);
  void limit_rate(const Prediction& prediction, MonotonicTime departure_time);

  double max_bytes_per_second_;
  double bytes_per_second_;
  std::chrono::time_point<MonotonicClock, Nanoseconds> idle_time_;
  // The same at the configured rate.
  std::chrono::time_point<MonotonicClock, Nanoseconds> min_idle_time_;
  Nanoseconds total_airtime_{};
  Nanoseconds total_correction_{};
  std::uint64_t total_bytes_ = 0;
  // Of the last frame, and the bytes of all frames with that time.
  MonotonicTime send_time_ = kDistantPast;
  std::uint64_t batch_bytes_ = 0;
  // The total bytes up to the newest frame that is known to have departed.
  std::uint64_t sampled_bytes_ = 0;
  ReorderingDetector reordering_detector_;
  AmbientDelay ambient_delay_;
  Duration unpredicted_delay_{};
  Duration backlog_reserve_{};
  Duration max_backlog_{};
  // When the last batch began, and when the next one may.
  MonotonicTime begin_time_ = kDistantPast;
  MonotonicTime batch_time_ = kDistantPast;
  // Of the batch that packets wait for; kNever if the last batch took them all.
  MonotonicTime due_time_ = kNever;
  // When a batch last began with room.
  MonotonicTime room_time_ = kDistantPast;
  MonotonicTime overflow_time_ = kDistantPast;
  // When the rate last fell, and the number of frames in a row that left much sooner than predicted.
  MonotonicTime decrease_time_ = kDistantPast;
  int early_count_ = 0;
  bool has_deferred_since_sample_ = false;
  // A round trip ends when a frame that was sent after its start corrects the model.
  MonotonicTime round_time_ = kDistantPast;
  Nanoseconds round_correction_{};
  MonotonicTime sample_time_ = kDistantPast;
  // Measured departures between which the radio has not idled, and the total bytes at the first.
  MonotonicTime busy_start_time_ = kDistantPast;
  MonotonicTime busy_end_time_ = kDistantPast;
  std::uint64_t busy_start_bytes_ = 0;
};

}  // namespace ridgeline
