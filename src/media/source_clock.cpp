#include "media/source_clock.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "media/video_source.h"

namespace ridgeline {
namespace {

// A larger step between two frames of a file is a jump of the recorder's clock.
constexpr Duration kMaxFileStep = 10s;
// A timestamp that would date a frame this long after its arrival has jumped.
constexpr Duration kMaxLead = 1s;
// Two ticks, so that rounding keeps decode_ticks increasing.
constexpr Duration kMinCaptureStep = 23us;
constexpr Duration kMaxJitter = kMinHoleDuration / 2;

// The drift of the source's clock that is assumed without evidence, and with a prompt reply.
constexpr double kCrystalDrift = 200e-6;
constexpr double kConfirmedDrift = 0.02;
// A camera that stamps one frame rate and sends another is off by at least 30 / 25. A prompt reply proves only that
// the connection is empty, so a smaller error could as well be a queue inside the camera.
constexpr double kMinSlowScale = 1.17;
constexpr double kMaxFastScale = 0.93;
constexpr double kScaleTolerance = 0.04;

constexpr std::size_t kMinWindowFrameCount = 6;
constexpr std::size_t kMaxWindowFrameCount = 500;
// One frame in this many may be early, and one late, such as a keyframe.
constexpr std::size_t kFramesPerOutlier = 8;

constexpr Duration kMinProbedDelay = 200ms;
constexpr Duration kMaxPromptRoundTrip = 60ms;
constexpr Duration kReplyValidity = 1s;
constexpr Duration kMaxSteadyDelay = 500ms;
constexpr Duration kMinProgress = 100ms;
// Long enough for two sender reports, which are usually 5 s apart. One that precedes the first frame is unusable.
constexpr Duration kProgressTimeout = 10500ms;

Duration scale_duration(Duration duration, double scale) { return std::chrono::round<Duration>(duration * scale); }

double divide_durations(Duration numerator, Duration denominator) {
  return to_seconds(numerator) / to_seconds(std::max<Duration>(denominator, 1us));
}

}  // namespace

FrameTimes SourceClock::date_frame(const SourceTiming& timing) {
  if (!timing.arrival_time) {
    const FrameTimestamps timestamps = timeline_.append_frame(timing, to_ticks(kMaxFileStep));
    return {MonotonicTime{from_ticks(timestamps.decode_ticks)}, from_ticks(timeline_.get_frame_interval_ticks()),
            timestamps};
  }

  const FrameTimestamps source = timeline_.append_frame(timing, compute_max_step_ticks(*timing.arrival_time));
  const Duration source_time = from_ticks(source.decode_ticks);
  std::optional<Duration> source_step;
  if (!stream_.recent.samples.empty()) source_step = source_time - stream_.recent.samples.back().source_time;
  if (timing.presentation_ticks) stream_.source_offset_ticks = source.presentation_ticks - *timing.presentation_ticks;
  add_sample(*timing.arrival_time, source_time);
  Duration refuted_delay{};
  if (stream_.recent.is_full()) {
    refuted_delay = verify_assumed_delay();
    update_scale();
  }
  check_progress();

  const MonotonicTime capture_time = advance_capture_time(source_step, refuted_delay);
  if (!origin_) origin_ = capture_time;
  const std::int64_t decode_ticks = to_ticks(capture_time - *origin_);
  const auto reorder_ticks = static_cast<double>(source.presentation_ticks - source.decode_ticks);
  return {capture_time,
          scale_duration(from_ticks(timeline_.get_frame_interval_ticks()), stream_.scale),
          {decode_ticks, decode_ticks + std::llround(reorder_ticks * stream_.scale), source.jump_ticks}};
}

void SourceClock::restart() {
  timeline_.restart();
  stream_ = {};
}

void SourceClock::add_sender_report(std::int64_t source_ticks, Duration sender_time) {
  has_sender_reports_ = true;
  if (stream_.recent.samples.empty()) return;
  const Duration source_time = from_ticks(source_ticks + stream_.source_offset_ticks);
  if (!stream_.last_report) {
    stream_.last_report = {source_time, sender_time,
                           stream_.recent.samples.back().source_time - stream_.start_source_time};
    return;
  }
  if (std::chrono::abs(sender_time - stream_.last_report->sender_time) < kMinWindowDuration) return;
  const SenderReport previous = *std::exchange(stream_.last_report, SenderReport{source_time, sender_time});
  const Duration source_step = source_time - previous.source_time;
  if (source_step <= 0s || sender_time < previous.sender_time) return;

  const double reported_scale = divide_durations(sender_time - previous.sender_time, source_step);
  // The reports refute a scale that rested on prompt replies, so frames have been dated too late.
  stream_.needs_reconnection |=
      previous.unverified_duration > 0s && stream_.scale >= kMinSlowScale && reported_scale < 1 + kScaleTolerance;
  // The frames must agree. A step of the camera's clock, or a report that pairs the time of sending with a queued
  // frame, would otherwise hide a stall.
  const double scale = std::min(reported_scale, measure_steady_scale());
  if (scale < stream_.scale * (1 + kConfirmedDrift / 2)) return;
  reduce_delay(scale_duration(source_step + previous.unverified_duration, scale - stream_.scale));
  stream_.scale = scale;
}

void SourceClock::add_round_trip(Duration round_trip_time) {
  if (round_trip_time <= kMaxPromptRoundTrip && needs_round_trip()) {
    stream_.prompt_reply_time = stream_.recent.samples.back().arrival_time;
  }
}

Duration SourceClock::get_assumed_delay() const { return std::min(stream_.assumed_delay, get_delay()); }

bool SourceClock::is_start_uncertain() const { return get_assumed_delay() > kMaxLead; }

bool SourceClock::needs_round_trip() const { return get_delay() >= kMinProbedDelay; }

std::int64_t SourceClock::compute_max_step_ticks(MonotonicTime arrival_time) const {
  if (stream_.recent.samples.empty()) return 0;
  const Sample& last = stream_.recent.samples.back();
  return to_ticks(scale_duration(arrival_time - last.arrival_time + last.delay + kMaxLead, 1 / stream_.scale));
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
    stream_.start_source_time = source_time;
    stream_.assumed_delay = arrival_time - std::min(arrival_time, stream_.earliest_start_time);
  }
  const Sample sample{arrival_time, source_time, compute_delay(arrival_time, source_time)};
  // A stall makes the windows useless for verifying the assumed delay, so they get the time to fill again, once.
  const bool follows_stall = stream_.progress && sample.delay > get_delay() + kMaxLead;
  if (follows_stall && is_start_uncertain() && !std::exchange(stream_.has_extended_timeout, true)) {
    stream_.progress.value().arrival_time = arrival_time;
  }
  for (Window* window : {&stream_.recent, &stream_.history}) window->add_sample(sample);
}

