#pragma once

#include "fountain/code.h"

namespace ridgeline::fountain {

// Decodes a binary code by repeatedly solving an equation that has one unknown source symbol left. Linear in the sum of
// the degrees, but needs more symbols than elimination.
class PeelingSolver {
 public:
  PeelingSolver(CodeKind kind, std::size_t source_count, std::size_t symbol_size);

  // Returns whether all source symbols are now known. Requires symbol.size() <= symbol_size and a new `symbol_id`.
  bool add_symbol(std::uint32_t symbol_id, ByteView symbol);
  // Returns source_count * symbol_size bytes. Requires that add_symbol() returned true.
  Bytes take_source_symbols() { return std::move(block_); }

 private:
  struct Equation {
    std::vector<std::uint16_t> columns;
    std::size_t unknown_count = 0;
    Bytes payload;
  };

  struct Column {
    bool is_known = false;
    std::vector<std::size_t> equation_indices;
  };

  [[nodiscard]] Equation make_equation(std::uint32_t symbol_id) const;
  void propagate_from(std::size_t equation_index);
  const Column& solve_equation(const Equation& equation);

  CodeKind kind_;
  std::size_t symbol_size_;
  Bytes block_;
  std::vector<Column> columns_;
  std::size_t unknown_count_;
  std::vector<Equation> equations_;
};

}  // namespace ridgeline::fountain
