#pragma once

#include "mesh/neighbor.h"

namespace ridgeline {

// The neighbors of a node with one radio, without a LinkLayer.
struct TestNeighbors {
  Neighbor& add_neighbor(NodeId id, std::uint32_t link_length_m, bool is_up = true) {
    Neighbor& neighbor = *neighbors.emplace_back(std::make_unique<Neighbor>(id, channel, node_state));
    neighbor.link_length_m = link_length_m;
    if (is_up) neighbor.sender.handle_ack({}, {});
    return neighbor;
  }

  ChannelScheduler channel{0, DataRate{130'000'000}};
  LinkSender::NodeState node_state;
  NeighborList neighbors;
};

}  // namespace ridgeline
