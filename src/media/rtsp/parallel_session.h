#pragma once

#include <limits>

#include "media/rtsp/ingest_session.h"

namespace ridgeline {

// The camera had captured the frame with `timestamp` by `arrival_time`.
struct ParallelSessionReading {
  std::uint32_t timestamp = 0;
  MonotonicTime arrival_time;
};

struct ParallelSessionResult {
  std::optional<ParallelSessionReading> reading;
  bool has_true_rate = false;
};

// Selects the reading among a session's first frames.
class ParallelSessionMeter {
 public:
  explicit ParallelSessionMeter(std::int64_t ticks_per_second) : ticks_per_second_(ticks_per_second) {}

  // Returns whether the measurement is complete.
  bool add_frame(std::int64_t presentation_ticks, MonotonicTime arrival_time);
  // Empty if the frames fall behind their timestamps. A camera with slow timestamps may start each session's at its
  // clock, so being ahead of an older session then shows no queue.
  [[nodiscard]] std::optional<ParallelSessionReading> get_reading() const;
  // Whether all frames have kept to their timestamps. A cached GOP could make up for slow ones only on average.
  [[nodiscard]] bool has_true_rate() const;

 private:
  std::int64_t ticks_per_second_;
  MonotonicTime start_time_ = kNever;
  // The largest timestamp minus arrival time, among the early and the late frames.
  double early_lead_s_ = std::numeric_limits<double>::lowest();
  double late_lead_s_ = std::numeric_limits<double>::lowest();
  double min_lead_s_ = std::numeric_limits<double>::max();
  ParallelSessionReading reading_;
};

// Receives the first frames of an open `session`. Blocks. Throws MediaError.
ParallelSessionResult read_parallel_session(IngestSession& session);

}  // namespace ridgeline
