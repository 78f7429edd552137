// Where the nodes of a plan listen.
#pragma once

#include "runtime/socket_address.h"

namespace ridgeline {

inline constexpr std::uint16_t kRadioPort = 7400;
inline constexpr std::uint16_t kWiredPort = 7401;
inline constexpr std::uint16_t kHttpsPort = 8443;

// Accepts an IP address with or without a port.
std::optional<SocketAddress> parse_address(const std::string& text, std::uint16_t default_port);

// For a site list without addresses. These lie in 10.64.0.0/12 and 10.80.0.0/12, and depend on `id` alone.
SocketAddress make_default_radio_address(NodeId id);
SocketAddress make_default_wired_address(NodeId id);

}  // namespace ridgeline
