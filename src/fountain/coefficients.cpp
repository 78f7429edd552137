#include "fountain/coefficients.h"

#include <algorithm>
#include <cmath>

#include "core/random.h"
#include "fountain/cauchy.h"

namespace ridgeline::fountain {
namespace {

// journal/fountain-code.md compares other values.
constexpr double kSolitonScale = 0.1;
constexpr double kSolitonFailureBound = 0.5;

std::size_t compute_scaled_logarithm(double scale, std::size_t source_count) {
  return static_cast<std::size_t>(std::ceil(scale * std::log(source_count)));
}

std::size_t compute_tapered_degree(std::size_t source_count, std::size_t repair_index) {
  const std::size_t taper = (8 * source_count + repair_index) / (repair_index + 1);
  return std::max(taper, compute_scaled_logarithm(3, source_count));
}

// Samples Luby's distribution as a mixture of the ideal soliton (weight 1), the low-degree term and the spike.
std::size_t draw_robust_soliton_degree(std::size_t source_count, Random& random) {
  const double ripple = kSolitonScale * std::log(source_count / kSolitonFailureBound) * std::sqrt(source_count);
  const std::size_t spike_degree = std::min(static_cast<std::size_t>(source_count / ripple), source_count);
  const double unit_weight = ripple / source_count;
  double total_weight = 1 + unit_weight * std::max(0.0, std::log(ripple / kSolitonFailureBound));
  for (std::size_t degree = 1; degree < spike_degree; ++degree) total_weight += unit_weight / degree;

  double sample = random.draw_unit() * total_weight;
  if (sample < 1) return sample * source_count <= 1 ? 1 : static_cast<std::size_t>(std::ceil(1 / sample));
  for (std::size_t degree = 1; degree < spike_degree; ++degree) {
    sample -= unit_weight / degree;
    if (sample < 1) return degree;
  }
  return spike_degree;
}

// Two adjacent degrees, because rows that all have even degree never reach full rank.
std::size_t draw_tuned_degree(std::size_t source_count, Random& random) {
  return std::min(compute_scaled_logarithm(2, source_count), source_count / 2) + random.draw_index(2);
}

std::size_t draw_degree(CodeKind kind, std::size_t source_count, std::uint32_t symbol_id, Random& random) {
  if (kind == CodeKind::kDense) return source_count;
  if (kind == CodeKind::kTapered) return compute_tapered_degree(source_count, symbol_id - source_count);
  if (kind == CodeKind::kRobustSoliton) return draw_robust_soliton_degree(source_count, random);
  return draw_tuned_degree(source_count, random);
}

void fill_random_row(Random& random, MutableByteView row) {
  for (std::size_t first_column = 0; first_column < row.size(); first_column += 8) {
    std::uint64_t bits = random();
    for (std::uint8_t& coefficient : row.subspan(first_column, std::min<std::size_t>(8, row.size() - first_column))) {
      coefficient = std::max<std::uint8_t>(bits & 0xFF, 1);
      bits >>= 8;
    }
  }
}

// Selects `degree` distinct columns by Floyd's algorithm.
void fill_sparse_row(std::size_t degree, bool is_binary, Random& random, MutableByteView row) {
  std::ranges::fill(row, 0);
  for (std::size_t last_column = row.size() - degree; last_column < row.size(); ++last_column) {
    const std::size_t column = random.draw_index(last_column + 1);
    row[row[column] == 0 ? column : last_column] = is_binary ? 1 : 1 + random.draw_index(255);
  }
}

}  // namespace

std::size_t generate_coefficients(CodeKind kind, std::uint32_t symbol_id, MutableByteView row) {
  const std::size_t source_count = row.size();
  if (is_systematic(kind) && symbol_id < source_count) {
    std::ranges::fill(row, 0);
    row[symbol_id] = 1;
    return 1;
  }
  Random random(source_count << 16 | symbol_id);
  const std::size_t degree =
      std::clamp<std::size_t>(draw_degree(kind, source_count, symbol_id, random), 1, source_count);
  if (!is_systematic(kind) || degree < source_count) {
    fill_sparse_row(degree, !is_systematic(kind), random, row);
  } else if (symbol_id < kCauchyIdBound) {
    fill_cauchy_row(symbol_id, row);
  } else {
    fill_random_row(random, row);
  }
  return degree;
}

}  // namespace ridgeline::fountain
