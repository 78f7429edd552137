#include "gateway/radio/block_assembler.h"

#include <gtest/gtest.h>

#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

using Outcome = BlockAssembler::Outcome;
constexpr MonotonicTime kNow{100s};
constexpr MonotonicTime kExpiryTime = kNow + BlockAssembler::kAssemblyLifetime;
constexpr BlockId kBlockId{7, 3};

class BlockAssemblerTest : public testing::Test {
 protected:
  // With the default symbol_size, the block has 4 source symbols.
  BlockAssembler::Result add_symbol(Symbol symbol, bool is_congested = false) {
    if (symbol.block == BlockId{}) symbol.block = kBlockId;
    if (symbol.symbol_size == 0) symbol.symbol_size = 32;
    Bytes data(symbol.symbol_size);
    encode_symbols(CodeKind::kDense, sealed_block, data.size(), symbol.id, data);
    symbol.sealed_size = symbol.id < first_sized_id ? 0 : sealed_block.size();
    symbol.data = data;
    return assembler.add_symbol(kNow, symbol, is_congested, SoleLinkWait(symbol.id));
  }

  Bytes sealed_block = make_random_bytes(120);
  std::size_t first_sized_id = 0;
  BlockAssembler assembler;
};

TEST_F(BlockAssemblerTest, DecodesOnceAndReportsEveryDistinctSymbol) {
  for (const std::uint16_t id : {3, 0, 2}) EXPECT_FALSE(add_symbol({.id = id}).sealed_block);
  EXPECT_EQ(add_symbol({.id = 2}).outcome, Outcome::kDuplicate);
  EXPECT_EQ(add_symbol({.id = 4}, true).sealed_block, sealed_block);
  EXPECT_FALSE(add_symbol({.id = 7}).sealed_block);
  EXPECT_TRUE(assembler.remove_expired(kExpiryTime - 1us).empty());
  const ReceptionReport report = assembler.remove_expired(kExpiryTime).at(0).report;
  EXPECT_EQ(report.sequence, kBlockId.sequence);
  EXPECT_EQ(report.received_count, 5);
  EXPECT_EQ(report.isolated_loss_count, 1);
  EXPECT_TRUE(report.is_congested);
  EXPECT_EQ(report.sole_link_wait, SoleLinkWait{4});
}

TEST_F(BlockAssemblerTest, PredictsTheBlockSizeDespiteAKeyframe) {
  std::optional<Bytes> decoded;
  BlockId block = kBlockId;
  for (const std::size_t source_count : {20, 20, 90, 22}) {
    ++block.sequence;
    sealed_block = make_random_bytes(source_count * 32);
    first_sized_id = source_count - 1;
    for (std::size_t id = 0; id < source_count; ++id) {
      decoded = add_symbol({.block = block, .id = static_cast<std::uint16_t>(id)}).sealed_block;
    }
    ASSERT_EQ(decoded, sealed_block);
  }
  // The buffer that was reserved for 20 symbols. After a misprediction, it would have exactly 22.
  EXPECT_EQ(decoded.value().capacity(), 26 * 32);
}

TEST_F(BlockAssemblerTest, ReportsADropNoticeThatCameFirst) {
  assembler.mark_congested(kBlockId);
  for (const std::uint16_t id : {0, 1, 2, 3}) add_symbol({.id = id});
  const ReceptionReport report = assembler.remove_expired(kNow + BlockAssembler::kAssemblyLifetime).at(0).report;
  EXPECT_TRUE(report.is_congested);
}

TEST_F(BlockAssemblerTest, KeepsAttemptsSeparateAndReportsOnlyTheLiveOne) {
  for (const std::uint16_t id : {0, 1, 2}) add_symbol({.id = id});
  EXPECT_FALSE(add_symbol({.attempt = 1, .id = 3}).sealed_block);
  EXPECT_EQ(assembler.remove_expired(kExpiryTime).size(), 1U);
}

TEST_F(BlockAssemblerTest, OnlyAVerifiedBlockSuppressesLateLiveSymbols) {
  add_symbol({});
  assembler.remove_expired(kExpiryTime);
  EXPECT_EQ(add_symbol({}).outcome, Outcome::kAdded);
  assembler.mark_verified(kBlockId);
  assembler.remove_expired(kExpiryTime);
  EXPECT_EQ(add_symbol({}).outcome, Outcome::kDuplicate);
  EXPECT_EQ(add_symbol({.attempt = 1}).outcome, Outcome::kAdded);
}

TEST_F(BlockAssemblerTest, RejectsContradictingSymbolsAndBoundsItsAssemblies) {
  add_symbol({});
  EXPECT_EQ(add_symbol({.id = 1, .symbol_size = 48}).outcome, Outcome::kRejected);
  EXPECT_EQ(add_symbol({.code = 1, .id = 1}).outcome, Outcome::kRejected);
  for (std::uint32_t sequence = 0; sequence < 1000; ++sequence) add_symbol({.block = {8, sequence}});
  EXPECT_EQ(add_symbol({.block = {9, 0}}).outcome, Outcome::kRejected);
  EXPECT_EQ(add_symbol({.id = 1}).outcome, Outcome::kAdded);
}

}  // namespace
}  // namespace ridgeline
