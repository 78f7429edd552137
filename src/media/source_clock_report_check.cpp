// The check of a delay that only a sender report shows. The report alone cannot tell a queue inside the source from an
// error of its own RTP time. `rtptime` can, if it is a running clock: it agrees with the report only if there is a
// queue. The delay counts from the report on, and the frames are held until it is retracted or the check ends.

#include "media/source_clock.h"
#include "media/source_clock_limits.h"
#include "media/video_source.h"

namespace ridgeline {

using namespace source_clock;

namespace {

// A cached GOP explains the delay within this time, and needs no probe.
constexpr Duration kFirstProbeDelay = 200ms;
constexpr std::size_t kMaxProbeCount = 6;
// In addition to a frame interval for each probe.
constexpr Duration kCheckTimeout = 1500ms;

}  // namespace

// `increase` is what `report` is about to add to the delay.
void SourceClock::start_report_check(const ClockReading& report, Duration increase) {
  if (stream_.report_check || !stream_.can_probe || increase <= kMinHeldDelay) return;
  const MonotonicTime now = stream_.recent.samples.back().arrival_time;
  const Duration frame_interval = from_ticks(timeline_.get_frame_interval_ticks());
  stream_.report_check = {.report = report,
                          .first_probe_time = now + kFirstProbeDelay,
                          .deadline = now + kCheckTimeout + int{kMaxProbeCount} * frame_interval,
                          .delay_increase = increase,
                          .assumed_delay = stream_.assumed_delay,
                          .had_known_delay = stream_.has_known_delay,
                          .had_hidden_delay = stream_.has_hidden_delay};
  stream_.report_check->detector.add_frame(stream_.last_source_ticks);
}

bool SourceClock::needs_report_check_probe() const {
  const auto is_probe = [](const ClockReading& reading) { return reading.kind == ClockReading::Kind::kProbe; };
  return stream_.report_check && stream_.recent.samples.back().arrival_time >= stream_.report_check->first_probe_time &&
         stream_.report_check->detector.get_probe_count() < kMaxProbeCount &&
         std::ranges::none_of(stream_.pending_readings, is_probe);
}

void SourceClock::add_report_check_probe(const ClockReading& probe) {
  ReportCheck& check = stream_.report_check.value();
  check.detector.add_probe(probe.source_ticks);
  // A lower bound, because the report was made before its arrival, and the probe's reply after its request.
  const Duration elapsed = probe.sender_time - check.report.arrival_time.time_since_epoch();
  check.report_lead = std::min(check.report_lead, from_ticks(check.report.source_ticks - probe.source_ticks) +
                                                      scale_duration(elapsed, 1 / stream_.scale));
  check.last_probe = probe;
}

void SourceClock::update_report_check() {
  if (!stream_.report_check) return;
  const Sample& last = stream_.recent.samples.back();
  const bool is_over = !stream_.can_probe || stream_.report_check->report_lead < kMinHeldDelay / 2 ||
                       last.delay < kMinHeldDelay / 2 || last.arrival_time >= stream_.report_check->deadline;
  if (is_over) return stream_.report_check.reset();
  if (!stream_.report_check->detector.is_running()) return;

  const ReportCheck check = *std::exchange(stream_.report_check, std::nullopt);
  stream_.report_error_ticks += to_ticks(check.report_lead);
  if (stream_.rate_reading && stream_.rate_reading->kind == ClockReading::Kind::kSenderReport) {
    stream_.rate_reading->source_time -= check.report_lead;
  }
  reduce_delay(std::min(check.delay_increase, scale_duration(check.report_lead, stream_.scale)));
  stream_.assumed_delay = check.assumed_delay;
  stream_.has_known_delay = check.had_known_delay;
  stream_.has_hidden_delay = check.had_hidden_delay;
  require_delay(compute_stated_delay(check.last_probe));
}

}  // namespace ridgeline
