#include "fountain/field.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "core/random.h"

namespace ridgeline::fountain {
namespace {

// Separate allocations, so that the sanitizer sees an access beyond any one vector.
struct RandomVectors {
  RandomVectors(std::size_t vector_count, std::size_t vector_size, Random& random)
      : vectors(vector_count, Bytes(vector_size)) {
    for (Bytes& vector : vectors) {
      std::ranges::generate(vector, std::ref(random));
      pointers.push_back(vector.data());
    }
  }

  std::vector<Bytes> vectors;
  std::vector<std::uint8_t*> pointers;
};

TEST(MultiplyMatrix, BothKernelsAgreeWithScalarArithmetic) {
  Random random(1);
  for (std::size_t row_count = 1; row_count <= 2 * kMaxBatchRowCount + 1; ++row_count) {
    for (const std::size_t vector_size : {1, 127, 128, 129, 256, 385, 700, 769, 1360, 1409, 1537, 2900}) {
      const std::size_t input_count = 1 + random.draw_index(9);
      const RandomVectors rows(row_count, input_count, random);
      const RandomVectors inputs(input_count, vector_size, random);
      std::vector<Bytes> expected(row_count, Bytes(vector_size));
      for (std::size_t row = 0; row < row_count; ++row) {
        for (std::size_t column = 0; column < input_count; ++column) {
          for (std::size_t offset = 0; offset < vector_size; ++offset) {
            expected[row][offset] ^= gf_mul(rows.vectors[row][column], inputs.vectors[column][offset]);
          }
        }
      }
      for (const auto multiply : {multiply_matrix, multiply_matrix_with_isal}) {
        const RandomVectors outputs(row_count, vector_size, random);
        multiply(rows.pointers, inputs.pointers, outputs.pointers, vector_size);
        ASSERT_EQ(outputs.vectors, expected) << row_count << " x " << input_count << " x " << vector_size;
      }
    }
  }
}

}  // namespace
}  // namespace ridgeline::fountain
