#include <gmock/gmock.h>

#include <fstream>

#include "archive/archive_cluster.h"
#include "archive/index_faults.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::SizeIs;

constexpr std::uint32_t kBlockCount = 100;
// In a chunk file, and in the active segment.
constexpr std::uint32_t kCompactedBlock = 20;
constexpr std::uint32_t kLoggedBlock = 97;

class ArchiveCorruption : public testing::Test {
 protected:
  ArchiveCorruption() {
    cluster.store_blocks(0, 0, kBlockCount, 4ms);
    copies = cluster.find_intact_copies(0);
    EXPECT_THAT(get_copy(kCompactedBlock).file_name, testing::EndsWith(".chunks"));
    EXPECT_THAT(get_copy(kLoggedBlock).file_name, testing::EndsWith(".segment"));
  }

  const DiskCopy& get_copy(std::uint32_t sequence) { return copies.at(make_key(0, sequence)); }
  void damage_media(std::uint32_t sequence) {
    cluster.get_disk(0).flip_bit(get_copy(sequence).file_name, get_copy(sequence).entry.media_offset + 5);
  }
  void damage_directory(std::uint32_t sequence, std::uint64_t offset) {
    cluster.get_disk(0).flip_bit(get_copy(sequence).file_name, get_copy(sequence).record_offset + offset);
  }
  void truncate_file(const std::string& name, std::uint64_t size_bytes) {
    const SharedBytes head = cluster.get_disk(0).open_file(name)->read(0, size_bytes);
    cluster.get_disk(0).remove_file(name);
    cluster.get_disk(0).open_file(name)->append({&head, 1});
  }
  // Node 0 alone must serve everything afterwards.
  void expect_repair() {
    ASSERT_LT(cluster.find_intact_copies(0).size(), kBlockCount);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.find_intact_copies(0).size() == kBlockCount; }));
    cluster.stop_node(1);
    cluster.stop_node(2);
    EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, kBlockCount));
  }

  ArchiveCluster cluster{{.segment_bytes = 40'000, .scrub_period = 5s}};
  std::map<BlockKey, DiskCopy> copies;
};

TEST_F(ArchiveCorruption, ScrubRepairsChunkMedia) {
  damage_media(kCompactedBlock);
  expect_repair();
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_damaged_total"), 1);
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_repaired_total"), 1);
}

TEST_F(ArchiveCorruption, ScrubRepairsChunkDirectory) {
  damage_directory(kCompactedBlock, 30);
  expect_repair();
}

TEST_F(ArchiveCorruption, RepairedCopyIsPreferredAfterIndexRebuild) {
  damage_media(kCompactedBlock);
  expect_repair();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.restart_node(0);
    cluster.run_for(300ms);
    EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, kBlockCount));
  }
}

TEST_F(ArchiveCorruption, CompactionRepairsSegmentMedia) {
  damage_media(kLoggedBlock);
  cluster.restart_node(0);
  expect_repair();
}

TEST_F(ArchiveCorruption, RecoveryResynchronizesAfterDamagedSegmentDirectory) {
  const std::uint32_t sequence = kLoggedBlock - 8;
  damage_directory(sequence, 0);
  const auto intact = cluster.find_intact_copies(0);
  EXPECT_FALSE(intact.contains(make_key(0, sequence)));
  EXPECT_TRUE(intact.contains(make_key(0, kLoggedBlock)));
  cluster.restart_node(0);
  expect_repair();
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_repaired_total"), kBlockCount - intact.size());
}

TEST_F(ArchiveCorruption, RepairsTornSegmentTail) {
  cluster.stop_node(0);
  truncate_file(get_copy(kLoggedBlock).file_name, get_copy(kLoggedBlock).entry.media_offset + 10);
  cluster.start_node(0);
  expect_repair();
}

TEST_F(ArchiveCorruption, RepairsTruncatedChunkFile) {
  cluster.stop_node(0);
  truncate_file(get_copy(kCompactedBlock).file_name, get_copy(kCompactedBlock).entry.media_offset + 10);
  cluster.start_node(0);
  expect_repair();
}

TEST_F(ArchiveCorruption, ReadFallsBackToIntactReplicas) {
  for (std::uint32_t node = 0; node < 3; ++node) {
    const auto node_copies = cluster.find_intact_copies(node);
    for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
      const DiskCopy& copy = node_copies.at(make_key(0, sequence));
      if (sequence % 3 != node) cluster.get_disk(node).flip_bit(copy.file_name, copy.entry.media_offset);
    }
  }
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, kBlockCount));
}

