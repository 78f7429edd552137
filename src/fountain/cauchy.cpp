#include "fountain/cauchy.h"

#include <isa-l/erasure_code.h>

#include <array>
#include <numeric>

namespace ridgeline::fountain {
namespace {

// The order of the field's multiplicative group, which 2 generates.
constexpr std::size_t kGroupOrder = 255;

struct LogarithmTables {
  LogarithmTables() {
    powers[0] = 1;
    for (std::size_t exponent = 1; exponent < powers.size(); ++exponent) {
      powers[exponent] = gf_mul(powers[exponent - 1], 2);
    }
    for (std::size_t exponent = 0; exponent < kGroupOrder; ++exponent) logarithms[powers[exponent]] = exponent;
  }

  // Three periods, so that a sum of three logarithms needs no reduction.
  std::array<std::uint8_t, 3 * kGroupOrder> powers{};
  // logarithms[0] is 0, which omits a zero factor from a product.
  std::array<std::uint8_t, kCauchyIdBound> logarithms{};
};

}  // namespace

void fill_cauchy_row(std::uint32_t symbol_id, MutableByteView row) {
  const ByteView inverses = get_inverses();
  for (std::size_t column = 0; column < row.size(); ++column) row[column] = inverses[symbol_id ^ column];
}

// Lagrange interpolation. With w(z) = product of (z + missing id) / product of (z + repair id), zero factors omitted,
// received symbol z contributes to missing symbol u with the coefficient w(z) / (w(u) * (u + z)).
void fill_cauchy_decoding_rows(std::size_t source_count, ByteView missing_ids, ByteView repair_ids,
                               OutputVectors rows) {
  static const LogarithmTables tables;
  const auto compute_log_weight = [&](std::uint8_t id) {
    std::size_t sum = kGroupOrder * missing_ids.size();
    for (std::size_t index = 0; index < missing_ids.size(); ++index) {
      sum += tables.logarithms[id ^ missing_ids[index]];
      sum -= tables.logarithms[id ^ repair_ids[index]];
    }
    return sum % kGroupOrder;
  };

  std::array<std::uint8_t, kCauchyIdBound> input_ids;
  std::iota(input_ids.begin(), input_ids.end(), 0);
  for (std::size_t index = 0; index < missing_ids.size(); ++index) input_ids[missing_ids[index]] = repair_ids[index];
  std::array<std::uint8_t, kCauchyIdBound> log_weights;
  for (std::size_t column = 0; column < source_count; ++column) {
    log_weights[column] = compute_log_weight(input_ids[column]);
  }

  for (std::size_t index = 0; index < missing_ids.size(); ++index) {
    const std::uint8_t missing_id = missing_ids[index];
    const std::size_t offset = 2 * kGroupOrder - compute_log_weight(missing_id);
    std::uint8_t* const row = rows[index];
    for (std::size_t column = 0; column < source_count; ++column) {
      row[column] = tables.powers[offset + log_weights[column] - tables.logarithms[missing_id ^ input_ids[column]]];
    }
  }
}

}  // namespace ridgeline::fountain
