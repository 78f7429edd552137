#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/index_faults.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::IsSupersetOf;

constexpr std::uint64_t kSegmentBytes = 20'000;

// A sole node, whose index shares the disk.
class ArchiveFullDisk : public testing::Test {
 protected:
  ArchiveFullDisk() {
    faults.is_disk_full = [this] { return cluster.get_free_bytes(0) == 0; };
  }

  void set_quota(std::uint64_t quota_bytes) {
    cluster.get_config(0).quota_bytes = quota_bytes;
    cluster.restart_node(0);
  }
  // Stores the blocks [begin, begin + 10) of both cameras.
  void expect_recording(std::uint32_t begin) {
    cluster.store_cameras(2, begin, begin + 10);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.contains(make_key(1, begin + 9)); }, 60s));
  }
  void expect_timeline_to_match_disk(CameraId camera) {
    const std::vector<TimelineRange> ranges = cluster.query_timeline(camera, kStartUtc, kStartUtc + 1h);
    Duration footage{};
    for (const auto& [begin, end, state] : ranges) footage += state == FootageState::kFootage ? end - begin : 0s;
    EXPECT_EQ(footage / kBlockDuration, cluster.list_sequences_on_disk(0, camera).size());
  }

  IndexFaults faults;
  TemporaryDirectory directory;
  std::filesystem::path index_path = directory.get_path() / "index.sqlite";
  ArchiveCluster cluster{{.archive_count = 1, .index_path = index_path, .segment_bytes = kSegmentBytes}};
};

TEST_F(ArchiveFullDisk, NodeThatRestartsServesFootageAndRecordsAgain) {
  cluster.store_cameras(2, 0, 300);
  cluster.run_for(100ms);
  cluster.fill_disk(0);
  cluster.restart_node(0);
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 300));
  expect_recording(300);
}

TEST_F(ArchiveFullDisk, NodeWithoutAnIndexServesFootageAndRecordsAgain) {
  cluster.store_cameras(2, 0, 300);
  cluster.run_for(100ms);
  cluster.stop_node(0);
  std::filesystem::remove(index_path);
  cluster.fill_disk(0);
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 300));
  expect_recording(300);
}

TEST_F(ArchiveFullDisk, DeletionContinuesWhileTheIndexCannotGrow) {
  cluster.store_cameras(2, 0, 600);
  // Another program takes the space of the first two files too.
  const std::uint64_t capacity_bytes = cluster.get_disk(0).get_used_bytes() - 3 * kSegmentBytes;
  cluster.set_disk_capacity(0, capacity_bytes);
  expect_recording(600);
  expect_timeline_to_match_disk(0);
  cluster.set_disk_capacity(0, std::nullopt);
  cluster.run_for(10s);
  cluster.restart_node(0);
  EXPECT_EQ(cluster.get_metric(0, "archive_unindexed_files"), 0);
}

TEST_F(ArchiveFullDisk, HoldOnEveryFileUnderAQuotaDoesNotStopRecording) {
  set_quota(1'000'000);
  cluster.add_hold(make_hold(1, 0, 300));
  cluster.store_cameras(2, 0, 300);
  cluster.fill_disk(0);
  expect_recording(300);
  EXPECT_THAT(cluster.read_blocks({.camera = 1}).sequences, IsSupersetOf(make_sequences(0, 300)));
  EXPECT_THAT(cluster.read_blocks({.camera = 0}).sequences, IsSupersetOf(make_sequences(150, 300)));
  expect_timeline_to_match_disk(0);
}

TEST_F(ArchiveFullDisk, HoldThatIsAddedMeanwhileDoesNotStopRecordingAndSurvivesARebuild) {
  cluster.store_cameras(2, 0, 300);
  cluster.fill_disk(0);
  cluster.store_cameras(2, 300, 301);
  cluster.add_hold(make_hold(1, 0, 300));
  expect_recording(301);
  cluster.run_for(1s);
  cluster.stop_node(0);
  std::filesystem::remove(index_path);
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_THAT(cluster.read_blocks({.camera = 1}).sequences, IsSupersetOf(make_sequences(0, 300)));
  EXPECT_NEAR(cluster.get_metric(0, "archive_used_bytes"), cluster.get_disk(0).get_used_bytes(), 1000);
}

TEST_F(ArchiveFullDisk, IndexFromBeforeARestartListsNoDeletedFootage) {
  cluster.add_hold(make_hold(1, 0, 300));
  cluster.store_cameras(2, 0, 300);
  cluster.set_disk_capacity(0, 0);
  cluster.store_cameras(2, 300, 301);
  cluster.run_for(35s);
  EXPECT_GT(cluster.get_metric(0, "archive_bytes_expired_total"), 0);
  cluster.restart_gateway(0);
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  expect_timeline_to_match_disk(0);
  EXPECT_THAT(cluster.read_blocks({.camera = 1}).sequences, IsSupersetOf(make_sequences(0, 290)));
}

TEST_F(ArchiveFullDisk, BriefOneDeletesNothingAfterTheQuotaHasDeleted) {
  set_quota(400'000);
  cluster.store_cameras(2, 0, 300);
  cluster.run_for(100ms);
  const double expired_bytes = cluster.get_metric(0, "archive_bytes_expired_total");
  ASSERT_GT(expired_bytes, 0);
  cluster.fill_disk(0);
  cluster.store_cameras(2, 300, 301);
  cluster.run_for(25s);
  EXPECT_EQ(cluster.get_metric(0, "archive_bytes_expired_total"), expired_bytes);
}

TEST_F(ArchiveFullDisk, BriefOneDeletesNothingAfterALongOne) {
  cluster.store_cameras(2, 0, 600);
  cluster.fill_disk(0);
  expect_recording(600);
  cluster.set_disk_capacity(0, std::nullopt);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 0);
  const double expired_bytes = cluster.get_metric(0, "archive_bytes_expired_total");
  cluster.fill_disk(0);
  cluster.store_cameras(2, 610, 611);
  cluster.run_for(25s);
  EXPECT_EQ(cluster.get_metric(0, "archive_bytes_expired_total"), expired_bytes);
}

