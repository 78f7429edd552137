#include "camera/spool.h"

#include <gtest/gtest.h>

#include "testbed/simulator/simulated_file_system.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr std::uint32_t kEpoch = 7;
constexpr std::size_t kMediaBytes = 100;
constexpr std::uint64_t kDiskBlockBytes = 4096;
constexpr std::uint64_t kQuotaBytes = 5 * kDiskBlockBytes;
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
  EXPECT_EQ(spool.get_discarded_count(), 2U);
  EXPECT_EQ(file_system.list_files().size(), 5U);
  EXPECT_EQ(take_due_blocks(spool), (Sequences{2, 3, 4, 5, 6}));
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
  EXPECT_EQ(large_spool.get_discarded_count(), 69U);
  EXPECT_EQ(large_spool.take_due_block(kNow, kNever).value().header.id.sequence, 69U);
}

TEST_F(SpoolTest, BlocksWithoutEpochGoToDiskButAreNotDueAndEndWithTheBoot) {
  for (std::uint32_t sequence = 0; sequence < 3; ++sequence) spool.add({{.id = {0, sequence}}, {}}, kNow);
  write_blocks(spool, {0});
  EXPECT_EQ(file_system.list_files().size(), 4U);
  EXPECT_EQ(take_due_blocks(spool), Sequences{0});
  EXPECT_EQ(spool.take_block_without_epoch().value().header.id, (BlockId{0, 0}));
  Spool recovered(file_system, kQuotaBytes);
  EXPECT_FALSE(recovered.take_block_without_epoch());
  EXPECT_EQ(recovered.get_discarded_count(), 2U);
  EXPECT_EQ(take_due_blocks(recovered), Sequences{0});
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
    ASSERT_EQ(recovered.get_discarded_count(), 1U);
    ASSERT_EQ(file_system.list_files().size(), 1U);
  }
}

}  // namespace
}  // namespace ridgeline
