#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/hold_store.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

template <typename Method, typename... Arguments>
HoldResult run_request(ArchiveCluster& cluster, Method method, const Arguments&... arguments) {
  std::optional<HoldResult> result;
  (cluster.get_client().*method)(cluster.get_time(), arguments...,
                                 [&](MonotonicTime, HoldResult answer) { result = std::move(answer); });
  EXPECT_TRUE(cluster.run_until([&] { return result.has_value(); }));
  return result.value();
}

Hold add_hold(ArchiveCluster& cluster, const Hold& hold) {
  const HoldResult result = cluster.add_hold(hold);
  EXPECT_EQ(result.status, HoldStatus::kOk);
  return result.holds.at(0);
}

HoldStatus release_hold(ArchiveCluster& cluster, std::uint64_t id) {
  return run_request(cluster, &ArchiveClient::release_hold, id).status;
}

HoldResult list_holds(ArchiveCluster& cluster) { return run_request(cluster, &ArchiveClient::list_holds); }

void wipe_node(ArchiveCluster& cluster, std::uint32_t node) {
  cluster.wipe_node(node);
  EXPECT_TRUE(cluster.run_until_reconciled());
}

TEST(ArchiveHolds, AreDurableWhenConfirmedAndSurviveTheRebuildOfEveryNode) {
  ArchiveCluster cluster;
  const Hold hold = add_hold(cluster, make_hold(1, 0, 10));
  EXPECT_EQ(hold.name, "Ridge fire");
  for (std::uint32_t node = 0; node < 3; ++node) {
    cluster.stop_node(node);
    cluster.get_disk(node).lose_power();
    cluster.start_node(node);
  }
  ASSERT_TRUE(cluster.run_until_reconciled());
  for (std::uint32_t node = 0; node < 3; ++node) wipe_node(cluster, node);
  EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, ElementsAre(hold)));
}

TEST(ArchiveHolds, ReleaseIsNotUndoneByANodeThatMissedIt) {
  ArchiveCluster cluster;
  const Hold hold = add_hold(cluster, make_hold(1, 0, 10));
  cluster.stop_node(2);
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kOk);
  cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until_reconciled());
  wipe_node(cluster, 0);
  wipe_node(cluster, 1);
  EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, IsEmpty()));
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kNotFound);
}

TEST(ArchiveHolds, AreUnavailableWithoutAQuorum) {
  ArchiveCluster cluster;
  cluster.stop_node(0);
  cluster.get_disk(1).set_sync_failing(true);
  EXPECT_EQ(run_request(cluster, &ArchiveClient::add_hold, make_hold(1, 0, 10)).status, HoldStatus::kUnavailable);
  cluster.stop_node(1);
  EXPECT_EQ(list_holds(cluster).status, HoldStatus::kUnavailable);
  EXPECT_EQ(release_hold(cluster, 123), HoldStatus::kUnavailable);
}

TEST(ArchiveHolds, RepeatedReleaseIsUnavailableUntilAQuorumHasIt) {
  ArchiveCluster cluster;
  const Hold hold = add_hold(cluster, make_hold(1, 0, 10));
  cluster.stop_node(1);
  cluster.stop_node(2);
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kUnavailable);
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kUnavailable);
  EXPECT_EQ(cluster.add_hold(hold).status, HoldStatus::kUnavailable);
  cluster.start_node(1);
  cluster.run_for(2s);
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kNotFound);
  EXPECT_EQ(cluster.add_hold(hold).status, HoldStatus::kNotFound);
}

TEST(ArchiveHolds, ValidationNamesTheField) {
  Hold hold = make_hold(1, 0, 10);
  EXPECT_EQ(find_hold_error(hold), std::nullopt);
  EXPECT_THAT(find_hold_error(make_hold(1, 10, 10)), testing::Optional(testing::HasSubstr("end")));
  hold.cameras.clear();
  EXPECT_THAT(find_hold_error(hold), testing::Optional(testing::HasSubstr("cameras")));
  hold.name.resize(2000);
  EXPECT_THAT(find_hold_error(hold), testing::Optional(testing::HasSubstr("name must")));
}

