// What SourceClock concludes from RTP-Info and sender reports. The value that a reading states had been reached when
// the reading arrived, which bounds every frame's capture time from above. A source may state a value that is too low,
// so a single reading never makes a frame younger than its arrival and the earlier frames suggest.

#include "media/source_clock.h"
#include "media/source_clock_limits.h"
#include "media/video_source.h"

namespace ridgeline {

using namespace source_clock;

namespace {

using Kind = ClockReading::Kind;

constexpr std::size_t kMaxPendingReadingCount = 16;
// Before the first frame, a source may state that frame's timestamp instead of its clock.
constexpr Duration kMinStatedAge = 50ms;
constexpr Duration kMaxDateError = 1s;
// A shorter wait for the first frame cannot hide enough age to make old video live.
constexpr Duration kMinParallelStartWait = 1500ms;
// Covers a wait of 2 s for the parallel session's first keyframe, and its measurement.
constexpr Duration kMaxParallelHoldDuration = 3500ms;

}  // namespace

void SourceClock::add_reading(const ClockReading& reading) {
  if (stream_.pending_readings.size() == kMaxPendingReadingCount) stream_.pending_readings.pop_back();
  stream_.pending_readings.push_back(reading);
  if (reading.kind == Kind::kSenderReport) sender_report_time_ = reading.arrival_time;
  if (reading.kind == Kind::kProbe) stream_.probe_time = reading.arrival_time;
  if (reading.kind != Kind::kStart) return;
  stream_.start_reading_ticks = reading.source_ticks;
  stream_.can_probe = true;
}

bool SourceClock::needs_probe() const {
  if (!stream_.can_probe || stream_.recent.samples.empty()) return false;
  // Reports cannot refute a delay, since they may state the last packet's timestamp.
  if (has_report_within(needs_round_trip() ? kUsualReportInterval : kMaxReportInterval) &&
      (stream_.start_reading_delay < kMinHeldDelay || !stream_.recent.is_full() || stream_.probe_time != kDistantPast))
    return false;
  const Sample& last = stream_.recent.samples.back();
  if (last.arrival_time < stream_.probe_time + kMinWindowDuration + kMaxPromptRoundTrip) return false;
  // Without a prompt reply, the delay is in the connection.
  return stream_.is_start_unverified ||
         (needs_round_trip() && has_prompt_reply() &&
          (!stream_.is_delay_verified || last.delay > stream_.probed_delay + kMinProgress));
}

bool SourceClock::needs_parallel_session() const {
  if (stream_.recent.samples.empty() || stream_.has_opened_parallel_session || stream_.can_probe) return false;
  if (!expects_report() && !stream_.rate_reading &&
      stream_.start.arrival_time - kMinParallelStartWait > stream_.request_time)
    return true;
  // Without a prompt reply, the delay is in the connection.
  return !has_report_within(kUsualReportInterval) && stream_.recent.is_full() &&
         get_delay() >= kMinParallelLead + kMinProbedDelay && has_prompt_reply() &&
         measure_steady_scale() >= kMinSlowScale;
}

bool SourceClock::has_prompt_reply() const {
  return stream_.recent.samples.back().arrival_time < stream_.prompt_reply_time + kReplyValidity;
}

// A rate that only the frames have shown may be that of a growing queue.
bool SourceClock::is_age_verified() const {
  return stream_.has_clock_reading && (stream_.scale <= 1 || stream_.has_measured_rate);
}

bool SourceClock::is_date_estimated() const {
  if (stream_.stated_delay > kMaxDateError || (stream_.scale > 1 && !stream_.has_measured_rate)) return true;
  // A growing delay that is not in the connection is a queue in the camera, or slow timestamps.
  return stream_.slow_rate_time && !stream_.has_proven_queue && get_delay() > kMaxDateError && has_prompt_reply();
}

void SourceClock::record_parallel_session(MonotonicTime now) {
  stream_.has_opened_parallel_session = true;
  if (!stream_.dated_source_time) stream_.parallel_hold_deadline = now + kMaxParallelHoldDuration;
}

// Slow timestamps would be slow in both sessions, so this one falls behind because of a queue.
void SourceClock::record_true_parallel_rate() {
  if (!stream_.recent.is_full() || stream_.has_measured_rate || measure_steady_scale() < kMinSlowScale) return;
  stream_.scale = 1;
  stream_.has_proven_queue = true;
  require_delay(-compute_gain(stream_.start_leader, stream_.recent.samples.back()));
}

// A session that is not ahead proves nothing: it may have the same queue, or timestamps with another origin.
void SourceClock::apply_parallel_reading(const ClockReading& reading) {
  end_parallel_session();
  const Duration frame_lead = from_ticks(stream_.last_source_ticks - reading.source_ticks);
  // The margin covers slow timestamps since the reading.
  const Duration elapsed = stream_.recent.samples.back().arrival_time - reading.arrival_time;
  if (-frame_lead > kMaxStatedDelay || compute_stated_delay(reading) < kMinParallelLead + elapsed / 2) return;
  if (!stream_.has_measured_rate && stream_.scale > 1) stream_.scale = 1;
  stream_.has_proven_queue = true;
  require_delay(compute_stated_delay(reading));
}

bool SourceClock::has_report_within(Duration interval) const {
  return !stream_.recent.samples.empty() && stream_.recent.samples.back().arrival_time < sender_report_time_ + interval;
}

bool SourceClock::expects_report() const {
  return has_report_within(has_refuted_scale_ ? kMaxReportInterval : kMaxAwaitedReportInterval);
}

// Some sources, such as those built on live555, give the next frame the `rtptime` of their reply as its timestamp,
// however long it has waited. That step of the timestamps is no catch-up.
bool SourceClock::is_rebased_by_probe(std::int64_t source_ticks, MonotonicTime arrival_time) const {
  const auto states_frame = [&](const ClockReading& reading) {
    return reading.kind == Kind::kProbe && reading.source_ticks == source_ticks;
  };
  if (stream_.recent.samples.empty() || std::ranges::none_of(stream_.pending_readings, states_frame)) return false;
  const Duration step = from_ticks(timeline_.compute_step_ticks(source_ticks));
  return step > arrival_time - stream_.recent.samples.back().arrival_time + kMinProbedDelay / 2;
}

void SourceClock::apply_pending_readings() {
  for (const ClockReading& reading : std::exchange(stream_.pending_readings, {})) apply_reading(reading);
}

// The least delay of the last frame that agrees with `reading`.
Duration SourceClock::compute_stated_delay(const ClockReading& reading) const {
  return stream_.recent.samples.back().arrival_time - reading.arrival_time -
         scale_duration(from_ticks(stream_.last_source_ticks - reading.source_ticks), stream_.scale);
}

void SourceClock::apply_reading(const ClockReading& reading) {
  if (reading.kind == Kind::kParallelSession) return apply_parallel_reading(reading);
  const Duration frame_lead = from_ticks(stream_.last_source_ticks - reading.source_ticks);
  // The reading on timeline_.
  const Duration source_time = stream_.recent.samples.back().source_time - frame_lead;
  const bool is_unrelated = std::chrono::abs(frame_lead) > kMaxStatedDelay + get_delay();
  if (is_unrelated && frame_lead < 0s) stream_.unrelated_reading = reading;
  if (reading.kind == Kind::kStart) return apply_start_reading(reading, frame_lead);
  if (reading.kind == Kind::kProbe && reading.source_ticks == stream_.start_reading_ticks) {
    return retract_start_reading();
  }
  if (reading.kind == Kind::kProbe && (is_unrelated || compute_stated_delay(reading) < -kMaxLead))
    return disable_probes();
  stream_.has_clock_reading |=
      !is_unrelated && frame_lead != 0s && reading.source_ticks != stream_.previous_source_ticks;
  stream_.has_independent_clock |= !is_unrelated && compute_stated_delay(reading) > kMinProbedDelay;
  if (reading.kind == Kind::kSenderReport ||
      reading.arrival_time.time_since_epoch() - reading.sender_time <= kMaxPromptRoundTrip) {
    measure_rate(reading, source_time);
  }
  const bool follows_start = reading.arrival_time >= stream_.start.arrival_time;
  if (follows_start) stream_.is_start_unverified = false;
  if (!is_unrelated && (follows_start || source_time > stream_.start.source_time + kMinStatedAge)) {
    require_delay(compute_stated_delay(reading));
  }
  stream_.probed_delay = get_delay();
}

void SourceClock::apply_start_reading(const ClockReading& reading, Duration frame_lead) {
  const Sample& last = stream_.recent.samples.back();
  const Duration start_lead = frame_lead - (last.source_time - stream_.start.source_time);
  if (start_lead < -kMinStatedAge && start_lead > -kMaxStatedDelay) {
    const Duration previous_delay = get_delay();
    stream_.has_clock_reading = true;
    require_delay(last.arrival_time - reading.arrival_time - frame_lead);
    stream_.start_reading_delay = get_delay() - previous_delay;
    return;
  }
  // The clock has advanced by `start_lead` between the request and the first frame, so that much of the wait was a slow
  // start. If it has not advanced, the source has either stalled or stated its first packet's timestamp.
  const Duration wait = stream_.start.arrival_time.time_since_epoch() - reading.sender_time;
  const bool is_plausible = start_lead > 0s && start_lead < wait + kMinProbedDelay;
  stream_.has_clock_reading |= is_plausible;
  const Duration unexplained_wait = std::max<Duration>(wait - (is_plausible ? start_lead : 0s), 0s);
  stream_.is_start_unverified = unexplained_wait > kMinHeldDelay || follows_hidden_delay_;
  if (get_assumed_delay() <= unexplained_wait) return;
  reduce_delay(get_assumed_delay() - unexplained_wait);
  stream_.assumed_delay = unexplained_wait;
}

// An `rtptime` that does not advance is a constant, not a clock. Only the frames can then show a backlog.
void SourceClock::retract_start_reading() {
  disable_probes();
  stream_.has_clock_reading &= has_report_within(kMaxReportInterval);
  if (stream_.start_reading_delay == 0s) return;
  reduce_delay(std::exchange(stream_.start_reading_delay, 0s));
  stream_.assumed_delay = std::min(stream_.start.delay, get_delay());
  stream_.has_known_delay = false;
  stream_.catch_up = {stream_.recent.samples.back(), stream_.recent.samples.back()};
}

// If the timestamps jump to where the reading was, then the frames before the jump were as old as it stated.
void SourceClock::confirm_unrelated_reading(std::int64_t source_ticks, MonotonicTime arrival_time) {
  if (!stream_.unrelated_reading || stream_.dated_source_time) return;
  const ClockReading& reading = *stream_.unrelated_reading;
  const Duration delay = arrival_time - reading.arrival_time - from_ticks(source_ticks - reading.source_ticks);
  if (std::chrono::abs(delay) > kMaxStatedDelay / 2) return;
  const Duration frame_lead = from_ticks(stream_.last_source_ticks - reading.source_ticks);
  require_delay(stream_.recent.samples.back().arrival_time - reading.arrival_time - frame_lead);
  stream_.unrelated_reading.reset();
}

void SourceClock::measure_rate(const ClockReading& reading, Duration source_time) {
  const RateReading current{reading.kind, source_time, reading.sender_time, reading.arrival_time};
  if (!stream_.rate_reading || stream_.rate_reading->kind != reading.kind) {
    // An occasional probe must not interrupt the measurement by reports.
    if (stream_.rate_reading && reading.kind == Kind::kProbe && has_report_within(kUsualReportInterval)) return;
    stream_.rate_reading = current;
    if (!stream_.has_measured_rate) {
      // A clock that is ahead of the frames also covers their wait, and its next reading restores a true delay.
      const Duration end_time = stream_.has_independent_clock
                                    ? source_time
                                    : std::min(source_time, stream_.recent.samples.back().source_time);
      stream_.rate_reading->unverified_duration = std::max<Duration>(end_time - stream_.start.source_time, 0s);
    }
    return;
  }
  if (std::chrono::abs(reading.sender_time - stream_.rate_reading->sender_time) < kMinWindowDuration) return;
  const RateReading previous = *std::exchange(stream_.rate_reading, current);
  const Duration source_step = source_time - previous.source_time;
  if (source_step <= 0s || reading.sender_time < previous.sender_time) return;

  const double reported_scale = divide_durations(reading.sender_time - previous.sender_time, source_step);
  const bool had_measured_rate = std::exchange(stream_.has_measured_rate, true);
  stream_.has_probed_rate |= reading.kind == Kind::kProbe;
  // The readings refute a scale that rested on prompt replies, so frames have been dated too late.
  if (!had_measured_rate && stream_.scale >= kMinSlowScale && reported_scale < 1 + kScaleTolerance) {
    stream_.needs_reconnection = has_refuted_scale_ = true;
  }
  // The arrivals must agree. A step of the camera's clock, or a report that pairs the time of sending with a queued
  // frame, would otherwise hide a stall. A backlog distorts those of the frames, but not of readings that bypass it.
  const double arrival_scale = stream_.has_independent_clock
                                   ? divide_durations(reading.arrival_time - previous.arrival_time, source_step)
                                   : measure_steady_scale();
  const bool is_drift = reported_scale < std::min(stream_.scale, arrival_scale) * (1 + kMeasurementError / 2);
  const double scale = is_drift ? reported_scale : std::min(reported_scale, arrival_scale);
  const bool is_slower = scale >= stream_.scale * (1 + kMeasurementError / 2);
  reported_scale_ = scale;
  if (is_drift || is_slower) {
    reduce_delay(scale_duration(source_step + previous.unverified_duration, scale - stream_.scale));
  }
  if (is_slower) stream_.scale = scale;
  if (is_slower && previous.unverified_duration > 0s) restore_backlog_delays();
  stream_.is_delay_verified = !is_slower;
}

// At the new scale, the earlier frames may prove to be a backlog. Without their delays, its end would look like fast
// timestamps, and undo that scale.
void SourceClock::restore_backlog_delays() {
  const Sample last = stream_.recent.samples.back();
  for (Window* window : {&stream_.recent, &stream_.history}) {
    for (Sample& sample : window->samples)
      sample.delay = std::max(sample.delay, last.delay + compute_gain(sample, last));
  }
}

// The source has stated that the last frame is at least `min_delay` old.
void SourceClock::require_delay(Duration min_delay) {
  const Duration increase = min_delay - get_delay();
  stream_.assumed_delay = std::min(stream_.assumed_delay, std::max<Duration>(-increase, 0s));
  stream_.start_reading_delay = std::min(stream_.start_reading_delay, std::max<Duration>(-increase, 0s));
  stream_.is_start_unverified = false;
  stream_.has_hidden_delay |= increase > kMinHeldDelay && stream_.recent.samples.size() > 1;
  if (increase > 0s) increase_delay(increase);
  stream_.stated_delay += std::max<Duration>(increase, 0s);
  if (increase > kMinProbedDelay) stream_.min_delay = get_delay();
  // A source that states its last packet's timestamp never shows a delay, so only a delay is informative.
  if (min_delay < kMinProbedDelay) return;
  stream_.has_known_delay = true;
  stream_.catch_up.reset();
}

}  // namespace ridgeline
