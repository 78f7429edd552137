#include "planning/network_map.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "client/websocket/endpoints.h"
#include "planning/addresses.h"

namespace ridgeline {
namespace {

struct AddressColumn {
  std::string name;
  bool (*applies_to)(const Site& site);
  std::uint16_t default_port;
  SocketAddress (*make_default)(NodeId id);
};

// A node without a radio has one network, so either column may hold its address.
std::optional<std::string> find_address_text(const PlannedSite& site, const AddressColumn& column) {
  std::optional<std::string> text = site.record.find_field(column.name);
  return text || site.has_radio() ? text : site.record.find_field("address");
}

SocketAddress read_address(const PlannedSite& site, const AddressColumn& column) {
  const std::optional<std::string> text = find_address_text(site, column);
  if (!text) site.record.throw_error(column.name + " is missing; fill it in every row that uses it, or in none");
  const std::optional<SocketAddress> address = parse_address(*text, column.default_port);
  if (address) return *address;
  site.record.throw_error(fmt::format(
      R"({} must be an IP address, with or without a port, outside fe80::/10, got "{}")", column.name, *text));
}

AddressBook read_addresses(const Plan& plan, const AddressColumn& column) {
  const bool is_listed = std::ranges::any_of(
      plan.sites, [&](const PlannedSite& site) { return column.applies_to(site) && find_address_text(site, column); });
  AddressBook addresses;
  std::map<std::string, std::string_view> locations_by_address;
  for (const PlannedSite& site : plan.sites) {
    if (!column.applies_to(site)) continue;
    const SocketAddress address = is_listed ? read_address(site, column) : column.make_default(site.id);
    const auto [entry, is_new] = locations_by_address.emplace(to_string(address), site.record.location);
    if (!is_new) {
      site.record.throw_error(fmt::format("{} {} is already used at {}", column.name, entry->first, entry->second));
    }
    if (!addresses.empty() && addresses.begin()->second.get_family() != address.get_family()) {
      site.record.throw_error(column.name + " must have the same IP version in every row");
    }
    addresses[site.id] = address;
  }
  return addresses;
}

GatewayAddress read_gateway_url(const PlannedSite& site, const SocketAddress& wired_address) {
  const std::string default_url = "https://" + to_string(wired_address.replace_port(kHttpsPort));
  const std::string url = boost::to_lower_copy(site.record.find_field("gateway_url").value_or(default_url));
  try {
    GatewayAddress address = parse_gateway_url(url);
    const bool is_valid_host = boost::all(address.host, boost::is_alnum() || boost::is_any_of(".-")) ||
                               parse_address(address.host, kHttpsPort).has_value();
    if (url.starts_with("https://") && is_valid_host && address.port != "0") return address;
  } catch (const ConfigError&) {
    // Reported below, with the location.
  }
  site.record.throw_error("gateway_url must be https://HOST or https://HOST:PORT, outside fe80::/10");
}

}  // namespace

NetworkMap build_network_map(const Plan& plan) {
  const auto is_on_radio = [](const Site& site) { return site.has_radio(); };
  const auto is_on_wire = [](const Site& site) { return is_wired(site.id.role); };
  NetworkMap map{read_addresses(plan, {"address", is_on_radio, kRadioPort, make_default_radio_address}),
                 read_addresses(plan, {"wired_address", is_on_wire, kWiredPort, make_default_wired_address})};
  std::set<std::string> urls;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kGateway) continue;
    const SocketAddress& wired_address = map.wired.at(site.id);
    const GatewayAddress address = read_gateway_url(site, wired_address);
    const std::string url = "https://" + address.authority;
    if (!urls.insert(url).second) site.record.throw_error(fmt::format("another gateway has the gateway_url {}", url));
    const SocketAddress host = parse_address(plan.settings.http.bind_address, kHttpsPort).value_or(wired_address);
    map.gateways[site.id] = {url, address.host, host.replace_port(std::stoi(address.port))};
  }
  return map;
}

}  // namespace ridgeline
