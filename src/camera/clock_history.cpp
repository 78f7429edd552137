#include "camera/clock_history.h"

#include <xxhash.h>

#include <algorithm>

#include "wire/message_codec.h"

namespace ridgeline {

template <>
inline constexpr DowntimeSource kLastEnumValue<DowntimeSource> = DowntimeSource::kMonotonicClock;
template <>
inline constexpr BootId kLastEnumValue<BootId>{std::numeric_limits<std::uint64_t>::max()};

namespace {

constexpr MessageFormat kClockHistoryFormat{.version = 1};
constexpr std::size_t kMaxBootCount = 256;
constexpr Duration kMaxDateError = 1s;
// Of the difference between two samples.
constexpr Duration kSampleError = 500ms;
// Spreading a sample's error over a few seconds must not open holes between blocks.
constexpr double kMaxMappingDrift = 1e-3;
// A longer time between two boots is taken for a wall clock that has been set.
constexpr Duration kMaxWallClockDowntime = 30 * 24h;
constexpr Duration kAnyDistance = 24h * 365 * 100;

Duration scale_by_drift(Duration duration, double drift) { return from_seconds(to_seconds(duration) * drift); }

Duration get_uptime(const BootClock& boot) { return boot.end_time - boot.start_time; }

// Its time counts as downtime of the next boot, which must exist.
void remove_boot(std::vector<BootClock>& boots, std::size_t index) {
  const BootClock& boot = boots[index];
  BootClock& next = boots[index + 1];
  next.downtime += boot.downtime + get_uptime(boot);
  next.downtime_source = std::min(next.downtime_source, boot.downtime_source);
  boots.erase(boots.begin() + static_cast<std::ptrdiff_t>(index));
}

// Joins the boots' monotonic clocks and downtimes into one timeline, and dates that from its two ends: the reference,
// which is the last confirmed sample of an earlier boot, and a sample of the running boot.
class DateResolver {
 public:
  DateResolver(const ClockHistory& history, const UtcSample& sample, bool was_wall_clock_right)
      : boots_(history.boots),
        sample_(sample),
        shifts_(boots_.size()),
        drift_(history.measured_drift.value_or(0)),
        was_wall_clock_right_(was_wall_clock_right) {
    DowntimeSource weakest_source = DowntimeSource::kMonotonicClock;
    for (std::size_t index = boots_.size() - 1; index > 0; --index) {
      const BootClock& boot = boots_[index];
      shifts_[index - 1] = shifts_[index] + (boot.start_time - boot.downtime - boots_[index - 1].end_time);
      weakest_source = std::min(weakest_source, boot.downtime_source);
    }
    const std::optional<UtcSample>& first_sample = boots_.front().sample;
    if (boots_.size() > 1 && first_sample && first_sample->is_confirmed) reference_ = &*first_sample;
    if (reference_ == nullptr || weakest_source == DowntimeSource::kNone) return;

    const Duration elapsed = std::max<Duration>(sample.time - (reference_->time + shifts_.front()), 1s);
    const Duration error = sample.utc - reference_->utc - elapsed;
    const bool is_drift = std::chrono::abs(error) <= kSampleError + scale_by_drift(elapsed, kMaxClockDrift);
    is_wall_clock_plausible_ =
        std::chrono::abs(error - scale_by_drift(elapsed, drift_)) < kMaxDateError && !has_later_gateway_time();
    // Across a restart of the host, `error` includes that of the wall clock, so it gives only an estimate.
    const bool is_exact = is_drift && sample.is_confirmed && weakest_source == DowntimeSource::kMonotonicClock;
    if (is_exact) exact_distance_ = kAnyDistance;
    if (is_exact || (is_drift && !history.measured_drift))
      drift_ = std::clamp(to_seconds(error) / to_seconds(elapsed), -kMaxMappingDrift, kMaxMappingDrift);
  }

  [[nodiscard]] std::vector<DateMapping> list_mappings() const {
    DateMapping next = map_from_sample(boots_.size() - 1, sample_.utc);
    next.end_time = sample_.time;
    std::vector<DateMapping> mappings;
    mappings.push_back(next);
    // The running boot's dates follow an unconfirmed time's corrections, which a mapping would hide. So it covers only
    // the estimates.
    if (!sample_.is_confirmed) mappings.back().end_time -= next.exact_distance;
    for (std::size_t next_index = boots_.size() - 1; next_index > (reference_ != nullptr ? 1 : 0); --next_index) {
      next = map_earlier_boot(next_index - 1, next);
      mappings.push_back(next);
    }
    if (reference_ != nullptr && reference_->precedes_outage) {
      mappings.push_back(map_from_reference(0));
      mappings.back().begin_time = reference_->time;
    }
    return mappings;
  }

