// Nodes with footage disks.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::Each;
using testing::EndsWith;
using testing::IsEmpty;
using testing::Not;

constexpr CameraId kCameraCount = 8;
constexpr DiskIndex kDiskCount = 6;

ArchiveConfig make_config(std::uint32_t archive_count) {
  return {.archive_count = archive_count, .disks = {"a", "b", "c", "d", "e", "f"}, .segment_bytes = 60'000};
}

template <std::uint32_t kArchiveCount>
class FootageDisks : public testing::Test {
 protected:
  FootageDisks() {
    cluster.get_config(0).index_path = index_path;
    cluster.restart_node(0);
    EXPECT_TRUE(cluster.run_until_reconciled());
    store_blocks(100);
  }

  void store_blocks(std::uint32_t count) {
    cluster.store_cameras(kCameraCount, block_count, block_count + count);
    block_count += count;
    cluster.run_for(1s);
  }

  std::size_t count_copies(DiskIndex disk) {
    return std::ranges::count(cluster.find_intact_copies(0), disk, [](const auto& copy) { return copy.second.disk; });
  }

  void expect_all_footage() {
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      const ReadResult result = cluster.read_blocks({.camera = camera});
      EXPECT_TRUE(result.is_complete);
      ASSERT_EQ(result.sequences, make_sequences(0, block_count));
    }
  }

  void expect_all_footage_on_node_0() {
    ASSERT_TRUE(cluster.run_until_reconciled());
    for (std::uint32_t node = 1; node < kArchiveCount; ++node) cluster.stop_node(node);
    for (CameraId camera = 0; camera < kCameraCount; ++camera)
      ASSERT_EQ(cluster.read_blocks({.camera = camera}).sequences, make_sequences(0, block_count));
  }

  void replace_disk(DiskIndex disk, const SimulatedFileSystem::Snapshot& content = {}) {
    cluster.get_disk(0, disk).restore_snapshot(content);
    cluster.get_disk_limits(0, disk).is_offline = false;
    ++cluster.get_disk_limits(0, disk).mount_generation;
  }

  void lose_data_directory() {
    cluster.stop_node(0);
    cluster.get_disk(0).wipe();
    for (const char* suffix : {"", "-wal"}) std::filesystem::remove(index_path + suffix);
  }

  double get_repaired_count() { return cluster.get_metric(0, "archive_blocks_repaired_total"); }
  DiskStatus get_disk_status(DiskIndex disk) {
    return cluster.get_client().get_health(cluster.get_time()).at(0).disks.at(disk - 1);
  }

  TemporaryDirectory directory;
  std::string index_path = directory.get_path() / "index.sqlite";
  ArchiveCluster cluster{make_config(kArchiveCount)};
  std::uint32_t block_count = 0;
};

using ArchiveDisks = FootageDisks<3>;
using SoleArchiveDisks = FootageDisks<1>;

