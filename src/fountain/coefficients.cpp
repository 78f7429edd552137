#include "fountain/coefficients.h"

#include <algorithm>

#include "core/random.h"
#include "fountain/cauchy.h"

namespace ridgeline::fountain {
namespace {

void fill_random_row(Random& random, MutableByteView row) {
  for (std::size_t first_column = 0; first_column < row.size(); first_column += 8) {
    std::uint64_t bits = random();
    for (std::uint8_t& coefficient : row.subspan(first_column, std::min<std::size_t>(8, row.size() - first_column))) {
      coefficient = std::max<std::uint8_t>(bits & 0xFF, 1);
      bits >>= 8;
    }
  }
}

}  // namespace

void generate_coefficients(std::uint32_t symbol_id, MutableByteView row) {
  if (symbol_id < row.size()) {
    std::ranges::fill(row, 0);
    row[symbol_id] = 1;
  } else if (symbol_id < kCauchyIdBound) {
    fill_cauchy_row(symbol_id, row);
  } else {
    Random random(row.size() << 16 | symbol_id);
    fill_random_row(random, row);
  }
}

}  // namespace ridgeline::fountain
