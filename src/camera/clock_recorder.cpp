#include "camera/clock_recorder.h"

#include <algorithm>
#include <utility>

#include "camera/utc_anchor.h"
#include "core/state_file.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

constexpr const char* kFileName = "clocks";
// Written after `clocks`, so the last boot in that file has run in this boot of the host or in a later one.
constexpr const char* kHostBootFileName = "host-boot.v1";
constexpr Duration kDiskPollInterval = 20ms;
constexpr Duration kWriteRetryDelay = 10s;
// A host without a real-time clock can boot with the same wall clock each time. Without its boot ID, only a start
// before the stored end of the previous boot then shows that it has restarted.
constexpr Duration kMinWriteInterval = 2s;
constexpr Duration kMaxWriteInterval = 1h;
// A smaller change of a clock's offset waits for the next regular write.
constexpr Duration kMinClockStep = 250ms;
constexpr Duration kMaxWallClockError = 1s;
// UtcAnchor slews a sample's error away within this time.
constexpr Duration kSettlingDuration = 10min;
// An error of 100 ms is then under 5 ppm.
constexpr Duration kMinDriftMeasurement = 6h;

Duration compute_offset_change(const UtcSample& first, const UtcSample& second) {
  return (second.utc - first.utc) - (second.time - first.time);
}

}  // namespace

ClockRecorder::ClockRecorder(const NodeContext& context, const std::string& host_boot_id,
                             const std::optional<BlockHeader>& newest_block)
    : context_(context),
      boot_wall_clock_(context.wall_clock->get_utc(context.boot_time)),
      disk_(context.run_in_background) {
  if (const std::optional<SharedBytes> content = read_state_file(*context.file_system, kFileName))
    history_ = parse_clock_history(content->view()).value_or(ClockHistory{});
  Bytes boot_id(host_boot_id.begin(), host_boot_id.end());
  const SharedBytes stored_boot_id = read_state_file(*context.file_system, kHostBootFileName).value_or(SharedBytes());
  const bool may_share_host_boot = boot_id.empty() || std::ranges::equal(boot_id, stored_boot_id.view());
  if (!may_share_host_boot) unwritten_host_boot_id_ = SharedBytes(std::move(boot_id));
  history_.add_boot(context.boot_id, context.boot_time, boot_wall_clock_, newest_block, may_share_host_boot);
}

void ClockRecorder::add_sample(MonotonicTime now, UtcTime utc, bool is_confirmed, bool is_final, bool is_imprecise) {
  const UtcSample sample{now, utc, is_confirmed && is_final};
  const std::optional<UtcSample> previous = history_.boots.back().sample;
  const bool is_first_confirmed = sample.is_confirmed && !(previous && previous->is_confirmed);
  if ((is_final && !std::exchange(has_final_sample_, true)) || is_first_confirmed) {
    const Duration wall_clock_error = boot_wall_clock_ + (now - context_.boot_time) - utc;
    history_.resolve_dates(sample, std::chrono::abs(wall_clock_error) < kMaxWallClockError, is_imprecise);
    request_write();
  }
  const bool has_stepped = !previous || std::chrono::abs(compute_offset_change(*previous, sample)) >= kMinClockStep;
  if (has_stepped || previous->precedes_outage) request_write();
  if (is_first_confirmed || has_stepped) settling_end_time_ = now + kSettlingDuration;
  if (sample.is_confirmed) measure_drift(sample);
  history_.boots.back().sample = sample;
}

void ClockRecorder::measure_drift(const UtcSample& sample) {
  if (sample.time < settling_end_time_) drift_origin_ = sample;
  const Duration elapsed = sample.time - drift_origin_.time;
  if (elapsed < kMinDriftMeasurement) return;
  const double drift = to_seconds(compute_offset_change(drift_origin_, sample)) / to_seconds(elapsed);
  if (std::abs(drift) <= kMaxClockDrift) history_.measured_drift = drift;
}

void ClockRecorder::add_imprecise_outage(const UtcSample& begin, const UtcSample& end, Duration max_error) {
  // The error grows linearly, from that of `begin`.
  constexpr Duration kBeginError = UtcAnchor::kMaxDateError / 2;
  const double exact_fraction =
      to_seconds(UtcAnchor::kMaxDateError - kBeginError) / to_seconds(max_error - kBeginError);
  const double duration_s = to_seconds(end.time - begin.time);
  history_.mappings.push_back({.boot_id = context_.boot_id,
                               .begin_time = begin.time,
                               .end_time = end.time,
                               .origin_time = begin.time,
                               .origin_utc = begin.utc,
                               .drift = to_seconds(compute_offset_change(begin, end)) / duration_s,
                               .exact_distance = from_seconds(duration_s * exact_fraction)});
  request_write();
}

void ClockRecorder::map_date(BlockHeader& header, bool was_pending) const {
  for (const DateMapping& mapping : history_.mappings) {
    if (!mapping.covers(header)) continue;
    header.capture_utc = mapping.convert(header.capture_time);
    if (std::chrono::abs(header.capture_time - mapping.origin_time) >= mapping.exact_distance)
      mark_date_as_estimated(header);
    return;
  }
  // The history lacks that boot, so only the wall clock has dated it.
  if (was_pending && header.boot_id != context_.boot_id) mark_date_as_estimated(header);
}

void ClockRecorder::adopt_archived_date(const BlockHeader& header) {
  for (DateMapping& mapping : history_.mappings) {
    if (!mapping.covers(header)) continue;
    mapping.origin_utc += header.capture_utc - mapping.convert(header.capture_time);
    if (has_estimated_date(header)) mapping.exact_distance = 0s;
    request_write();
  }
}

void ClockRecorder::remove_mappings() { history_.remove_mappings(); }

MonotonicTime ClockRecorder::poll(MonotonicTime now) {
  disk_.poll();
  BootClock& boot = history_.boots.back();
  const UtcTime wall_clock_origin = context_.wall_clock->get_utc(now) - now.time_since_epoch();
  if (std::chrono::abs(wall_clock_origin - boot.wall_clock_origin) >= kMinClockStep) request_write();
  if (boot.sample && now - boot.sample->time > UtcAnchor::kMinOutage &&
      !std::exchange(boot.sample->precedes_outage, true)) {
    request_write();
  }
  if (now >= write_time_ && disk_.is_idle()) {
    boot.end_time = now;
    boot.wall_clock_origin = wall_clock_origin;
    write_time_ = now + std::clamp(now - boot.start_time, kMinWriteInterval, kMaxWriteInterval);
    disk_.push([this, now, content = encode_clock_history(history_), boot_id = unwritten_host_boot_id_] {
      const bool is_written =
          replace_state_file(*context_.file_system, kFileName, content) &&
          (boot_id.empty() || replace_state_file(*context_.file_system, kHostBootFileName, boot_id));
      return [this, now, is_written] {
        if (is_written) unwritten_host_boot_id_ = {};
        if (!is_written) write_time_ = std::min(write_time_, now + kWriteRetryDelay);
      };
    });
  }
  return disk_.is_idle() ? kNever : now + kDiskPollInterval;
}

void ClockRecorder::flush(MonotonicTime now) {
  disk_.wait_until_idle();
  request_write();
  poll(now);
  disk_.wait_until_idle();
}

}  // namespace ridgeline
