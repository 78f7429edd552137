#include <gmock/gmock.h>

#include "archive/archive_cluster.h"

namespace ridgeline::archive {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr CameraId kCameraCount = 12;

void store_all_cameras(ArchiveCluster& cluster, std::uint32_t begin, std::uint32_t end) {
  for (CameraId camera = 0; camera < kCameraCount; ++camera) cluster.store_blocks(camera, begin, end, 1ms);
}

void expect_complete_reads(ArchiveCluster& cluster, std::uint32_t block_count) {
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    const ReadResult result = cluster.read_blocks({.camera = camera});
    EXPECT_EQ(result.sequences, make_sequences(0, block_count)) << "camera " << camera;
    EXPECT_TRUE(result.is_complete);
  }
}

void expect_three_copies(ArchiveCluster& cluster, const Placement& placement, std::uint32_t block_count) {
  for (const ArchiveId node : placement.get_nodes()) {
    const auto copies = cluster.find_intact_copies(node);
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      if (!placement.is_replica(node, camera)) continue;
      EXPECT_EQ(std::ranges::count(copies, camera, [](const auto& copy) { return copy.first.camera; }), block_count);
    }
  }
}

// Gives each camera the three of six nodes that the hash does not choose.
PlacementConfig move_all_replicas() {
  PlacementConfig config;
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    CameraPlacement& moved = config.cameras[camera];
    for (ArchiveId node = 0; node < 6; ++node) {
      (Placement(6).is_replica(node, camera) ? moved.former_replicas : moved.replicas).push_back(node);
    }
  }
  return config;
}

TEST(ArchivePlacement, IsBalancedAndMovesOneReplicaAtMostWhenNodeIsAdded) {
  const Placement placement(15);
  const Placement larger(16);
  std::vector<int> camera_counts(15);
  for (CameraId camera = 0; camera < 2000; ++camera) {
    const ArchiveIds replicas = placement.list_replicas(camera);
    ASSERT_THAT(std::set(replicas.begin(), replicas.end()), SizeIs(3));
    for (const ArchiveId node : replicas) ++camera_counts[node];
    for (const ArchiveId node : larger.list_replicas(camera))
      EXPECT_TRUE(node == 15 || placement.is_replica(node, camera));
  }
  EXPECT_THAT(camera_counts, Each(AllOf(testing::Gt(340), testing::Lt(460))));
}

TEST(ArchivePlacement, PrefersNearNodesAndMovesOnlyTheReplicasOfARetiringOne) {
  // Five sites, 100 km apart, each with three nodes and 400 cameras.
  const auto get_position = [](std::uint32_t site) { return Position{site * 100e3, 0}; };
  std::vector<Position> nodes(15);
  for (ArchiveId node = 0; node < 15; ++node) nodes[node] = get_position(node / 3);
  std::map<CameraId, Position> cameras;
  for (CameraId camera = 0; camera < 2000; ++camera) cameras[camera] = get_position(camera % 5);
  PlacementConfig config = place_cameras({}, nodes, cameras, /*has_hashed_footage=*/true);
  const Placement placement(15, config);
  for (CameraId camera = 0; camera < 2000; ++camera) {
    for (const ArchiveId node : placement.list_replicas(camera)) ASSERT_EQ(node / 3, camera % 5);
    ASSERT_THAT(placement.list_holders(camera), testing::IsSupersetOf(Placement(15).list_replicas(camera)));
  }

  config.retiring_nodes = {4};
  const Placement next(15, place_cameras(config, nodes, cameras, /*has_hashed_footage=*/false));
  std::vector<int> camera_counts(15);
  for (CameraId camera = 0; camera < 2000; ++camera) {
    for (const ArchiveId node : placement.list_replicas(camera)) ASSERT_EQ(next.is_replica(node, camera), node != 4);
    ASSERT_THAT(next.list_holders(camera), testing::IsSupersetOf(placement.list_holders(camera)));
    for (const ArchiveId node : next.list_replicas(camera)) ++camera_counts[node];
  }
  EXPECT_THAT(camera_counts, Each(testing::Le(472)));
}

