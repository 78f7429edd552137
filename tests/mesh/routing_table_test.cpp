#include "mesh/routing_table.h"

#include <gtest/gtest.h>

#include "mesh/test_neighbors.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr std::uint32_t kLinkLengthM = 100;

class RoutingTableTest : public testing::Test, protected TestNeighbors {
 protected:
  RoutingTableTest() {
    for (std::uint32_t index = 0; index < 4; ++index) add_neighbor({Role::kRelay, index}, kLinkLengthM);
  }

  void advertise_route(std::size_t neighbor_index, const RouteAdvertisement& route) {
    neighbors[neighbor_index]->advertisement.routes = {route};
    table->update(neighbors);
  }

  [[nodiscard]] Route get_route() const { return table->get_routes().at(0); }

  std::optional<RoutingTable> table{NodeId{Role::kRelay, 9}};
};

TEST_F(RoutingTableTest, SelectsTheShortestOfferOverAConfirmedLink) {
  add_neighbor({Role::kRelay, 4}, kLinkLengthM, /*is_up=*/false);
  advertise_route(0, {0, 2, 900});
  advertise_route(1, {0, 2, 500});
  advertise_route(4, {0, 2, 0});
  EXPECT_EQ(get_route().distance_m, 500 + kLinkLengthM);
}

TEST_F(RoutingTableTest, InfeasibleOfferNeedsANewSequenceNumber) {
  advertise_route(0, {0, 2, 500});
  advertise_route(1, {0, 2, 500 + kLinkLengthM});
  advertise_route(0, {0, 2, kInfiniteDistance});
  EXPECT_EQ(table->find_nearest_route(), nullptr);
  EXPECT_TRUE(get_route().needs_sequence);

  advertise_route(1, {0, 4, 700});
  EXPECT_EQ(get_route().distance_m, 700 + kLinkLengthM);
  EXPECT_EQ(get_route().sequence, 4U);
  EXPECT_FALSE(get_route().needs_sequence);
}

TEST_F(RoutingTableTest, NewerSequenceNumberOverAFailedLinkSuppressesNoRequest) {
  neighbors[2] = std::make_unique<Neighbor>(neighbors[2]->id, channel, node_state);
  neighbors[2]->link_length_m = kLinkLengthM;
  advertise_route(2, {0, 4, 500});
  advertise_route(0, {0, 2, 500});
  advertise_route(1, {0, 2, 500 + kLinkLengthM});
  advertise_route(0, {0, 2, kInfiniteDistance});
  EXPECT_TRUE(get_route().needs_sequence);
}

// Bug 157: the parent's own link has become degraded.
TEST_F(RoutingTableTest, RequestsASequenceNumberFromAParentWhoseDistanceHasRisenByManyLinks) {
  advertise_route(0, {0, 2, 500});
  EXPECT_FALSE(get_route().needs_sequence);
  advertise_route(0, {0, 2, 500 + 10 * kLinkLengthM});
  ASSERT_TRUE(get_route().needs_sequence);
  EXPECT_EQ(get_route().request.next_hop, neighbors[0]->id);
  EXPECT_EQ(get_route().request.stale_sequence, 2U);

  advertise_route(0, {0, 4, 500 + 10 * kLinkLengthM});
  EXPECT_FALSE(get_route().needs_sequence);
  EXPECT_EQ(get_route().distance_m, 500 + 11 * kLinkLengthM);
}

TEST_F(RoutingTableTest, ForwardedRequestAdoptsANewerNumberOnALongerRoute) {
  advertise_route(0, {0, 2, 500});
  advertise_route(1, {0, 4, 1000});
  EXPECT_EQ(get_route().sequence, 2U);
  table->record_forwarded_request(0, 2);
  table->update(neighbors);
  EXPECT_EQ(get_route().sequence, 4U);

  table->record_forwarded_request(0, 2);
  advertise_route(2, {0, 6, 2000});
  EXPECT_EQ(get_route().sequence, 4U);
}

TEST_F(RoutingTableTest, CameraIgnoresTheFeasibilityDistance) {
  table.emplace(NodeId{Role::kCamera, 0});
  advertise_route(0, {0, 2, 500});
  advertise_route(0, {0, 2, 5000});
  EXPECT_EQ(get_route().distance_m, 5000 + kLinkLengthM);
}

TEST_F(RoutingTableTest, RetractionWithAFiniteDistanceIsNoRoute) {
  advertise_route(0, {0, 3, 500});
  EXPECT_EQ(table->find_nearest_route(), nullptr);
}

TEST_F(RoutingTableTest, RetractionOverridesOlderOffersUntilItIsRefuted) {
  advertise_route(0, {0, 2, 500});
  advertise_route(1, {0, 3, kInfiniteDistance});
  EXPECT_TRUE(get_route().is_retracted());
  EXPECT_FALSE(get_route().is_reachable());
  advertise_route(0, {0, 4, 500});
  EXPECT_EQ(get_route().distance_m, 500 + kLinkLengthM);
}

TEST_F(RoutingTableTest, KeepsTheThreeNearestGateways) {
  for (GatewayId gateway = 0; gateway < 4; ++gateway) advertise_route(gateway, {gateway, 2, 9000 - 2000 * gateway});
  EXPECT_EQ(table->get_routes().size(), 3U);
  EXPECT_EQ(table->find_route(0), nullptr);
  EXPECT_EQ(table->find_nearest_route(), table->find_route(3));
}

TEST_F(RoutingTableTest, GatewayRefutesItsRetraction) {
  table.emplace(NodeId{Role::kGateway, 0});
  advertise_route(0, {0, 41, kInfiniteDistance});
  EXPECT_EQ(get_route().sequence, 42U);
  EXPECT_EQ(get_route().distance_m, 0U);
}

TEST_F(RoutingTableTest, NoSequenceNumberRetractsAGatewayForGood) {
  for (const std::uint32_t retraction : {0x7FFFFFFFU, 0x80000001U, 0x80000003U, 0xFFFFFFFFU}) {
    table.emplace(NodeId{Role::kRelay, 9});
    RoutingTable gateway_table({Role::kGateway, 0});
    advertise_route(0, {0, 2, 0});
    advertise_route(1, {0, retraction});
    advertise_route(1, {0, get_route().sequence});
    gateway_table.update(neighbors);
    advertise_route(0, gateway_table.get_routes().at(0));
    EXPECT_TRUE(get_route().is_reachable()) << retraction;
  }
}

TEST_F(RoutingTableTest, GatewayRetractsAPeerUntilThePeerRefutes) {
  table.emplace(NodeId{Role::kGateway, 0});
  advertise_route(0, {1, 6, 500});
  table->retract_gateway(1, neighbors);
  ASSERT_NE(table->find_route(1), nullptr);
  EXPECT_EQ(table->find_route(1)->sequence, 7U);
  advertise_route(0, {1, 8, 500});
  EXPECT_EQ(table->find_route(1), nullptr);
}

TEST_F(RoutingTableTest, GatewayIgnoresOutdatedAndFrequentSequenceRequests) {
  table.emplace(NodeId{Role::kGateway, 0});
  table->handle_sequence_request(kNow, 2);
  table->handle_sequence_request(kNow + 1ms, 4);
  table->handle_sequence_request(kNow + 10s, 2);
  EXPECT_EQ(get_route().sequence, 4U);
  table->handle_sequence_request(kNow + 10s, 4);
  EXPECT_EQ(get_route().sequence, 6U);
}

}  // namespace
}  // namespace ridgeline
