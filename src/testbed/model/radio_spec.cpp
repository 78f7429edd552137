#include "core/byte_io.h"
#include "testbed/model/radio_emulator.h"

namespace ridgeline {
namespace {

constexpr std::uint8_t kFormatVersion = 3;

// Calls `visit` on every scalar of `spec`, and `resize` on each list before its elements.
template <typename Spec, typename Visit, typename Resize>
void visit_fields(Spec& spec, Visit visit_field, Resize resize) {
  const auto visit = [&](auto&... fields) { (visit_field(fields), ...); };
  static_assert(std::is_trivially_copyable_v<RadioSettings>);
  visit(spec.position, spec.settings);
  resize(spec.links);
  for (auto& link : spec.links) {
    visit(link.neighbor.role, link.neighbor.index, link.neighbor_position, link.base_loss, link.loss_span,
          link.drift_seed, link.fade_seed, link.mean_burst, link.snr_db, link.radio_index);
  }
  resize(spec.weather);
  for (auto& cell : spec.weather) visit(cell);
}

}  // namespace

RadioSpec make_radio_spec(const Scenario& scenario, const Topology& topology, NodeId id) {
  const Site& site = topology.get_site(id);
  RadioSpec spec{.position = site.position, .settings = scenario.radio};
  spec.settings.rate = topology.rate;
  // Without the MAC scheduler, a gateway has a receiver per neighbor.
  if (id.role == Role::kGateway && !spec.settings.has_mac_scheduler) spec.settings.is_half_duplex = false;
  for (const RadioLink& link : topology.links[topology.get_site_index(id)]) {
    spec.links.push_back(make_link_spec(scenario, site, topology.sites[link.receiver]));
    spec.links.back().radio_index = link.sender_radio;
  }
  for (const Event& event : scenario.events) {
    if (event.action != Action::kWeather) continue;
    const Duration start_time = scenario.warmup + event.time;
    spec.weather.push_back({.start_time = start_time,
                            .end_time = event.duration ? start_time + *event.duration : Duration::max(),
                            .ramp = event.ramp,
                            .area = event.weather_area,
                            .velocity = event.weather_velocity,
                            .extra_loss = event.extra_loss,
                            .attenuation_db_km = event.attenuation_db_km});
  }
  return spec;
}

Bytes serialize_radio_spec(const RadioSpec& spec) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write(kFormatVersion);
  visit_fields(
      spec,
      [&](const auto& field) {
        writer.write_bytes({reinterpret_cast<const std::uint8_t*>(&field), sizeof field});
      },
      [&](const auto& list) { writer.write(static_cast<std::uint32_t>(list.size())); });
  return bytes;
}

std::optional<RadioSpec> parse_radio_spec(ByteView bytes) {
  ByteReader reader(bytes);
  reader.require(reader.read<std::uint8_t>() == kFormatVersion);
  RadioSpec spec;
  visit_fields(
      spec,
      [&](auto& field) { std::ranges::copy(reader.read_bytes(sizeof field), reinterpret_cast<std::uint8_t*>(&field)); },
      [&](auto& list) {
        const auto count = reader.read<std::uint32_t>();
        if (reader.require(count <= reader.get_remaining_size())) list.resize(count);
      });
  if (!reader.is_valid_and_complete()) return std::nullopt;
  return spec;
}

}  // namespace ridgeline