 private:
  [[nodiscard]] DateMapping make_mapping(std::size_t index, MonotonicTime timeline_origin, UtcTime utc) const {
    return {.boot_id = boots_[index].boot_id,
            .origin_time = timeline_origin - shifts_[index],
            .origin_utc = utc,
            .drift = drift_,
            .exact_distance = exact_distance_};
  }
  [[nodiscard]] DateMapping map_from_sample(std::size_t index, UtcTime utc) const {
    return make_mapping(index, sample_.time, utc);
  }
  [[nodiscard]] DateMapping map_from_reference(std::size_t index) const {
    return make_mapping(index, reference_->time + shifts_.front(), reference_->utc);
  }

  // If so, the wall clock has probably stopped and been set later.
  [[nodiscard]] bool has_later_gateway_time() const {
    for (std::size_t index = 1; index + 1 < boots_.size(); ++index) {
      const std::optional<UtcSample>& sample = boots_[index].sample;
      if (sample && sample->utc < sample_.utc &&
          sample->utc >= map_from_sample(index, sample_.utc).convert(sample->time) + kMaxDateError)
        return true;
    }
    return false;
  }

  [[nodiscard]] bool shares_clock_with_reference(std::size_t index) const {
    return reference_ != nullptr && std::ranges::all_of(std::span(boots_).subspan(1, index), [](const BootClock& boot) {
             return boot.downtime_source == DowntimeSource::kMonotonicClock;
           });
  }

  // Without any downtime since the reference.
  [[nodiscard]] UtcTime compute_earliest_start(std::size_t index) const {
    if (reference_ == nullptr) return UtcTime{};
    UtcTime utc = reference_->utc + (boots_.front().end_time - reference_->time);
    for (const BootClock& boot : std::span(boots_).subspan(1, index - 1)) utc += get_uptime(boot);
    return utc;
  }

  // `next` maps the boot after `index`.
  [[nodiscard]] DateMapping map_earlier_boot(std::size_t index, const DateMapping& next) const {
    const BootClock& boot = boots_[index];
    const BootClock& next_boot = boots_[index + 1];
    DateMapping mapping = make_mapping(index, next.origin_time + shifts_[index + 1], next.origin_utc);
    const bool is_exact = next.exact_distance > 0s && next_boot.downtime_source == DowntimeSource::kMonotonicClock;
    if (is_exact) mapping.exact_distance = next.exact_distance;
    // The monotonic clock does not drift while the host is off.
    if (next_boot.downtime_source == DowntimeSource::kWallClock) mapping.exact_distance += next_boot.downtime;
    if (is_exact && sample_.is_confirmed) return mapping;
    if (shares_clock_with_reference(index)) return map_from_reference(index);
    if (is_exact) return mapping;

    const std::optional<UtcTime> gateway_start =
        boot.sample ? std::optional(boot.sample->utc - (boot.sample->time - boot.start_time)) : std::nullopt;
    // Two independent clocks agree. `next` is not independent: the same gateway may have dated it.
    DateMapping own_mapping = map_from_sample(index, sample_.utc);
    own_mapping.exact_distance = mapping.exact_distance;
    if (gateway_start && std::chrono::abs(*gateway_start - own_mapping.convert(boot.start_time)) < kMaxDateError)
      return own_mapping;
    mapping.exact_distance = 0s;
    if (is_wall_clock_plausible_) return mapping;

    const UtcTime latest_start = next.convert(next_boot.start_time) - get_uptime(boot);
    const UtcTime earliest_start = compute_earliest_start(index);
    const UtcTime timeline_start = mapping.convert(boot.start_time);
    UtcTime start = earliest_start <= latest_start ? std::max(timeline_start, earliest_start) : timeline_start;
    if (gateway_start) {
      // An unconfirmed gateway is right more often than a wall clock that nothing has verified. One that is right now
      // may have been behind, but hardly ahead.
      const bool is_gateway_behind = was_wall_clock_right_ && next_boot.downtime_source != DowntimeSource::kNone &&
                                     *gateway_start < timeline_start;
      if (!is_gateway_behind && *gateway_start > earliest_start - kMaxDateError &&
          *gateway_start < latest_start + kMaxDateError)
        start = std::min(*gateway_start, latest_start);
    }
    mapping.origin_utc += start - timeline_start;
    return mapping;
  }

