// `ridgeline restore`.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "replication/table_file.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::IsEmpty;

// A sole node with an index file.
class ArchiveRestore : public testing::Test {
 protected:
  void take_backup() {
    cluster.run_for(100ms);
    backup.restore_snapshot(disk.take_snapshot());
  }

  void replace_disk() {
    cluster.stop_node(0);
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) std::filesystem::remove(entry);
    cluster.wipe_node(0);
  }

  // The node crashes first, and loses power afterward.
  BackupImporter::Counts restore_and_start() {
    cluster.stop_node(0);
    const BackupImporter::Counts counts = cluster.restore_backup(0, backup);
    if (counts.restored_blocks > 0) disk.lose_power();
    cluster.start_node(0);
    EXPECT_TRUE(cluster.run_until_reconciled());
    return counts;
  }

  std::vector<std::uint32_t> read_sequences(CameraId camera = 0) {
    return cluster.read_blocks({.camera = camera}).sequences;
  }

  void replace_backup_file(const std::string& name, const Bytes& content) {
    if (std::ranges::count(backup.list_files(), name) > 0) backup.remove_file(name);
    backup.open_file(name)->append(std::array{SharedBytes(Bytes(content))});
  }

  TemporaryDirectory directory;
  ArchiveCluster cluster{
      {.archive_count = 1, .index_path = directory.get_path() / "index.sqlite", .segment_bytes = 40'000}};
  SimulatedFileSystem& disk = cluster.get_disk(0);
  SimulatedFileSystem backup;
};

TEST_F(ArchiveRestore, KeepsASegmentThatHasGrownSinceTheBackup) {
  cluster.store_blocks(0, 0, 10);
  take_backup();
  cluster.store_blocks(0, 10, 20);
  ASSERT_EQ(disk.list_files(), backup.list_files());
  for (const Duration duration : {0s, 5s, 5s}) {
    const BackupImporter::Counts counts = restore_and_start();
    EXPECT_EQ(counts.restored_blocks, 0);
    EXPECT_EQ(counts.present_blocks, 10);
    cluster.run_for(duration);
    EXPECT_EQ(read_sequences(), make_sequences(0, 20));
  }
}

TEST_F(ArchiveRestore, IgnoresTheWriteAheadLogOfTheBackup) {
  constexpr CameraId kCameraCount = 16;
  for (std::uint32_t end = 20; end <= 100; end += 20) {
    cluster.store_cameras(kCameraCount, end - 20, end - 10);
    take_backup();
    const std::string log = read_text_file(directory.get_path() / "index.sqlite-wal");
    replace_backup_file("index.sqlite-wal", Bytes(log.begin(), log.end()));
    cluster.store_cameras(kCameraCount, end - 10, end);
    cluster.run_for(1s);
    restore_and_start();
    for (CameraId camera = 0; camera < kCameraCount; ++camera)
      ASSERT_EQ(read_sequences(camera), make_sequences(0, end));
  }
}

TEST_F(ArchiveRestore, PowerLossAtAnyPointLosesNothingAndARepetitionCompletesIt) {
  cluster.store_blocks(0, 0, 150);
  take_backup();
  replace_disk();
  cluster.store_blocks(0, 150, 200);
  cluster.stop_node(0);
  const SimulatedFileSystem::Snapshot start = disk.take_snapshot();
  std::uint64_t operation_count = 0;
  for (bool is_interrupted = true; is_interrupted; ++operation_count) {
    cluster.stop_node(0);
    disk.restore_snapshot(start);
    disk.arm_power_loss(operation_count);
    try {
      cluster.restore_backup(0, backup);
      is_interrupted = false;
    } catch (const PowerLossInterrupt&) {
      // The loop continues with the next operation.
    }
    disk.lose_power();
    ASSERT_THAT(cluster.list_sequences_on_disk(0, 0), testing::IsSupersetOf(make_sequences(150, 200)));
    restore_and_start();
    ASSERT_EQ(read_sequences(), make_sequences(0, 200)) << "after " << operation_count << " operations";
  }
  EXPECT_GT(operation_count, 15);
}

TEST_F(ArchiveRestore, BackupWithALaterClockAgesNoFootageAndStillExpires) {
  cluster.get_config(0).retention = 160s;
  disk.open_file(format_file_name(40 * 24h / 1us, FileKind::kPartial));
  cluster.restart_node(0);
  cluster.store_blocks(0, 0, 100);
  take_backup();
  replace_disk();
  cluster.store_blocks(0, 100, 200);
  EXPECT_EQ(restore_and_start().restored_blocks, 100);
  for (const Duration duration : {5s, 70s, 40s}) {
    cluster.restart_node(0);
    cluster.run_for(duration);
    cluster.store_blocks(1, duration / 1s * 100, duration / 1s * 100 + 50);
    ASSERT_EQ(read_sequences(), make_sequences(0, 200));
  }
  cluster.run_for(120s);
  EXPECT_THAT(read_sequences(), IsEmpty());
}

TEST_F(ArchiveRestore, BringsBackExpiredFootageOnlyUnderAHold) {
  cluster.get_config(0).retention = 16s;
  cluster.restart_node(0);
  cluster.store_cameras(2, 0, 20);
  take_backup();
  cluster.store_cameras(2, 1000, 1100, 200ms);
  cluster.add_hold(make_hold(1, 0, 20));
  EXPECT_EQ(restore_and_start().restored_blocks, 40);
  cluster.run_for(20s);
  EXPECT_THAT(read_sequences(0), IsEmpty());
  EXPECT_EQ(read_sequences(1), make_sequences(0, 20));
}

TEST_F(ArchiveRestore, AddsTheIncidentRecordsThatTheNodeLacks) {
  const auto write_table = [](FileSystem& file_system, const std::map<std::string, std::uint64_t>& versions) {
    TableWrite write{.replaces_file = true};
    for (const auto& [key, version] : versions)
      write.records.push_back(std::make_shared<TableRecord>(TableRecord{key, version, "", kStartUtc + 24h}));
    ASSERT_TRUE(write_table_file(file_system, write));
  };
  cluster.store_blocks(0, 0, 1);
  take_backup();
  write_table(backup, {{"lost", 1}, {"changed", 1}});
  write_table(disk, {{"changed", 2}, {"new", 1}});
  EXPECT_EQ(restore_and_start().table_changes, 1);
  EXPECT_EQ(restore_and_start().table_changes, 0);
  std::map<std::string, std::uint64_t> versions;
  for (const TableRecord& record : read_table_file(disk).records) versions[record.key] = record.version;
  EXPECT_EQ(versions, (std::map<std::string, std::uint64_t>{{"changed", 2}, {"lost", 1}, {"new", 1}}));
  replace_backup_file(kTableFileName, Bytes(20, 1));
  EXPECT_TRUE(restore_and_start().has_damaged_table);
}

TEST_F(ArchiveRestore, ReplacesADamagedCopyAndKeepsAConflictingOne) {
  cluster.store_blocks(0, 0, 100);
  take_backup();
  replace_disk();
  cluster.get_client().store_block(cluster.get_time(), {make_block(0, 0).header, make_block(1, 0).media});
  cluster.store_blocks(0, 1, 100);
  const DiskCopy copy = cluster.find_intact_copies(0).at(make_key(0, 5));
  disk.flip_bit(copy.file_name, copy.entry.media_offset);
  const BackupImporter::Counts counts = restore_and_start();
  EXPECT_EQ(counts.restored_blocks, 1);
  EXPECT_EQ(counts.conflicting_blocks, 1);
  EXPECT_EQ(cluster.read_blocks({.first_block = {kEpoch, 1}}).sequences, make_sequences(1, 100));
  EXPECT_EQ(cluster.find_intact_copies(0).at(make_key(0, 0)).entry.media_size, make_block(1, 0).media.size());
}

TEST_F(ArchiveRestore, FullDiskEndsItAndDeletesNothing) {
  cluster.store_blocks(0, 0, 300);
  take_backup();
  replace_disk();
  cluster.store_blocks(0, 300, 400);
  cluster.stop_node(0);
  cluster.set_disk_capacity(0, disk.get_used_bytes() + 100'000);
  EXPECT_THROW(cluster.restore_backup(0, backup), std::system_error);
  cluster.set_disk_capacity(0, std::nullopt);
  restore_and_start();
  EXPECT_EQ(read_sequences(), make_sequences(0, 400));
}

TEST_F(ArchiveRestore, RefusesADirectoryWithoutArchiveFiles) {
  backup.open_file("registry.toml");
  cluster.stop_node(0);
  EXPECT_THROW(cluster.restore_backup(0, backup), ConfigError);
}

class ArchiveRestoreUnderQuota : public ArchiveRestore, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveRestoreUnderQuota, testing::Bool());

// The quota holds about 1400 blocks. The backup is from the same disk, or from the one that it has replaced.
TEST_P(ArchiveRestoreUnderQuota, DisplacesNoNewerFootage) {
  cluster.get_config(0).quota_bytes = 1'600'000;
  cluster.restart_node(0);
  cluster.store_blocks(0, 0, 2000, 200ms);
  take_backup();
  if (GetParam()) replace_disk();
  cluster.store_blocks(0, 2000, 3200, 200ms);
  restore_and_start();
  cluster.run_for(5s);
  const std::vector<std::uint32_t> sequences = read_sequences();
  EXPECT_GT(sequences.size(), 1200);
  EXPECT_EQ(sequences, make_sequences(3200 - sequences.size(), 3200));
}

enum class FileFault : std::uint8_t { kEmpty, kCutInRecord, kCutBetweenRecords, kDamagedDirectory, kDamagedMedia };

class ArchiveRestoreOfFaultyFile : public ArchiveRestore, public testing::WithParamInterface<FileFault> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveRestoreOfFaultyFile,
                         testing::Values(FileFault::kEmpty, FileFault::kCutInRecord, FileFault::kCutBetweenRecords,
                                         FileFault::kDamagedDirectory, FileFault::kDamagedMedia));