TEST_F(ArchiveDisks, EachDiskGetsItsShareOnceAndTheDataDirectoryOnlyTheLog) {
  EXPECT_THAT(cluster.get_disk(0).list_files(), Each(Not(EndsWith(".chunks"))));
  std::uint64_t used_bytes = 0;
  for (DiskIndex disk = 1; disk <= kDiskCount; ++disk) {
    EXPECT_NEAR(count_copies(disk), 800.0 / kDiskCount, 40);
    EXPECT_EQ(get_disk_status(disk).used_bytes, cluster.get_disk(0, disk).get_used_bytes());
    used_bytes += get_disk_status(disk).used_bytes;
  }
  EXPECT_EQ(cluster.get_metric(0, "archive_bytes_compacted_total"), used_bytes);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, ReplacedDiskCostsOnlyItsOwnFootageWhichIsCopiedBack) {
  const std::size_t lost_count = count_copies(3);
  ASSERT_GT(lost_count, 50);
  cluster.get_disk_limits(0, 3).is_offline = true;
  store_blocks(100);
  EXPECT_EQ(cluster.saved_counts.size(), kCameraCount * block_count);
  EXPECT_FALSE(get_disk_status(3).is_online);
  EXPECT_EQ(cluster.get_metric(0, "archive_reconciled"), 0);
  expect_all_footage();
  replace_disk(3);
  cluster.run_for(5s);
  EXPECT_TRUE(get_disk_status(3).is_writable);
  EXPECT_EQ(get_repaired_count(), lost_count);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, DeadDiskIsRefilledOntoTheOthers) {
  const std::size_t lost_count = count_copies(3);
  cluster.get_disk_limits(0, 3).is_offline = true;
  store_blocks(20);
  cluster.run_for(25s);
  EXPECT_EQ(get_repaired_count(), 0);
  cluster.run_for(10s);
  EXPECT_EQ(get_repaired_count(), lost_count);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, DiskThatIsRemovedFromTheListIsRefilledOntoTheOthers) {
  const std::size_t lost_count = count_copies(kDiskCount);
  cluster.get_config(0).disks.pop_back();
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(get_repaired_count(), lost_count);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, DiskThatReturnsWithOldDataIsCompleted) {
  const SimulatedFileSystem::Snapshot snapshot = cluster.get_disk(0, 2).take_snapshot();
  const std::size_t old_count = count_copies(2);
  store_blocks(100);
  const std::size_t lost_count = count_copies(2) - old_count;
  replace_disk(2, snapshot);
  cluster.run_for(6s);
  EXPECT_EQ(get_repaired_count(), lost_count);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, LostDataDirectoryCostsOnlyTheLog) {
  const std::size_t lost_count = count_copies(kDataDirectory);
  lose_data_directory();
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(get_repaired_count(), lost_count);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, EmptyNodeIsRefilledPastItsLog) {
  store_blocks(400);
  lose_data_directory();
  cluster.wipe_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(cluster.find_intact_copies(0).size(), kCameraCount * block_count);
  EXPECT_LT(cluster.get_metric(0, "archive_blocks_committed_total"), kCameraCount * block_count / 4);
  cluster.cut_power(0);
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(get_repaired_count(), 0);
  expect_all_footage_on_node_0();
}

TEST_F(ArchiveDisks, RefillIsCompleteOnceReconciledWhateverInterruptsIt) {
  store_blocks(400);
  Random random(1);
  for (int round = 0; round < 24; ++round) {
    lose_data_directory();
    cluster.wipe_node(0);
    cluster.run_for(100ms);
    ASSERT_TRUE(cluster.run_until([&] { return get_repaired_count() > 400.0 * static_cast<double>(round / 3 % 4); }));
    const auto disk = static_cast<DiskIndex>(1 + random.draw_index(kDiskCount));
    if (round % 3 == 0) cluster.restart_node(1);
    for (DiskIndex other = 1; round % 3 == 1 && other <= disk; ++other)
      cluster.get_disk(0, other).set_sync_failing(true);
    if (round % 3 == 2) replace_disk(disk);
    cluster.run_for(1500ms);
    for (DiskIndex other = 1; other <= disk; ++other) cluster.get_disk(0, other).set_sync_failing(false);
    ASSERT_TRUE(cluster.run_until_reconciled());
    // A node answers from its log before the commit.
    cluster.run_for(20ms);
    cluster.cut_power(0);
    ASSERT_EQ(cluster.find_intact_copies(0).size(), kCameraCount * block_count) << "round " << round;
  }
}

TEST_F(SoleArchiveDisks, SeekReadsOnlyTheRecordsNearItsKeyframe) {
  store_blocks(1000);
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  for (DiskIndex disk = 1; disk <= kDiskCount; ++disk) cluster.get_disk_limits(0, disk).read_delay = 100ms;
  const MonotonicTime start = cluster.get_time();
  const ReadQuery query{
      .start_utc = get_capture_utc(1005), .end_utc = get_capture_utc(1006), .start_at_keyframe = true};
  EXPECT_EQ(cluster.read_blocks(query).sequences, make_sequences(1000, 1006));
  EXPECT_LT(cluster.get_time() - start, 500ms);
}

