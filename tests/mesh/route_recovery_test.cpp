// Whenever a two-way path exists, a route forms within 5 s, whatever any node remembers or has forgotten.
#include <gtest/gtest.h>

#include <numbers>

#include "mesh/test_mesh.h"

namespace ridgeline {
namespace {

constexpr Duration kRerouteLimit = 5s;

// Only the listed links exist. Each camera sends a packet every 50 ms to its nearest gateway.
class SparseMesh : public TestMesh {
 public:
  void add_node(NodeId id, Position position) {
    positions[id] = position;
    boot_node(id, {.position = position});
  }
  void restart_node(NodeId id) { boot_node(id, {.position = positions.at(id)}); }
  void add_link(NodeId first, NodeId second) { listed_links.insert({{first, second}, {second, first}}); }

  // Relays 0 to `relay_count` - 1 in a circle, with the gateway beside relay 0.
  void add_ring(std::uint32_t relay_count) {
    for (std::uint32_t index = 0; index < relay_count; ++index) {
      const double angle = 2 * std::numbers::pi * index / relay_count;
      add_node(get_relay_id(index), {3000 * std::cos(angle), 3000 * std::sin(angle)});
      add_link(get_relay_id(index), get_relay_id((index + 1) % relay_count));
    }
    add_node(kGateway, {5000, 0});
    add_link(kGateway, get_relay_id(0));
  }
  void add_camera(NodeId camera, NodeId neighbor) {
    add_node(camera, {positions.at(neighbor).x_m, positions.at(neighbor).y_m + 500});
    add_link(camera, neighbor);
  }
  void raise_sequence(NodeId gateway, int step_count) {
    for (int step = 0; step < step_count; ++step) {
      get_mesh_node(gateway).set_isolation(Isolation::kMinority);
      get_mesh_node(gateway).set_isolation(Isolation::kNone);
    }
    stations.at(gateway).deadline = now;
  }

  void stream_video(Duration duration) {
    run_for(duration, [&] {
      if (now.time_since_epoch() % 50ms != 0us) return;
      for (const auto& [id, station] : stations) {
        if (id.role != Role::kCamera) continue;
        const Route* const route = get_mesh_node(id).get_routing_table().find_nearest_route();
        if (route) send_packet({.gateway = route->gateway}, 1300, id);
      }
    });
  }

  [[nodiscard]] bool has_path_to_gateway(NodeId camera) const {
    std::vector<NodeId> reached{camera};
    for (std::size_t index = 0; index < reached.size(); ++index) {
      for (const auto& [id, station] : stations) {
        if (!is_linked(reached[index], id) || !is_linked(id, reached[index])) continue;
        if (id.role == Role::kGateway) return true;
        if (id.role == Role::kRelay && std::ranges::count(reached, id) == 0) reached.push_back(id);
      }
    }
    return false;
  }

  void expect_recovery() {
    stream_video(kRerouteLimit - 500ms);
    for (auto& [id, station] : stations) station.deliveries.clear();
    stream_video(500ms);
    std::map<NodeId, int> packet_counts;
    for (const auto& [id, station] : stations) {
      for (const Delivery& delivery : list_deliveries(PacketKind::kVideo, id))
        ++packet_counts[delivery.header.endpoint];
    }
    for (const auto& [id, station] : stations) {
      if (id.role != Role::kCamera || !has_path_to_gateway(id)) continue;
      EXPECT_GE(packet_counts[id], 5) << to_string(id);
    }
  }