TEST_P(ArchiveRestoreOfFaultyFile, ReportsTheDamageAndIsCompletedByAnIntactBackup) {
  const FileFault fault = GetParam();
  cluster.store_cameras(2, 0, 100);
  cluster.run_for(2s);
  take_backup();
  // In the file's second record.
  const DiskCopy copy = cluster.find_intact_copies(0).at(make_key(1, 5));
  ASSERT_TRUE(copy.file_name.ends_with(".chunks"));
  ASSERT_GT(copy.record_offset, 0U);
  const SharedBytes content = backup.open_file(copy.file_name)->read(0, 1 << 20);
  const Bytes intact(content.view().begin(), content.view().end());
  Bytes faulty = intact;
  if (fault == FileFault::kEmpty) faulty.clear();
  if (fault == FileFault::kCutInRecord) faulty.resize(copy.entry.media_offset + 1);
  if (fault == FileFault::kCutBetweenRecords) faulty.resize(copy.record_offset);
  if (fault == FileFault::kDamagedDirectory) faulty.at(copy.record_offset + 20) ^= 1;
  if (fault == FileFault::kDamagedMedia) faulty.at(copy.entry.media_offset) ^= 1;
  replace_backup_file(copy.file_name, faulty);
  replace_disk();

  const BackupImporter::Counts counts = restore_and_start();
  EXPECT_LT(counts.restored_blocks, 200);
  EXPECT_EQ(read_sequences(0).size() + read_sequences(1).size(), counts.restored_blocks);
  // A file does not state its length.
  EXPECT_EQ(counts.damaged_blocks + counts.damaged_bytes > 0,
            fault != FileFault::kEmpty && fault != FileFault::kCutBetweenRecords);

  replace_backup_file(copy.file_name, intact);
  const BackupImporter::Counts second = restore_and_start();
  EXPECT_EQ(second.restored_blocks, 200 - counts.restored_blocks);
  EXPECT_EQ(second.damaged_blocks + second.damaged_bytes, 0);
  for (const CameraId camera : {0, 1}) EXPECT_EQ(read_sequences(camera), make_sequences(0, 100));
}

TEST(ArchiveRestoreWithPeers, ReachesEveryNode) {
  ArchiveCluster cluster;
  cluster.store_blocks(0, 0, 50);
  SimulatedFileSystem backup;
  backup.restore_snapshot(cluster.get_disk(0).take_snapshot());
  for (const std::uint32_t node : {0, 1, 2}) cluster.stop_node(node);
  for (const std::uint32_t node : {0, 1, 2}) cluster.wipe_node(node);
  cluster.store_blocks(0, 50, 100);
  cluster.stop_node(1);
  cluster.restore_backup(1, backup);
  cluster.start_node(1);
  cluster.run_for(5s);
  for (const std::uint32_t node : {0, 1, 2}) EXPECT_EQ(cluster.list_sequences_on_disk(node, 0), make_sequences(0, 100));
}

}  // namespace
}  // namespace ridgeline::archive