TEST_F(ArchiveDisks, TimeLapseReadsEachKeyframeOnOneNode) {
  store_blocks(1900);
  for (std::uint32_t node = 0; node < 3; ++node) cluster.restart_node(node);
  ASSERT_TRUE(cluster.run_until_reconciled());
  cluster.run_for(1s);
  const auto count_reads = [&] {
    int read_count = 0;
    for (std::uint32_t node = 0; node < 3; ++node) {
      for (DiskIndex disk = 1; disk <= kDiskCount; ++disk)
        read_count += cluster.get_disk_limits(node, disk).client_task_count;
    }
    return read_count;
  };
  const int old_read_count = count_reads();
  const ReadQuery query{.keyframes_only = true, .keyframe_spacing = 9s, .page_bytes = 20'000};
  EXPECT_EQ(cluster.read_blocks(query).sequences, make_sequences(0, 2000, 50));
  // A directory and the media.
  EXPECT_LE(count_reads() - old_read_count, 2 * 40);
}

TEST_F(ArchiveDisks, DiskOfAnotherNodeIsNotUsed) {
  const SimulatedFileSystem::Snapshot foreign = cluster.get_disk(1, 1).take_snapshot();
  replace_disk(1, foreign);
  store_blocks(200);
  EXPECT_FALSE(get_disk_status(1).is_online);
  EXPECT_EQ(cluster.get_disk(0, 1).list_files().size(), foreign.directory.size());
}

TEST_F(ArchiveDisks, HungDiskDelaysNeitherSavingNorReadsForLong) {
  cluster.get_disk_limits(0, 1).read_delay = cluster.get_disk_limits(0, 1).write_delay = 1h;
  const MonotonicTime start = cluster.get_time();
  expect_all_footage();
  EXPECT_LT(cluster.get_time() - start, 8s);
  store_blocks(500);
  EXPECT_EQ(cluster.saved_counts.size(), kCameraCount * block_count);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_metric(0, "archive_sealed_segments") == 0; }, 2s));
}

TEST_F(SoleArchiveDisks, SlowDiskGetsNoNewFootage) {
  cluster.get_disk_limits(0, 4).write_delay = 3s;
  const std::size_t old_count = count_copies(4);
  store_blocks(300);
  cluster.run_for(2s);
  EXPECT_TRUE(get_disk_status(4).is_slow);
  EXPECT_EQ(count_copies(4), old_count);
  EXPECT_EQ(cluster.get_metric(0, "archive_sealed_segments"), 0);
  expect_all_footage();
}

TEST_F(SoleArchiveDisks, SavingDoesNotWaitForAReadNorAReadForAnotherDisk) {
  const auto copies = cluster.find_intact_copies(0);
  const DiskIndex slow_disk = copies.at(make_key(0, 5)).disk;
  ASSERT_NE(copies.at(make_key(1, 5)).disk, slow_disk);
  cluster.get_disk_limits(0, slow_disk).read_delay = 700ms;
  bool is_slow_read_done = false;
  const MonotonicTime start = cluster.get_time();
  cluster.get_client().read_page(start, {0, {kEpoch, 5}, {kEpoch, 5}}, [&](MonotonicTime, const ReadPage& page) {
    is_slow_read_done = page.blocks.size() == 1;
  });
  cluster.store_blocks(kCameraCount, 0, 1);
  EXPECT_TRUE(cluster.saved_counts.contains(make_key(kCameraCount, 0)));
  EXPECT_EQ(cluster.read_blocks({1, {kEpoch, 5}, {kEpoch, 5}}).blocks.size(), 1);
  EXPECT_LT(cluster.get_time() - start, 100ms);
  EXPECT_FALSE(is_slow_read_done);
  EXPECT_TRUE(cluster.run_until([&] { return is_slow_read_done; }));
}