void expect_blocks_on_disk(ArchiveCluster& cluster, std::uint32_t node, std::uint32_t begin, std::uint32_t end) {
  const std::map<BlockKey, DiskCopy> copies = cluster.find_intact_copies(node);
  for (const std::uint32_t sequence : make_sequences(begin, end)) {
    ASSERT_TRUE(copies.contains(make_key(1, sequence))) << "node " << node << ", block " << sequence;
  }
}

TEST(ArchiveHolds, KeepOnlyTheirFootageBeyondRetentionThroughRebuildsUntilReleased) {
  ArchiveCluster cluster({.retention = 8s});
  cluster.store_cameras(2, 0, 600);
  const Hold hold = add_hold(cluster, make_hold(1, 305, 400));
  cluster.run_for(10s);
  for (std::uint32_t node = 0; node < 3; ++node) wipe_node(cluster, node);
  cluster.run_for(3s);
  // From the preceding keyframe.
  for (std::uint32_t node = 0; node < 3; ++node) expect_blocks_on_disk(cluster, node, 300, 400);
  EXPECT_THAT(cluster.read_blocks({.camera = 0}).sequences, IsEmpty());
  EXPECT_THAT(cluster.read_blocks({.camera = 1}).sequences,
              testing::Each(testing::AllOf(testing::Gt(100), testing::Lt(460))));
  EXPECT_GT(cluster.get_metric(0, "archive_held_bytes"), 100'000);
  EXPECT_EQ(cluster.get_metric(0, "archive_oldest_footage_age_seconds"), 0);
  const double compacted_bytes = cluster.get_metric(0, "archive_bytes_compacted_total");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_metric(0, "archive_bytes_compacted_total"), compacted_bytes);

  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kOk);
  cluster.run_for(1s);
  for (std::uint32_t node = 0; node < 3; ++node) EXPECT_THAT(cluster.find_intact_copies(node), IsEmpty());
}

TEST(ArchiveHolds, KeepFutureFootageBeyondTheQuotaWithoutDisplacingAllOtherFootage) {
  ArchiveCluster cluster({.quota_bytes = 400'000});
  add_hold(cluster, make_hold(1, 0, 600));
  cluster.store_cameras(2, 0, 1200);
  cluster.run_for(1s);
  for (std::uint32_t node = 0; node < 3; ++node) expect_blocks_on_disk(cluster, node, 0, 600);
  EXPECT_THAT(cluster.read_blocks({.camera = 0}).sequences,
              testing::SizeIs(testing::AllOf(testing::Gt(40), testing::Lt(200))));
}

// A block takes about 1,060 bytes. A hold begins 150 blocks early.
TEST(ArchiveHolds, DisplaceEarlierFootageFromHalfOfTheQuotaAtMost) {
  for (const bool restarts : {false, true}) {
    ArchiveCluster cluster({.archive_count = 1, .quota_bytes = 1'000'000, .segment_bytes = 40'000});
    Hold hold = make_hold(1, 300, 1500);
    hold.cameras = {0, 1};
    hold = add_hold(cluster, hold);
    cluster.store_cameras(2, 0, 1400);
    if (restarts) cluster.restart_node(0);
    cluster.run_for(3s);
    for (const CameraId camera : {0, 1})
      EXPECT_EQ(cluster.read_blocks({.camera = camera}).sequences, make_sequences(0, 1400));

    // Other footage is still limited to its half, and a release restores the quota.
    cluster.store_blocks(2, 0, 1000, 10ms);
    cluster.run_for(3s);
    EXPECT_THAT(cluster.read_blocks({.camera = 2}).sequences,
                testing::SizeIs(testing::AllOf(testing::Gt(300), testing::Lt(480))));
    expect_blocks_on_disk(cluster, 0, 150, 1400);
    EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kOk);
    cluster.run_for(3s);
    EXPECT_LE(cluster.get_metric(0, "archive_used_bytes"), 1'000'000);
  }
}

TEST(ArchiveHolds, KeepFootageOnAFullDiskWhileRecordingContinues) {
  constexpr std::uint64_t kSegmentBytes = 100'000;
  ArchiveCluster cluster({.archive_count = 1, .segment_bytes = kSegmentBytes});
  cluster.set_disk_capacity(0, 20 * kSegmentBytes);
  add_hold(cluster, make_hold(1, 0, 500));
  cluster.store_cameras(2, 0, 1500);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 3000; }, 120s));
  expect_blocks_on_disk(cluster, 0, 0, 500);
}

