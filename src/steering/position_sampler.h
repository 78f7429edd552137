#pragma once

#include <list>

#include "steering/pose_tracker.h"
#include "steering/ptz_device.h"

namespace ridgeline {

// Requests a device's position. A sample from a slow device expires before the next response, unless the requests
// overlap. They do only once the device has answered two simultaneous requests in the time of one: a device that serves
// one request at a time would queue them, and commands behind them.
class PositionSampler {
 public:
  struct Sample {
    PtzResult result;
    Duration latency{};
  };

  // Starts the requests that are due, and returns when to call again. `due_time` is for a request that overlaps none.
  MonotonicTime start_requests(MonotonicTime now, MonotonicTime due_time, PtzDevice& device, bool has_zoom);
  // Empty until a response arrives that was requested later than the last sample.
  std::optional<Sample> take_sample(MonotonicTime now);

  [[nodiscard]] bool is_idle() const { return requests_.empty(); }
  // Whether another request would be served without waiting for the pending ones.
  [[nodiscard]] bool can_overlap(MonotonicTime now) const;

 private:
  struct Request {
    MonotonicTime start_time;
    PendingPtzResult take_result;
  };

  void update_concurrency(MonotonicTime now, const Sample& sample);
  void stop_overlapping(MonotonicTime now);

  std::list<Request> requests_;
  MonotonicTime last_request_time_ = kDistantPast;
  MonotonicTime last_sample_time_ = kDistantPast;
  // Of the last response; 0 if it was a failure.
  Duration latency_{};
  // `requests_` are the two simultaneous ones, or the second of them.
  bool is_probing_ = false;
  MonotonicTime next_probe_time_ = kDistantPast;
  Duration probe_backoff_{};
  // Set while requests may overlap. A response that takes this long suggests that they queue in the device.
  std::optional<Duration> max_overlapped_latency_;
};

}  // namespace ridgeline