  std::map<NodeId, Position> positions;
};

class RouteRecoveryTest : public testing::Test, protected SparseMesh {};

TEST_F(RouteRecoveryTest, ACameraReroutesAroundARing) {
  // Relay 4 has a feasible route both ways, so only relay 3 needs a new sequence number.
  add_ring(8);
  add_camera(kCamera, get_relay_id(3));
  stream_video(2s);
  stations.erase(get_relay_id(2));
  expect_recovery();
}

TEST_F(RouteRecoveryTest, ALongerBranchTakesWhatTheShortestCannotCarryWithoutMoreBeacons) {
  add_ring(8);
  add_camera(kCamera, get_relay_id(2));
  // It carries 740 of the camera's 1,000 packets per second.
  const NodeId slow_relay = get_relay_id(1);
  boot_node(slow_relay, {.position = positions.at(slow_relay), .max_rate = DataRate{8'000'000}});
  const auto count_beacons = [&](const std::function<void()>& before_step) {
    run_for(10s, before_step);
    stations.at(kGateway).deliveries.clear();
    const double previous_count = get_metric(slow_relay, "beacons_sent_total");
    run_for(10s, before_step);
    return get_metric(slow_relay, "beacons_sent_total") - previous_count;
  };
  const double idle_beacon_count = count_beacons([] {});
  EXPECT_LE(count_beacons([&] { send_packet({}); }), idle_beacon_count + 2);
  const std::vector<Delivery> deliveries = list_deliveries(PacketKind::kVideo);
  EXPECT_GT(deliveries.size(), 9700U);
  // The long way around the ring has eight hops, so no packet has looped.
  EXPECT_EQ(std::ranges::max(deliveries, {}, [](const Delivery& delivery) { return delivery.header.hop_count; })
                .header.hop_count,
            8);
}

TEST_F(RouteRecoveryTest, AGatewayThatRestartsWithItsNeighborOutbidsTheMesh) {
  add_ring(7);
  add_camera(kCamera, get_relay_id(2));
  raise_sequence(kGateway, 100);
  stream_video(2s);
  stations.erase(kGateway);
  stations.erase(get_relay_id(0));
  stream_video(3s);
  restart_node(kGateway);
  restart_node(get_relay_id(0));
  expect_recovery();
}

TEST_F(RouteRecoveryTest, ACameraAcceptsARestartedGateway) {
  add_node(kGateway, {});
  add_camera(kCamera, kGateway);
  raise_sequence(kGateway, 100);
  stream_video(2s);
  restart_node(kGateway);
  expect_recovery();
}

TEST_F(RouteRecoveryTest, ALinkThatLosesOnlyLongFramesIsAvoidedUntilItRecovers) {
  for (const double loss : {1.0, 0.97}) {
    add_ring(7);
    add_camera(kCamera, get_relay_id(1));
    stream_video(2s);
    Random random(1);
    is_frame_lost = [&](NodeId sender, NodeId receiver, const Bytes& frame) {
      return sender == get_relay_id(1) && receiver == get_relay_id(0) && frame.size() > 300 &&
             random.draw_bernoulli(loss);
    };
    expect_recovery();
    stream_video(10s);
    EXPECT_EQ(list_deliveries(PacketKind::kVideo).back().header.hop_count, 8);
    EXPECT_GE(list_deliveries(PacketKind::kVideo).size(), 205U);

    is_frame_lost = nullptr;
    stream_video(8s);
    EXPECT_EQ(list_deliveries(PacketKind::kVideo).back().header.hop_count, 3);
  }
}

TEST_F(RouteRecoveryTest, ASoleLinkThatLosesLongFramesStillCarriesShortOnes) {
  add_node(kGateway, {});
  add_camera(kCamera, kGateway);
  is_frame_lost = [](NodeId /*sender*/, NodeId /*receiver*/, const Bytes& frame) { return frame.size() > 300; };
  stream_video(4s);
  send_packet({.kind = PacketKind::kStatus}, 40);
  stream_video(200ms);
  EXPECT_EQ(list_deliveries(PacketKind::kStatus).size(), 1U);
}

TEST_F(RouteRecoveryTest, ALinkThatLosesLongFramesIsLoggedOnceAndADeadOneIsNot) {
  add_node(kGateway, {});
  add_camera(kCamera, kGateway);
  for (const std::size_t max_size_bytes : {0, 300}) {
    EXPECT_TRUE(warnings.empty());
    is_frame_lost = nullptr;
    stream_video(10s);
    is_frame_lost = [=](NodeId /*sender*/, NodeId /*receiver*/, const Bytes& frame) {
      return frame.size() > max_size_bytes;
    };
    stream_video(30s);
  }
  ASSERT_EQ(warnings.size(), 1U);
  EXPECT_TRUE(warnings[0].starts_with("the link to gateway:0 carries short frames but loses long")) << warnings[0];
}

TEST_F(RouteRecoveryTest, VideoDoesNotQueueForALinkThatLosesLongFrames) {
  add_node(kGateway, {});
  add_camera(kCamera, kGateway);
  stream_video(2s);
  is_frame_lost = [](NodeId /*sender*/, NodeId /*receiver*/, const Bytes& frame) { return frame.size() > 300; };
  stream_video(12s);
  EXPECT_LT(get_mesh_node(kCamera).get_price(), 5ms);
  EXPECT_GT(get_metric(kCamera, "frames_dropped_no_route_total"), 0);

  is_frame_lost = nullptr;
  stations.at(kGateway).deliveries.clear();
  stream_video(3s);
  EXPECT_FALSE(list_deliveries(PacketKind::kVideo).empty());
}

TEST_F(RouteRecoveryTest, FeedbackPassesALinkThatWorksOnlyTowardTheGateway) {
  // Relay 3 is the common neighbor of relays 1 and 2. By position, relay 0 seems to be a better one.
  const std::array<Position, 4> relay_positions{{{0, 2700}, {0, 3000}, {0, 4200}, {2700, 3600}}};
  for (std::uint32_t index = 0; index < 4; ++index) add_node(get_relay_id(index), relay_positions.at(index));
  add_node(kGateway, {});
  add_link(kGateway, get_relay_id(0));
  for (const auto& [first, second] : {std::pair{0, 1}, {1, 2}, {1, 3}, {2, 3}})
    add_link(get_relay_id(first), get_relay_id(second));
  add_camera(kCamera, get_relay_id(2));
  stream_video(2s);
  cut_links.emplace(get_relay_id(1), get_relay_id(2));
  stream_video(2s);
  for (int round = 0; round < 20; ++round) {
    send_packet({.kind = PacketKind::kStatus}, 40);
    stream_video(250ms);
    send_packet({.kind = PacketKind::kFeedback, .route = list_deliveries(PacketKind::kStatus).back().header.route}, 40,
                kGateway);
    stream_video(250ms);
  }
  EXPECT_EQ(list_deliveries(PacketKind::kFeedback, kCamera).size(), 20U);
}

class DegradedLinkTest : public testing::TestWithParam<int>, protected SparseMesh {
 protected:
  // Relay 2 reaches relay 0 through relay 1, and on a longer route through relays 3 and 4.
  DegradedLinkTest() {
    add_ring(5);
    add_camera(kCamera, get_relay_id(2));
    is_frame_lost = [&](NodeId sender, NodeId receiver, const Bytes& frame) {
      if (sender == get_relay_id(2) && frame.size() > 300 && random.draw_bernoulli(long_frame_losses[receiver]))
        return true;
      return std::set{sender, receiver} == std::set{get_relay_id(2), get_relay_id(3)} && random.draw_bernoulli(0.35);
    };
    stream_video(2s);
  }

