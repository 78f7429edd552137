#include "fountain/elimination.h"

#include <algorithm>
#include <array>
#include <boost/align/align_up.hpp>

#include "fountain/coefficients.h"

namespace ridgeline::fountain {

Elimination::Elimination(std::size_t source_count, SymbolIds missing_ids)
    : source_count_(source_count),
      row_size_(boost::alignment::align_up(source_count, kKernelVectorSize)),
      unknown_columns_(missing_ids.begin(), missing_ids.end()),
      rows_(missing_ids.size() * row_size_, boost::container::default_init) {
  pivot_columns_.reserve(missing_ids.size());
}

bool Elimination::add_symbol(std::uint32_t symbol_id) {
  ScratchVector<std::uint8_t> row(row_size_);
  express_in_inputs(symbol_id, {row.data(), row_size_});
  const auto column = std::ranges::find_if(unknown_columns_, [&](std::size_t index) { return row[index] != 0; });
  if (column == unknown_columns_.end()) return false;

  // Solves the equation for `column`, whose input becomes the symbol.
  const MutableByteView pivot_row(get_row(pivot_columns_.size()), row_size_);
  const std::uint8_t inverse = kInverses[std::exchange(row[*column], 1)];
  combine_vectors(std::array{inverse}, std::array{std::as_const(row).data()}, pivot_row);
  substitute_into_rows(*column, pivot_row);
  pivot_columns_.push_back(*column);
  unknown_columns_.erase(column);
  return true;
}

// Writes the coefficients of `symbol_id` over the inputs, by substituting each pivot's row for its source symbol.
void Elimination::express_in_inputs(std::uint32_t symbol_id, MutableByteView row) {
  generate_coefficients(symbol_id, row.first(source_count_));
  ScratchVector<std::uint8_t> factors;
  ScratchVector<const std::uint8_t*> terms;
  for (std::size_t pivot = 0; pivot < pivot_columns_.size(); ++pivot) {
    if (row[pivot_columns_[pivot]] == 0) continue;
    factors.push_back(std::exchange(row[pivot_columns_[pivot]], 0));
    terms.push_back(get_row(pivot));
  }
  add_combination(make_span(factors), make_span(terms), row);
}

void Elimination::substitute_into_rows(std::size_t column, ByteView pivot_row) {
  ScratchVector<std::uint8_t> factors;
  ScratchVector<std::uint8_t*> rows;
  for (std::size_t pivot = 0; pivot < pivot_columns_.size(); ++pivot) {
    if (get_row(pivot)[column] == 0) continue;
    factors.push_back(std::exchange(get_row(pivot)[column], 0));
    rows.push_back(get_row(pivot));
  }
  add_multiples(make_span(factors), pivot_row, make_span(rows));
}

}  // namespace ridgeline::fountain
