#pragma once

#include "fountain/code.h"
#include "fountain/field.h"

namespace ridgeline::fountain {

// Incremental in-place Gauss-Jordan elimination on coefficients only, with one row per missing source symbol.
//
// Each of the K columns has an input: its source symbol or, for a pivot column, the coded symbol exchanged for it.
// Invariant: a pivot's source symbol is the dot product of its row and the inputs.
class Elimination {
 public:
  Elimination(std::size_t source_count, SymbolIds missing_ids);

  // Exchanges the symbol for an unknown column, which becomes the last pivot. Returns false if the symbol is linearly
  // dependent on the inputs. Requires that a column is still unknown.
  bool add_symbol(std::uint32_t symbol_id);

  [[nodiscard]] SymbolIds get_pivot_columns() const { return pivot_columns_; }
  // One row per pivot, get_row_size() bytes apart.
  [[nodiscard]] const std::uint8_t* get_rows() const { return rows_.data(); }
  [[nodiscard]] std::size_t get_row_size() const { return row_size_; }

 private:
  std::uint8_t* get_row(std::size_t pivot) { return &rows_[pivot * row_size_]; }
  void express_in_inputs(std::uint32_t symbol_id, MutableByteView row);
  void substitute_into_rows(std::size_t column, ByteView pivot_row);

  std::size_t source_count_;
  // K coefficients, padded with zeros to a multiple of kKernelVectorSize.
  std::size_t row_size_;
  std::vector<std::uint16_t> unknown_columns_;
  std::vector<std::uint16_t> pivot_columns_;
  ScratchVector<std::uint8_t> rows_;
};

}  // namespace ridgeline::fountain
