#include <gtest/gtest.h>

#include <numeric>

#include "fountain/test_block.h"

namespace ridgeline {
namespace {

TEST(FountainRoundTrip, DecodesEverySourceCountUpTo256At30PercentLoss) {
  Random random(1);
  for (std::size_t source_count = 1; source_count <= 256; ++source_count) {
    const std::size_t symbol_size = 64 + random.draw_index(100);
    const TestBlock block(source_count * symbol_size - random.draw_index(symbol_size), symbol_size);
    FountainDecoder decoder = block.make_decoder();
    block.send_until_decoded(0.3, random, decoder);
    ASSERT_EQ(decoder.take_block(), block.bytes) << "source_count " << source_count;
  }
}

TEST(FountainRoundTrip, DecodesShuffledDuplicatedTruncatedAndUnsizedSymbols) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    const std::size_t symbol_size = 1 + random.draw_index(seed % 2 == 0 ? 70 : 1400);
    const TestBlock block(1 + random.draw_index(40 * symbol_size), symbol_size, seed);
    FountainDecoder decoder = block.make_decoder();
    bool is_decoded = false;
    for (std::size_t id_bound = block.source_count + 2; !is_decoded; id_bound += random.draw_index(3)) {
      const std::uint32_t symbol_id = random.draw_index(id_bound);
      Bytes symbol = block.encode_range(symbol_id, 1);
      while (!symbol.empty() && symbol.back() == 0) symbol.pop_back();
      const bool omits_size = symbol_id < block.source_count && random.draw_bernoulli(0.8);
      is_decoded = decoder.add_symbol(symbol_id, omits_size ? 0 : block.bytes.size(), symbol);
    }
    ASSERT_EQ(decoder.take_block(), block.bytes) << "seed " << seed;
  }
}

TEST(FountainRoundTrip, DecodesFromTheHighestSymbolIds) {
  const TestBlock block(5000, 100);
  FountainDecoder decoder = block.make_decoder();
  std::uint32_t symbol_id = kMaxSymbolId;
  while (!block.send_symbol(symbol_id, decoder)) --symbol_id;
  EXPECT_EQ(decoder.take_block(), block.bytes);
}

TEST(FountainRoundTrip, DecodesTwoMegabyteBlock) {
  const TestBlock block(2 << 20, 1360);
  Random random(2);
  FountainDecoder decoder = block.make_decoder();
  block.send_until_decoded(0.3, random, decoder);
  EXPECT_TRUE(decoder.take_block() == block.bytes);
}

TEST(FountainLimits, DecodesMaximumSourceCountAndMaximumSymbolSize) {
  for (const TestBlock& block :
       {TestBlock(kMaxSourceSymbolCount * 512, 512), TestBlock(100 * kMaxSymbolSize - 1, kMaxSymbolSize)}) {
    Random random(3);
    FountainDecoder decoder = block.make_decoder();
    block.send_until_decoded(0.1, random, decoder);
    EXPECT_TRUE(decoder.take_block() == block.bytes);
  }
}

TEST(FountainOverhead, DecodesFromAnyKSymbolsWithIdsBelow256) {
  std::vector<std::uint32_t> symbol_ids(256);
  std::iota(symbol_ids.begin(), symbol_ids.end(), 0);
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(seed);
    const TestBlock block(64 * (1 + random.draw_index(20)), 64);
    std::ranges::shuffle(symbol_ids, random);
    FountainDecoder decoder = block.make_decoder();
    for (std::size_t index = 0; index < block.source_count; ++index) {
      ASSERT_EQ(block.send_symbol(symbol_ids[index], decoder), index + 1 == block.source_count) << "seed " << seed;
    }
    ASSERT_EQ(decoder.take_block(), block.bytes) << "seed " << seed;
  }
}

double measure_mean_overhead(std::size_t source_count) {
  constexpr int kTrialCount = 200;
  const TestBlock block(source_count * 64, 64);
  Random random(source_count);
  double sum = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    FountainDecoder decoder = block.make_decoder();
    sum += block.send_until_decoded(0.3, random, decoder);
  }
  return sum / kTrialCount;
}

TEST(FountainOverhead, MeanAt30PercentLossIsNearZero) {
  for (const std::size_t source_count : {16, 64, 200}) {
    SCOPED_TRACE(source_count);
    EXPECT_LE(measure_mean_overhead(source_count), 0.06);
  }
}

}  // namespace
}  // namespace ridgeline
