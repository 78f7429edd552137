#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/placement.h"

namespace ridgeline::archive {
namespace {

using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

TEST(ArchiveReplication, SavesEachBlockOnceWithGroupCommits) {
  ArchiveCluster cluster;
  cluster.store_blocks(3, 0, 200, 1ms);
  EXPECT_THAT(cluster.saved_counts, testing::AllOf(SizeIs(200), testing::Each(testing::Pair(testing::_, 1))));
  for (std::uint32_t node = 0; node < 3; ++node) {
    EXPECT_THAT(cluster.find_intact_copies(node), SizeIs(200));
    EXPECT_LE(cluster.get_disk(node).get_sync_count(), 25);
  }
}

TEST(ArchiveReplication, SavesNothingWithTwoNodesDownAndRetriesLater) {
  ArchiveCluster cluster;
  cluster.stop_node(0);
  cluster.stop_node(1);
  cluster.store_blocks(0, 0, 20);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.saved_counts, SizeIs(0));
  cluster.start_node(1);
  cluster.run_for(500ms);
  EXPECT_THAT(cluster.saved_counts, SizeIs(20));
}

TEST(ArchiveReplication, RestartVoidsAcksOfUnsavedBlocks) {
  ArchiveCluster cluster;
  cluster.stop_node(1);
  cluster.stop_node(2);
  cluster.store_blocks(0, 0, 5);
  cluster.stop_node(0);
  cluster.get_disk(0).wipe();
  cluster.start_node(1);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.saved_counts, SizeIs(0));
  cluster.start_node(0);
  cluster.run_for(500ms);
  EXPECT_THAT(cluster.saved_counts, SizeIs(5));
}

TEST(ArchiveReplication, AckOfSilentNodeStopsCountingUntilItAnswers) {
  ArchiveCluster cluster;
  cluster.stop_node(1);
  cluster.stop_node(2);
  cluster.store_blocks(0, 0, 5);
  cluster.get_status(0).is_isolated = true;
  cluster.run_for(1s);
  cluster.start_node(1);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.find_intact_copies(1), SizeIs(5));
  EXPECT_THAT(cluster.saved_counts, SizeIs(0));
  cluster.get_status(0).is_isolated = false;
  cluster.run_for(300ms);
  EXPECT_THAT(cluster.saved_counts, SizeIs(5));
}

TEST(ArchiveReplication, RepeatsAreAckedAgainAndStoredOnce) {
  ArchiveCluster cluster({.segment_bytes = 16384});
  for (std::uint32_t sequence = 0; sequence < 50; ++sequence) {
    cluster.get_client(1).store_block(cluster.get_time(), make_block(0, sequence));
    cluster.store_blocks(0, sequence, sequence + 1);
  }
  cluster.store_blocks(0, 0, 50);
  EXPECT_THAT(cluster.saved_counts, testing::AllOf(SizeIs(50), testing::Each(testing::Pair(testing::_, 3))));
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_committed_total"), 50);
}

TEST(ArchiveReplication, NeverOverwritesOrAcksConflictingBlock) {
  ArchiveCluster cluster;
  cluster.store_blocks(0, 0, 1);
  Block conflicting = make_block(0, 0);
  conflicting.media = make_block(0, 1).media;
  cluster.get_client().store_block(cluster.get_time(), conflicting);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.saved_counts.at(make_key(0, 0)), 1);
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_conflicting_total"), 1);
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 1));
}

