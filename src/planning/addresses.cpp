#include "planning/addresses.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

// Each role has four /16 networks. The last octet avoids 0 and 255, which some equipment refuses.
SocketAddress make_address(int first_network, NodeId id, std::uint16_t port) {
  constexpr std::uint32_t kHostsPerSubnet = 250;
  const std::uint32_t subnet = id.index / kHostsPerSubnet;
  return *SocketAddress::parse(
      fmt::format("10.{}.{}.{}:{}", first_network + subnet / 256, subnet % 256, id.index % kHostsPerSubnet + 1, port));
}

}  // namespace

std::optional<SocketAddress> parse_address(const std::string& text, std::uint16_t default_port) {
  for (const std::string& form :
       {text, fmt::format("{}:{}", text, default_port), fmt::format("[{}]:{}", text, default_port)}) {
    const std::optional<SocketAddress> address = SocketAddress::parse(form);
    if (address && address->get_port() != 0) return address;
  }
  return std::nullopt;
}

SocketAddress make_default_radio_address(NodeId id) {
  return make_address(id.role == Role::kRelay ? 64 : id.role == Role::kCamera ? 68 : 72, id, kRadioPort);
}

SocketAddress make_default_wired_address(NodeId id) {
  return make_address(id.role == Role::kGateway ? 80 : 84, id, kWiredPort);
}

}  // namespace ridgeline
