#include "fountain/cauchy.h"

#include <algorithm>
#include <bit>

namespace ridgeline::fountain {
namespace {

// The logarithms for kLaneCount consecutive symbol ids, in one register. Both 0 and 255 stand for 0 modulo 255, so the
// bitwise complement is the negation.
constexpr std::size_t kLaneCount = 16;
using Logarithms = std::uint8_t __attribute__((vector_size(kLaneCount)));

// Modulo 255, by end-around carry.
Logarithms add_logarithms(Logarithms first, Logarithms second) {
  const Logarithms sum = first + second;
  return sum - std::bit_cast<Logarithms>(sum < first);
}

// Returns log(term + id) for the ids from group * kLaneCount on.
Logarithms load_logarithms(std::uint8_t term, std::size_t group) {
  using Lanes = std::array<std::uint8_t, kLaneCount>;
  alignas(kLaneCount) static constexpr auto kTable = [] {
    std::array<Lanes, kFieldSize> table{};
    for (std::size_t element = 0; element < kFieldSize; ++element) {
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) table[element][lane] = kLogarithms[element ^ lane];
    }
    return table;
  }();
  return std::bit_cast<Logarithms>(kTable[term ^ group * kLaneCount]);
}

// One logarithm per symbol id.
struct LogarithmsById {
  [[nodiscard]] std::uint8_t get_logarithm(std::size_t id) const {
    return reinterpret_cast<const std::uint8_t*>(groups.data())[id];
  }

  std::array<Logarithms, kCauchyIdBound / kLaneCount> groups;
};

}  // namespace

void fill_cauchy_row(std::uint32_t symbol_id, MutableByteView row) {
  for (std::size_t column = 0; column < row.size(); ++column) row[column] = kInverses[symbol_id ^ column];
}

// Lagrange interpolation. With w(z) = product of (z + missing id) / product of (z + repair id), zero factors omitted,
// received symbol z contributes to missing symbol u with the coefficient w(z) / (w(u) * (u + z)).
void fill_cauchy_decoding_rows(std::size_t source_count, SymbolIds missing_ids, SymbolIds repair_ids,
                               std::uint8_t* rows) {
  const std::size_t group_count = std::ranges::max(repair_ids) / kLaneCount + 1;
  LogarithmsById weights;
  for (std::size_t group = 0; group < group_count; ++group) {
    Logarithms weight{};
    for (std::size_t index = 0; index < missing_ids.size(); ++index) {
      weight = add_logarithms(weight, add_logarithms(load_logarithms(missing_ids[index], group),
                                                     ~load_logarithms(repair_ids[index], group)));
    }
    weights.groups[group] = weight;
  }

  for (std::size_t row_index = 0; row_index < missing_ids.size(); ++row_index) {
    const std::uint8_t missing_id = missing_ids[row_index];
    const Logarithms missing_weight = Logarithms{} + weights.get_logarithm(missing_id);
    LogarithmsById coefficients;
    for (std::size_t group = 0; group < group_count; ++group) {
      const Logarithms divisor = add_logarithms(missing_weight, load_logarithms(missing_id, group));
      coefficients.groups[group] = add_logarithms(weights.groups[group], ~divisor);
    }
    std::uint8_t* const row = rows + row_index * source_count;
#pragma GCC unroll 4
    for (std::size_t column = 0; column < source_count; ++column)
      row[column] = kPowers[coefficients.get_logarithm(column)];
    for (std::size_t index = 0; index < missing_ids.size(); ++index) {
      row[missing_ids[index]] = kPowers[coefficients.get_logarithm(repair_ids[index])];
    }
  }
}

}  // namespace ridgeline::fountain