TEST(ArchiveReplication, FullQueueDropsNewBlocksUntilOldOnesTimeOut) {
  ArchiveCluster cluster({}, 1, {.max_queue_bytes = 20'000});
  cluster.stop_node(0);
  cluster.stop_node(1);
  cluster.store_blocks(0, 0, 99);
  cluster.run_for(5s);
  cluster.store_blocks(0, 99, 100);
  EXPECT_LE(cluster.get_client_metric("archive_queue_bytes"), 20'000);
  cluster.start_node(0);
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.saved_counts.contains(make_key(0, 99)));
  EXPECT_TRUE(cluster.saved_counts.contains(make_key(0, 5)));
  EXPECT_FALSE(cluster.saved_counts.contains(make_key(0, 98)));
  EXPECT_EQ(cluster.get_client_metric("archive_blocks_dropped_total"), 100 - cluster.saved_counts.size());
}

TEST(ArchiveReplication, SlowNodeReceivesBlocksInOrder) {
  constexpr std::uint32_t kBlockCount = 600;
  ArchiveCluster cluster({.archive_count = 1});
  cluster.get_status(0).read_rate = DataRate{800'000'000};
  const SharedBytes media(Bytes(200'000));
  // Twice the rate at which the node reads.
  for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
    cluster.get_client().store_block(cluster.get_time(), {make_block(0, sequence).header, media});
    cluster.run_for(1ms);
  }
  EXPECT_LT(cluster.saved_counts.size(), kBlockCount * 2 / 3);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == kBlockCount; }));
  EXPECT_TRUE(std::ranges::is_sorted(cluster.find_intact_copies(0), {},
                                     [](const auto& copy) { return copy.second.entry.media_offset; }));
}

TEST(ArchiveReplication, RestoresThirdCopyAfterDowntimeWipeAndRollback) {
  ArchiveCluster cluster({.segment_bytes = 32768});
  cluster.store_blocks(0, 0, 100);
  const SimulatedFileSystem::Snapshot snapshot = cluster.get_disk(1).take_snapshot();
  const std::vector<std::function<void()>> disk_faults = {[] {}, [&] { cluster.get_disk(1).wipe(); },
                                                          [&] { cluster.get_disk(1).restore_snapshot(snapshot); }};
  std::uint32_t block_count = 100;
  for (const auto& apply_fault : disk_faults) {
    cluster.stop_node(1);
    apply_fault();
    cluster.store_blocks(0, block_count, block_count + 300);
    block_count += 300;
    const std::size_t missing_count = block_count - cluster.find_intact_copies(1).size();
    cluster.start_node(1);
    ASSERT_TRUE(cluster.run_until_reconciled());
    EXPECT_THAT(cluster.find_intact_copies(1), SizeIs(block_count));
    EXPECT_EQ(cluster.get_metric(1, "archive_blocks_repaired_total"), missing_count);
  }
}

TEST(ArchiveReplication, RestoresThirdCopyOnNodeThatOnlyTheGatewayCannotReach) {
  ArchiveCluster cluster;
  cluster.get_gateway_endpoint().disconnect({Role::kArchive, 2});
  cluster.store_blocks(0, 0, 50);
  cluster.run_for(700ms);
  EXPECT_THAT(cluster.find_intact_copies(2), SizeIs(50));
}

