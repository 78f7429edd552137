#include "fountain/gfni_kernel.h"

#ifdef __x86_64__

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <array>
#include <boost/mp11/algorithm.hpp>

namespace ridgeline::fountain {
namespace {

// A tile is two registers wide. With kMaxBatchRowCount rows, its sums and operands fill 30 of the 32 registers.
constexpr std::size_t kRegisterBytes = 64;
constexpr std::size_t kTileBytes = 2 * kRegisterBytes;

// Multiplication by a field element, as the 8 x 8 bit matrix that GF2P8AFFINEQB takes.
using BitMatrix = std::uint64_t;

std::array<BitMatrix, 256> make_bit_matrices() {
  std::array<BitMatrix, 256> matrices{};
  for (std::size_t element = 0; element < matrices.size(); ++element) {
    for (int input_bit = 0; input_bit < 8; ++input_bit) {
      const BitMatrix product = gf_mul(element, 1 << input_bit);
      for (int bit = 0; bit < 8; ++bit) matrices[element] |= (product >> bit & 1) << (8 * (7 - bit) + input_bit);
    }
  }
  return matrices;
}

// Returns sum + first_factor * first + second_factor * second.
[[gnu::target("avx512bw,gfni")]] __m512i add_products(__m512i sum, __m512i first_factor, __m512i first,
                                                      __m512i second_factor, __m512i second) {
  constexpr int kThreeWayXor = 0x96;
  return _mm512_ternarylogic_epi64(sum, _mm512_gf2p8affine_epi64_epi8(first, first_factor, 0),
                                   _mm512_gf2p8affine_epi64_epi8(second, second_factor, 0), kThreeWayXor);
}

// `factors` has kRowCount entries per input, followed by kRowCount zeros.
template <std::size_t kRowCount>
[[gnu::target("avx512bw,gfni")]] void multiply_tile(const BitMatrix* factors, InputVectors inputs,
                                                    OutputVectors outputs, std::size_t offset) {
  // std::array would drop the alignment attribute of __m512i.
  __m512i sums[kRowCount][2];
#pragma GCC unroll 16
  for (auto& sum : sums) sum[0] = sum[1] = _mm512_setzero_si512();
  for (std::size_t index = 0; index < inputs.size(); index += 2, factors += 2 * kRowCount) {
    const std::uint8_t* const first = inputs[index] + offset;
    const std::uint8_t* const second = inputs[std::min(index + 1, inputs.size() - 1)] + offset;
    const __m512i first_low = _mm512_loadu_si512(first);
    const __m512i first_high = _mm512_loadu_si512(first + kRegisterBytes);
    const __m512i second_low = _mm512_loadu_si512(second);
    const __m512i second_high = _mm512_loadu_si512(second + kRegisterBytes);
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const __m512i first_factor = _mm512_set1_epi64(static_cast<std::int64_t>(factors[row]));
      const __m512i second_factor = _mm512_set1_epi64(static_cast<std::int64_t>(factors[kRowCount + row]));
      sums[row][0] = add_products(sums[row][0], first_factor, first_low, second_factor, second_low);
      sums[row][1] = add_products(sums[row][1], first_factor, first_high, second_factor, second_high);
    }
  }
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kRowCount; ++row) {
    _mm512_storeu_si512(outputs[row] + offset, sums[row][0]);
    _mm512_storeu_si512(outputs[row] + offset + kRegisterBytes, sums[row][1]);
  }
}

template <std::size_t kRowCount>
void multiply_batch(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size) {
  static const std::array<BitMatrix, 256> bit_matrices = make_bit_matrices();
  ScratchVector<BitMatrix, 256 * kRowCount> factors((inputs.size() + 1) * kRowCount, boost::container::default_init);
  BitMatrix* factor = factors.data();
  for (std::size_t column = 0; column < inputs.size(); ++column) {
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kRowCount; ++row) *factor++ = bit_matrices[rows[row][column]];
  }
  std::fill_n(factor, kRowCount, 0);
  // The last tile overlaps the one before it, which needs no masks.
  for (std::size_t offset = 0; offset < vector_size; offset += kTileBytes) {
    multiply_tile<kRowCount>(factors.data(), inputs, outputs, std::min(offset, vector_size - kTileBytes));
  }
}

}  // namespace

bool is_gfni_kernel_usable(std::size_t vector_size) {
  return vector_size >= kTileBytes && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni");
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
