#include <algorithm>

#include "fountain/coefficients.h"
#include "fountain/field.h"
#include "fountain/solver.h"

namespace ridgeline::fountain {
namespace {

// Repeatedly solves an equation that has one unknown source symbol left.
class PeelingSolver final : public Solver {
 public:
  explicit PeelingSolver(BlockShape shape)
      : shape_(shape),
        block_(shape.source_count * shape.symbol_size),
        columns_(shape.source_count),
        unknown_count_(shape.source_count) {}

  bool add_symbol(std::uint32_t symbol_id, ByteView symbol) override {
    Equation equation = make_equation(symbol_id);
    // Bounds memory. An equation with one unknown is always accepted, at most K times, so decoding can still finish.
    const bool is_full = equations_.size() >= 2 * shape_.source_count + 64;
    if (equation.unknown_count == 0 || (is_full && equation.unknown_count > 1)) return false;

    append_padded(symbol, shape_.symbol_size, equation.payload);
    for (const std::uint16_t column : equation.columns) {
      if (!columns_[column].is_known) columns_[column].equation_indices.push_back(equations_.size());
    }
    equations_.push_back(std::move(equation));
    propagate_from(equations_.size() - 1);
    return unknown_count_ == 0;
  }

  Bytes take_source_symbols() override { return std::move(block_); }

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

  [[nodiscard]] Equation make_equation(std::uint32_t symbol_id) const {
    ScratchVector<std::uint8_t> row(shape_.source_count, boost::container::default_init);
    Equation equation;
    equation.columns.reserve(generate_coefficients(shape_.kind, symbol_id, {row.data(), row.size()}));
    for (std::size_t column = 0; column < row.size(); ++column) {
      if (row[column] == 0) continue;
      equation.columns.push_back(column);
      equation.unknown_count += columns_[column].is_known ? 0 : 1;
    }
    return equation;
  }

  void propagate_from(std::size_t equation_index) {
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
  const Column& solve_equation(const Equation& equation) {
    ScratchVector<const std::uint8_t*> terms{equation.payload.data()};
    std::size_t unknown_column = 0;
    for (const std::uint16_t column : equation.columns) {
      if (columns_[column].is_known) {
        terms.push_back(&block_[column * shape_.symbol_size]);
      } else {
        unknown_column = column;
      }
    }
    const ScratchVector<std::uint8_t> ones(terms.size(), 1);
    combine_vectors(make_span(ones), make_span(terms),
                    {&block_[unknown_column * shape_.symbol_size], shape_.symbol_size});
    columns_[unknown_column].is_known = true;
    --unknown_count_;
    return columns_[unknown_column];
  }

  BlockShape shape_;
  Bytes block_;
  std::vector<Column> columns_;
  std::size_t unknown_count_;
  std::vector<Equation> equations_;
};

}  // namespace

std::unique_ptr<Solver> make_peeling_solver(BlockShape shape) { return std::make_unique<PeelingSolver>(shape); }

}  // namespace ridgeline::fountain
