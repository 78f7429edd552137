#include "wire/telemetry.h"

#include <algorithm>
#include <cmath>

#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxLinkCount = 16;
constexpr std::int8_t kNoSensor = -128;
constexpr std::uint16_t kNoForecast = 0xFFFF;

void write_fraction(ByteWriter& writer, double value) {
  writer.write(std::lround(std::clamp(value, 0.0, 1.0) * 255), 1);
}

double read_fraction(ByteReader& reader) { return reader.read<std::uint8_t>() / 255.0; }

std::optional<std::int8_t> read_sensor(ByteReader& reader) {
  const auto value = reader.read<std::int8_t>();
  return value == kNoSensor ? std::nullopt : std::optional(value);
}

std::optional<BatteryInfo> read_battery(ByteReader& reader) {
  const std::optional<std::int8_t> percent = read_sensor(reader);
  if (!percent) return std::nullopt;
  const auto minutes_left = reader.read<std::uint16_t>();
  return BatteryInfo{*percent, minutes_left == kNoForecast ? std::nullopt : std::optional(minutes_left)};
}

}  // namespace

void write_node_info(ByteWriter& writer, const NodeInfo& info) {
  for (const std::uint8_t number : {info.version.major, info.version.minor, info.version.patch}) writer.write(number);
  writer.write(info.battery ? info.battery->percent : kNoSensor);
  if (info.battery) writer.write(info.battery->minutes_left.value_or(kNoForecast));
  writer.write(info.temperature_c.value_or(kNoSensor));
  writer.write(info.mesh_key_id);
  writer.write(info.accepted_mesh_key_id);
}

NodeInfo read_node_info(ByteReader& reader) {
  return {.version = {reader.read<std::uint8_t>(), reader.read<std::uint8_t>(), reader.read<std::uint8_t>()},
          .battery = read_battery(reader),
          .temperature_c = read_sensor(reader),
          .mesh_key_id = reader.read<std::uint16_t>(),
          .accepted_mesh_key_id = reader.read<std::uint16_t>()};
}

Bytes encode_relay_telemetry(const RelayTelemetry& telemetry) {
  Bytes payload;
  ByteWriter writer(payload);
  write_fraction(writer, telemetry.utilization);
  writer.write(std::lround(std::min(telemetry.queue_delay_ms, 65535.0)), 2);
  writer.write(std::lround(std::min(telemetry.rate_mbit_s * 10, 65535.0)), 2);
  write_node_info(writer, telemetry.info);
  writer.write(telemetry.links.size(), 1);
  for (const LinkTelemetry& link : telemetry.links) {
    write_radio_node_id(writer, link.neighbor);
    write_fraction(writer, link.reception_rate);
    write_fraction(writer, link.traffic_share);
  }
  return payload;
}

std::optional<RelayTelemetry> decode_relay_telemetry(NodeId relay, ByteView payload) {
  ByteReader reader(payload);
  RelayTelemetry telemetry{relay, read_fraction(reader), static_cast<double>(reader.read<std::uint16_t>()), {}};
  telemetry.rate_mbit_s = reader.read<std::uint16_t>() / 10.0;
  telemetry.info = read_node_info(reader);
  const std::size_t link_count = reader.read<std::uint8_t>();
  if (reader.require(link_count <= kMaxLinkCount)) telemetry.links.resize(link_count);
  for (LinkTelemetry& link : telemetry.links)
    link = {read_radio_node_id(reader), read_fraction(reader), read_fraction(reader)};
  // Any further bytes are fields of a later release.
  return reader.is_valid() ? std::optional(std::move(telemetry)) : std::nullopt;
}

}  // namespace ridgeline
