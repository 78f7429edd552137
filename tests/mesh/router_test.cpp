#include "mesh/router.h"

#include <gtest/gtest.h>

#include "mesh/test_neighbors.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{1h};

// A relay with two equally good next hops, neither of which it has heard recently.
class RouterTest : public testing::Test, protected TestNeighbors {
 protected:
  RouterTest() {
    for (const std::uint32_t index : {1, 2}) {
      Neighbor& neighbor = add_neighbor({Role::kRelay, index}, 1000);
      neighbor.advertisement.routes.push_back({.sequence = 2, .distance_m = 5000});
    }
    routing_table.update(neighbors);
    router.update_candidates(kNow, routing_table.get_routes(), neighbors);
  }

  // The share of draws that choose the first neighbor.
  double measure_first_share() {
    int count = 0;
    for (int draw = 0; draw < 1000; ++draw) {
      count += router.draw_next_hop(kNow, *packet).neighbor == neighbors[0].get() ? 1 : 0;
    }
    return count / 1000.0;
  }

  void send_to_first(int frame_count) {
    for (int index = 0; index < frame_count; ++index)
      neighbors[0]->sender.record_transmission({{kNow, kNow}}, packet, false, false);
  }

  RoutingTable routing_table{{Role::kRelay, 0}};
  Router router{{}, 1};
  PacketPointer packet = make_packet({}, Bytes(10), kNow, 0, {Role::kCamera, 0});
};

TEST_F(RouterTest, PrefersALinkThatWasJustHeardUnlessThroughACommonNeighbor) {
  EXPECT_NEAR(measure_first_share(), 0.5, 0.06);
  neighbors[0]->advertisement_time = kNow - 10ms;
  EXPECT_GT(measure_first_share(), 0.95);
  neighbors[0]->is_advertisement_indirect = true;
  EXPECT_LT(measure_first_share(), 0.05);
}

TEST_F(RouterTest, SpreadsABurstOverItsLinks) {
  send_to_first(20);
  EXPECT_LT(measure_first_share(), 0.1);
}

}  // namespace
}  // namespace ridgeline
