#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/index_faults.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

constexpr std::uint32_t kBlockCount = 100;
// In a chunk file, and in the active segment.
constexpr std::uint32_t kCompactedBlock = 20;
constexpr std::uint32_t kLoggedBlock = 97;

std::string find_file_name(ArchiveCluster& cluster, std::uint32_t sequence) {
  return cluster.find_intact_copies(0).at(make_key(0, sequence)).file_name;
}

void expect_all_blocks(ArchiveCluster& cluster) {
  ASSERT_TRUE(cluster.run_until_reconciled());
  const ReadResult result = cluster.read_blocks({});
  EXPECT_EQ(result.sequences, make_sequences(0, kBlockCount));
  EXPECT_TRUE(result.is_complete);
}

// The parameter is a block in the unreadable file of a sole node.
class ArchiveTransientReadError : public testing::TestWithParam<std::uint32_t> {
 protected:
  ArchiveTransientReadError() {
    cluster.store_blocks(0, 0, kBlockCount, 4ms);
    cluster.set_unreadable_file(0, find_file_name(cluster, GetParam()));
  }

  ArchiveCluster cluster{{.archive_count = 1, .segment_bytes = 40'000, .scrub_period = 5s}};
};

TEST_P(ArchiveTransientReadError, MakesReadsUnavailableForAsLongAsItLasts) {
  for (int read_count = 0; read_count < 10; ++read_count) {
    EXPECT_FALSE(cluster.read_blocks({}).is_complete);
    cluster.run_for(10s);
  }
  cluster.set_unreadable_file(0, "");
  expect_all_blocks(cluster);
}

TEST_P(ArchiveTransientReadError, LosesNothingDuringCompaction) {
  cluster.store_blocks(1, 0, 50);
  cluster.run_for(20s);
  cluster.set_unreadable_file(0, "");
  cluster.run_for(1s);
  expect_all_blocks(cluster);
  EXPECT_EQ(cluster.read_blocks({.camera = 1}).sequences, make_sequences(0, 50));
}

TEST_P(ArchiveTransientReadError, LosesNothingDuringABoot) {
  cluster.restart_node(0);
  cluster.run_for(20s);
  cluster.set_unreadable_file(0, "");
  cluster.run_for(2s);
  expect_all_blocks(cluster);
}

INSTANTIATE_TEST_SUITE_P(, ArchiveTransientReadError, testing::Values(kCompactedBlock, kLoggedBlock));

TEST(ArchiveReadError, ManyBadSectorsInASegmentDelayABootOnlyByTheGracePeriod) {
  ArchiveCluster cluster({.archive_count = 1});
  cluster.store_blocks(0, 0, 1);
  cluster.stop_node(0);
  const std::string name = find_file_name(cluster, 0);
  const SharedBytes padding{Bytes(std::size_t{16} << 20)};
  cluster.get_disk(0).open_file(name)->append({&padding, 1});
  cluster.set_unreadable_file(0, name);
  cluster.start_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_metric(0, "archive_writable") == 1; }, 40s));
}

TEST(ArchiveReadError, KeepsHeldFootageWhoseFileIsDue) {
  ArchiveCluster cluster({.archive_count = 1, .retention = 4s});
  cluster.store_cameras(2, 0, kBlockCount);
  cluster.add_hold(make_hold(0, 0, kBlockCount));
  cluster.set_unreadable_file(0, find_file_name(cluster, kCompactedBlock));
  cluster.run_for(60s);
  cluster.set_unreadable_file(0, "");
  expect_all_blocks(cluster);
}

TEST(ArchiveReadError, OnTheOnlySourceDelaysARefill) {
  ArchiveCluster cluster({.archive_count = 2, .segment_bytes = 40'000});
  cluster.store_blocks(0, 0, kBlockCount, 4ms);
  cluster.set_unreadable_file(0, find_file_name(cluster, kCompactedBlock));
  cluster.wipe_node(1);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_metric(1, "archive_reconciled"), 0);
  cluster.set_unreadable_file(0, "");
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(cluster.list_sequences_on_disk(1, 0), make_sequences(0, kBlockCount));
}

TEST(ArchiveReadError, DamagedInodeIsRepairedAndDoesNotStopRetention) {
  for (const bool has_index : {false, true}) {
    const TemporaryDirectory directory;
    ArchiveCluster cluster({.quota_bytes = 400'000, .segment_bytes = 20'000, .scrub_period = 5s});
    if (has_index) cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
    cluster.restart_node(0);
    cluster.store_blocks(0, 0, kBlockCount, 4ms);
    cluster.damage_inode(0, find_file_name(cluster, kCompactedBlock));
    cluster.restart_node(0);
    cluster.run_for(40s);
    cluster.stop_node(1);
    cluster.stop_node(2);
    EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, kBlockCount)) << "has_index " << has_index;

    cluster.start_node(1);
    cluster.store_blocks(0, kBlockCount, 1000, 10ms);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 1000; }));
    EXPECT_LE(cluster.get_disk(0).get_used_bytes(), 440'000);
  }
}