TEST_F(ArchiveCorruption, ReadIsIncompleteIfEveryCopyIsDamaged) {
  for (std::uint32_t node = 0; node < 3; ++node) {
    const DiskCopy copy = cluster.find_intact_copies(node).at(make_key(0, kLoggedBlock));
    cluster.get_disk(node).flip_bit(copy.file_name, copy.entry.media_offset);
  }
  const ReadResult result = cluster.read_blocks({});
  EXPECT_THAT(result.sequences, testing::AllOf(SizeIs(kBlockCount - 1), testing::Not(testing::Contains(kLoggedBlock))));
  EXPECT_FALSE(result.is_complete);
}

TEST_F(ArchiveCorruption, RepeatOfDamagedBlockIsWrittenBeforeItIsAcked) {
  cluster.stop_node(2);
  damage_media(kLoggedBlock);
  cluster.get_client().store_block(cluster.get_time(), make_block(0, kLoggedBlock));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.saved_counts.at(make_key(0, kLoggedBlock)) == 2; }));
  EXPECT_THAT(cluster.find_intact_copies(0), SizeIs(kBlockCount));
}

TEST_F(ArchiveCorruption, TransientReadErrorLosesNothing) {
  cluster.stop_node(1);
  cluster.stop_node(2);
  cluster.stop_node(0);
  cluster.fail_reads(0, 2);
  cluster.start_node(0);
  cluster.run_for(3s);
  cluster.fail_reads(0, 2);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, kBlockCount));
  EXPECT_EQ(cluster.get_metric(0, "archive_io_errors_total"), 4);
}

TEST_F(ArchiveCorruption, PersistentReadErrorCountsAsDamage) {
  cluster.fail_reads(0, 3);
  cluster.run_for(6s);
  EXPECT_GT(cluster.get_metric(0, "archive_blocks_damaged_total"), 0);
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_repaired_total"),
            cluster.get_metric(0, "archive_blocks_damaged_total"));
}

TEST_F(ArchiveCorruption, RefusesFilesOfAnotherFormatVersion) {
  cluster.stop_node(0);
  cluster.get_disk(0).open_file("0000000000000009.v2.segment");
  EXPECT_THROW(cluster.start_node(0), ConfigError);
}

class ArchiveWriteError : public testing::TestWithParam<void (SimulatedFileSystem::*)(bool)> {};

TEST_P(ArchiveWriteError, IsNeverAckedAndIsRetried) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    ArchiveCluster cluster({}, seed);
    cluster.stop_node(2);
    cluster.store_blocks(0, 0, 10);
    (cluster.get_disk(0).*GetParam())(true);
    cluster.store_blocks(0, 10, 30, 50ms);
    EXPECT_THAT(cluster.saved_counts, SizeIs(10));
    EXPECT_FALSE(cluster.get_client().get_health(cluster.get_time())[0].is_writable);

    (cluster.get_disk(0).*GetParam())(false);
    // The next boot may find bytes in the page cache that never reached the disk.
    if (seed % 2 == 1) cluster.restart_node(0);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.saved_counts.size() == 30; }));
    cluster.stop_node(0);
    cluster.get_disk(0).lose_power();
    const auto copies = cluster.find_intact_copies(0);
    for (std::uint32_t sequence = 10; sequence < 30; ++sequence) EXPECT_TRUE(copies.contains(make_key(0, sequence)));
  }
}

INSTANTIATE_TEST_SUITE_P(, ArchiveWriteError,
                         testing::Values(&SimulatedFileSystem::set_full, &SimulatedFileSystem::set_sync_failing),
                         [](const auto& test) { return test.index == 0 ? "FullDisk" : "FailedSync"; });

TEST(ArchivePowerLoss, KeepsAckedBlocksWhereverItInterruptsCommitOrCompaction) {
  for (std::uint64_t operation_count = 0; operation_count < 80; ++operation_count) {
    ArchiveCluster cluster({.archive_count = 1, .segment_bytes = 8000}, operation_count);
    cluster.get_disk(0).arm_power_loss(operation_count);
    cluster.store_blocks(0, 0, 80, 4ms);
    ASSERT_FALSE(cluster.is_node_up(0));
    cluster.restart_gateway(0);
    cluster.start_node(0);
    ASSERT_TRUE(cluster.run_until_reconciled());
    const auto saved_count = static_cast<std::uint32_t>(cluster.saved_counts.size());
    EXPECT_THAT(cluster.read_blocks({}).sequences, testing::IsSupersetOf(make_sequences(0, saved_count)))
        << "operation_count " << operation_count;
  }
}