TEST(ArchivePlacement, AddedNodesTakeTheirShareOfPlacedCamerasOnce) {
  std::map<CameraId, Position> cameras;
  for (CameraId camera = 0; camera < 400; ++camera) cameras[camera] = {camera * 100.0, 0};
  std::vector<Position> nodes{{0, 0}, {10e3, 0}, {20e3, 0}, {30e3, 0}};
  PlacementConfig config = place_cameras({}, nodes, cameras, /*has_hashed_footage=*/false);
  while (nodes.size() < 15) {
    const Placement previous(static_cast<std::uint32_t>(nodes.size()), config);
    nodes.push_back({40e3, 0});
    config = balance_cameras(config, nodes, cameras);
    const Placement placement(static_cast<std::uint32_t>(nodes.size()), config);
    std::vector<double> loads(nodes.size());
    for (CameraId camera = 0; camera < 400; ++camera) {
      ASSERT_THAT(placement.list_holders(camera), testing::IsSupersetOf(previous.list_holders(camera)));
      for (const ArchiveId node : placement.list_replicas(camera))
        loads[node] += static_cast<double>(nodes.size()) / 1200;
    }
    EXPECT_THAT(loads, Each(testing::DoubleNear(1, 0.101)));
    EXPECT_EQ(balance_cameras(config, nodes, cameras), config);
  }
}

TEST(ArchivePlacement, RefusesTooFewCopies) {
  EXPECT_THAT([] { Placement(3, {.retiring_nodes = {0}, .retired_nodes = {1}}); },
              ThrowsMessage<ConfigError>(HasSubstr("only 1 of 3")));
  for (const ArchiveIds& replicas : {ArchiveIds{0, 1}, {0, 1, 1}, {0, 1, 3}, {0, 1, 9}}) {
    EXPECT_THAT(
        [&] {
          Placement(4, {.retiring_nodes = {3}, .cameras = {{7, {replicas}}}});
        },
        ThrowsMessage<ConfigError>(HasSubstr("replicas of camera:7")));
  }
}

TEST(ArchivePlacement, FootageStaysReadableWhileAllItsReplicasChange) {
  ArchiveCluster cluster({.archive_count = 6});
  store_all_cameras(cluster, 0, 30);
  const PlacementConfig config = move_all_replicas();
  cluster.set_placement(config);
  expect_complete_reads(cluster, 30);
  store_all_cameras(cluster, 30, 40);
  ASSERT_TRUE(cluster.run_until_reconciled());
  expect_three_copies(cluster, Placement(6, config), 40);
}

TEST(ArchivePlacement, RetiresNodesOnceTheyReportThatTheyAreDrained) {
  ArchiveCluster cluster({.archive_count = 6});
  store_all_cameras(cluster, 0, 30);
  const std::set<ArchiveId> nodes{0, 2, 3};
  cluster.get_config(0).placement = {.retiring_nodes = nodes};
  cluster.restart_node(0);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_metric(0, "archive_drained"), 0) << "the other nodes still have the old placement";

  cluster.set_placement({.retiring_nodes = nodes});
  expect_complete_reads(cluster, 30);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_metric(0, "archive_drained") == 1; }));
  for (const ArchiveId node : nodes) cluster.stop_node(node);
  cluster.set_placement({.retired_nodes = nodes});
  store_all_cameras(cluster, 30, 40);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_THAT(cluster.get_client().get_health(cluster.get_time()), SizeIs(3));
  expect_complete_reads(cluster, 40);
  expect_three_copies(cluster, Placement(6, {.retired_nodes = nodes}), 40);
}

TEST(ArchivePlacement, RollingRestartIsNotDrainedBeforeTheFootageIsCopied) {
  ArchiveCluster cluster({.archive_count = 6, .placement = {.cameras = {{0, {{3, 4, 5}}}}}});
  cluster.store_blocks(0, 0, 2000, 1ms);
  const PlacementConfig config{.retiring_nodes = {3, 4, 5}, .cameras = {{0, {{0, 1, 2}, {3, 4, 5}}}}};
  for (const GatewayId gateway : {0, 1}) cluster.set_gateway_placement(gateway, config);
  for (const std::uint32_t node : {0, 1, 2}) cluster.set_node_placement(node, config);
  cluster.run_for(3s);
  for (const std::uint32_t node : {3, 4, 5}) cluster.set_node_placement(node, config);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_metric(5, "archive_drained") == 1; }));
  for (const std::uint32_t node : {0, 1, 2}) EXPECT_THAT(cluster.find_intact_copies(node), SizeIs(2000));
}