Duration SourceClock::compute_delay(MonotonicTime arrival_time, Duration source_time) const {
  const std::deque<Sample>& samples = stream_.recent.samples;
  if (samples.empty()) return stream_.assumed_delay;
  const Sample& first = samples.front();
  const Sample& last = samples.back();
  const double delay_slope = divide_durations(last.delay - first.delay, last.arrival_time - first.arrival_time);
  const bool is_drift = arrival_time - stream_.prompt_reply_time < kReplyValidity && last.delay < kMaxSteadyDelay &&
                        std::abs(delay_slope) < kScaleTolerance && stream_.recent.is_regular();
  const Duration capture_step = scale_duration(source_time - last.source_time,
                                               stream_.scale * (1 + (is_drift ? kConfirmedDrift : kCrystalDrift)));
  return std::max<Duration>(last.delay + (arrival_time - last.arrival_time) - capture_step, 0s);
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
// Returns the delay that this has refuted.
Duration SourceClock::verify_assumed_delay() {
  stream_.assumed_delay = get_assumed_delay();
  // Repeated attempts need the longer window, since one of many would succeed by chance.
  const Window& window = std::exchange(stream_.has_had_full_window, true) ? stream_.history : stream_.recent;
  if (stream_.assumed_delay == 0s || !window.is_full() || !window.is_regular()) return 0s;
  const Duration delay_change = scale_duration(window.samples.back().source_time - window.samples.front().source_time,
                                               window.compute_median_scale() - stream_.scale);
  if (std::chrono::abs(delay_change) >= kMaxJitter) return 0s;
  reduce_delay(stream_.assumed_delay);
  return std::exchange(stream_.assumed_delay, 0s);
}

// Once the timestamps are known to be wrong, the scale follows changes of any size.
void SourceClock::update_scale() {
  const Sample& first = stream_.recent.samples.front();
  const Sample& last = stream_.recent.samples.back();
  const double mean_scale = stream_.recent.compute_mean_scale();
  const bool is_trusted = stream_.scale == 1;
  const double slow_threshold = is_trusted ? kMinSlowScale : stream_.scale;
  const double fast_threshold = is_trusted ? kMaxFastScale : stream_.scale;
  if (mean_scale > slow_threshold && !has_sender_reports_ && stream_.prompt_reply_time >= first.arrival_time) {
    const double scale = std::min(mean_scale, measure_steady_scale());
    if (scale <= slow_threshold) return;
    // The timestamps themselves are evidence for a scale of up to 1.
    if (stream_.scale < 1) return raise_scale(stream_.recent, std::min(scale, 1.0));
    if (!stream_.history.is_full() || !stream_.history.is_regular()) return;
    const double regular_scale = std::min(scale, stream_.history.compute_median_scale());
    if (regular_scale > slow_threshold) raise_scale(stream_.history, regular_scale);
  } else if (mean_scale < fast_threshold && std::max(first.delay, last.delay) < kMaxJitter) {
    // No link delivers faster than real time without a backlog, so this needs no evidence.
    const double scale = std::max(mean_scale, measure_steady_scale());
    if (scale < fast_threshold) set_scale(scale);
  }
}

// Also removes the delay that the previous scale has caused during `window`.
void SourceClock::raise_scale(const Window& window, double scale) {
  const Sample& first = window.samples.front();
  const Sample& last = window.samples.back();
  const double unexplained_scale = std::max(window.compute_mean_scale() - scale, 0.0);
  reduce_delay(last.delay - first.delay - scale_duration(last.source_time - first.source_time, unexplained_scale));
  set_scale(scale);
}

void SourceClock::set_scale(double scale) { stream_.scale = std::abs(scale - 1) < kScaleTolerance ? 1 : scale; }

// `excess` is a part of the delay that wrong timestamps have caused.
void SourceClock::reduce_delay(Duration excess) {
  const Duration delay = get_delay() - std::clamp<Duration>(excess, 0s, get_delay());
  for (Window* window : {&stream_.recent, &stream_.history}) {
    for (Sample& sample : window->samples) sample.delay = std::min(sample.delay, delay);
  }
}

void SourceClock::check_progress() {
  const Sample& last = stream_.recent.samples.back();
  if (last.delay < kMaxSteadyDelay) {
    stream_.progress.reset();
  } else if (!stream_.progress || last.delay < stream_.progress->delay - kMinProgress) {
    stream_.progress = last;
  } else if (last.arrival_time - stream_.progress->arrival_time > kProgressTimeout) {
    // After a second stall the delay can be shrinking, and still exceed its earlier minimum.
    stream_.needs_reconnection |= last.delay > stream_.recent.samples.front().delay - kMinProgress;
  }
}

// Spreads a correction of up to kMaxLead over the next frames, where a step would be taken for a hole.
MonotonicTime SourceClock::advance_capture_time(std::optional<Duration> source_step, Duration refuted_delay) {
  MonotonicTime time = stream_.recent.samples.back().arrival_time - get_delay();
  if (source_step) {
    const Duration step = scale_duration(*source_step, stream_.scale);
    const MonotonicTime limit = capture_time_ + step + std::min(step / 4, kMaxJitter);
    if (time < limit + kMaxLead) {
      time = std::min(time, limit);
    } else {
      const Duration correction = time - capture_time_ - std::max(step, kMinCaptureStep);
      stream_.total_correction += correction;
      // With wrong timestamps, a slow catch-up is more easily taken for a slow start.
      if (stream_.scale == 1) stream_.start_correction += std::min(refuted_delay, correction);
    }
  }
  capture_time_ = std::max(time, capture_time_ + kMinCaptureStep);
  return capture_time_;
}

}  // namespace ridgeline