TEST(ArchiveSmallDisk, DeletesATenthAtMostAndKeepsRecordingWithTheDefaultSegmentSize) {
  constexpr std::uint64_t kCapacityBytes = 100'000'000;
  ArchiveCluster cluster({.archive_count = 1});
  cluster.set_disk_capacity(0, kCapacityBytes);
  const SharedBytes media(Bytes(100'000));
  std::uint64_t min_bytes = kCapacityBytes;
  for (std::uint32_t sequence = 0; sequence < 3000; ++sequence) {
    cluster.get_client().store_block(cluster.get_time(), {make_block(0, sequence).header, media});
    cluster.run_for(100ms);
    if (sequence > 1000) min_bytes = std::min(min_bytes, cluster.get_disk(0).get_used_bytes());
  }
  EXPECT_EQ(cluster.saved_counts.size(), 3000);
  // Compaction also needs room for one segment, and files go whole.
  EXPECT_GT(min_bytes, kCapacityBytes * 85 / 100);
}

// Stores the blocks [begin, end) with 100 KB each.
void store_large_blocks(ArchiveCluster& cluster, std::uint32_t begin, std::uint32_t end, Duration interval) {
  const SharedBytes media(Bytes(100'000));
  for (std::uint32_t sequence = begin; sequence < end; ++sequence) {
    cluster.get_client().store_block(cluster.get_time(), {make_block(0, sequence).header, media});
    cluster.run_for(interval);
  }
}

TEST(ArchiveSmallDisk, KeepsRecordingAfterALargeSegmentHadNoRoomForItsCompaction) {
  ArchiveCluster cluster({.archive_count = 1});
  store_large_blocks(cluster, 0, 300, 100ms);
  cluster.restart_node(0);
  cluster.run_for(2s);
  store_large_blocks(cluster, 300, 400, 10ms);
  cluster.fill_disk(0);
  cluster.restart_node(0);
  store_large_blocks(cluster, 400, 800, 300ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 800; }, 60s));
}

// As XFS and Btrfs do.
TEST(ArchiveSmallDisk, StallsOnlyOnceIfRemovedFilesAreFreedLate) {
  for (const Duration freeing_interval : {2s, 8s}) {
    ArchiveCluster cluster({.archive_count = 1});
    cluster.set_disk_capacity(0, 30'000'000);
    int unwritable_s = 0;
    int stall_count = 0;
    for (std::uint32_t second = 0; second < 200; ++second) {
      if (second * 1s % freeing_interval == 0s) cluster.get_disk_limits(0).unfreed_bytes = 0;
      store_large_blocks(cluster, 5 * second, 5 * second + 5, 200ms);
      unwritable_s = cluster.get_metric(0, "archive_writable") == 0 ? unwritable_s + 1 : 0;
      if (unwritable_s == 20) ++stall_count;
    }
    EXPECT_EQ(stall_count, 1) << "with a freeing interval of " << freeing_interval / 1s << " s";
    EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 1);
  }
}

TEST(ArchiveSmallDisk, KeepsRecordingBesideTheWriteAheadLogOfTheIndex) {
  constexpr std::uint64_t kCapacityBytes = 30'000'000;
  const TemporaryDirectory directory;
  ArchiveCluster cluster({.archive_count = 1, .index_path = directory.get_path() / "index.sqlite"});
  for (std::uint32_t begin = 0; begin < 1500; begin += 10) {
    std::uint64_t index_bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(directory.get_path())) index_bytes += file.file_size();
    cluster.set_disk_capacity(0, kCapacityBytes - index_bytes);
    store_large_blocks(cluster, begin, begin + 10, 300ms);
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 1500; }, 60s));
}

TEST(ArchiveRefill, StopsFetchingWhileCommitsFail) {
  ArchiveCluster cluster({.segment_bytes = kSegmentBytes});
  cluster.store_cameras(2, 0, 500);
  cluster.set_disk_capacity(0, 0);
  cluster.wipe_node(0);
  cluster.run_for(20s);
  EXPECT_LT(cluster.get_metric(0, "archive_blocks_repaired_total"), 100);
}

TEST(ArchiveRefill, ResumesWhenAFullDiskHasRoomAgain) {
  for (const bool is_restarted : {false, true}) {
    const TemporaryDirectory directory;
    ArchiveCluster cluster({.segment_bytes = kSegmentBytes});
    cluster.store_cameras(2, 0, 500);
    cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
    cluster.set_disk_capacity(0, 300'000);
    cluster.wipe_node(0);
    cluster.run_for(45s);
    EXPECT_GT(cluster.get_metric(0, "archive_bytes_expired_total"), 0);
    if (is_restarted) cluster.restart_node(0);
    cluster.set_disk_capacity(0, std::nullopt);
    cluster.run_for(4s);
    ASSERT_TRUE(cluster.run_until_reconciled());
    EXPECT_EQ(cluster.find_intact_copies(0).size(), 1000);
  }
}

}  // namespace
}  // namespace ridgeline::archive