TEST(ArchivePlacement, NodeIsNotDrainedWhileAGatewayStillWritesToIt) {
  ArchiveCluster cluster({.archive_count = 4});
  const PlacementConfig config{.retiring_nodes = {3}};
  cluster.set_placement(config);
  cluster.set_gateway_placement(0, {});
  store_all_cameras(cluster, 0, 30);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_metric(3, "archive_drained"), 0);
  cluster.set_gateway_placement(0, config);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_metric(3, "archive_drained") == 1; }));
  expect_three_copies(cluster, Placement(4, config), 30);
}

TEST(ArchivePlacement, RemovedGatewayThatStillRunsDoesNotPreventDraining) {
  ArchiveCluster cluster({.archive_count = 4, .retired_nodes = {{Role::kGateway, 1}}});
  store_all_cameras(cluster, 0, 30);
  const PlacementConfig config{.retiring_nodes = {3}};
  cluster.set_placement(config);
  cluster.set_gateway_placement(1, {});
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_metric(3, "archive_drained") == 1; }));
  expect_three_copies(cluster, Placement(4, config), 30);
}

TEST(ArchivePlacement, CompleteReadsHaveEverySavedBlockInAnyOrderOfRestarts) {
  const PlacementConfig config = move_all_replicas();
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    ArchiveCluster cluster({.archive_count = 6}, seed);
    // 6 and 7 are the gateways. Gateway 0 saves the blocks.
    std::vector<std::uint32_t> order = make_sequences(0, 8);
    std::ranges::shuffle(order, Random(seed));
    std::uint32_t block_count = 0;
    for (const std::uint32_t host : order) {
      host < 6 ? cluster.set_node_placement(host, config) : cluster.set_gateway_placement(host - 6, config);
      cluster.run_for(1500ms);
      block_count += 2;
      for (CameraId camera = 0; camera < kCameraCount; ++camera) {
        cluster.store_blocks(camera, block_count - 2, block_count);
        ASSERT_TRUE(cluster.saved_counts.contains(make_key(camera, block_count - 1)));
        for (const GatewayId gateway : {1, 0}) {
          const ReadResult result = cluster.read_blocks({.camera = camera}, gateway);
          ASSERT_TRUE(!result.is_complete || result.sequences == make_sequences(0, block_count))
              << "seed " << seed << ", host " << host << ", camera " << camera << ", gateway " << gateway;
        }
      }
    }
    ASSERT_TRUE(cluster.run_until_reconciled());
    expect_complete_reads(cluster, block_count);
    expect_three_copies(cluster, Placement(6, config), block_count);
  }
}

TEST(ArchivePlacement, GatewayCountsTheCamerasWithoutAQuorum) {
  ArchiveCluster cluster({.archive_count = 6, .placement = {.retiring_nodes = {5}}});
  const Placement placement(6, {.retiring_nodes = {5}});
  store_all_cameras(cluster, 0, 1);
  int expected_count = 0;
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    if (placement.is_replica(0, camera) && placement.is_replica(1, camera)) ++expected_count;
  }
  for (const std::uint32_t node : {5, 0, 1}) {
    cluster.stop_node(node);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_client_metric("archive_cameras_without_quorum"), node == 1 ? expected_count : 0);
  }
  EXPECT_GT(expected_count, 0);
}

TEST(ArchivePlacement, IdleTrafficDoesNotGrowWithTheInstallation) {
  const auto count_heartbeats = [](std::uint32_t archive_count) {
    ArchiveCluster cluster({.archive_count = archive_count});
    cluster.run_for(1s);
    const double initial_count = cluster.get_client_metric("archive_heartbeats_total");
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_client_metric("archive_nodes_reachable"), archive_count);
    return cluster.get_client_metric("archive_heartbeats_total") - initial_count;
  };
  EXPECT_EQ(count_heartbeats(30), count_heartbeats(6));
}

}  // namespace
}  // namespace ridgeline::archive
