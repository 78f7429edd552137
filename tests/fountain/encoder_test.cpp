#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fountain/coefficients.h"
#include "fountain/test_block.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

Bytes generate_row(std::size_t source_count, std::uint32_t symbol_id) {
  Bytes row(source_count, 0xEE);
  fountain::generate_coefficients(symbol_id, row);
  return row;
}

std::uint64_t hash_rows() {
  std::uint64_t hash = 0;
  for (const std::uint32_t source_count : {1, 2, 3, 17, 64, 255, 256, 1600, 4096}) {
    const auto hash_row = [&](std::uint32_t symbol_id) {
      for (const std::uint8_t coefficient : generate_row(source_count, symbol_id)) hash = mix_seed(hash, coefficient);
    };
    const std::uint32_t id_step = source_count < 300 ? 7 : 97;
    for (std::uint32_t symbol_id = 0; symbol_id < source_count + 300; symbol_id += id_step) hash_row(symbol_id);
    hash_row(kMaxSymbolId);
  }
  return hash;
}

// The expected values come from a separate implementation of docs/camera-protocol.md. A change breaks the wire format.
TEST(FountainCoefficients, MatchGoldenValues) {
  EXPECT_THAT(generate_row(10, 10), ElementsAre(221, 152, 173, 157, 93, 150, 61, 170, 142, 244));
  EXPECT_THAT(generate_row(10, 256), ElementsAre(207, 248, 185, 194, 54, 55, 244, 90, 130, 247));
  EXPECT_EQ(hash_rows(), 0x654E770E194ADA99U);
}

// Shift-and-add multiplication, independent of ISA-L.
std::uint8_t multiply_elements(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1) {
    if ((right & 1) != 0) product ^= left;
    left = (left << 1) ^ ((left & 0x80) != 0 ? 0x11D : 0);
  }
  return product;
}

Bytes encode_reference_symbols(const TestBlock& block, std::uint32_t first_symbol_id, std::size_t symbol_count) {
  Bytes symbols(symbol_count * block.symbol_size);
  for (std::size_t index = 0; index < symbol_count; ++index) {
    const Bytes row = generate_row(block.source_count, first_symbol_id + index);
    for (std::size_t offset = 0; offset < block.bytes.size(); ++offset) {
      symbols[index * block.symbol_size + offset % block.symbol_size] ^=
          multiply_elements(block.bytes[offset], row[offset / block.symbol_size]);
    }
  }
  return symbols;
}

TEST(FountainEncoder, MatchesScalarReferenceForAnyIdRange) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Random random(seed);
    const std::size_t symbol_size = 1 + random.draw_index(200);
    const TestBlock block(1 + random.draw_index(50 * symbol_size), symbol_size, seed);
    const std::uint32_t first_symbol_id = random.draw_index(seed % 3 == 0 ? 300 : block.source_count + 1);
    const std::size_t symbol_count = random.draw_index(40);
    ASSERT_EQ(block.encode_range(first_symbol_id, symbol_count),
              encode_reference_symbols(block, first_symbol_id, symbol_count))
        << "seed " << seed;
  }
}

TEST(FountainEncoder, WritesSourceSymbolsVerbatimAndLeavesPartialOutputUntouched) {
  Bytes output(7, 9);
  encode_symbols(Bytes{1, 2, 3, 4, 5}, 2, 0, output);
  EXPECT_THAT(output, ElementsAre(1, 2, 3, 4, 5, 0, 9));
}

TEST(FountainEncoderDeathTest, AbortsOnArgumentsOutsideTheLimits) {
  Bytes output(2);
  EXPECT_DEATH(encode_symbols(Bytes{}, 1, 0, output), "source_count");
  EXPECT_DEATH(encode_symbols(Bytes(kMaxSourceSymbolCount + 1), 1, 0, output), "source_count");
  EXPECT_DEATH(encode_symbols(Bytes(1), 0, 0, output), "symbol_size");
  EXPECT_DEATH(encode_symbols(Bytes(1), 1, kMaxSymbolId, output), "first_symbol_id");
}

}  // namespace
}  // namespace ridgeline
