#include "fountain/gfni_kernel.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <array>
#include <boost/mp11/algorithm.hpp>

namespace ridgeline::fountain {
namespace {

constexpr std::size_t kRegisterBytes = 64;
// A tile is a whole number of register pairs wide.
constexpr std::size_t kPairBytes = 2 * kRegisterBytes;

// A wide tile spreads the loads of factors and pointers over more products. Each column takes a register per row for
// its sums, and two for its operands, which a single row can read from memory instead.
constexpr std::size_t get_max_pair_count(std::size_t row_count) { return row_count == 1 ? 11 : 14 / (row_count + 2); }
static_assert(get_max_pair_count(kMaxBatchRowCount) == 1);

// Multiplication by a field element, as the 8 x 8 bit matrix that GF2P8AFFINEQB takes.
using BitMatrix = std::uint64_t;

constexpr auto kBitMatrices = [] {
  std::array<BitMatrix, kFieldSize> matrices{};
  for (std::size_t element = 0; element < kFieldSize; ++element) {
    std::uint8_t product = element;
    for (int input_bit = 0; input_bit < 8; ++input_bit, product = multiply_by_two(product)) {
      for (int bit = 0; bit < 8; ++bit)
        matrices[element] |= (BitMatrix{product} >> bit & 1) << (8 * (7 - bit) + input_bit);
    }
  }
  return matrices;
}();

// Returns sum + first_factor * first + second_factor * second.
[[gnu::target("avx512bw,gfni")]] __m512i add_products(__m512i sum, __m512i first_factor, __m512i first,
                                                      __m512i second_factor, __m512i second) {
  constexpr int kThreeWayXor = 0x96;
  return _mm512_ternarylogic_epi64(sum, _mm512_gf2p8affine_epi64_epi8(first, first_factor, 0),
                                   _mm512_gf2p8affine_epi64_epi8(second, second_factor, 0), kThreeWayXor);
}

// `factors` has kRowCount entries per input, followed by kRowCount zeros. The last pair is moved back to end within
// `vector_size`; it then overlaps the one before it, which needs no masks.
template <std::size_t kRowCount, std::size_t kPairCount>
[[gnu::target("avx512bw,gfni")]] void multiply_tile(const BitMatrix* factors, InputVectors inputs,
                                                    OutputVectors outputs, std::size_t offset,
                                                    std::size_t vector_size) {
  constexpr std::size_t kWidth = 2 * kPairCount;
  // Relative to the tile, and negative if less than a pair remains. With addresses relative to the vector, GCC
  // keeps an offset per column and runs out of registers.
  const auto last_pair_offset = std::min<std::ptrdiff_t>(
      (kPairCount - 1) * kPairBytes, static_cast<std::ptrdiff_t>(vector_size - kPairBytes - offset));
  const auto get_address = [=](auto* tile, std::size_t column) {
    return column + 2 < kWidth ? tile + column * kRegisterBytes : tile + last_pair_offset + column % 2 * kRegisterBytes;
  };
  // std::array would drop the alignment attribute of __m512i.
  __m512i sums[kRowCount][kWidth];
#pragma GCC unroll 32
  for (std::size_t index = 0; index < kRowCount * kWidth; ++index)
    sums[index / kWidth][index % kWidth] = _mm512_setzero_si512();
  for (std::size_t index = 0; index < inputs.size(); index += 2, factors += 2 * kRowCount) {
    const std::uint8_t* const first = inputs[index] + offset;
    const std::uint8_t* const second = inputs[std::min(index + 1, inputs.size() - 1)] + offset;
#pragma GCC unroll 32
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const __m512i first_factor = _mm512_set1_epi64(static_cast<std::int64_t>(factors[row]));
      const __m512i second_factor = _mm512_set1_epi64(static_cast<std::int64_t>(factors[kRowCount + row]));
#pragma GCC unroll 32
      for (std::size_t column = 0; column < kWidth; ++column) {
        sums[row][column] =
            add_products(sums[row][column], first_factor, _mm512_loadu_si512(get_address(first, column)), second_factor,
                         _mm512_loadu_si512(get_address(second, column)));
      }
    }
  }
#pragma GCC unroll 32
  for (std::size_t row = 0; row < kRowCount; ++row) {
    std::uint8_t* const output = outputs[row] + offset;
#pragma GCC unroll 32
    for (std::size_t column = 0; column < kWidth; ++column)
      _mm512_storeu_si512(get_address(output, column), sums[row][column]);
  }
}

template <std::size_t kRowCount>
void multiply_batch(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size) {
  ScratchVector<BitMatrix, 256 * kRowCount> factors((inputs.size() + 1) * kRowCount, boost::container::default_init);
  BitMatrix* factor = factors.data();
  for (std::size_t column = 0; column < inputs.size(); ++column) {
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kRowCount; ++row) *factor++ = kBitMatrices[rows[row][column]];
  }
  std::fill_n(factor, kRowCount, 0);
  constexpr std::size_t kMaxPairCount = get_max_pair_count(kRowCount);
  for (std::size_t offset = 0; offset < vector_size; offset += kMaxPairCount * kPairBytes) {
    const std::size_t last_pair = std::min((vector_size - offset - 1) / kPairBytes, kMaxPairCount - 1);
    boost::mp11::mp_with_index<kMaxPairCount>(last_pair, [&](auto index) {
      multiply_tile<kRowCount, index + 1>(factors.data(), inputs, outputs, offset, vector_size);
    });
  }
}

}  // namespace

bool is_gfni_kernel_usable(std::size_t vector_size) {
  return vector_size >= kPairBytes && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni");
}

void multiply_matrix_with_gfni(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size) {
  while (!rows.empty()) {
    const std::size_t row_count = std::min(rows.size(), kMaxBatchRowCount);
    boost::mp11::mp_with_index<kMaxBatchRowCount>(
        row_count - 1, [&](auto last_row) { multiply_batch<last_row + 1>(rows, inputs, outputs, vector_size); });
    rows = rows.subspan(row_count);
    outputs = outputs.subspan(row_count);
  }
}

}  // namespace ridgeline::fountain

#endif