TEST_F(SoleArchiveDisks, SavingDoesNotWaitForTheIndex) {
  cluster.get_disk_limits(0).index_delay = 700ms;
  const MonotonicTime start = cluster.get_time();
  std::vector<TimelineRange> ranges;
  cluster.get_client().query_timeline(start, 0, kStartUtc, get_capture_utc(100),
                                      [&](MonotonicTime, const ArchiveTimeline& result) { ranges = result.ranges; });
  for (std::uint32_t sequence = 100; sequence < 112; ++sequence) {
    cluster.store_cameras(kCameraCount, sequence, sequence + 1, 1ms);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == kCameraCount * (sequence + 1); }, 30ms));
  }
  EXPECT_THAT(ranges, IsEmpty());
  ASSERT_TRUE(cluster.run_until([&] { return !ranges.empty(); }));
  EXPECT_THAT(ranges, testing::ElementsAre(TimelineRange{kStartUtc, get_capture_utc(100), FootageState::kFootage}));
}

TEST_F(ArchiveDisks, RefillRunsWhileTheRowsOfADeadDiskAreDropped) {
  store_blocks(2000);
  ASSERT_GT(cluster.get_disk(0, 3).list_files().size(), 128);
  const std::size_t lost_count = count_copies(3);
  cluster.get_disk_limits(0).index_delay = 500ms;
  replace_disk(3);
  ASSERT_TRUE(cluster.run_until([&] { return get_repaired_count() > 0; }));
  EXPECT_LT(cluster.get_metric(0, "archive_repair_backlog_blocks") + get_repaired_count(), lost_count * 3 / 4);
  cluster.get_disk_limits(0).index_delay = 0ms;
  expect_all_footage_on_node_0();
  EXPECT_EQ(get_repaired_count(), lost_count);
}

TEST_F(SoleArchiveDisks, OfflineDiskMakesItsFootageUnavailableUntilItReturns) {
  for (const Duration outage : {5s, 60s}) {
    cluster.get_disk_limits(0, 2).is_offline = true;
    cluster.run_for(2s);
    std::size_t read_count = 0;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      const ReadResult result = cluster.read_blocks({.camera = camera});
      EXPECT_FALSE(result.is_complete);
      read_count += result.blocks.size();
    }
    EXPECT_EQ(read_count, kCameraCount * block_count - count_copies(2));
    cluster.run_for(outage);
    EXPECT_FALSE(cluster.read_blocks({}).is_complete);
    cluster.get_disk_limits(0, 2).is_offline = false;
    cluster.run_for(2s);
    expect_all_footage();
  }
}

TEST_F(SoleArchiveDisks, NewDataDirectoryWaitsForTheStorageClockOfItsDisks) {
  cluster.get_config(0).retention = 1h;
  cluster.get_disk(0).open_file(format_file_name(30min / 1us, FileKind::kPartial));
  cluster.restart_node(0);
  store_blocks(100);
  cluster.restart_node(0);
  cluster.run_for(1s);
  lose_data_directory();
  for (DiskIndex disk = 1; disk <= kDiskCount; ++disk) cluster.get_disk_limits(0, disk).is_offline = true;
  cluster.start_node(0);
  cluster.run_for(40s);
  EXPECT_THAT(cluster.get_disk(0).list_files(), IsEmpty());
  for (DiskIndex disk = 1; disk <= kDiskCount; ++disk) cluster.get_disk_limits(0, disk).is_offline = false;
  store_blocks(50);
  ASSERT_TRUE(cluster.run_until_reconciled());
  cluster.run_for(2s);
  expect_all_footage();
}

TEST_F(SoleArchiveDisks, FullDisksDeleteTheOldestFootageAndOneFullDiskNone) {
  cluster.get_disk_limits(0, 1).capacity_bytes = cluster.get_disk(0, 1).get_used_bytes();
  cluster.store_cameras(kCameraCount, 100, 300, 200ms);
  EXPECT_EQ(cluster.get_metric(0, "archive_bytes_expired_total"), 0);
  for (DiskIndex disk = 1; disk <= kDiskCount; ++disk)
    cluster.get_disk_limits(0, disk).capacity_bytes = cluster.get_disk(0, disk).get_used_bytes();
  cluster.store_cameras(kCameraCount, 300, 900, 200ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 900 * kCameraCount; }));
  EXPECT_EQ(cluster.get_metric(0, "archive_retention_shortened"), 1);
  const std::vector<std::uint32_t> sequences = cluster.read_blocks({}).sequences;
  EXPECT_GT(sequences.size(), 230);
  EXPECT_THAT(sequences, testing::IsSupersetOf(make_sequences(680, 900)));
}

