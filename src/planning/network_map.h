#pragma once

#include "planning/plan.h"

namespace ridgeline {

struct GatewayEndpoint {
  // "https://HOST:PORT", and its HOST without brackets.
  std::string url;
  std::string host;
  SocketAddress listen_address;
};

// Every address of an installation.
struct NetworkMap {
  AddressBook radio;
  AddressBook wired;
  std::map<NodeId, GatewayEndpoint> gateways;

  [[nodiscard]] std::vector<NodeId> list_gateways() const {
    std::vector<NodeId> ids;
    ids.reserve(gateways.size());
    for (const auto& [id, gateway] : gateways) ids.push_back(id);
    return ids;
  }
};

// Requires the sites' permanent IDs. Throws ConfigError for an address that is invalid, missing or used twice.
NetworkMap build_network_map(const Plan& plan);

}  // namespace ridgeline
