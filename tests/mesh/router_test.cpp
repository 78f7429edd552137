#include "mesh/router.h"

#include <gtest/gtest.h>

#include "mesh/test_neighbors.h"

namespace ridgeline {
namespace {

constexpr Duration kBeaconInterval = 1s;
constexpr Airtime kFullRateAirtime = compute_transmission_time(kMaxFrameAirtimeBytes, {130'000'000});

// A relay that is 10 km from the gateway, and has heard none of its neighbors recently.
class RouterTest : public testing::Test, protected TestNeighbors {
 protected:
  static constexpr int kDistanceM = 10'000;

  // The link is as long as `progress_m`, or 2 km long if it leads away.
  Neighbor& add_next_hop(int progress_m) {
    Neighbor& neighbor = add_neighbor({Role::kRelay, static_cast<std::uint32_t>(neighbors.size() + 1)},
                                      progress_m > 0 ? progress_m : 2000);
    neighbor.advertisement.routes.push_back(
        {.sequence = 2, .distance_m = static_cast<std::uint32_t>(kDistanceM - progress_m)});
    neighbor.sender.get_model().record_airtime_report(now, kFullRateAirtime);
    return neighbor;
  }

  void run_for(Duration duration) {
    routing_table.update(neighbors);
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 20ms) {
      router.update_candidates(now, routing_table.get_routes(), neighbors);
      router.update_prices(now, routing_table.get_routes(), prices, {}, kBeaconInterval);
    }
  }

  double measure_share(const Neighbor& neighbor) {
    constexpr int kDrawCount = 4000;
    run_for(40ms);
    int count = 0;
    for (int draw = 0; draw < kDrawCount; ++draw)
      count += router.draw_next_hop(now, *packet).neighbor == &neighbor ? 1 : 0;
    return static_cast<double>(count) / kDrawCount;
  }

  // Frames wait 20 ms behind receptions, and `lost_count` of every 10 are lost.
  void simulate_half_duplex_radio(std::size_t lost_count) {
    ChannelMeter& meter = channel.get_meter();
    for (int index = 0; index < 300; ++index, now += 100ms) {
      meter.record_reception(now, 20ms, /*starts_aggregate=*/true);
      meter.record_transmission(now, {Role::kRelay, 1}, kFullRateAirtime);
      meter.add_delay_sample(meter.record_transmission(now, {Role::kRelay, 2}, kFullRateAirtime), 21ms, 0ns);
      meter.add_reception_sample(lost_count, 10);
      meter.update_utilization(now);
      prices.update_price(now, channel, 0us);
    }
  }

  [[nodiscard]] const Route& get_route() const { return routing_table.get_routes().at(0); }