TEST(ArchiveReplication, ReportsHighestEpochsAndHealth) {
  ArchiveCluster cluster({.segment_bytes = 4096});
  cluster.get_client().store_block(cluster.get_time(), make_block(1, 0, 0xF000'0000));
  cluster.store_blocks(1, 0, 20);
  cluster.store_blocks(4, 0, 1);
  cluster.restart_gateway(0);
  EXPECT_FALSE(cluster.get_client().has_learned_epochs());
  cluster.run_for(50ms);
  EXPECT_TRUE(cluster.get_client().has_learned_epochs());
  EXPECT_EQ(cluster.stored_epochs, (std::map<CameraId, std::uint32_t>{{1, 0xF000'0000}, {4, kEpoch}}));

  cluster.get_status(2).is_running = false;
  cluster.run_for(700ms);
  const std::vector<ArchiveHealth> health = cluster.get_client().get_health(cluster.get_time());
  EXPECT_TRUE(health[0].is_reachable && health[0].is_writable && health[0].is_reconciled);
  EXPECT_EQ(health[0].used_bytes, cluster.get_disk(0).get_used_bytes());
  EXPECT_FALSE(health[2].is_reachable);
}

TEST(ArchiveReplication, ReportsTheWallClocksOfReachableNodes) {
  ArchiveCluster cluster;
  cluster.step_wall_clock(1, 2h);
  cluster.stop_node(2);
  cluster.run_for(250ms);
  const std::vector<ArchiveHealth> health = cluster.get_client().get_health(cluster.get_time());
  const UtcTime true_utc = kStartUtc + cluster.get_time().time_since_epoch();
  EXPECT_NEAR(to_seconds(health[0].utc.value() - true_utc), 0, 0.005);
  EXPECT_NEAR(to_seconds(health[1].utc.value() - true_utc), 7200, 0.005);
  EXPECT_FALSE(health[2].utc);
}

TEST(ArchiveReplication, SmallClustersUseAllTheirNodes) {
  for (const std::uint32_t archive_count : {1, 2}) {
    ArchiveCluster cluster({.archive_count = archive_count});
    cluster.store_blocks(0, 0, 10);
    EXPECT_THAT(cluster.saved_counts, SizeIs(10));
    EXPECT_EQ(cluster.last_copy_count, archive_count);
    const ReadResult result = cluster.read_blocks({});
    EXPECT_EQ(result.sequences, make_sequences(0, 10));
    EXPECT_TRUE(result.is_complete);
  }
}

TEST(ArchiveReplication, LargeClusterKeepsThreeCopiesOnTheReplicas) {
  ArchiveCluster cluster({.archive_count = 7});
  for (CameraId camera = 0; camera < 20; ++camera) cluster.store_blocks(camera, 0, 3);
  cluster.stop_node(4);
  cluster.get_disk(4).wipe();
  cluster.start_node(4);
  ASSERT_TRUE(cluster.run_until_reconciled());
  for (std::uint32_t node = 0; node < 7; ++node) {
    const auto copies = cluster.find_intact_copies(node);
    for (CameraId camera = 0; camera < 20; ++camera) {
      EXPECT_EQ(copies.contains(make_key(camera, 2)), Placement(7).is_replica(node, camera));
    }
  }
}

TEST(StoreTraffic, BlocksThatWaitAtOneStalledNodeAreNoQueueOfTheGatewaysLink) {
  ArchiveCluster cluster;
  ASSERT_TRUE(cluster.run_until_reconciled());
  cluster.store_cameras(9, 0, 10);
  cluster.run_for(500ms);
  // Three of these blocks wait at node 1.
  cluster.get_status(1).is_running = false;
  cluster.store_cameras(9, 10, 11, 20ms);
  // A pause of the other two nodes then delays the median ping.
  const std::uint64_t delivered_bytes = cluster.get_client().get_store_traffic(cluster.get_time()).delivered_bytes;
  cluster.get_status(0).is_running = cluster.get_status(2).is_running = false;
  cluster.run_for(130ms);
  cluster.get_status(0).is_running = cluster.get_status(2).is_running = true;
  cluster.run_for(3ms);
  const StoreTraffic traffic = cluster.get_client().get_store_traffic(cluster.get_time());
  ASSERT_EQ(traffic.delivered_bytes, delivered_bytes);
  EXPECT_EQ(to_milliseconds(traffic.queue_delay), 0);
}

TEST(ArchiveNodeConfig, ErrorNamesParameterAndValue) {
  EXPECT_THAT(
      [] {
        make_archive_node({.id = {Role::kArchive, 0}}, {.segment_bytes = 12});
      },
      ThrowsMessage<ConfigError>(testing::AllOf(HasSubstr("segment_bytes"), HasSubstr("got 12"))));
  EXPECT_THROW(make_archive_node({.id = {Role::kArchive, 3}}, {}), ConfigError);
}

}  // namespace
}  // namespace ridgeline::archive