  const std::vector<BootClock>& boots_;
  UtcSample sample_;
  // By boot: the timeline, which is the running boot's monotonic clock, minus that boot's monotonic clock.
  std::vector<Duration> shifts_;
  const UtcSample* reference_ = nullptr;
  double drift_;
  // At the running boot's start, which proves nothing about earlier boots.
  bool was_wall_clock_right_;
  // It agrees with both ends. That proves no date in between: a clock that has stopped and been set agrees too.
  bool is_wall_clock_plausible_ = false;
  Duration exact_distance_ = scale_by_drift(kMaxDateError, 1 / kMaxClockDrift);
};

}  // namespace

bool DateMapping::covers(const BlockHeader& header) const {
  return header.boot_id == boot_id && header.capture_time >= begin_time && header.capture_time < end_time;
}

UtcTime DateMapping::convert(MonotonicTime time) const {
  return origin_utc + (time - origin_time) + scale_by_drift(time - origin_time, drift);
}

void ClockHistory::add_boot(BootId boot_id, MonotonicTime start_time, UtcTime wall_clock,
                            const std::optional<BlockHeader>& newest_block, bool may_share_host_boot) {
  BootClock boot{boot_id, start_time, start_time, wall_clock - start_time.time_since_epoch()};
  if (boots.empty()) return boots.push_back(boot);

  BootClock& previous = boots.back();
  const bool has_blocks = newest_block && newest_block->boot_id == previous.boot_id;
  if (has_blocks) previous.end_time = std::max(previous.end_time, newest_block->capture_time + newest_block->duration);
  const Duration downtime = wall_clock - (previous.wall_clock_origin + previous.end_time.time_since_epoch());
  // A block's duration can reach beyond its boot's end.
  if (may_share_host_boot && std::chrono::abs(boot.wall_clock_origin - previous.wall_clock_origin) < kSampleError &&
      start_time > std::max(previous.start_time, previous.end_time - kMaxDateError)) {
    previous.end_time = std::min(previous.end_time, start_time);
    boot.downtime_source = DowntimeSource::kMonotonicClock;
    boot.downtime = start_time - previous.end_time;
  } else if (downtime >= 0s && downtime <= kMaxWallClockDowntime) {
    boot.downtime_source = DowntimeSource::kWallClock;
    boot.downtime = downtime;
  }
  const bool is_previous_needed = has_blocks || previous.sample || !newest_block;
  boots.push_back(boot);
  if (!is_previous_needed) remove_boot(boots, boots.size() - 2);
  if (boots.size() > kMaxBootCount) remove_boot(boots, 1);
}

void ClockHistory::resolve_dates(const UtcSample& sample, bool was_wall_clock_right, bool is_imprecise) {
  for (DateMapping& mapping : DateResolver(*this, sample, was_wall_clock_right).list_mappings()) {
    if (is_imprecise) mapping.exact_distance = 0s;
    std::erase_if(mappings, [&](const DateMapping& other) {
      return other.boot_id == mapping.boot_id && other.begin_time == mapping.begin_time;
    });
    mappings.push_back(mapping);
  }
  while (mappings.size() > 2 * kMaxBootCount) mappings.erase(mappings.begin());
  if (!sample.is_confirmed) return;
  boots.erase(boots.begin(), boots.end() - 1);
  boots.back().sample = sample;
}

void ClockHistory::remove_mappings() {
  mappings.clear();
  while (boots.size() > 2) remove_boot(boots, 1);
}

SharedBytes encode_clock_history(const ClockHistory& history) {
  Bytes content = encode_message(kClockHistoryFormat, std::variant<ClockHistory>(history)).header;
  ByteWriter(content).write(XXH3_64bits(content.data(), content.size()));
  return SharedBytes(std::move(content));
}

std::optional<ClockHistory> parse_clock_history(ByteView content) {
  if (content.size() < sizeof(std::uint64_t)) return std::nullopt;
  const ByteView fields = content.first(content.size() - sizeof(std::uint64_t));
  if (ByteReader(content.subspan(fields.size())).read<std::uint64_t>() != XXH3_64bits(fields.data(), fields.size()))
    return std::nullopt;
  const auto parsed =
      parse_message<std::variant<ClockHistory>>(kClockHistoryFormat, {.header = Bytes(fields.begin(), fields.end())});
  return parsed ? std::optional(std::get<ClockHistory>(*parsed)) : std::nullopt;
}

}  // namespace ridgeline
