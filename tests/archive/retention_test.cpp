#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::SizeIs;

// Expects that `sequences` is the unbroken end of [0, end).
void expect_newest_blocks(const std::vector<std::uint32_t>& sequences, std::uint32_t end) {
  EXPECT_EQ(sequences, make_sequences(end - static_cast<std::uint32_t>(sequences.size()), end));
}

TEST(ArchiveRetention, DeletesByAgeWithoutAlarm) {
  ArchiveCluster cluster({.retention = 16s});
  cluster.store_blocks(0, 0, 150, kBlockDuration);
  const ReadResult result = cluster.read_blocks({});
  EXPECT_THAT(result.sequences, SizeIs(testing::AllOf(testing::Ge(79), testing::Le(85))));
  expect_newest_blocks(result.sequences, 150);
  EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 0);
  EXPECT_NEAR(cluster.get_metric(0, "archive_oldest_footage_age_seconds"), 16, 1);

  cluster.run_for(17s);
  EXPECT_THAT(cluster.get_disk(0).list_files(), IsEmpty());
  cluster.restart_gateway(0);
  cluster.run_for(50ms);
  EXPECT_EQ(cluster.stored_epochs.at(0), kEpoch);
}

TEST(ArchiveRetention, QuotaDeletesOldestFirstAndRaisesAlarm) {
  constexpr std::uint64_t kQuotaBytes = 200'000;
  ArchiveCluster cluster({.quota_bytes = kQuotaBytes});
  std::uint64_t peak_bytes = 0;
  cluster.step_hook = [&] { peak_bytes = std::max(peak_bytes, cluster.get_disk(0).get_used_bytes()); };
  cluster.store_blocks(0, 0, 100, 10ms);
  EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 0);
  cluster.store_blocks(0, 100, 1000, 10ms);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.saved_counts, SizeIs(1000));
  EXPECT_LE(peak_bytes, kQuotaBytes);
  const ReadResult result = cluster.read_blocks({});
  EXPECT_THAT(result.sequences, SizeIs(testing::Gt(100)));
  expect_newest_blocks(result.sequences, 1000);
  EXPECT_TRUE(cluster.get_client().get_health(cluster.get_time())[0].is_retention_shortened);
}

TEST(ArchiveRetention, NodeWithSmallerQuotaDoesNotFetchWhatItDeleted) {
  ArchiveCluster cluster;
  cluster.get_config(0).quota_bytes = 100'000;
  cluster.restart_node(0);
  cluster.store_blocks(0, 0, 500, 10ms);
  const double repaired_count = cluster.get_metric(0, "archive_blocks_repaired_total");
  cluster.restart_node(1);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_repaired_total"), repaired_count);
}

TEST(ArchiveRetention, CatchUpBeyondTheQuotaKeepsTheNewestFootage) {
  constexpr CameraId kCameraCount = 4;
  ArchiveCluster cluster({.segment_bytes = 1 << 20});
  const auto store_blocks = [&](std::uint32_t begin, std::uint32_t end) {
    for (std::uint32_t sequence = begin; sequence < end; ++sequence) {
      for (CameraId camera = 0; camera < kCameraCount; ++camera) {
        cluster.get_client().store_block(cluster.get_time(), make_block(camera, sequence));
      }
      cluster.run_for(20ms);
    }
  };
  cluster.stop_node(0);
  store_blocks(0, 1000);
  // Holds about a quarter of the footage.
  cluster.get_config(0).quota_bytes = 1 << 20;
  cluster.start_node(0);
  store_blocks(1000, 1070);
  ASSERT_TRUE(cluster.run_until_reconciled());
  const std::map<BlockKey, DiskCopy> copies = cluster.find_intact_copies(0);
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    for (const std::uint32_t sequence : make_sequences(960, 1070)) {
      ASSERT_TRUE(copies.contains(make_key(camera, sequence))) << "camera " << camera << ", block " << sequence;
    }
  }
}

