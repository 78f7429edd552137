#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/radio.h"
#include "runtime/socket_address.h"

namespace ridgeline {

// Finds the network interface, and so the radio, that reaches each neighbor. The host's routes are no guide: a routing
// daemon leads them through other nodes, and an interface loses its own when it restarts.
//
// A neighbor in the subnet of the node's address is on a link of one of the interfaces that have this address. Its
// datagrams show which. Any other neighbor is left to the routes.
class NeighborInterfaces {
 public:
  using InterfaceIndex = unsigned;

  explicit NeighborInterfaces(const SocketAddress& local_address) : local_address_(local_address) {}

  // The other methods take an index into `addresses`.
  void set_neighbors(std::span<const SocketAddress> addresses);
  // Rereads the host's interfaces if that is due.
  void poll(MonotonicTime now);
  void record_datagram(MonotonicTime now, const SocketAddress& source, InterfaceIndex interface);

  // The interfaces that each get a copy of a datagram: several until the neighbor has been heard on one, and none if
  // the routes decide. Valid until the next call of a non-const method.
  [[nodiscard]] std::span<const InterfaceIndex> list_interfaces(MonotonicTime now, std::size_t neighbor_index) const;
  [[nodiscard]] RadioIndex get_radio_index(std::size_t neighbor_index) const {
    return neighbors_[neighbor_index].radio_index;
  }

 private:
  struct Neighbor {
    SocketAddress address;
    std::vector<InterfaceIndex> candidates;
    // It runs on this host.
    bool is_local = false;
    // Where it was last heard, or 0.
    InterfaceIndex interface = 0;
    MonotonicTime heard_time = kDistantPast;
    RadioIndex radio_index = 0;
  };

  RadioIndex assign_radio_index(const Neighbor& neighbor);

  SocketAddress local_address_;
  std::vector<Neighbor> neighbors_;
  // By RadioIndex. An interface that is created again has a new index, but the same name.
  std::vector<std::string> radio_names_;
  MonotonicTime refresh_time_ = kDistantPast;
};

}  // namespace ridgeline
