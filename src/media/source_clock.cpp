#include "media/source_clock.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "media/source_clock_limits.h"
#include "media/video_source.h"

namespace ridgeline {

using namespace source_clock;

namespace {

// A larger step between two frames of a file is a jump of the recorder's clock.
constexpr Duration kMaxFileStep = 10s;
// A backlog of unknown age can hold a step this much larger than kMaxLead.
constexpr Duration kMaxBacklogStep = 1s;
// Two ticks, so that rounding keeps decode_ticks increasing.
constexpr Duration kMinCaptureStep = 23us;
constexpr Duration kMaxJitter = kMinHoleDuration / 2;

// The drift of the source's clock that is assumed without evidence.
constexpr double kCrystalDrift = 200e-6;
constexpr double kMaxFastScale = 0.93;
constexpr double kMaxDrainedScale = 1.5;

constexpr std::size_t kMinWindowFrameCount = 6;
constexpr std::size_t kMaxWindowFrameCount = 500;
// One frame in this many may be early, and one late, such as a keyframe.
constexpr std::size_t kFramesPerOutlier = 8;

// A catch-up has ended once the frames gain less than kMinGain within the settling duration.
constexpr Duration kMinGain = 30ms;
constexpr Duration kMinSettlingDuration = 400ms;
constexpr Duration kMaxSettlingDuration = 1s;
// Frames that are faster than real time for longer than this have fast timestamps.
constexpr Duration kMaxCatchUpDuration = 5s;
// Covers the longer window, also at 1 frame per second, and ends before kProgressTimeout.
constexpr Duration kMaxStartHoldDuration = 7s;
// Covers one interval between sender reports of 10 s, or two of 5 s.
constexpr Duration kMaxRateHoldDuration = 12s;

constexpr Duration kMaxSteadyDelay = 500ms;
// Long enough for two sender reports, which are usually 5 s apart.
constexpr Duration kProgressTimeout = 10500ms;
// In that time. A slower catch-up takes minutes, and a new connection gives live video sooner.
constexpr Duration kMinCatchUp = 300ms;
// The timeout doubles this often while new connections have the same delay.
constexpr int kMaxBackoffCount = 6;

}  // namespace

UndatedFrame SourceClock::add_frame(const SourceTiming& timing) {
  bool is_rebased = false;
  if (timing.presentation_ticks && timing.arrival_time) {
    confirm_unrelated_reading(*timing.presentation_ticks, *timing.arrival_time);
    is_rebased = is_rebased_by_probe(*timing.presentation_ticks, *timing.arrival_time);
  }
  if (is_rebased) {
    apply_pending_readings();
    timeline_.restart();
  }
  const FrameTimestamps source = timeline_.append_frame(
      timing, timing.arrival_time ? compute_max_step_ticks(*timing.arrival_time) : to_ticks(kMaxFileStep));
  const UndatedFrame frame{source, timeline_.get_frame_interval_ticks(), timing.is_idr, timing.arrival_time};
  if (!timing.arrival_time) return frame;

  add_sample(*timing.arrival_time, from_ticks(source.decode_ticks));
  if (timing.presentation_ticks) {
    update_join(timing, source);
    stream_.previous_source_ticks = std::exchange(stream_.last_source_ticks, *timing.presentation_ticks);
    apply_pending_readings();
  }
  if (stream_.recent.is_full()) {
    verify_assumed_delay();
    update_scale();
  }
  check_slow_rate();
  check_progress();
  return frame;
}

MonotonicTime SourceClock::get_hold_deadline() const {
  if (stream_.recent.samples.empty()) return kDistantPast;
  MonotonicTime deadline = is_start_uncertain() ? stream_.start_hold_deadline : kDistantPast;
  if (const std::optional<CatchUp>& catch_up = stream_.catch_up) {
    // Silence does not show that a backlog has ended.
    const bool has_backlog = compute_gain(catch_up->first, catch_up->leader) >= kMaxSteadyDelay;
    deadline = std::max(deadline, has_backlog ? catch_up->first.arrival_time + kMaxCatchUpDuration
                                              : catch_up->leader.arrival_time + get_settling_duration());
  }
  deadline = std::max(deadline, stream_.parallel_hold_deadline);
  if (stream_.slow_rate_time && expects_reading()) {
    deadline = std::max(deadline, *stream_.slow_rate_time + kMaxRateHoldDuration);
    // If no second report follows the first, the frames' own rate decides by then.
    if (stream_.slow_rate_start && !stream_.has_measured_rate) {
      deadline = std::max(deadline, sender_report_time_ + kMaxRateHoldDuration);
    }
  }
  deadline = std::max(deadline, compute_start_rate_deadline());
  // Dates cannot go back. Frames that are known to be older than the last date must not pass as live with it.
  if (stream_.dated_source_time && estimate_next_capture_time() + kMaxSteadyDelay < capture_time_) {
    deadline = std::max(deadline, capture_time_ + kLiveDeadline);
  }
  return deadline;
}

MonotonicTime SourceClock::estimate_capture_time(const UndatedFrame& frame) const {
  const Sample& last = stream_.recent.samples.back();
  const Duration age = scale_duration(last.source_time - from_ticks(frame.timestamps.decode_ticks), stream_.scale);
  return std::min(frame.arrival_time.value(), last.arrival_time - last.delay - age);
}

MonotonicTime SourceClock::estimate_next_capture_time() const {
  if (stream_.recent.samples.empty()) return kDistantPast;
  return stream_.recent.samples.back().arrival_time - get_delay() +
         scale_duration(from_ticks(timeline_.get_frame_interval_ticks()), stream_.scale);
}

FrameTimes SourceClock::assign_times(const UndatedFrame& frame) {
  const FrameTimestamps& source = frame.timestamps;
  if (!frame.arrival_time) {
    return {MonotonicTime{from_ticks(source.decode_ticks)}, from_ticks(frame.interval_ticks), source};
  }
  const MonotonicTime capture_time = advance_capture_time(frame);
  if (!origin_) origin_ = capture_time;
  const std::int64_t decode_ticks = to_ticks(capture_time - *origin_);
  const auto reorder_ticks = static_cast<double>(source.presentation_ticks - source.decode_ticks);
  const std::int64_t presentation_ticks = presentation_.map_ticks(
      source.presentation_ticks, decode_ticks + std::llround(reorder_ticks * stream_.scale), decode_ticks);
  return {capture_time,
          scale_duration(from_ticks(frame.interval_ticks), stream_.scale),
          {decode_ticks, presentation_ticks, source.jump_ticks}};
}

void SourceClock::restart() {
  if (stream_.recent.samples.empty()) {
    timeline_.restart();
  } else {
    // A live stream is dated by its own arrivals, and must not inherit another frame rate's reorder delay.
    timeline_.reset();
    late_stream_count_ = stream_.needs_reconnection ? std::min(late_stream_count_ + 1, kMaxBackoffCount) : 0;
    follows_hidden_delay_ = stream_.has_hidden_delay;
    follows_true_delay_ = stream_.needs_reconnection && stream_.has_measured_rate && stream_.scale == 1;
  }
  stream_ = {};
  presentation_.restart();
}

void SourceClock::add_round_trip(Duration round_trip_time) {
  if (round_trip_time <= kMaxPromptRoundTrip && needs_round_trip()) {
    stream_.prompt_reply_time = stream_.recent.samples.back().arrival_time;
  }
}

void SourceClock::set_earliest_start(MonotonicTime time) {
  stream_.earliest_start_time = time;
  stream_.request_time = std::min(stream_.request_time, time);
}

bool SourceClock::precedes_stream(MonotonicTime capture_time) const {
  return capture_time + kMinProbedDelay < std::min(stream_.request_time, stream_.start.arrival_time);
}

void SourceClock::record_pause(MonotonicTime now) {
  if (!stream_.dated_source_time && is_start_uncertain() && !std::exchange(stream_.has_extended_hold, true)) {
    stream_.start_hold_deadline = now + kMaxStartHoldDuration;
  }
}

Duration SourceClock::get_assumed_delay() const { return std::min(stream_.assumed_delay, get_delay()); }

bool SourceClock::is_start_uncertain() const {
  return get_assumed_delay() > kMaxLead || (stream_.is_start_unverified && expects_reading());
}

bool SourceClock::needs_round_trip() const { return get_delay() >= kMinProbedDelay; }

bool SourceClock::can_drain_backlog() const {
  return stream_.recent.is_full() &&
         std::min(stream_.recent.compute_mean_scale(), stream_.history.compute_median_scale()) <
             stream_.scale * kMaxDrainedScale;
}

bool SourceClock::is_undated_burst() const {
  if (!stream_.catch_up || stream_.has_known_delay || stream_.dated_source_time) return false;
  const Sample& last = stream_.recent.samples.back();
  return 4 * (last.arrival_time - stream_.start.arrival_time) <= last.source_time - stream_.start.source_time;
}

std::int64_t SourceClock::compute_max_step_ticks(MonotonicTime arrival_time) const {
  if (stream_.recent.samples.empty()) return 0;
  const Sample& last = stream_.recent.samples.back();
  const Duration max_lead = kMaxLead + (stream_.catch_up ? kMaxBacklogStep : 0s);
  return to_ticks(scale_duration(arrival_time - last.arrival_time + last.delay + max_lead, 1 / stream_.scale));
}

void SourceClock::Window::add_sample(const Sample& sample) {
  samples.push_back(sample);
  while (samples.size() > kMaxWindowFrameCount ||
         (samples.size() > kMinWindowFrameCount && sample.arrival_time - samples[1].arrival_time >= min_duration)) {
    samples.pop_front();
  }
}

bool SourceClock::Window::is_full() const {
  return samples.size() == kMaxWindowFrameCount ||
         (samples.size() >= kMinWindowFrameCount &&
          samples.back().arrival_time - samples.front().arrival_time >= min_duration);
}

double SourceClock::Window::compute_mean_scale() const {
  return divide_durations(samples.back().arrival_time - samples.front().arrival_time,
                          samples.back().source_time - samples.front().source_time);
}

// Unlike the mean, this does not depend on the jitter of the first and last frames.
double SourceClock::Window::compute_median_scale() const {
  const std::size_t distance = samples.size() / 2;
  std::vector<double> scales;
  scales.reserve(samples.size() - distance);
  for (std::size_t index = distance; index < samples.size(); ++index) {
    scales.push_back(divide_durations(samples[index].arrival_time - samples[index - distance].arrival_time,
                                      samples[index].source_time - samples[index - distance].source_time));
  }
  const auto median = scales.begin() + std::ssize(scales) / 2;
  std::ranges::nth_element(scales, median);
  return *median;
}

// Frames that a clock paces keep to one rate within their jitter. The waits in a queue accumulate instead.
bool SourceClock::Window::is_regular() const {
  const double scale = compute_median_scale();
  std::vector<Duration> residuals;
  residuals.reserve(samples.size());
  for (const Sample& sample : samples) {
    residuals.push_back(sample.arrival_time - samples.front().arrival_time -
                        scale_duration(sample.source_time - samples.front().source_time, scale));
  }
  std::ranges::sort(residuals);
  const std::size_t outlier_count = residuals.size() / kFramesPerOutlier;
  return residuals[residuals.size() - 1 - outlier_count] - residuals[outlier_count] < kMaxJitter;
}

void SourceClock::add_sample(MonotonicTime arrival_time, Duration source_time) {
  if (stream_.recent.samples.empty()) {
    stream_.assumed_delay = arrival_time - std::min(arrival_time, stream_.earliest_start_time);
    stream_.start = stream_.fastest = stream_.start_leader = {arrival_time, source_time, stream_.assumed_delay};
    stream_.min_delay = stream_.assumed_delay;
    stream_.is_start_unverified = stream_.assumed_delay > kMinHeldDelay || follows_hidden_delay_;
    stream_.start_hold_deadline = arrival_time + kMaxStartHoldDuration;
  }
  const Duration delay = compute_delay(arrival_time, source_time);
  const Sample sample{arrival_time, source_time, std::max<Duration>(delay, 0s)};
  // A stall makes the windows useless for verifying the assumed delay, so they get the time to fill again, once.
  const bool follows_stall = stream_.progress && sample.delay > get_delay() + kMaxLead;
  if (follows_stall && is_start_uncertain() && !std::exchange(stream_.has_extended_timeout, true)) {
    stream_.progress.value().arrival_time = arrival_time;
  }
  if (compute_gain(stream_.fastest, sample) > 0s) stream_.fastest = sample;
  if (compute_gain(stream_.start_leader, sample) >= kMinGain) stream_.start_leader = sample;
  update_catch_up(sample);
  if (stream_.join && delay < 0s) {
    // The decode times have skipped frames from before the stream, and may fall back by as much again.
    const std::int64_t skipped_ticks =
        to_ticks(source_time - stream_.recent.samples.back().source_time) - timeline_.get_frame_interval_ticks();
    stream_.join->max_lead_ticks -= std::clamp<std::int64_t>(skipped_ticks, 0, to_ticks(-delay));
  }
  // The earlier frames were older than they seemed.
  if (stream_.catch_up && delay < 0s) {
    increase_delay(-delay);
    stream_.catch_up->excess_gain -= delay;
  }
  for (Window* window : {&stream_.recent, &stream_.history}) window->add_sample(sample);
}

// Negative if the frame arrives sooner than the earlier ones suggest.
Duration SourceClock::compute_delay(MonotonicTime arrival_time, Duration source_time) const {
  const std::deque<Sample>& samples = stream_.recent.samples;
  if (samples.empty()) return stream_.assumed_delay;
  const Sample& first = samples.front();
  const Sample& last = samples.back();
  const double delay_slope = divide_durations(last.delay - first.delay, last.arrival_time - first.arrival_time);
  // Where the timestamps' own rate is in use, a growing delay is a queue until readings show otherwise.
  const bool is_measurement_error =
      stream_.scale != 1 && !stream_.rate_reading && arrival_time - stream_.prompt_reply_time < kReplyValidity &&
      last.delay < kMaxSteadyDelay && std::abs(delay_slope) < kScaleTolerance && stream_.recent.is_regular();
  const Duration capture_step = scale_duration(
      source_time - last.source_time, stream_.scale * (1 + (is_measurement_error ? kMeasurementError : kCrystalDrift)));
  return last.delay + (arrival_time - last.arrival_time) - capture_step;
}

// The decode times fall back against the timestamps while the timeline learns the depth. That is no delay.
void SourceClock::update_join(const SourceTiming& timing, const FrameTimestamps& source) {
  const std::int64_t lead_ticks = timing.presentation_ticks.value() - source.decode_ticks;
  if (stream_.history.samples.size() == 1 && !timing.is_idr) stream_.join = {lead_ticks};
  if (!stream_.join) return;
  Join& join = *stream_.join;
  join.has_idr |= timing.is_idr;
  join.max_lead_ticks += source.jump_ticks;
  if (lead_ticks > join.max_lead_ticks && join.has_reordered_frame) {
    reduce_delay(scale_duration(from_ticks(lead_ticks - join.max_lead_ticks), stream_.scale));
  }
  join.max_lead_ticks = std::max(join.max_lead_ticks, lead_ticks);
  join.has_reordered_frame |= timing.reorder_depth > 0 && !join.has_idr;
  if (++join.frame_count == 2 * kMaxReorderDepth) stream_.join.reset();
}

// `sample` is not yet in the windows.
void SourceClock::update_catch_up(const Sample& sample) {
  const std::deque<Sample>& samples = stream_.recent.samples;
  // The timestamps may have jumped inside a hole.
  const Duration max_step = kMaxLead + from_ticks(timeline_.get_frame_interval_ticks());
  if (samples.empty() || sample.source_time - samples.back().source_time > max_step) {
    // Holes that follow each other do not prolong the hold.
    if (!stream_.catch_up) stream_.catch_up = {sample, sample};
  }
  if (!stream_.catch_up) return;
  CatchUp& catch_up = *stream_.catch_up;
  if (compute_gain(catch_up.leader, sample) >= kMinGain) catch_up.leader = sample;
  if (sample.arrival_time >= catch_up.leader.arrival_time + get_settling_duration()) return stream_.catch_up.reset();
  if (sample.arrival_time < catch_up.first.arrival_time + kMaxCatchUpDuration) return;
  const Duration excess_gain = catch_up.excess_gain;
  stream_.catch_up.reset();
  const double scale = std::max(stream_.recent.compute_mean_scale(), measure_steady_scale());
  if (excess_gain < kMaxSteadyDelay || get_delay() >= kMaxJitter || scale >= stream_.scale * kMaxFastScale) return;
  for (Sample& earlier : stream_.recent.samples) earlier.delay = 0s;
  set_scale(scale);
}

// How much sooner `to` has arrived than `from`, relative to their timestamps.
Duration SourceClock::compute_gain(const Sample& from, const Sample& to) const {
  return scale_duration(to.source_time - from.source_time, stream_.scale) - (to.arrival_time - from.arrival_time);
}

Duration SourceClock::get_settling_duration() const {
  return std::clamp(from_ticks(timeline_.get_frame_interval_ticks()), kMinSettlingDuration, kMaxSettlingDuration);
}

// Returns the ratio of arrival intervals to timestamp intervals in the window, without stalls and holes.
double SourceClock::measure_steady_scale() const {
  struct Step {
    Duration arrival;
    Duration source;
  };
  std::vector<Step> steps;
  for (std::size_t index = 1; index < stream_.recent.samples.size(); ++index) {
    const Sample& previous = stream_.recent.samples[index - 1];
    const Sample& sample = stream_.recent.samples[index];
    steps.push_back({sample.arrival_time - previous.arrival_time, sample.source_time - previous.source_time});
  }
  if (steps.size() + 1 < kMinWindowFrameCount) return stream_.scale;
  const auto compute_scale = [](const Step& step) { return divide_durations(step.arrival, step.source); };
  const auto median = steps.begin() + std::ssize(steps) / 2;
  std::ranges::nth_element(steps, median, {}, compute_scale);
  Step total{};
  for (const Step& step : steps) {
    if (std::chrono::abs(step.arrival - scale_duration(step.source, compute_scale(*median))) >= kMinHoleDuration)
      continue;
    total = {total.arrival + step.arrival, total.source + step.source};
  }
  return compute_scale(total);
}

// A backlog drains or grows, whereas a camera that was slow to start sends in real time.
void SourceClock::verify_assumed_delay() {
  stream_.assumed_delay = get_assumed_delay();
  // Repeated attempts need the longer window, since one of many would succeed by chance.
  // So does a stream that has already drained a part of a backlog.
  const bool has_drained = stream_.start.delay - get_delay() > kMaxSteadyDelay;
  const Window& window =
      std::exchange(stream_.has_had_full_window, true) || has_drained ? stream_.history : stream_.recent;
  if (stream_.assumed_delay == 0s || !window.is_full() || !window.is_regular()) return;
  // A rate that was measured from these frames proves nothing about them. A wait that a new connection repeats does.
  if (stream_.scale != 1 && !stream_.rate_reading && late_stream_count_ == 0) return;
  const Duration delay_change = scale_duration(window.samples.back().source_time - window.samples.front().source_time,
                                               window.compute_median_scale() - stream_.scale);
  if (std::chrono::abs(delay_change) < kMaxJitter) reduce_delay(std::exchange(stream_.assumed_delay, 0s));
}

// Once the timestamps are known to be wrong, the scale follows changes of any size.
void SourceClock::update_scale() {
  const Sample& first = stream_.recent.samples.front();
  const Sample& last = stream_.recent.samples.back();
  const double mean_scale = stream_.recent.compute_mean_scale();
  // Frames that keep to their timestamps again show that the faster rate was a long catch-up, or has ended.
  if (stream_.scale < 1 && stream_.history.is_full() && stream_.history.is_regular() &&
      std::abs(stream_.history.compute_mean_scale() - 1) < kMeasurementError &&
      std::abs(stream_.history.compute_median_scale() - 1) < kMeasurementError) {
    return raise_scale(stream_.history, 1);
  }
  const bool is_trusted = stream_.scale == 1;
  const double slow_threshold = is_trusted ? kMinSlowScale : stream_.scale;
  const double fast_threshold = is_trusted ? kMaxFastScale : stream_.scale;
  // Readings measure the rate better, but they can be rare, and an earlier stream's may have shown this one.
  const bool awaits_readings = stream_.has_probed_rate || expects_report();
  const bool is_reported =
      !stream_.is_delay_verified && is_trusted && std::abs(mean_scale / reported_scale_ - 1) < kScaleTolerance;
  if (mean_scale <= kMinSlowScale || !is_trusted) {
    stream_.slow_rate_start.reset();
  } else if (!stream_.slow_rate_start) {
    stream_.slow_rate_start = first;
  }
  if (mean_scale > slow_threshold && (!awaits_readings || is_reported) && !stream_.has_proven_queue &&
      stream_.prompt_reply_time >= first.arrival_time) {
    const double scale = std::min(mean_scale, measure_steady_scale());
    if (scale <= slow_threshold) return;
    // The timestamps themselves are evidence for a scale of up to 1.
    if (stream_.scale < 1) return raise_scale(stream_.recent, std::min(scale, 1.0));
    if (!stream_.history.is_full() || !stream_.history.is_regular()) return;
    const double regular_scale = std::min(scale, stream_.history.compute_median_scale());
    if (regular_scale > slow_threshold) raise_scale(stream_.history, regular_scale);
  } else if (mean_scale < fast_threshold && !stream_.catch_up && std::max(first.delay, last.delay) < kMaxJitter) {
    // No link delivers faster than real time without a backlog, so this needs no evidence.
    const double scale = std::max(mean_scale, measure_steady_scale());
    if (scale < fast_threshold && !(is_trusted && is_gain_within_burst())) set_scale(scale);
  }
}

// A server that paces by presentation time sends reordered frames in bursts, so one may gain that much on another.
bool SourceClock::is_gain_within_burst() const {
  const auto depth = static_cast<std::int64_t>(timeline_.get_reorder_depth());
  return depth > 0 && compute_gain(stream_.history.samples.front(), stream_.history.samples.back()) <=
                          from_ticks((depth + 1) * timeline_.get_frame_interval_ticks());
}

// Also removes the delay that the previous scale has caused during `window`, or while a sender report was awaited.
void SourceClock::raise_scale(const Window& window, double scale) {
  const std::optional<Sample>& start = stream_.slow_rate_start;
  const bool has_awaited_report =
      start && start->arrival_time < window.samples.front().arrival_time && has_report_within(kMaxReportInterval);
  const Sample first = has_awaited_report ? *start : window.samples.front();
  const Sample& last = window.samples.back();
  const double mean_scale =
      divide_durations(last.arrival_time - first.arrival_time, last.source_time - first.source_time);
  const double unexplained_scale = std::max(mean_scale - scale, 0.0);
  reduce_delay(last.delay - first.delay - scale_duration(last.source_time - first.source_time, unexplained_scale));
  set_scale(scale);
}

void SourceClock::set_scale(double scale) { stream_.scale = std::abs(scale - 1) < kScaleTolerance ? 1 : scale; }

// `excess` is a part of the delay that wrong timestamps have caused.
void SourceClock::reduce_delay(Duration excess) {
  excess = std::clamp<Duration>(excess, 0s, get_delay());
  const Duration delay = get_delay() - excess;
  // Earlier frames keep a larger delay, or their catch-up would look like fast timestamps.
  for (Window* window : {&stream_.recent, &stream_.history}) {
    for (Sample& sample : window->samples)
      sample.delay = std::max(std::min(sample.delay, delay), sample.delay - excess);
  }
}

void SourceClock::increase_delay(Duration increase) {
  for (Window* window : {&stream_.recent, &stream_.history}) {
    for (Sample& sample : window->samples) sample.delay += increase;
  }
  if (stream_.progress) stream_.progress->delay += increase;
}

// A backlog's dates depend on the timestamps' rate, which shows only once the frames arrive as they are captured.
MonotonicTime SourceClock::compute_start_rate_deadline() const {
  if (stream_.dated_source_time || stream_.has_measured_rate || stream_.has_proven_queue || stream_.scale != 1) {
    return kDistantPast;
  }
  const Sample& last = stream_.recent.samples.back();
  // A paced backlog can cancel the timestamps' error. With a smaller delay, the dates are off by less than it.
  if (stream_.has_known_delay && last.delay >= kMaxSteadyDelay && expects_reading() && !follows_true_delay_) {
    // At a scale s, a stated delay d hides an error of d * (s - 1), and drains within d * s / (s - 1). A backlog that
    // lasts longer than this therefore hides less than kMaxSteadyDelay.
    const Duration max_drain_duration = scale_duration(last.delay, 1 + divide_durations(last.delay, kMaxSteadyDelay));
    const MonotonicTime reading_time =
        std::max(stream_.start.arrival_time, stream_.rate_reading ? stream_.rate_reading->arrival_time : kDistantPast);
    // The margin lets the frames fall behind after the backlog.
    const MonotonicTime drain_time = reading_time + max_drain_duration + get_settling_duration();
    if (last.arrival_time < drain_time) return stream_.start.arrival_time + kMaxRateHoldDuration;
  }
  const Duration elapsed = last.arrival_time - stream_.fastest.arrival_time;
  const bool is_slow = -compute_gain(stream_.fastest, last) > scale_duration(elapsed, kScaleTolerance) &&
                       (elapsed < kMinWindowDuration || measure_steady_scale() >= 1 + kScaleTolerance);
  // Silence ends the hold, since it gives no evidence.
  const MonotonicTime deadline = is_slow ? last.arrival_time + 2 * get_settling_duration()
                                         : stream_.start_leader.arrival_time + get_settling_duration();
  if (expects_reading()) return std::min(deadline, stream_.start.arrival_time + kMaxRateHoldDuration);
  // Without readings, the longer window gives the rate, but only a large error.
  return measure_steady_scale() >= kMinSlowScale ? std::min(deadline, stream_.start_hold_deadline) : kDistantPast;
}

void SourceClock::check_slow_rate() {
  const Sample& last = stream_.recent.samples.back();
  stream_.probed_delay = std::min(stream_.probed_delay, last.delay);
  stream_.start_reading_delay = std::min(stream_.start_reading_delay, last.delay);
  stream_.stated_delay = std::min(stream_.stated_delay, last.delay);
  stream_.is_delay_verified &= needs_round_trip();
  // Slow timestamps also shorten a delay that readings state. Frames this late lose nothing by waiting for the rate.
  const bool awaits_rate =
      !stream_.has_measured_rate && stream_.has_known_delay && last.delay > kLiveDeadline - kMaxSteadyDelay;
  const bool is_growing = !stream_.is_delay_verified && last.delay >= kMinHeldDelay &&
                          measure_steady_scale() >= stream_.scale * (1 + kScaleTolerance);
  if (!awaits_rate && !is_growing) {
    stream_.slow_rate_time.reset();
  } else if (!stream_.slow_rate_time) {
    stream_.slow_rate_time = last.arrival_time;
  }
}

void SourceClock::check_progress() {
  const Sample& last = stream_.recent.samples.back();
  stream_.min_delay = std::min(stream_.min_delay, last.delay);
  // A new connection does not cure a delay that every connection has from its start.
  const bool is_constant = stream_.min_delay >= kMinProbedDelay && last.delay < stream_.min_delay + kMaxSteadyDelay;
  Duration timeout = kProgressTimeout * (is_constant ? 1 << late_stream_count_ : 1);
  // A pair of rare reports may still explain the delay.
  if (stream_.slow_rate_time && has_report_within(kMaxReportInterval)) timeout = std::max(timeout, kMaxReportInterval);
  if (last.delay < kMaxSteadyDelay) {
    stream_.progress.reset();
  } else if (!stream_.progress || last.delay < stream_.progress->delay - kMinCatchUp) {
    stream_.progress = last;
  } else if (last.arrival_time - stream_.progress->arrival_time > timeout) {
    // After a second stall the delay can be shrinking, and still exceed its earlier minimum.
    stream_.needs_reconnection |= last.delay > stream_.recent.samples.front().delay - kMinProgress;
  }
}

// Spreads a small correction over the next frames, where a step would be taken for a hole or squeeze frames together.
MonotonicTime SourceClock::advance_capture_time(const UndatedFrame& frame) {
  MonotonicTime time = estimate_capture_time(frame);
  const Duration source_time = from_ticks(frame.timestamps.decode_ticks);
  if (const std::optional<Duration> previous_time = std::exchange(stream_.dated_source_time, source_time)) {
    const Duration step = scale_duration(source_time - *previous_time, stream_.scale);
    const MonotonicTime latest_time = capture_time_ + step + std::min(step / 4, kMaxJitter);
    const MonotonicTime earliest_time =
        std::min(capture_time_ + step - std::min(step / 2, kMaxJitter), frame.arrival_time.value());
    if (time < latest_time + kMaxLead) time = std::min(time, latest_time);
    if (time + kMaxSteadyDelay > earliest_time) time = std::max(time, earliest_time);
  }
  capture_time_ = std::max(time, capture_time_ + kMinCaptureStep);
  return capture_time_;
}

}  // namespace ridgeline