TEST(ArchiveHolds, NodeThatMissedAHoldCopiesTheFootageThatItDeleted) {
  ArchiveCluster cluster({.retention = 4s});
  cluster.store_cameras(2, 0, 100);
  cluster.get_status(2).is_isolated = true;
  add_hold(cluster, make_hold(1, 0, 100));
  cluster.run_for(6s);
  EXPECT_THAT(cluster.find_intact_copies(2), IsEmpty());
  cluster.get_status(2).is_isolated = false;
  cluster.run_for(4s);
  expect_blocks_on_disk(cluster, 2, 0, 100);
}

// Node 2 was down, so it keeps the footage for longer than the others.
class ArchiveSingleCopy : public testing::Test {
 protected:
  ArchiveSingleCopy() {
    cluster.store_cameras(2, 0, 100);
    cluster.stop_node(2);
    cluster.run_for(10s);
    cluster.start_node(2);
    EXPECT_TRUE(cluster.run_until_reconciled());
    EXPECT_THAT(cluster.find_intact_copies(0), IsEmpty());
  }

  ArchiveCluster cluster{{.retention = 8s}};
};

TEST_F(ArchiveSingleCopy, IsInEveryReadEvenIfItsNodeAnswersLast) {
  cluster.get_status(2).read_rate = DataRate{50'000};
  EXPECT_EQ(cluster.read_blocks({.camera = 1, .last_block = {kEpoch, 49}}).sequences, make_sequences(0, 50));
}

TEST_F(ArchiveSingleCopy, IsReplicatedOnceHeld) {
  add_hold(cluster, make_hold(1, 0, 50));
  cluster.run_for(10s);
  for (std::uint32_t node = 0; node < 3; ++node) expect_blocks_on_disk(cluster, node, 0, 50);
}

TEST_F(ArchiveSingleCopy, IsUnavailableIfHeldWhileItsNodeIsUnreachable) {
  cluster.get_status(2).is_isolated = true;
  add_hold(cluster, make_hold(1, 0, 50));
  EXPECT_FALSE(cluster.read_blocks({.camera = 1}).is_complete);
}

TEST_F(ArchiveSingleCopy, HoldOnLaterFootageLeavesNodesReconciled) {
  cluster.stop_node(2);
  add_hold(cluster, make_hold(1, 1000, 1050));
  EXPECT_TRUE(cluster.read_blocks({.camera = 1}).is_complete);
}

TEST(ArchiveHolds, UnreadableFileIsRestoredByAPeer) {
  ArchiveCluster cluster({.retention = 2s});
  cluster.store_cameras(2, 0, 20);
  add_hold(cluster, make_hold(1, 0, 20));
  cluster.run_for(100ms);
  cluster.set_unreadable_file(0, kHoldFileName);
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_intact_copies(0), testing::SizeIs(20));
  expect_blocks_on_disk(cluster, 0, 0, 20);
}

