#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/bytes.h"
#include "fountain/field_tables.h"

// Vector arithmetic over GF(256).
namespace ridgeline::fountain {

// The number of outputs that the widest kernel computes in one pass over the inputs; twice ISA-L's.
inline constexpr std::size_t kMaxBatchRowCount = 12;
// ISA-L uses scalar code for shorter vectors.
inline constexpr std::size_t kKernelVectorSize = 64;

// Scratch storage that stays on the stack for blocks of the usual size.
template <typename Element, std::size_t kInlineCount = 256>
using ScratchVector = boost::container::small_vector<Element, kInlineCount>;

using SymbolIds = std::span<const std::uint16_t>;
using InputVectors = std::span<const std::uint8_t* const>;
using OutputVectors = std::span<std::uint8_t* const>;

template <typename Element, std::size_t kInlineCount>
std::span<const Element> make_span(const ScratchVector<Element, kInlineCount>& elements) {
  return {elements.data(), elements.size()};
}

// Copies `input` to the start of `output` and zeroes the remainder. GCC 12 compiles std::ranges::copy() from a const
// range to a loop over single bytes.
inline void copy_padded(ByteView input, MutableByteView output) {
  std::fill(std::copy_n(input.data(), input.size(), output.data()), output.data() + output.size(), 0);
}

// Sets outputs[r] to the sum over c of rows[r][c] * inputs[c]. Every input and output has `vector_size` bytes.
// Requires at least one input, and outputs that do not overlap the inputs.
void multiply_matrix(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size);

// The same on any processor. multiply_matrix() calls it unless it has a faster kernel.
void multiply_matrix_with_isal(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size);

// Sets `output` to the sum over c of coefficients[c] * inputs[c], with the same requirements.
void combine_vectors(ByteView coefficients, InputVectors inputs, MutableByteView output);

// Adds the sum over c of coefficients[c] * inputs[c] to `output`. Stays fast with thousands of inputs.
void add_combination(ByteView coefficients, InputVectors inputs, MutableByteView output);

// Adds factors[r] * input to outputs[r].
void add_multiples(ByteView factors, ByteView input, OutputVectors outputs);

}  // namespace ridgeline::fountain