// One node, whose index is a real file.
class ArchiveIndexFile : public testing::Test {
 protected:
  ArchiveIndexFile() {
    cluster.store_blocks(0, 0, 300);
    cluster.stop_node(0);
  }
  void expect_blocks_after_start(std::uint32_t block_count) {
    cluster.start_node(0);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, block_count));
  }
  void overwrite_index(std::streamoff offset) const {
    std::fstream file(index_path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(offset) << std::string(std::filesystem::file_size(index_path) - offset, 'x');
  }

  TemporaryDirectory directory;
  std::filesystem::path index_path = directory.get_path() / "index.sqlite";
  ArchiveCluster cluster{{.archive_count = 1, .index_path = index_path, .segment_bytes = 20'000}};
};

TEST_F(ArchiveIndexFile, IsReusedAfterRestart) {
  cluster.start_node(0);
  EXPECT_EQ(cluster.get_metric(0, "archive_unindexed_files"), 0);
  cluster.stop_node(0);
  expect_blocks_after_start(300);
}

TEST_F(ArchiveIndexFile, IsRebuiltIfDeleted) {
  std::filesystem::remove(index_path);
  expect_blocks_after_start(300);
}

TEST_F(ArchiveIndexFile, IsRebuiltIfItsHeaderIsCorrupt) {
  overwrite_index(0);
  expect_blocks_after_start(300);
  EXPECT_EQ(cluster.get_metric(0, "archive_index_resets_total"), 1);
}

TEST_F(ArchiveIndexFile, IsRebuiltIfCorruptionIsFoundWhileRunning) {
  // The pages after the schema and the table of files, which are all that a boot reads.
  overwrite_index(3 * 4096);
  cluster.start_node(0);
  EXPECT_EQ(cluster.get_metric(0, "archive_index_resets_total"), 0);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_metric(0, "archive_index_resets_total"), 1);
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 300));
}

TEST_F(ArchiveIndexFile, IsNotNeededIfUnreadable) {
  IndexFaults faults;
  faults.is_unreadable = true;
  expect_blocks_after_start(300);
  cluster.stop_node(0);
}

TEST_F(ArchiveIndexFile, FlippedBitNeverChangesAnAnswer) {
  const std::string intact = read_text_file(index_path);
  const SimulatedFileSystem::Snapshot snapshot = cluster.get_disk(0).take_snapshot();
  const UtcTime start = kStartUtc - 24h;
  const UtcTime end = kStartUtc + 24h;
  const std::vector<TimelineRange> expected{{start, kStartUtc, FootageState::kNoFootage},
                                            {kStartUtc, get_capture_utc(300), FootageState::kFootage},
                                            {get_capture_utc(300), end, FootageState::kNoFootage}};
  Random random(1);
  for (int flip_count = 0; flip_count < 150;) {
    // Most of each page is unused, and zero.
    const std::size_t offset = random.draw_index(intact.size());
    if (intact[offset] == 0) continue;
    ++flip_count;
    std::string damaged = intact;
    damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << random.draw_index(8)));
    std::ofstream(index_path, std::ios::binary) << damaged;
    cluster.get_disk(0).restore_snapshot(snapshot);
    cluster.start_node(0);
    cluster.run_for(300ms);
    // These two may find the damage.
    const std::vector<TimelineRange> first = cluster.query_timeline(0, start, end);
    ASSERT_TRUE(first == expected || first.front().state == FootageState::kUnavailable) << "offset " << offset;
    const ReadResult result = cluster.read_blocks({});
    ASSERT_TRUE(result.sequences == make_sequences(0, 300) || !result.is_complete) << "offset " << offset;
    cluster.run_for(300ms);
    ASSERT_EQ(cluster.query_timeline(0, start, end), expected) << "offset " << offset;
    ASSERT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 300)) << "offset " << offset;
    cluster.stop_node(0);
  }
}

TEST_F(ArchiveIndexFile, ForgetsFilesThatWereRolledBack) {
  const SimulatedFileSystem::Snapshot snapshot = cluster.get_disk(0).take_snapshot();
  expect_blocks_after_start(300);
  cluster.store_blocks(0, 300, 400);
  cluster.stop_node(0);
  cluster.get_disk(0).restore_snapshot(snapshot);
  expect_blocks_after_start(300);
  EXPECT_EQ(cluster.get_metric(0, "archive_blocks_damaged_total"), 0);
}

}  // namespace
}  // namespace ridgeline::archive