  [[nodiscard]] std::uint32_t get_distance_m() {
    return get_mesh_node(get_relay_id(2)).get_routing_table().get_routes().at(0).distance_m;
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  // By the receiver of relay 2's frames.
  std::map<NodeId, double> long_frame_losses;
};

TEST_P(DegradedLinkTest, ALinkWithOrdinaryLossReturnsAfterItsRecovery) {
  long_frame_losses = {{get_relay_id(1), 1}, {get_relay_id(3), 1}};
  stream_video(6s);
  ASSERT_GT(get_distance_m(), kDegradedLinkPenaltyM);
  long_frame_losses.erase(get_relay_id(3));
  stream_video(kRerouteLimit - 500ms);
  expect_recovery();
}

TEST_P(DegradedLinkTest, ALinkThatLosesNearlyAllLongFramesStaysDegraded) {
  long_frame_losses = {{get_relay_id(1), 0.97}};
  stream_video(kRerouteLimit);
  const std::uint32_t detour_distance_m = get_distance_m();
  for (int step = 0; step < 300; ++step) {
    stream_video(100ms);
    ASSERT_GE(get_distance_m(), detour_distance_m);
  }
  EXPECT_EQ(list_deliveries(PacketKind::kVideo).back().header.hop_count, 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DegradedLinkTest, testing::Range(0, 10));

class RandomRouteRecoveryTest : public testing::TestWithParam<int>, protected SparseMesh {
 protected:
  // A ring with a few chords and spurs, one to five gateways, and three cameras.
  RandomRouteRecoveryTest() {
    auto relay_count = static_cast<std::uint32_t>(4 + random.draw_index(6));
    add_ring(relay_count);
    const auto add_leaf = [&](NodeId id, NodeId neighbor) {
      add_node(id, {random.draw_uniform(-5000, 5000), random.draw_uniform(-5000, 5000)});
      add_link(id, neighbor);
      if (random.draw_bernoulli(0.4)) add_link(id, get_relay_id(random.draw_index(relay_count)));
    };
    for (auto count = random.draw_index(4); count > 0; --count, ++relay_count)
      add_leaf(get_relay_id(relay_count), get_relay_id(random.draw_index(relay_count)));
    gateway_count = 1 + random.draw_index(random.draw_bernoulli(0.2) ? 5 : 2);
    for (std::uint32_t index = 1; index < gateway_count; ++index)
      add_leaf({Role::kGateway, index}, get_relay_id(random.draw_index(relay_count)));
    for (std::uint32_t index = 0; index < 3; ++index) {
      add_leaf({Role::kCamera, index},
               random.draw_bernoulli(0.2) ? draw_gateway() : get_relay_id(random.draw_index(relay_count)));
    }
  }

  NodeId draw_gateway() { return {Role::kGateway, static_cast<std::uint32_t>(random.draw_index(gateway_count))}; }

  // Also undoes the earlier faults.
  void inject_faults() {
    const double restart_probability = random.draw_uniform(0, 0.7);
    for (const auto& [id, position] : positions) {
      if (random.draw_bernoulli(0.12)) {
        stations.erase(id);
      } else if (!stations.contains(id) || random.draw_bernoulli(restart_probability)) {
        restart_node(id);
      }
    }
    cut_links.clear();
    for (const auto& link : listed_links) {
      if (random.draw_bernoulli(0.03)) cut_links.insert(link);
    }
    const NodeId gateway = draw_gateway();
    if (!stations.contains(gateway)) return;
    if (const NodeId peer = draw_gateway(); peer != gateway) get_mesh_node(gateway).retract_gateway(peer.index);
    raise_sequence(gateway, static_cast<int>(random.draw_index(3)) * 50);
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::uint64_t gateway_count = 0;
};

TEST_P(RandomRouteRecoveryTest, EveryCameraWithAPathDeliversWithinFiveSeconds) {
  stream_video(1s);
  for (int round = 0; round < 4; ++round) {
    SCOPED_TRACE(round);
    inject_faults();
    stream_video(1ms * static_cast<int>(random.draw_index(1500)));
    inject_faults();
    expect_recovery();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRouteRecoveryTest, testing::Range(0, 40));
// A relay's shortest offer is that of a dead neighbor, and its packets take another link.
INSTANTIATE_TEST_SUITE_P(StaleOffer, RandomRouteRecoveryTest, testing::Values(791));

}  // namespace
}  // namespace ridgeline
