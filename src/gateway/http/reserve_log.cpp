#include "gateway/http/reserve_log.h"

#include <fmt/format.h>

#include "archive/time_ranges.h"

namespace ridgeline {
namespace {

// A record's key ends with the period's start, and its version is when it was written, both in UTC microseconds.
// Its value is kOpen until the period ends.
constexpr std::string_view kOpen = "open";
// Twice the default retention.
constexpr Duration kRecordLifetime = 60 * 24h;
// Exceeds a status's delay. What a period overlaps of the footage before it does not count.
constexpr Duration kStartMargin = 2s;

std::string make_key_prefix(CameraId camera) { return fmt::format("reserve/{}/", camera); }

SharedRecord make_record(UtcTime utc, std::uint64_t previous_version, bool is_open) {
  return {.version = std::max<std::uint64_t>(utc.time_since_epoch().count(), previous_version + 1),
          .value = std::string(is_open ? kOpen : ""),
          .expiry = utc + kRecordLifetime};
}

}  // namespace

Task<> record_reserve_periods(ServerState& server, const FleetReading& reading) {
  const UtcTime utc = server.get_utc();
  std::vector<std::pair<std::string, SharedRecord>> changes;
  for (const CameraSnapshot& camera : reading.cameras) {
    // The camera's gateway writes its records. If that has failed, no period may stay open.
    if (camera.gateway != reading.health.self.node.index && camera.stall_cause != GapCause::kNoRoute) continue;
    const std::string prefix = make_key_prefix(camera.camera);
    const std::optional<Duration> duration = camera.reserve.duration;
    bool has_open_period = false;
    server.records.visit_records(prefix, [&](const std::string& key, const SharedRecord& record) {
      if (record.value != kOpen) return;
      has_open_period = true;
      if (!duration) changes.emplace_back(key, make_record(utc, record.version, /*is_open=*/false));
    });
    if (!duration || has_open_period) continue;
    // After an outage of the route, this usually reopens the same record.
    const Duration start = std::chrono::floor<std::chrono::seconds>(utc - *duration - kStartMargin).time_since_epoch();
    const std::string key = prefix + std::to_string(start.count());
    changes.emplace_back(key, make_record(utc, server.records.get_version(key), /*is_open=*/true));
  }
  if (changes.empty()) co_return;
  const auto put_records = [&](Gateway& /*gateway*/, MonotonicTime /*now*/) {
    for (const auto& [key, record] : changes) server.records.put_record(key, record);
    return true;
  };
  co_await server.call_gateway(put_records);
}

std::vector<FootageSpan> list_reserve_gaps(const ServerState& server, CameraId camera, FootageSpan range,
                                           const std::vector<FootageSpan>& footage) {
  const std::string prefix = make_key_prefix(camera);
  std::vector<archive::TimeRange> periods;
  server.records.visit_records(prefix, [&](const std::string& key, const SharedRecord& record) {
    periods.push_back({UtcTime{Duration{std::strtoll(key.c_str() + prefix.size(), nullptr, 10)}},
                       record.value == kOpen ? server.get_utc() : UtcTime{Duration{record.version}}});
  });
  std::vector<archive::TimeRange> saved;
  saved.reserve(footage.size());
  for (const auto& [begin, end] : footage) saved.push_back({begin, end});
  periods = archive::merge_time_ranges(std::move(periods), {range.begin, range.end}, 1us);
  std::vector<FootageSpan> gaps;
  for (const auto& [begin, end] : archive::subtract_time_ranges(periods, saved)) gaps.push_back({begin, end});
  return gaps;
}

}  // namespace ridgeline
