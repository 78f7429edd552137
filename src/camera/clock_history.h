// What a camera node recalls about the clocks of its boots, and the dates that follow from it. See docs/disk-format.md.
#pragma once

#include <optional>
#include <vector>

#include "core/block.h"

namespace ridgeline {

// The highest rate error of a monotonic clock.
inline constexpr double kMaxClockDrift = 200e-6;

// What measures the time from the end of one boot to the start of the next, in ascending order of reliability.
enum class DowntimeSource : std::uint8_t {
  kNone,
  // It may have stopped while the host was off.
  kWallClock,
  // The host has kept running.
  kMonotonicClock,
};

struct UtcSample {
  MonotonicTime time;
  UtcTime utc;
  bool is_confirmed = false;
  // No further sample followed for over UtcAnchor::kMinOutage.
  bool precedes_outage = false;
};

struct BootClock {
  BootId boot_id{};
  MonotonicTime start_time;
  // The boot has run at least until then.
  MonotonicTime end_time;
  // The node's wall clock at the monotonic time 0, as of `end_time`.
  UtcTime wall_clock_origin;
  // Before this boot.
  DowntimeSource downtime_source = DowntimeSource::kNone;
  Duration downtime{};
  // The last one.
  std::optional<UtcSample> sample;
};

// Replaces the dates of one boot's blocks that were captured from `begin_time` to `end_time`, exclusive.
struct DateMapping {
  BootId boot_id{};
  MonotonicTime begin_time = kDistantPast;
  MonotonicTime end_time = kNever;
  MonotonicTime origin_time;
  UtcTime origin_utc;
  // UTC advances by 1 + drift per unit of monotonic time.
  double drift = 0;
  // Dates that are at least this far from `origin_time` are estimates.
  Duration exact_distance{};

  [[nodiscard]] bool covers(const BlockHeader& header) const;
  [[nodiscard]] UtcTime convert(MonotonicTime time) const;
};

// The fields of this type and of its members are stored in declaration order.
struct ClockHistory {
  // Oldest first. Only the first and the running one, which is the last, can have a confirmed sample.
  std::vector<BootClock> boots;
  std::vector<DateMapping> mappings;
  // Of the host's monotonic clock, from the last boot that had a confirmed time for hours.
  std::optional<double> measured_drift;

  // Appends the running boot. `newest_block` is the spool's. Unless `may_share_host_boot`, the host may have restarted
  // since the last boot, whatever its clocks suggest.
  void add_boot(BootId boot_id, MonotonicTime start_time, UtcTime wall_clock,
                const std::optional<BlockHeader>& newest_block, bool may_share_host_boot);
  // Maps the footage since the last confirmed sample of an earlier boot, given a `sample` of the running boot.
  // `was_wall_clock_right` refers to the running boot's start. All dates from a sample that `is_imprecise` are
  // estimates.
  void resolve_dates(const UtcSample& sample, bool was_wall_clock_right, bool is_imprecise = false);
  // For a spool without blocks of earlier boots or mappings. Keeps the last confirmed sample.
  void remove_mappings();
};

SharedBytes encode_clock_history(const ClockHistory& history);
// Empty if `content` is damaged or of another version.
std::optional<ClockHistory> parse_clock_history(ByteView content);

}  // namespace ridgeline