  MonotonicTime now{1h};
  RoutingTable routing_table{{Role::kRelay, 0}};
  RadioPrices prices;
  Router router{Role::kRelay, {.max_rate = DataRate{130'000'000}}, 1};
  PacketPointer packet = make_packet({}, Bytes(10), now, 0, {Role::kCamera, 0});
};

TEST_F(RouterTest, AnIdleMeshOfEqualRadiosChoosesByReceptionRateAndProgress) {
  const Neighbor& short_hop = add_next_hop(2400);
  Neighbor& long_hop = add_next_hop(3000);
  EXPECT_NEAR(measure_share(short_hop), 1 / (1 + std::pow(3000.0 / 2400, 10)), 0.02);
  EXPECT_EQ(get_route().airtime_surcharge_m + get_route().congestion_surcharge_m, 0);

  for (int index = 0; index < 100; ++index) long_hop.sender.get_model().get_reception().add_data(now, 1, 2);
  ASSERT_LT(long_hop.sender.get_estimate(now).reception_rate * 3000,
            short_hop.sender.get_estimate(now).reception_rate * 2400);
  EXPECT_GT(measure_share(short_hop), 0.9);
}

TEST_F(RouterTest, PrefersAFastLinkToALongerSlowOne) {
  const Neighbor& fast_hop = add_next_hop(1200);
  add_next_hop(3000).sender.get_model().record_airtime_report(now, 10 * kFullRateAirtime);
  EXPECT_GT(measure_share(fast_hop), 0.99);
}

TEST_F(RouterTest, AvoidsASlowLinkThatLiesFurtherOn) {
  add_next_hop(3000).advertisement.routes[0].airtime_surcharge_m = 15'000;
  const Neighbor& short_hop = add_next_hop(400);
  EXPECT_GT(measure_share(short_hop), 0.99);
  EXPECT_NEAR(get_route().airtime_surcharge_m, 600, 1);
}

TEST_F(RouterTest, AReceiversPriceCountsByTheLinksAirtime) {
  add_next_hop(2000).advertisement.reception_price = 2;
  EXPECT_GT(measure_share(add_next_hop(2000)), 0.95);
  EXPECT_GT(get_route().congestion_surcharge_m, 0);
}

TEST_F(RouterTest, UnderContentionAShortHopIsWorthAThirdOfAHighSurcharge) {
  simulate_half_duplex_radio(/*lost_count=*/0);
  add_next_hop(3000).advertisement.routes[0].congestion_surcharge_m = 200'000;
  Neighbor& short_hop = add_next_hop(1100);
  short_hop.advertisement.routes[0].congestion_surcharge_m = 200'000;
  EXPECT_LT(measure_share(short_hop), 0.01);
  short_hop.advertisement.routes[0].congestion_surcharge_m = 130'000;
  EXPECT_GT(measure_share(short_hop), 0.6);
}

TEST_F(RouterTest, LeavesALinkWithALateAckOnlyIfTheRadioLosesFrames) {
  Neighbor& long_hop = add_next_hop(3000);
  add_next_hop(1800);
  simulate_half_duplex_radio(/*lost_count=*/1);
  long_hop.sender.request_probe(now);
  EXPECT_LT(measure_share(long_hop), 0.05);

  long_hop.sender.handle_ack({now, now}, {});
  simulate_half_duplex_radio(/*lost_count=*/0);
  long_hop.sender.request_probe(now);
  EXPECT_GT(measure_share(long_hop), 0.7);
}

TEST_F(RouterTest, TheWaitForAContendedChannelRaisesThePrice) {
  const Neighbor& neighbor = add_next_hop(2000);
  simulate_half_duplex_radio(/*lost_count=*/1);
  EXPECT_LT(prices.compute_link_price(neighbor), 0.1);
  simulate_half_duplex_radio(/*lost_count=*/0);
  EXPECT_GT(prices.compute_link_price(neighbor), 2);
}

TEST_F(RouterTest, TakesALongerBranchOnlyOnceItsNeighborsCanKnowThePrice) {
  RouteAdvertisement& short_route = add_next_hop(2000).advertisement.routes[0];
  // Its shortest route leads through this node.
  Neighbor& child = add_next_hop(-2000);
  run_for(1s);
  short_route.congestion_surcharge_m = 40'000;
  EXPECT_EQ(measure_share(child), 0);

  // It has no other route, and follows the price.
  child.advertisement.routes[0].congestion_surcharge_m = 40'000;
  run_for(5 * kBeaconInterval);
  EXPECT_EQ(measure_share(child), 0);

  child.advertisement.routes[0].congestion_surcharge_m = 3000;
  child.advertisement_time = now;
  EXPECT_GT(measure_share(child), 0.9);
  packet->header.detour_count = kMaxDetourCount;
  EXPECT_EQ(measure_share(child), 0);
}

TEST_F(RouterTest, AShortageOnAnyPathInUseDominatesTheRoutes) {
  add_next_hop(2000).advertisement.routes[0].shortage.live = 4;
  for (int count = 0; count < 4; ++count) add_next_hop(2000);
  run_for(1s);
  EXPECT_GT(get_route().shortage.live, 3);
}

TEST_F(RouterTest, PrefersALinkThatWasJustHeardUnlessThroughACommonNeighbor) {
  Neighbor& neighbor = add_next_hop(1000);
  add_next_hop(1000);
  EXPECT_NEAR(measure_share(neighbor), 0.5, 0.06);
  // measure_share() draws 40 ms later.
  neighbor.advertisement_time = now + 30ms;
  EXPECT_GT(measure_share(neighbor), 0.95);
  neighbor.advertisement_time = now + 30ms;
  neighbor.is_advertisement_indirect = true;
  EXPECT_LT(measure_share(neighbor), 0.05);
}

TEST_F(RouterTest, SpreadsABurstOverItsLinks) {
  Neighbor& neighbor = add_next_hop(1000);
  add_next_hop(1000);
  for (int index = 0; index < 20; ++index) neighbor.sender.record_transmission({{now, now}}, packet, false, false);
  EXPECT_LT(measure_share(neighbor), 0.1);
}

}  // namespace
}  // namespace ridgeline
