#include "camera/spool.h"

#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include "camera/camera.h"
#include "camera/faulty_file_system.h"
#include "runtime/posix_file_system.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"
#include "testbed/simulator/simulated_file_system.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr std::uint32_t kEpoch = 7;
constexpr std::size_t kMediaBytes = 100;
constexpr std::uint64_t kDiskBlockBytes = 4096;
constexpr std::uint64_t kQuotaBytes = 5 * kDiskBlockBytes;
using DatedIds = std::vector<std::pair<BlockId, UtcTime>>;
using Sequences = std::vector<std::uint32_t>;

Block make_block(std::uint32_t sequence) {
  return {{.id = {kEpoch, sequence}, .frame_count = 3}, SharedBytes(make_random_bytes(kMediaBytes, sequence))};
}

void write_blocks(Spool& spool, const Sequences& sequences) {
  for (const std::uint32_t sequence : sequences) spool.add(make_block(sequence), kNow);
  spool.flush(kNow);
}

// Verifies every block that is due, and returns their sequence numbers.
Sequences take_due_blocks(Spool& spool) {
  Sequences sequences;
  // An invalid file makes one call return nothing, so an empty result does not end the loop.
  for (int attempt = 0; attempt < 10; ++attempt) {
    const std::optional<Block> block = spool.take_due_block(kNow, kNever);
    if (!block) continue;
    const Block expected = make_block(sequences.emplace_back(block->header.id.sequence));
    EXPECT_EQ(block->header, expected.header);
    EXPECT_EQ(copy_bytes(block->media.view()), copy_bytes(expected.media.view()));
  }
  return sequences;
}

void write_pending_block(Spool& spool, UtcTime provisional_time) {
  spool.add({{.id = {0, spool.get_first_sequence()}, .capture_utc = provisional_time, .duration = 1s}, {}}, kNow);
  spool.flush(kNow);
}

DatedIds take_due_headers(Spool& spool) {
  DatedIds headers;
  while (const auto block = spool.take_due_block(kNow, kNever))
    headers.emplace_back(block->header.id, block->header.capture_utc);
  return headers;
}

void copy_release_files(const std::string& release, FileSystem& file_system) {
  for (const auto& entry : std::filesystem::directory_iterator(RIDGELINE_SOURCE_DIRECTORY "/tests/camera/" + release)) {
    const std::string text = read_text_file(entry.path());
    const SharedBytes content(Bytes(text.begin(), text.end()));
    file_system.open_file(entry.path().filename())->append({&content, 1});
  }
}

class SpoolTest : public testing::Test {
 protected:
  SimulatedFileSystem file_system;
  Spool spool{file_system, kQuotaBytes};
};

TEST_F(SpoolTest, BlockSavedBeforeItsRetryTimeIsNeverWritten) {
  spool.add(make_block(0), kNow + 1s);
  spool.flush(kNow);
  EXPECT_TRUE(file_system.list_files().empty());
  EXPECT_TRUE(take_due_blocks(spool).empty());
  EXPECT_TRUE(spool.remove_saved({{kEpoch, 0}, 1}));
  spool.flush(kNow + 2s);
  EXPECT_TRUE(file_system.list_files().empty());
  EXPECT_EQ(spool.get_size_bytes(), 0U);
}

TEST_F(SpoolTest, RecoversTheEpochAndTheUnsavedBlocks) {
  spool.store_epoch(kEpoch - 1);
  spool.store_epoch(kEpoch);
  write_blocks(spool, {0, 1, 2, 3});
  spool.remove_saved({{kEpoch, 1}, 2});
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(recovered.get_epoch(), kEpoch);
  EXPECT_EQ(take_due_blocks(recovered), (Sequences{0, 3}));
}

TEST_F(SpoolTest, QuotaDiscardsTheOldestBlocks) {
  write_blocks(spool, {0, 1, 2, 3});
  write_blocks(spool, {4, 5, 6});
  EXPECT_EQ(spool.get_losses().discarded_count, 2U);
  EXPECT_EQ(file_system.list_files().size(), 5U);
  EXPECT_EQ(take_due_blocks(spool), (Sequences{2, 3, 4, 5, 6}));
}

