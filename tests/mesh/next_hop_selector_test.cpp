#include "mesh/next_hop_selector.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr std::uint32_t kLinkLengthM = 1000;

// A relay 6 km from the gateway, whose only forward neighbor has been silent for 30 ms.
class SilentNextHopTest : public testing::Test {
 protected:
  Neighbor* add_neighbor(std::uint32_t distance_m) {
    const NodeId id{Role::kRelay, static_cast<std::uint32_t>(neighbors.size())};
    Neighbor& neighbor = *neighbors.emplace_back(new Neighbor{id, LinkSender(0), kLinkLengthM});
    std::vector<PacketPointer> unacked;
    neighbor.sender.request_confirmation(kNow);
    neighbor.sender.handle_ack(kNow, {neighbor.sender.record_probe(kNow)}, neighbor.estimator, unacked);
    neighbor.advertisement.routes = {{.sequence = 2, .distance_m = distance_m}};
    return &neighbor;
  }

  Neighbor* select_next_hop(int link_retry_limit, bool is_saturated = false) {
    const PacketPointer packet = make_packet({}, Bytes(100), kNow + 200ms, 0, {Role::kCamera, 0});
    forward_neighbor->sender.record_transmission(kNow, packet);
    RoutingTable table({Role::kRelay, 9});
    table.update(neighbors);
    NextHopSelector selector({.link_retry_limit = link_retry_limit}, 1);
    selector.update(kNow, table.get_routes(), neighbors);
    return selector.select(kNow + 50ms, table.get_routes().at(0), *packet, neighbors, is_saturated, 200us).neighbor;
  }

  NeighborList neighbors;
  Neighbor* forward_neighbor = add_neighbor(5000);
  // Its only path leads back through the relay.
  Neighbor* upstream_neighbor = add_neighbor(7000);
};

TEST_F(SilentNextHopTest, KeepsSendingIfThereIsNoOtherPath) { EXPECT_EQ(select_next_hop(-1), forward_neighbor); }

TEST_F(SilentNextHopTest, WaitsIfRetriesOrAirtimeAreLimited) {
  EXPECT_EQ(select_next_hop(-1, true), nullptr);
  EXPECT_EQ(select_next_hop(0), nullptr);
  EXPECT_EQ(select_next_hop(7), nullptr);
}

TEST_F(SilentNextHopTest, TakesADetourIfThereIsOne) {
  Neighbor* const detour_neighbor = add_neighbor(6500);
  EXPECT_EQ(select_next_hop(-1), detour_neighbor);
}

}  // namespace
}  // namespace ridgeline
