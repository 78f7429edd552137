#include <gtest/gtest.h>

#include <limits>
#include <numeric>

#include "fountain/coefficients.h"
#include "fountain/field.h"
#include "fountain/test_block.h"

namespace ridgeline {
namespace {

class FountainDecoderTest : public testing::Test {
 protected:
  bool send_unsized_symbol(std::uint32_t symbol_id) {
    return decoder.add_symbol(symbol_id, 0, block.encode_range(symbol_id, 1));
  }

  // Fails if an earlier symbol was accepted, since that would complete or corrupt the block.
  void expect_decoding_from_source_symbols() {
    for (std::uint32_t symbol_id = 0; symbol_id < block.source_count; ++symbol_id) {
      EXPECT_EQ(block.send_symbol(symbol_id, decoder), symbol_id + 1 == block.source_count);
    }
    EXPECT_EQ(decoder.take_block(), block.bytes);
  }

  // K = 4.
  const TestBlock block{350, 100};
  FountainDecoder decoder = block.make_decoder();
  const Bytes invalid_payload = Bytes(100, 0xAB);
};

TEST_F(FountainDecoderTest, IgnoresSymbolsOutsideTheLimits) {
  EXPECT_FALSE(decoder.add_symbol(kMaxSymbolId + 1, 350, invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(std::numeric_limits<std::uint32_t>::max(), 0, invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(kMaxSourceSymbolCount, 0, invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(0, kMaxSourceSymbolCount * 100 + 1, invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(0, std::numeric_limits<std::size_t>::max(), invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(0, 350, Bytes(101)));
  expect_decoding_from_source_symbols();
}

TEST_F(FountainDecoderTest, IgnoresDuplicatesAndSymbolsThatContradictTheBlockSize) {
  block.send_symbol(0, decoder);
  EXPECT_FALSE(decoder.add_symbol(0, 350, invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(1, 351, invalid_payload));
  EXPECT_FALSE(decoder.add_symbol(4, 0, invalid_payload));
  expect_decoding_from_source_symbols();
}

TEST_F(FountainDecoderTest, IgnoresBlockSizeThatExcludesAnEarlierSourceSymbol) {
  send_unsized_symbol(2);
  EXPECT_FALSE(decoder.add_symbol(0, 200, invalid_payload));
  expect_decoding_from_source_symbols();
}

TEST_F(FountainDecoderTest, DecodesWhenOnlyADuplicateStatesTheBlockSize) {
  for (const std::uint32_t symbol_id : {0, 1, 2, 3}) EXPECT_FALSE(send_unsized_symbol(symbol_id));
  ASSERT_TRUE(block.send_symbol(3, decoder));
  EXPECT_EQ(decoder.take_block(), block.bytes);
}

TEST_F(FountainDecoderTest, IgnoresSymbolsAfterDecoding) {
  expect_decoding_from_source_symbols();
  EXPECT_TRUE(decoder.add_symbol(9, 350, invalid_payload));
}

TEST_F(FountainDecoderTest, DecodesWhenARepairSymbolStatesTheSizeOfACompleteBlock) {
  for (const std::uint32_t symbol_id : {0, 1, 2, 3}) EXPECT_FALSE(send_unsized_symbol(symbol_id));
  ASSERT_TRUE(block.send_symbol(4, decoder));
  EXPECT_TRUE(send_unsized_symbol(0));
  EXPECT_EQ(decoder.take_block(), block.bytes);
}

TEST_F(FountainDecoderTest, IgnoresUnsizedSymbolsBeyondTheBlockEvenIfTheBufferHasSlotsForThem) {
  send_unsized_symbol(0);
  block.send_symbol(1, decoder);
  for (const std::uint32_t symbol_id : {4, 5}) EXPECT_FALSE(decoder.add_symbol(symbol_id, 0, invalid_payload));
  expect_decoding_from_source_symbols();
}

TEST_F(FountainDecoderTest, IgnoresEverySymbolIfSymbolSizeIsInvalid) {
  for (const std::size_t symbol_size : {std::size_t{0}, kMaxSymbolSize + 1, std::numeric_limits<std::size_t>::max()}) {
    EXPECT_FALSE(FountainDecoder(symbol_size).add_symbol(0, 1, {}));
  }
}

TEST(FountainDecoder, HoldsManySymbolsThatPrecedeTheBlockSize) {
  const TestBlock block(200 * 100 - 1, 100);
  FountainDecoder decoder = block.make_decoder();
  for (std::uint32_t id = block.source_count; id-- > 1;)
    ASSERT_FALSE(decoder.add_symbol(id, 0, block.encode_range(id, 1)));
  ASSERT_TRUE(block.send_symbol(block.source_count, decoder));
  EXPECT_EQ(decoder.take_block(), block.bytes);
}

// Sends the source symbols without the block size, in `symbol_ids` order, and then repair symbols.
Bytes decode_live_block(const TestBlock& block, const std::vector<std::uint32_t>& symbol_ids,
                        std::size_t expected_block_size) {
  FountainDecoder decoder(block.symbol_size, expected_block_size);
  for (const std::uint32_t id : symbol_ids) EXPECT_FALSE(decoder.add_symbol(id, 0, block.encode_range(id, 1)));
  for (std::uint32_t id = block.source_count; !block.send_symbol(id, decoder);) ++id;
  return decoder.take_block();
}

TEST(FountainDecoder, DecodesLiveBlocksWhateverTheExpectedBlockSize) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const TestBlock block(1 + random.draw_index(400 * 64), 64, seed);
    const double loss_ratio = std::array{0.0, 0.02, 0.3, 0.9}[random.draw_index(4)];
    std::vector<std::uint32_t> ids;
    for (std::uint32_t id = 0; id < block.source_count; ++id) {
      if (random.draw_bernoulli(loss_ratio)) continue;
      const std::size_t overtaken_count = random.draw_index(std::min<std::size_t>(ids.size(), 40) + 1);
      ids.insert(ids.end() - static_cast<std::ptrdiff_t>(overtaken_count), id);
    }
    const std::size_t expected_block_size = seed % 3 == 0 ? random() : random.draw_index(2 * block.bytes.size());
    ASSERT_EQ(decode_live_block(block, ids, expected_block_size), block.bytes) << "seed " << seed;
  }
}

TEST(FountainDecoder, SourcePrefixEndsAtTheFirstMissingSymbolAndMemoryFollowsTheSymbolCount) {
  constexpr std::size_t kSymbolSize = 10;
  const TestBlock block(500 * kSymbolSize, kSymbolSize);
  FountainDecoder decoder(kSymbolSize);
  std::size_t count = 0;
  for (std::uint32_t id = 498; id > 0; --id) {
    decoder.add_symbol(id, 0, ByteView(block.bytes).subspan(id * kSymbolSize, kSymbolSize));
    ASSERT_TRUE(decoder.get_source_prefix().empty());
    ASSERT_LE(decoder.get_memory_bytes(), (3 * ++count + 32) * kSymbolSize);
  }
  decoder.add_symbol(0, 0, ByteView(block.bytes).first(kSymbolSize));
  EXPECT_TRUE(std::ranges::equal(decoder.get_source_prefix(), ByteView(block.bytes).first(499 * kSymbolSize)));
}

// With K = 2, one in 255 of the repair symbols is a multiple of the first.
TEST(FountainDecoder, DecodesAfterDependentSymbols) {
  const TestBlock block(2 * 64, 64);
  FountainDecoder decoder = block.make_decoder();
  const auto compute_slope = [](std::uint32_t symbol_id) {
    Bytes row(2);
    fountain::generate_coefficients(symbol_id, row);
    return (255 + fountain::kLogarithms[row[0]] - fountain::kLogarithms[row[1]]) % 255;
  };
  int dependent_count = 0;
  for (std::uint32_t symbol_id = 256; symbol_id <= kMaxSymbolId; ++symbol_id) {
    if (compute_slope(symbol_id) != compute_slope(256)) continue;
    ASSERT_FALSE(block.send_symbol(symbol_id, decoder));
    ++dependent_count;
  }
  EXPECT_GT(dependent_count, 100);
  ASSERT_TRUE(block.send_symbol(0, decoder));
  EXPECT_EQ(decoder.take_block(), block.bytes);
}

TEST(FountainDecoder, ReturnsAStatedBlockSizeForArbitraryInput) {
  int decoded_count = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    const std::size_t symbol_size = 1 + random.draw_index(100);
    const std::array<std::size_t, 4> block_sizes{0, 1 + random.draw_index(20 * symbol_size),
                                                 1 + random.draw_index(5000 * symbol_size), random()};
    FountainDecoder decoder(symbol_size);
    for (int index = 0; index < 300; ++index) {
      const auto symbol_id = static_cast<std::uint32_t>(random() >> (32 + random.draw_index(32)));
      const Bytes symbol(random.draw_index(symbol_size + 2), random());
      if (!decoder.add_symbol(symbol_id, block_sizes[random.draw_index(4)], symbol)) continue;
      const std::size_t size = decoder.take_block().size();
      ASSERT_TRUE(size == block_sizes[1] || size == block_sizes[2]) << "seed " << seed;
      ++decoded_count;
      break;
    }
  }
  EXPECT_GT(decoded_count, 100);
}

}  // namespace
}  // namespace ridgeline