// Writes blocks of `size_bytes` with the sequence numbers from `first` to `end`, exclusive.
void write_sized_blocks(Spool& spool, std::uint32_t first, std::uint32_t end, std::size_t size_bytes) {
  for (std::uint32_t sequence = first; sequence < end; ++sequence) {
    spool.add({make_block(sequence).header, SharedBytes(Bytes(size_bytes))}, kNow);
    spool.flush(kNow);
  }
}

TEST_F(SpoolTest, WithoutAQuotaLeavesAFifthOfTheDiskAndKeepsTheNewestBlocks) {
  file_system.set_capacity(10 << 20);
  Spool unlimited(file_system, kNoSpoolQuota);
  write_sized_blocks(unlimited, 0, 200, 100'000);
  EXPECT_NEAR(static_cast<double>(file_system.get_free_bytes()), 2 << 20, 250'000);
  EXPECT_EQ(unlimited.get_losses().failed_write_count, 0U);
  EXPECT_EQ(unlimited.find_newest_header().value().id.sequence, 199U);
}

TEST_F(SpoolTest, SmallBlocksLeaveInodes) {
  file_system.set_capacity(100 * 16'384);
  Spool unlimited(file_system, kNoSpoolQuota);
  write_sized_blocks(unlimited, 0, 200, 1000);
  EXPECT_LT(file_system.list_files().size(), 100U);
}

TEST_F(SpoolTest, DoesNotShrinkWhenAnotherProgramFillsTheDisk) {
  Spool unlimited(file_system, kNoSpoolQuota);
  write_sized_blocks(unlimited, 0, 50, 100'000);
  file_system.set_capacity(file_system.get_used_bytes() + 150'000);
  write_sized_blocks(unlimited, 50, 100, 100'000);
  EXPECT_EQ(file_system.list_files().size(), 50U);
}

TEST_F(SpoolTest, RecoveredBlocksCountLikeNewOnesAndObeyALoweredQuota) {
  write_blocks(spool, {0, 1, 2, 3, 4});
  EXPECT_EQ(Spool(file_system, kQuotaBytes).get_size_bytes(), spool.get_size_bytes());
  Spool recovered(file_system, 2 * kDiskBlockBytes);
  EXPECT_EQ(file_system.list_files().size(), 2U);
  EXPECT_EQ(take_due_blocks(recovered), (Sequences{3, 4}));
}

TEST_F(SpoolTest, WrittenBlocksAndTheEpochSurviveAPowerLoss) {
  spool.store_epoch(kEpoch);
  write_blocks(spool, {0, 1, 2, 3, 4});
  file_system.lose_power();
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(recovered.get_epoch(), kEpoch);
  EXPECT_EQ(take_due_blocks(recovered), (Sequences{0, 1, 2, 3, 4}));
}

TEST_F(SpoolTest, BlocksWaitInMemoryWhileTheDiskIsFull) {
  file_system.set_full(true);
  write_blocks(spool, {0, 1});
  EXPECT_TRUE(file_system.list_files().empty());
  EXPECT_EQ(spool.take_due_block(kNow, kNow).value().header, make_block(0).header);
  file_system.set_full(false);
  spool.flush(kNow + 1s);
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_blocks(recovered), (Sequences{0, 1}));
}

TEST_F(SpoolTest, MemoryIsBoundedWhileTheDiskIsFull) {
  Spool large_spool(file_system, std::uint64_t{1} << 30);
  const SharedBytes media(Bytes(1 << 20));
  file_system.set_full(true);
  for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
    large_spool.add({{.id = {kEpoch, sequence}}, media}, kNow);
    large_spool.flush(kNow);
  }
  EXPECT_EQ(large_spool.get_losses().discarded_count, 69U);
  EXPECT_EQ(large_spool.take_due_block(kNow, kNever).value().header.id.sequence, 69U);
}

TEST_F(SpoolTest, PendingBlocksSurviveRebootsAndKeepTheirFirstEpochAndDate) {
  write_pending_block(spool, UtcTime{10s});
  EXPECT_TRUE(take_due_headers(spool).empty());
  for (const std::uint32_t epoch : {0U, kEpoch, 0U, kEpoch + 1}) {
    file_system.lose_power();
    Spool recovered(file_system, kQuotaBytes);
    write_pending_block(recovered, recovered.find_pending_end_time().value_or(UtcTime{20s}));
    if (epoch != 0) recovered.assign_epoch(epoch, epoch * 100s);
  }
  file_system.lose_power();
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(recovered.get_epoch(), kEpoch + 1);
  EXPECT_EQ(take_due_headers(recovered), (DatedIds{{{kEpoch, 0}, UtcTime{710s}},
                                                   {{kEpoch, 2}, UtcTime{711s}},
                                                   {{kEpoch, 4}, UtcTime{712s}},
                                                   {{kEpoch + 1, 5}, UtcTime{820s}},
                                                   {{kEpoch + 1, 7}, UtcTime{821s}}}));
  for (const std::uint32_t epoch : {kEpoch, kEpoch + 1}) recovered.remove_saved({{epoch, 0}, 8});
  EXPECT_EQ(Spool(file_system, kQuotaBytes).get_first_sequence(), 0U);
  EXPECT_EQ(file_system.list_files(), std::vector<std::string>{"0000000000000008.epoch"});
}

TEST_F(SpoolTest, DiskNeverRecallsAnEpochWithoutItsGrant) {
  write_pending_block(spool, UtcTime{10s});
  file_system.set_full(true);
  spool.assign_epoch(kEpoch, 100s);
  file_system.set_full(false);
  write_blocks(spool, {1});
  file_system.lose_power();
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_headers(recovered), (DatedIds{{{kEpoch, 0}, UtcTime{110s}}, {{kEpoch, 1}, UtcTime{}}}));
}

TEST_F(SpoolTest, HoldsThePendingBlocksOfEarlierBootsAcrossRebootsUntilTheyAreVerified) {
  write_pending_block(spool, UtcTime{10s});
  Spool second(file_system, kQuotaBytes);
  write_pending_block(second, UtcTime{20s});
  second.require_verification();
  second.assign_epoch(kEpoch, 0s);
  EXPECT_EQ(take_due_headers(second), (DatedIds{{{kEpoch, 2}, UtcTime{20s}}}));

  file_system.lose_power();
  Spool third(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_headers(third), (DatedIds{{{kEpoch, 2}, UtcTime{20s}}}));
  EXPECT_EQ(third.list_unverified_boots().size(), 1U);
  third.finish_verification({{kEpoch - 2, {1, 5s}}});

  file_system.lose_power();
  Spool fourth(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_headers(fourth), (DatedIds{{{kEpoch - 2, 0}, UtcTime{15s}}, {{kEpoch, 2}, UtcTime{20s}}}));
}

TEST_F(SpoolTest, DateCorrectionsApplyToTheirRangesAndSurviveAReboot) {
  for (std::uint32_t sequence = 0; sequence < 4; ++sequence) {
    spool.add({{.id = {kEpoch, sequence}, .capture_time = kNow + sequence * 1h}, {}}, kNow);
  }
  spool.flush(kNow);
  spool.correct_dates({{kEpoch, 0}, 2, 100s});
  spool.correct_dates({{kEpoch, 1}, 3, -4s, kNow, kNow + 4h});
  file_system.lose_power();
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_headers(recovered), (DatedIds{{{kEpoch, 0}, UtcTime{100s}},
                                                   {{kEpoch, 1}, UtcTime{99s}},
                                                   {{kEpoch, 2}, UtcTime{-2s}},
                                                   {{kEpoch, 3}, UtcTime{}}}));
}

// The camera program of commit 9fc46da wrote release_0.5.0/ in three boots, of which only the second reached a gateway.
// Never regenerate the files.
TEST_F(SpoolTest, OpensTheFilesOfRelease050Whole) {
  constexpr std::uint32_t kStoredEpoch = 0x01ec9e07;
  copy_release_files("release_0.5.0", file_system);
  Spool recovered(file_system, 1 << 20);
  EXPECT_EQ(recovered.get_epoch(), kStoredEpoch);
  recovered.assign_epoch(kStoredEpoch + 1, 1s);
  const DatedIds headers = take_due_headers(recovered);
  ASSERT_EQ(headers.size(), 15U);
  EXPECT_EQ(headers[0], std::pair(BlockId{kStoredEpoch, 0}, UtcTime{1'799'509'761'056'129us + 58us}));
  EXPECT_EQ(headers[10], std::pair(BlockId{kStoredEpoch, 11}, UtcTime{1'799'509'768'690'220us}));
  EXPECT_EQ(headers[14], std::pair(BlockId{kStoredEpoch + 1, 13}, UtcTime{1'799'509'770'483'363us + 1s}));
  EXPECT_EQ(recovered.get_losses().block_count, 0U);
}

TEST_F(SpoolTest, KeepsABlockThatCannotBeReadAndReportsIt) {
  write_blocks(spool, {0});
  FaultyFileSystem faulty(file_system);
  Spool recovered(faulty, kQuotaBytes);
  faulty.is_unreadable = true;
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(recovered.take_due_block(kNow, kNow));
  EXPECT_EQ(recovered.get_losses().block_count, 1U);
  faulty.is_unreadable = false;
  EXPECT_EQ(recovered.take_due_block(kNow + 60s, kNever).value().header, make_block(0).header);
}

TEST_F(SpoolTest, RewritesABlockAndTheEpochAfterAFailedSync) {
  file_system.set_sync_failing(true);
  spool.store_epoch(kEpoch + 1);
  write_blocks(spool, {0});
  file_system.set_sync_failing(false);
  spool.flush(kNow + 1s);
  file_system.lose_power();
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(recovered.get_epoch(), kEpoch + 1);
  EXPECT_EQ(take_due_blocks(recovered), Sequences{0});
}

TEST_F(SpoolTest, RewritesTheBlocksWhoseSyncFailsDuringAStop) {
  for (const std::uint32_t sequence : {0, 1, 2}) spool.add(make_block(sequence), kNow);
  file_system.set_sync_failing(true);
  spool.flush_all();
  EXPECT_EQ(spool.get_losses().discarded_count, 0U);
  file_system.set_sync_failing(false);
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_blocks(recovered), (Sequences{0, 1, 2}));
}

TEST_F(SpoolTest, RetriesTheEpochWithoutAnyBlockToWrite) {
  FaultyFileSystem faulty(file_system);
  faulty.is_read_only = true;
  Spool read_only(faulty, kQuotaBytes);
  read_only.store_epoch(kEpoch);
  EXPECT_EQ(read_only.get_losses().failed_write_count, 1U);
  faulty.is_read_only = false;
  read_only.flush(kNow);
  file_system.lose_power();
  EXPECT_EQ(Spool(file_system, kQuotaBytes).get_epoch(), kEpoch);
}

TEST_F(SpoolTest, ABootThatCannotListTheDirectoryLosesNoPendingBlock) {
  write_pending_block(spool, UtcTime{10s});
  FaultyFileSystem faulty(file_system);
  faulty.is_unreadable = true;
  Spool unlisted(faulty, kQuotaBytes);
  faulty.is_unreadable = false;
  write_pending_block(unlisted, UtcTime{20s});
  Spool recovered(file_system, kQuotaBytes);
  recovered.assign_epoch(kEpoch, 0s);
  EXPECT_EQ(take_due_headers(recovered),
            (DatedIds{{{kEpoch, 0}, UtcTime{10s}}, {{kEpoch, unlisted.get_first_sequence()}, UtcTime{20s}}}));
}

TEST_F(SpoolTest, WriteDoesNotRemoveTheFileOfAnEarlierBoot) {
  FaultyFileSystem faulty(file_system);
  for (const UtcTime capture_utc : {UtcTime{10s}, UtcTime{20s}}) {
    faulty.is_unreadable = true;
    Spool unlisted(faulty, kQuotaBytes);
    faulty.is_unreadable = false;
    write_pending_block(unlisted, capture_utc);
  }
  Spool recovered(file_system, kQuotaBytes);
  recovered.assign_epoch(kEpoch, 0s);
  EXPECT_EQ(take_due_headers(recovered).at(0).second, UtcTime{10s});
}

TEST_F(SpoolTest, UsesTheDiskOnlyInBackgroundTasks) {
  write_blocks(spool, {0, 1});
  FaultyFileSystem faulty(file_system);
  bool is_stalled = false;
  std::function<void()> stalled_task;
  Spool recovered(faulty, kQuotaBytes, {}, [&](std::function<void()> task) {
    if (!is_stalled) return task();
    stalled_task = std::move(task);
  });
  is_stalled = true;
  const int call_count = faulty.call_count;
  EXPECT_FALSE(recovered.take_due_block(kNow, kNever));
  write_blocks(recovered, {2, 3});
  recovered.remove_saved({{kEpoch, 1}, 2});
  recovered.store_epoch(kEpoch + 1);
  EXPECT_EQ(faulty.call_count, call_count);

  is_stalled = false;
  if (stalled_task) stalled_task();
  recovered.flush_all();
  EXPECT_EQ(recovered.take_due_block(kNow, kNever).value().header, make_block(0).header);
  Spool next(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_blocks(next), (Sequences{0, 3}));
}

TEST_F(SpoolTest, DiskWithSlowSyncsHasEachBlockSoonAndNeedsFewSyncsToStop) {
  constexpr std::uint32_t kBlockCount = 100;
  FaultyFileSystem faulty(file_system);
  bool is_slow = false;
  std::function<void()> task;
  Spool slow(faulty, std::uint64_t{1} << 30, {}, [&](std::function<void()> next_task) {
    if (!is_slow) return next_task();
    task = std::move(next_task);
  });
  is_slow = true;
  for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
    slow.add({{.id = {kEpoch, sequence}}, SharedBytes(Bytes(1000))}, kNow);
    slow.flush(kNow);
    // One sync lasts as long as four blocks.
    while (task && faulty.directory_sync_count <= sequence / 4) {
      std::exchange(task, {})();
      slow.flush(kNow);
    }
    // A crash of the process would lose only the blocks of two syncs.
    ASSERT_GE(file_system.list_files().size() + 8, sequence);
  }
  is_slow = false;
  if (task) task();
  const std::uint32_t sync_count = faulty.directory_sync_count;
  slow.flush_all();
  EXPECT_LE(faulty.directory_sync_count, sync_count + 1);
  EXPECT_EQ(file_system.list_files().size(), kBlockCount);
}

// The disk completes one synced write for every two blocks that are captured.
TEST_F(SpoolTest, DiskWithSlowSyncsDiscardsNoBlock) {
  constexpr std::uint32_t kBlockCount = 100;
  FaultyFileSystem faulty(file_system);
  bool is_slow = false;
  std::function<void()> task;
  Spool slow(faulty, std::uint64_t{1} << 30, {}, [&](std::function<void()> next_task) {
    if (!is_slow) return next_task();
    task = std::move(next_task);
  });
  is_slow = true;
  const SharedBytes media{Bytes(std::size_t{1} << 20)};
  for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
    slow.add({{.id = {kEpoch, sequence}}, media}, kNow);
    slow.flush(kNow);
    while (task && faulty.directory_sync_count <= sequence / 2) {
      std::exchange(task, {})();
      slow.flush(kNow);
    }
  }
  is_slow = false;
  if (task) task();
  slow.flush_all();
  EXPECT_EQ(slow.get_losses().block_count, 0U);
  EXPECT_EQ(file_system.list_files().size(), kBlockCount);
}

TEST(SpoolPermissionTest, BackfillsAFileThatCannotBeOpenedForWriting) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  Spool spool(*file_system, kQuotaBytes);
  write_blocks(spool, {0});
  std::filesystem::permissions(directory.get_path(), perms::all);
  std::filesystem::permissions(directory.get_path() / file_system->list_files().at(0),
                               perms::owner_read | perms::group_read | perms::others_read);
  // File permissions do not bind root. This affects only the calling thread.
  ::setfsuid(::geteuid() == 0 ? 65534 : ::geteuid());
  const Sequences sequences = take_due_blocks(spool);
  ::setfsuid(::geteuid());
  EXPECT_EQ(sequences, Sequences{0});
}

// release_0.4.0/ holds files that commit 612a236 wrote: two blocks with an epoch, two pending ones with a grant, and
// two without. Never regenerate them.
TEST_F(SpoolTest, OpensTheReleasedVersionsFilesWhole) {
  copy_release_files("release_0.4.0", file_system);
  Spool recovered(file_system, 1 << 20);
  EXPECT_EQ(recovered.get_epoch(), 8U);
  recovered.assign_epoch(9, 2000s);
  const DatedIds expected{{{7, 0}, UtcTime{10s}},   {{7, 1}, UtcTime{11s}},   {{8, 0}, UtcTime{1020s}},
                          {{8, 1}, UtcTime{1021s}}, {{9, 2}, UtcTime{2030s}}, {{9, 3}, UtcTime{2031s}}};
  for (const auto& [id, utc] : expected) {
    const Block block = recovered.take_due_block(kNow, kNever).value();
    EXPECT_EQ(block.header, (BlockHeader{5, id, BootId{6}, kNow, utc, 1s, 3, true, 2, GapCause::kNoRoute}));
    EXPECT_EQ(copy_bytes(block.media.view()), Bytes(kMediaBytes, static_cast<std::uint8_t>(id.sequence + 1)));
  }
  EXPECT_EQ(recovered.get_losses().block_count, 0U);
}

TEST_F(SpoolTest, BlocksThatAreNeverSavedDoNotStarveTheOthers) {
  write_blocks(spool, {0, 1, 2, 3, 4});
  std::set<std::uint32_t> sequences;
  // Each block is due again at once.
  for (int count = 0; count < 10; ++count)
    sequences.insert(spool.take_due_block(kNow, kNow).value().header.id.sequence);
  EXPECT_EQ(sequences.size(), 5U);
}

TEST_F(SpoolTest, FlushAllMakesBlocksDurableBeforeTheirRetryTime) {
  spool.add(make_block(0), kNow + 1s);
  spool.flush_all();
  file_system.lose_power();
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_EQ(take_due_blocks(recovered), Sequences{0});
}

TEST_F(SpoolTest, CountsEachFailedWriteAndEachLostBlockOnce) {
  file_system.set_full(true);
  write_blocks(spool, {0});
  spool.flush(kNow + 1s);
  spool.flush_all();
  EXPECT_EQ(spool.get_losses().failed_write_count, 3U);
  EXPECT_EQ(spool.get_losses().discarded_count, 1U);
  EXPECT_EQ(spool.get_losses().block_count, 1U);
}

TEST(SpoolSyncTest, CountsAFailedSync) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  Spool spool(*file_system, kQuotaBytes);
  // fdatasync() fails with EINVAL on a character device.
  std::filesystem::create_symlink("/dev/null", directory.get_path() / "0000000000000007.epoch");
  spool.store_epoch(kEpoch);
  EXPECT_EQ(spool.get_losses().failed_sync_count, 1U);
  EXPECT_NE(spool.get_losses().last_reason.find("0000000000000007.epoch"), std::string::npos);
}

TEST_F(SpoolTest, RecoveryDiscardsATornOrCorruptedFile) {
  write_blocks(spool, {0, 1});
  const std::string name = file_system.list_files().front();
  const Bytes content = copy_bytes(file_system.open_file(name)->read(0, kQuotaBytes).view());
  file_system.remove_file(name);
  for (const Bytes& mutation : list_mutations(content)) {
    const SharedBytes piece(mutation);
    file_system.open_file(name)->append({&piece, 1});
    Spool recovered(file_system, kQuotaBytes);
    ASSERT_EQ(take_due_blocks(recovered), Sequences{1});
    ASSERT_EQ(recovered.get_losses().discarded_count, 1U);
    ASSERT_EQ(file_system.list_files().size(), 1U);
  }
}

}  // namespace
}  // namespace ridgeline
