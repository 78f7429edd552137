#include "fountain/peeling_solver.h"

#include "fountain/coefficients.h"
#include "fountain/field.h"

namespace ridgeline::fountain {

PeelingSolver::PeelingSolver(CodeKind kind, std::size_t source_count, std::size_t symbol_size)
    : kind_(kind),
      symbol_size_(symbol_size),
      block_(source_count * symbol_size),
      columns_(source_count),
      unknown_count_(source_count) {}

bool PeelingSolver::add_symbol(std::uint32_t symbol_id, ByteView symbol) {
  Equation equation = make_equation(symbol_id);
  // Bounds memory. An equation with one unknown is always accepted, at most K times, so decoding can still finish.
  const bool is_full = equations_.size() >= 2 * columns_.size() + 64;
  if (equation.unknown_count == 0 || (is_full && equation.unknown_count > 1)) return false;

  equation.payload.assign(symbol.begin(), symbol.end());
  equation.payload.resize(symbol_size_);
  for (const std::uint16_t column : equation.columns) {
    if (!columns_[column].is_known) columns_[column].equation_indices.push_back(equations_.size());
  }
  equations_.push_back(std::move(equation));
  propagate_from(equations_.size() - 1);
  return unknown_count_ == 0;
}

PeelingSolver::Equation PeelingSolver::make_equation(std::uint32_t symbol_id) const {
  ScratchVector<std::uint8_t> row(columns_.size(), boost::container::default_init);
  Equation equation;
  equation.columns.reserve(generate_coefficients(kind_, symbol_id, {row.data(), row.size()}));
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (row[column] == 0) continue;
    equation.columns.push_back(column);
    equation.unknown_count += columns_[column].is_known ? 0 : 1;
  }
  return equation;
}

void PeelingSolver::propagate_from(std::size_t equation_index) {
  ScratchVector<std::size_t> ripple{equation_index};
  while (!ripple.empty()) {
    const Equation& equation = equations_[ripple.back()];
    ripple.pop_back();
    if (equation.unknown_count != 1) continue;
    for (const std::size_t index : solve_equation(equation).equation_indices) {
      if (--equations_[index].unknown_count == 1) ripple.push_back(index);
    }
  }
}

// Computes the one unknown source symbol of `equation`, and returns its column.
const PeelingSolver::Column& PeelingSolver::solve_equation(const Equation& equation) {
  ScratchVector<const std::uint8_t*> terms{equation.payload.data()};
  std::size_t unknown_column = 0;
  for (const std::uint16_t column : equation.columns) {
    if (columns_[column].is_known) {
      terms.push_back(&block_[column * symbol_size_]);
    } else {
      unknown_column = column;
    }
  }
  const ScratchVector<std::uint8_t> ones(terms.size(), 1);
  combine_vectors(make_span(ones), make_span(terms), {&block_[unknown_column * symbol_size_], symbol_size_});
  columns_[unknown_column].is_known = true;
  --unknown_count_;
  return columns_[unknown_column];
}

}  // namespace ridgeline::fountain