TEST(ArchiveHolds, RestoreKeepsTheHoldsAndReleasesOfBothTheBackupAndTheNode) {
  for (const bool is_new_disk : {false, true}) {
    ArchiveCluster cluster({.archive_count = 1});
    std::vector<Hold> expected{add_hold(cluster, make_hold(1, 0, 20))};
    SimulatedFileSystem backup;
    backup.restore_snapshot(cluster.get_disk(0).take_snapshot());
    if (is_new_disk) {
      wipe_node(cluster, 0);
    } else {
      ASSERT_EQ(release_hold(cluster, expected[0].id), HoldStatus::kOk);
      expected.clear();
    }
    expected.push_back(add_hold(cluster, make_hold(1, 500, 520)));
    cluster.stop_node(0);
    EXPECT_EQ(cluster.restore_backup(0, backup).hold_changes, is_new_disk ? 1 : 0);
    cluster.get_disk(0).lose_power();
    cluster.start_node(0);
    ASSERT_TRUE(cluster.run_until_reconciled());
    EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, testing::UnorderedElementsAreArray(expected)));
  }
}

// 0.8.0 leaves such a copy after a backup has been copied into the directory.
TEST(ArchiveHolds, CopyOfTheFileIsMergedAndRemoved) {
  ArchiveCluster cluster({.archive_count = 1});
  std::vector<Hold> expected{add_hold(cluster, make_hold(1, 0, 20))};
  const SharedBytes copy = cluster.get_disk(0).open_file("holds")->read(0, 1 << 20);
  wipe_node(cluster, 0);
  expected.push_back(add_hold(cluster, make_hold(1, 500, 520)));
  cluster.get_disk(0).open_file("holds-0123456789abcdef")->append({&copy, 1});
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    cluster.restart_node(0);
    ASSERT_TRUE(cluster.run_until_reconciled());
    EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, testing::UnorderedElementsAreArray(expected)));
  }
  EXPECT_THAT(cluster.get_disk(0).list_files(), ElementsAre("holds"));
}

TEST(ArchiveHolds, TransientReadErrorOnASoleNodeLosesNoHold) {
  ArchiveCluster cluster({.archive_count = 1});
  const Hold hold = add_hold(cluster, make_hold(1, 0, 20));
  cluster.set_unreadable_file(0, kHoldFileName);
  cluster.restart_node(0);
  cluster.run_for(5s);
  EXPECT_EQ(list_holds(cluster).status, HoldStatus::kUnavailable);
  cluster.set_unreadable_file(0, "");
  cluster.run_for(1s);
  EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, ElementsAre(hold)));
}

TEST(ArchiveHolds, KeepFootageWhereverAPowerLossInterruptsItsCopying) {
  for (int operation_count = 0; operation_count < 30; ++operation_count) {
    ArchiveCluster cluster({.archive_count = 1, .retention = 2s}, operation_count);
    cluster.store_cameras(2, 0, 20);
    add_hold(cluster, make_hold(1, 0, 20));
    cluster.run_for(1s);
    cluster.get_disk(0).arm_power_loss(operation_count);
    cluster.run_for(2s);
    if (!cluster.is_node_up(0)) cluster.start_node(0);
    cluster.run_for(3s);
    expect_blocks_on_disk(cluster, 0, 0, 20);
  }
}

TEST(ArchiveHolds, DamagedFileStopsDeletionUntilAPeerRestoresIt) {
  ArchiveCluster cluster({.retention = 2s});
  cluster.store_cameras(2, 0, 20);
  add_hold(cluster, make_hold(1, 0, 20));
  cluster.run_for(100ms);
  cluster.stop_node(0);
  cluster.get_disk(0).open_file(std::string(kHoldFileName))->append(std::array{SharedBytes(Bytes(1))});
  cluster.get_status(0).is_isolated = true;
  cluster.start_node(0);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_intact_copies(0), testing::SizeIs(40));
  cluster.get_status(0).is_isolated = false;
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_intact_copies(0), testing::SizeIs(20));
  expect_blocks_on_disk(cluster, 0, 0, 20);
}

}  // namespace
}  // namespace ridgeline::archive
