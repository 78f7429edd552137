#include "incidents/incident_records.h"

#include <fmt/format.h>

#include "wire/message_codec.h"

namespace ridgeline {

template <>
inline constexpr IncidentState kLastEnumValue<IncidentState> = IncidentState::kClosed;

namespace {

constexpr MessageFormat kFormat{.version = 1};

using KeyAndVersion = std::pair<std::string, std::uint64_t>;

std::uint64_t convert_to_version(UtcTime time) { return std::max<std::int64_t>(time.time_since_epoch().count(), 0); }

KeyAndVersion identify_record(const Sighting& sighting) {
  return {fmt::format("{}sighting/{}", make_incident_prefix(sighting.incident), sighting.first.camera),
          convert_to_version(sighting.update_time)};
}
// Of two gateways that got the same request, the earlier one's record stays.
KeyAndVersion identify_record(const IncidentChange& change) {
  return {fmt::format("{}change/{:016x}", make_incident_prefix(change.incident), change.id),
          ~convert_to_version(change.time)};
}
KeyAndVersion identify_record(const IncidentHold& hold) {
  return {fmt::format("{}hold/{:016x}", make_incident_prefix(hold.incident), hold.id), hold.is_released};
}
KeyAndVersion identify_record(const WebhookDelivery& delivery) {
  return {fmt::format("{}webhook/{:016x}", make_incident_prefix(delivery.incident), delivery.webhook),
          delivery.revision};
}
KeyAndVersion identify_record(const Mask& mask) { return {fmt::format("mask/{:016x}", mask.id), mask.is_removed}; }
KeyAndVersion identify_record(const ShareLink& link) { return {fmt::format("link/{:016x}", link.id), link.is_revoked}; }
KeyAndVersion identify_record(const DetectorReport& report) {
  return {"detector/" + report.name, convert_to_version(report.time)};
}
KeyAndVersion identify_record(const CameraPatrol& patrol) {
  return {fmt::format("patrol/{}", patrol.camera), convert_to_version(patrol.time)};
}

KeyAndVersion identify_any_record(const IncidentRecord& record) {
  return std::visit([](const auto& content) { return identify_record(content); }, record);
}

}  // namespace

std::string make_incident_prefix(IncidentId incident) { return fmt::format("incident/{:016x}/", incident); }

std::string make_record_key(const IncidentRecord& record) { return identify_any_record(record).first; }

TableRecord encode_incident_record(const IncidentRecord& record, UtcTime expiry) {
  auto [key, version] = identify_any_record(record);
  const Bytes value = encode_message(kFormat, record).header;
  return {std::move(key), version, {value.begin(), value.end()}, expiry};
}

std::optional<IncidentRecord> parse_incident_record(const TableRecord& record) {
  return parse_message<IncidentRecord>(kFormat, {Bytes(record.value.begin(), record.value.end())});
}

}  // namespace ridgeline