// A sole node, whose index shares the disk.
class ArchiveDiskOutage : public testing::Test {
 protected:
  ArchiveDiskOutage() { cluster.store_blocks(0, 0, kBlockCount, 4ms); }

  void set_disk_offline(bool is_offline) {
    cluster.set_disk_offline(0, is_offline);
    faults.is_unreadable = faults.is_unwritable = is_offline;
  }
  void expect_no_loss_after_outage() {
    cluster.run_for(100s);
    set_disk_offline(false);
    cluster.run_for(3s);
    expect_all_blocks(cluster);
    EXPECT_EQ(cluster.get_metric(0, "archive_index_resets_total"), 0);
  }

  IndexFaults faults;
  TemporaryDirectory directory;
  ArchiveCluster cluster{
      {.archive_count = 1, .index_path = directory.get_path() / "index.sqlite", .segment_bytes = 40'000}};
};

TEST_F(ArchiveDiskOutage, LosesNothingDuringABoot) {
  cluster.stop_node(0);
  set_disk_offline(true);
  cluster.start_node(0);
  expect_no_loss_after_outage();
}

TEST_F(ArchiveDiskOutage, LosesNothingDuringARebuild) {
  cluster.stop_node(0);
  cluster.get_config(0).index_path.clear();
  cluster.start_node(0);
  set_disk_offline(true);
  expect_no_loss_after_outage();
}

TEST_F(ArchiveDiskOutage, LosesNothingIfItEndsJustAfterAFailedRead) {
  cluster.stop_node(0);
  cluster.get_config(0).index_path.clear();
  for (Duration outage = 30s; outage < 33s; outage += 250ms) {
    cluster.start_node(0);
    set_disk_offline(true);
    cluster.run_for(outage);
    set_disk_offline(false);
    expect_all_blocks(cluster);
    cluster.stop_node(0);
  }
}

TEST_F(ArchiveDiskOutage, KeepsTheIndexAndHeldFootageWhileFilesAreDue) {
  cluster.add_hold(make_hold(0, 0, kBlockCount));
  cluster.get_config(0).retention = 10s;
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  cluster.store_blocks(1, 0, kBlockCount, 4ms);
  ASSERT_TRUE(cluster.saved_counts.contains(make_key(1, 0)));
  set_disk_offline(true);
  expect_no_loss_after_outage();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.list_sequences_on_disk(0, 1).empty(); }));
}

TEST(ArchiveScrub, FindsDamageWithinItsPeriodDespiteRecordingAndRestarts) {
  for (const bool has_restarts : {false, true}) {
    const TemporaryDirectory directory;
    ArchiveCluster cluster({.archive_count = 1,
                            .index_path = directory.get_path() / "index.sqlite",
                            .retention = 60s,
                            .segment_bytes = 20'000,
                            .scrub_period = 28s});
    cluster.store_blocks(0, 0, 1200, 50ms);
    // In files that outlast the period.
    const std::map<BlockKey, DiskCopy> copies = cluster.find_intact_copies(0);
    const std::vector<std::uint32_t> damaged = make_sequences(650, 1150, 50);
    for (const std::uint32_t sequence : damaged) {
      const DiskCopy& copy = copies.at(make_key(0, sequence));
      cluster.get_disk(0).flip_bit(copy.file_name, copy.entry.media_offset);
    }
    double found_count = 0;
    for (std::uint32_t begin = 1200; begin < 1760; begin += 140) {
      if (has_restarts) cluster.restart_node(0);
      cluster.store_blocks(0, begin, begin + 140, 50ms);
      found_count = (has_restarts ? found_count : 0) + cluster.get_metric(0, "archive_blocks_damaged_total");
    }
    EXPECT_EQ(found_count, damaged.size()) << "has_restarts " << has_restarts;
  }
}

TEST(ArchiveRemount, NodeContinuesOnTheNewMountAndCopiesBackWhatThatLacks) {
  ArchiveCluster cluster;
  cluster.store_blocks(0, 0, 20);
  const SimulatedFileSystem::Snapshot snapshot = cluster.get_disk(0).take_snapshot();
  cluster.store_blocks(0, 20, 40);
  cluster.get_disk(0).restore_snapshot(snapshot);
  ++cluster.get_disk_limits(0).mount_generation;
  cluster.store_blocks(0, 40, 60);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.list_sequences_on_disk(0, 0), make_sequences(0, 60));
}

}  // namespace
}  // namespace ridgeline::archive
