#include "mesh/next_hop_selector.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr std::uint32_t kLinkLengthM = 1000;

// A relay whose first neighbor does not ack. The ack timeout is 20 ms.
class SilentNextHopTest : public testing::Test {
 protected:
  struct Conditions {
    Duration silence = 30ms;
    Duration time_to_due = 150ms;
    int link_retry_limit = -1;
    bool is_saturated = false;
    float price = 0;
  };

  Neighbor* add_neighbor(RouteAdvertisement route) {
    const NodeId id{route.distance_m == 0 ? Role::kGateway : Role::kRelay,
                    static_cast<std::uint32_t>(neighbors.size())};
    Neighbor& neighbor = *neighbors.emplace_back(new Neighbor{id, LinkSender(0), kLinkLengthM});
    std::vector<PacketPointer> unacked;
    neighbor.sender.request_confirmation(kNow);
    neighbor.sender.handle_ack(kNow, {neighbor.sender.record_probe(kNow)}, neighbor.estimator, unacked);
    route.sequence = 2;
    neighbor.advertisement.routes = {route};
    return &neighbor;
  }

  Neighbor* select_next_hop(const Conditions& conditions) {
    const MonotonicTime now = kNow + 20ms + conditions.silence;
    const PacketPointer packet = make_packet({}, Bytes(100), now + conditions.time_to_due, 0, {Role::kCamera, 0});
    neighbors.front()->sender.record_transmission(kNow, packet);
    RoutingTable table({Role::kRelay, 9});
    table.update(neighbors);
    Route& route = table.get_routes().at(0);
    route.price = conditions.price;
    NextHopSelector selector({.link_retry_limit = conditions.link_retry_limit}, 1);
    selector.update(kNow, table.get_routes(), neighbors);
    return selector.select(now, route, *packet, neighbors, conditions.is_saturated, 200us).neighbor;
  }

  NeighborList neighbors;
};

TEST_F(SilentNextHopTest, KeepsSendingOnASoleLinkUnlessRetriesOrAirtimeAreLimited) {
  Neighbor* const forward_neighbor = add_neighbor({.distance_m = 5000});
  // Its only path leads back through the relay.
  add_neighbor({.distance_m = 7000});
  EXPECT_EQ(select_next_hop({}), forward_neighbor);
  EXPECT_EQ(select_next_hop({.link_retry_limit = 0}), nullptr);
  EXPECT_EQ(select_next_hop({.link_retry_limit = 7}), nullptr);
  EXPECT_EQ(select_next_hop({.is_saturated = true}), nullptr);
}

TEST_F(SilentNextHopTest, TakesADetourIfThereIsOne) {
  add_neighbor({.distance_m = 5000});
  Neighbor* const detour_neighbor = add_neighbor({.distance_m = 6500});
  EXPECT_EQ(select_next_hop({}), detour_neighbor);
}

TEST_F(SilentNextHopTest, BypassesTheRemainingCandidateOnlyIfItsQueueIsLongAndADetoursIsNot) {
  add_neighbor({.distance_m = 5000});
  Neighbor* const remaining_neighbor = add_neighbor({.distance_m = 5500});
  Neighbor* const detour_neighbor = add_neighbor({.distance_m = 6500});
  const auto select_with_queues = [&](Duration remaining_delay, Duration detour_delay, float price = 0) {
    remaining_neighbor->advertisement.queue_delay = remaining_delay;
    detour_neighbor->advertisement.queue_delay = detour_delay;
    remaining_neighbor->advertisement_time = detour_neighbor->advertisement_time = kNow + 50ms;
    return select_next_hop({.price = price});
  };
  EXPECT_EQ(select_with_queues(50ms, 0ms), remaining_neighbor);
  EXPECT_EQ(select_with_queues(200ms, 10ms), detour_neighbor);
  EXPECT_EQ(select_with_queues(200ms, 100ms), remaining_neighbor);
  EXPECT_EQ(select_with_queues(200ms, 10ms, 20), remaining_neighbor) << "the route is overloaded";
  EXPECT_EQ(select_next_hop({.link_retry_limit = 0, .price = 20}), detour_neighbor);
}

TEST_F(SilentNextHopTest, LeavesAGatewayLinkAtOnceOnlyWithoutSlackOrLoad) {
  add_neighbor({.distance_m = 0});
  Neighbor* const sideways_neighbor = add_neighbor({.distance_m = 1500, .is_last_hop = true});
  EXPECT_EQ(select_next_hop({.silence = 1ms, .time_to_due = 90ms}), sideways_neighbor);
  EXPECT_EQ(select_next_hop({.silence = 1ms, .time_to_due = 150ms}), nullptr);
  EXPECT_EQ(select_next_hop({.silence = 1ms, .time_to_due = 90ms, .price = 4}), nullptr);
  EXPECT_EQ(select_next_hop({.silence = 30ms, .time_to_due = 150ms, .price = 4}), sideways_neighbor);
}

}  // namespace
}  // namespace ridgeline