// The quota holds about 700 blocks of each camera.
TEST(ArchiveRetention, QuotaDeletesFootageFromBeforeAnOutageFirst) {
  for (const std::uint32_t outage_block_count : {400, 1000}) {
    ArchiveCluster cluster({.quota_bytes = 1'600'000, .segment_bytes = 40'000});
    cluster.store_cameras(2, 0, 800, 20ms);
    cluster.stop_node(2);
    const std::uint32_t end = 800 + outage_block_count;
    cluster.store_cameras(2, 800, end, 20ms);
    cluster.start_node(2);
    // The wiped nodes also copy from the one that was down.
    for (const std::uint32_t node : {2, 1, 0}) {
      if (node != 2) cluster.wipe_node(node);
      ASSERT_TRUE(cluster.run_until_reconciled());
      cluster.run_for(1s);
      for (const CameraId camera : {0, 1}) {
        ASSERT_THAT(cluster.list_sequences_on_disk(node, camera), IsSupersetOf(make_sequences(end - 550, end)))
            << "node " << node << ", outage_block_count " << outage_block_count;
      }
    }
  }
}

TEST(ArchiveRetention, QuotaKeepsLateBackfillUntilHalfOfItHasArrivedSince) {
  ArchiveCluster cluster({.quota_bytes = 1'600'000, .segment_bytes = 40'000});
  cluster.store_cameras(2, 200, 1200, 20ms);
  cluster.store_cameras(2, 0, 200, 20ms);
  for (const std::uint32_t node : {0, 1, 2}) cluster.restart_node(node);
  cluster.store_cameras(2, 1200, 1400, 20ms);
  cluster.run_for(1s);
  for (const std::uint32_t node : {0, 1, 2}) {
    EXPECT_THAT(cluster.list_sequences_on_disk(node, 0), IsSupersetOf(make_sequences(0, 200))) << node;
  }
  // It then goes before live footage that arrived earlier.
  cluster.store_cameras(2, 1400, 1700, 20ms);
  EXPECT_THAT(cluster.list_sequences_on_disk(0, 0), IsSupersetOf(make_sequences(1130, 1690)));
}

TEST(ArchiveRetention, QuotaKeepsTheNewestFootageIfOnlyItsEpochOrOnlyItsDateIsLower) {
  for (const bool is_epoch_lower : {false, true}) {
    ArchiveCluster cluster({.archive_count = 1, .quota_bytes = 200'000});
    cluster.store_blocks(0, 0, 200, 10ms);
    for (const std::uint32_t sequence : make_sequences(200, 300)) {
      Block block = make_block(0, sequence, is_epoch_lower ? kEpoch - 1 : kEpoch);
      if (!is_epoch_lower) block.header.capture_utc -= 24h;
      cluster.get_client().store_block(cluster.get_time(), block);
      cluster.run_for(10ms);
    }
    cluster.run_for(100ms);
    EXPECT_THAT(cluster.list_sequences_on_disk(0, 0), IsSupersetOf(make_sequences(200, 300)));
  }
}

TEST(ArchiveRetention, RaisedQuotaIsFilledFromPeers) {
  ArchiveCluster cluster;
  cluster.get_config(0).quota_bytes = 100'000;
  const TemporaryDirectory directory;
  cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
  cluster.restart_node(0);
  cluster.store_blocks(0, 0, 300, 10ms);
  cluster.get_config(0).quota_bytes = 1'000'000;
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(cluster.list_sequences_on_disk(0, 0), make_sequences(0, 300));
}

TEST(ArchiveRetention, RaisedRetentionPeriodIsFilledFromPeersButAnUnchangedOneIsNot) {
  ArchiveCluster cluster;
  const TemporaryDirectory directory;
  cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
  cluster.get_config(0).retention = 4s;
  cluster.restart_node(0);
  cluster.store_blocks(0, 0, 100, 10ms);
  cluster.run_for(6s);
  ASSERT_THAT(cluster.list_sequences_on_disk(0, 0), IsEmpty());
  for (const Duration retention : {4s, 3600s}) {
    cluster.get_config(0).retention = retention;
    cluster.restart_node(0);
    ASSERT_TRUE(cluster.run_until_reconciled());
    EXPECT_EQ(cluster.get_metric(0, "archive_blocks_repaired_total"), retention == 4s ? 0 : 100);
  }
  EXPECT_EQ(cluster.list_sequences_on_disk(0, 0), make_sequences(0, 100));
}

TEST(ArchiveRetention, ClockJumpInADirectoryOfAnEarlierVersionAgesNoFootage) {
  const TemporaryDirectory directory;
  ArchiveCluster cluster({.archive_count = 1,
                          .index_path = directory.get_path() / "index.sqlite",
                          .retention = 160s,
                          .segment_bytes = 20'000});
  SimulatedFileSystem& disk = cluster.get_disk(0);
  cluster.store_blocks(0, 0, 100);
  cluster.run_for(100ms);
  cluster.stop_node(0);
  disk.open_file("clock-0000000000000001");
  disk.open_file(format_file_name(40 * 24h / 1us, FileKind::kChunks));

  for (const Duration duration : {5s, 70s, 40s}) {
    cluster.restart_node(0);
    cluster.run_for(duration);
    cluster.store_blocks(1, duration / 1s * 100, duration / 1s * 100 + 50);
    ASSERT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 100));
  }
  cluster.run_for(120s);
  EXPECT_THAT(cluster.read_blocks({}).sequences, IsEmpty());
}

TEST(ArchiveRetention, IgnoresCaptureTimesAndWallClocks) {
  ArchiveCluster cluster({.retention = 16s});
  for (std::uint32_t sequence = 0; sequence < 30; ++sequence) {
    Block block = make_block(0, sequence);
    block.header.capture_utc += (static_cast<int>(sequence % 3) - 1) * 50 * 365 * 24h;
    cluster.get_client().store_block(cluster.get_time(), block);
    cluster.run_for(100ms);
  }
  for (std::uint32_t node = 0; node < 3; ++node) cluster.step_wall_clock(node, 365 * 24h);
  cluster.restart_node(0);
  cluster.run_for(12s);
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 30));
  cluster.run_for(6s);
  EXPECT_THAT(cluster.read_blocks({}).sequences, IsEmpty());
}

TEST(ArchiveRetention, AgeSurvivesRestartAndExcludesDowntime) {
  ArchiveCluster cluster({.archive_count = 1, .retention = 16s});
  cluster.store_blocks(0, 0, 1);
  cluster.store_blocks(1, 0, 50, kBlockDuration);
  cluster.stop_node(0);
  cluster.run_for(30s);
  cluster.start_node(0);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.read_blocks({}).sequences, SizeIs(1));
  cluster.run_for(2s);
  EXPECT_THAT(cluster.read_blocks({}).sequences, IsEmpty());
}

TEST(ArchiveRetention, OldestFootageAgeSurvivesARestart) {
  ArchiveCluster cluster({.archive_count = 1});
  cluster.store_blocks(0, 0, 60, 1s);
  cluster.restart_node(0);
  cluster.run_for(2s);
  EXPECT_NEAR(cluster.get_metric(0, "archive_oldest_footage_age_seconds"), 61, 1);
}

TEST(ArchiveRetention, RepairedCopiesExpireWithTheOriginals) {
  ArchiveCluster cluster({.retention = 16s});
  cluster.store_blocks(0, 0, 20);
  cluster.run_for(10s);
  cluster.stop_node(0);
  cluster.get_disk(0).wipe();
  cluster.start_node(0);
  cluster.store_blocks(1, 0, 40, 50ms);
  EXPECT_THAT(cluster.find_intact_copies(0), SizeIs(60));
  cluster.run_for(5s);
  for (std::uint32_t node = 0; node < 3; ++node) EXPECT_THAT(cluster.find_intact_copies(node), SizeIs(40));
}

TEST(ArchiveRetention, PersistentlyFullDiskDeletesOldestFilesButNotAllOfThem) {
  ArchiveCluster cluster({.archive_count = 1, .segment_bytes = 20'000});
  cluster.store_blocks(0, 0, 1000);
  cluster.get_disk(0).set_full(true);
  cluster.store_blocks(0, 1000, 1001);
  cluster.run_for(25s);
  EXPECT_EQ(cluster.get_metric(0, "archive_bytes_expired_total"), 0);
  cluster.run_for(25s);
  EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 1);
  cluster.get_disk(0).set_full(false);
  cluster.run_for(1s);
  const ReadResult result = cluster.read_blocks({});
  EXPECT_THAT(result.sequences, SizeIs(testing::AllOf(testing::Gt(860), testing::Lt(1000))));
  expect_newest_blocks(result.sequences, 1001);
}

TEST(ArchiveRetention, KeepsRecordingOnADiskThatIsTooSmallForTheRetentionPeriod) {
  constexpr std::uint64_t kSegmentBytes = 100'000;
  ArchiveCluster cluster({.archive_count = 1, .segment_bytes = kSegmentBytes}, 1,
                         {.max_queue_bytes = kSegmentBytes / 2});
  cluster.set_disk_capacity(0, 16 * kSegmentBytes);
  std::size_t peak_file_count = 0;
  cluster.step_hook = [&] { peak_file_count = std::max(peak_file_count, cluster.get_disk(0).list_files().size()); };
  // Ten times the disk.
  cluster.store_blocks(0, 0, 15'000, 20ms);
  cluster.run_for(5s);
  EXPECT_LE(peak_file_count, 30);
  EXPECT_GE(cluster.saved_counts.size(), 12'000);
  EXPECT_THAT(cluster.read_blocks({.first_block = {kEpoch, 14'000}}).sequences, SizeIs(testing::Gt(950)));
  EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 1);
}

TEST(ArchiveRetention, BurstOnAFullDiskLeavesRoomForCompaction) {
  constexpr std::uint64_t kSegmentBytes = 100'000;
  ArchiveCluster cluster({.archive_count = 1, .segment_bytes = kSegmentBytes});
  cluster.set_disk_capacity(0, 16 * kSegmentBytes);
  // The gateway queues three times the disk before the node starts to delete.
  cluster.store_blocks(0, 0, 6000, 5ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 6000; }, 120s));
}

}  // namespace
}  // namespace ridgeline::archive