TEST_F(SoleArchiveDisks, LostDataDirectoryKeepsTheHoldsAndTheirExpiredFootage) {
  cluster.add_hold(make_hold(1, 0, 100));
  cluster.get_config(0).retention = 16s;
  cluster.restart_node(0);
  cluster.store_cameras(1, 100, 300, 200ms);
  ASSERT_THAT(cluster.read_blocks({.camera = 2}).sequences, IsEmpty());
  lose_data_directory();
  cluster.start_node(0);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.read_blocks({.camera = 1}).sequences, make_sequences(0, 100));
  EXPECT_THAT(cluster.read_blocks({}).sequences, IsEmpty());
}

TEST_F(SoleArchiveDisks, RestoreRefusesADataDirectoryWithoutItsDisksAndImportsARetiredDisk) {
  cluster.add_hold(make_hold(1, 0, 100));
  cluster.stop_node(0);
  EXPECT_THROW(cluster.restore_backup(0, cluster.get_disk(0)), ConfigError);
  const std::size_t retired_count = count_copies(kDiskCount);
  cluster.get_config(0).disks.pop_back();
  EXPECT_EQ(cluster.restore_backup(0, cluster.get_disk(0, kDiskCount)).restored_blocks, retired_count);
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  expect_all_footage();
}

TEST_F(SoleArchiveDisks, FullDataDirectoryDeletesNoFootage) {
  cluster.get_disk(0).set_full(true);
  store_blocks(5);
  cluster.run_for(60s);
  cluster.get_disk(0).set_full(false);
  cluster.run_for(2s);
  expect_all_footage();
}

TEST(ArchiveAddedDisks, TakeTheNewFootageWhileTheOldExpiresInTheDataDirectory) {
  ArchiveConfig config = make_config(1);
  config.retention = 60s;
  ArchiveCluster cluster(config);
  cluster.get_config(0).disks.clear();
  cluster.wipe_node(0);
  cluster.add_hold(make_hold(1, 0, 100));
  cluster.store_cameras(2, 0, 100, 100ms);
  cluster.get_config(0).disks = config.disks;
  cluster.restart_node(0);
  cluster.store_cameras(2, 100, 200, 100ms);
  EXPECT_THAT(cluster.get_disk(0).list_files(), testing::Contains(EndsWith(".chunks")));
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 200));
  cluster.run_for(70s);
  EXPECT_THAT(cluster.get_disk(0).list_files(), Each(Not(EndsWith(".chunks"))));
  EXPECT_THAT(cluster.read_blocks({}).sequences, IsEmpty());
  EXPECT_THAT(cluster.read_blocks({.camera = 1}).sequences, testing::IsSupersetOf(make_sequences(0, 100)));
}

// Only the node itself has the blocks, so nothing can hide a loss.
TEST(ArchiveDisksPowerLoss, LosesNoSavedBlockWhereverItInterrupts) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    ArchiveCluster cluster(make_config(1), seed);
    Random random(seed);
    int power_loss_count = 0;
    for (std::uint32_t begin = 0; begin < 400; begin += 20) {
      cluster.get_disk(0, random.draw_index(kDiskCount + 1)).arm_power_loss(random.draw_index(10));
      cluster.store_cameras(kCameraCount, begin, begin + 20);
      power_loss_count += cluster.is_node_up(0) ? 0 : 1;
      cluster.cut_power(0);
      const auto copies = cluster.find_intact_copies(0);
      for (const auto& [key, count] : cluster.saved_counts) ASSERT_TRUE(copies.contains(key)) << "seed " << seed;
      cluster.start_node(0);
      cluster.run_for(300ms);
    }
    EXPECT_GT(power_loss_count, 3);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 400 * kCameraCount; }));
    for (CameraId camera = 0; camera < kCameraCount; ++camera)
      ASSERT_EQ(cluster.read_blocks({.camera = camera}).sequences, make_sequences(0, 400)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ridgeline::archive
