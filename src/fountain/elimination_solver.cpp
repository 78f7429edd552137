#include <algorithm>
#include <array>

#include "fountain/cauchy.h"
#include "fountain/coefficients.h"
#include "fountain/field.h"
#include "fountain/solver.h"

namespace ridgeline::fountain {
namespace {

// Incremental in-place Gauss-Jordan elimination, with one row per missing source symbol.
//
// Each of the K columns has an input: its source symbol or, for a pivot column, the coded symbol exchanged for it.
// Invariant: a pivot's source symbol is the dot product of its row and the inputs. Elimination touches coefficients
// only. Once no column is unknown, one matrix multiplication writes the missing symbols into the block.
class EliminationSolver final : public Solver {
 public:
  explicit EliminationSolver(BlockShape shape)
      : shape_(shape), columns_(shape.source_count, ColumnState::kUnknown), unknown_count_(shape.source_count) {
    block_.reserve(shape.source_count * shape.symbol_size);
  }

  bool add_symbol(std::uint32_t symbol_id, ByteView symbol) override {
    if (is_systematic(shape_.kind) && symbol_id < columns_.size() && columns_[symbol_id] == ColumnState::kUnknown) {
      store_source_symbol(symbol_id, symbol);
    } else {
      deferred_symbols_.push_back({symbol_id, make_padded_copy(symbol, shape_.symbol_size)});
    }
    // Deferred until decoding can succeed, since source symbols that arrive meanwhile reduce the work.
    if (deferred_symbols_.size() < unknown_count_) return false;
    if (unknown_count_ == 0) return true;
    if (is_cauchy_system()) {
      solve_cauchy_system();
    } else {
      for (CodedSymbol& coded_symbol : deferred_symbols_) eliminate_symbol(coded_symbol);
    }
    deferred_symbols_.clear();
    return unknown_count_ == 0;
  }

  Bytes take_source_symbols() override {
    block_.resize(shape_.source_count * shape_.symbol_size);
    if (!pivots_.empty()) compute_missing_symbols();
    return std::move(block_);
  }

 private:
  enum class ColumnState : std::uint8_t { kUnknown, kReceived, kPivot };

  struct CodedSymbol {
    std::uint32_t id;
    Bytes payload;
  };

  struct Pivot {
    std::size_t column;
    Bytes payload;
    // K coefficients. Elimination pads them with zeros to a multiple of kKernelVectorSize.
    Bytes row;
  };

  // Symbols that arrive in order are appended, so only the gaps between them are ever zero-filled.
  void store_source_symbol(std::size_t column, ByteView symbol) {
    const std::size_t offset = column * shape_.symbol_size;
    if (offset < block_.size()) {
      std::ranges::copy(symbol, &block_[offset]);
    } else {
      if (offset > block_.size()) block_.resize(offset);
      append_padded(symbol, shape_.symbol_size, block_);
    }
    columns_[column] = ColumnState::kReceived;
    --unknown_count_;
  }

  [[nodiscard]] bool is_cauchy_system() const {
    return shape_.kind == CodeKind::kDense && pivots_.empty() &&
           std::ranges::all_of(deferred_symbols_, [](const CodedSymbol& symbol) { return symbol.id < kCauchyIdBound; });
  }

  // Exchanges every deferred symbol for an unknown column at once.
  void solve_cauchy_system() {
    ScratchVector<std::uint8_t> missing_ids;
    ScratchVector<std::uint8_t> repair_ids;
    ScratchVector<std::uint8_t*> rows;
    pivots_.reserve(unknown_count_);
    auto column = columns_.begin();
    for (CodedSymbol& symbol : deferred_symbols_) {
      column = std::find(column, columns_.end(), ColumnState::kUnknown);
      *column = ColumnState::kPivot;
      missing_ids.push_back(column - columns_.begin());
      repair_ids.push_back(symbol.id);
      pivots_.push_back({missing_ids.back(), std::move(symbol.payload), Bytes(columns_.size())});
      rows.push_back(pivots_.back().row.data());
    }
    fill_cauchy_decoding_rows(columns_.size(), make_span(missing_ids), make_span(repair_ids), make_span(rows));
    unknown_count_ = 0;
  }

  // Exchanges `symbol` for an unknown column, unless it is linearly dependent on the earlier symbols.
  void eliminate_symbol(CodedSymbol& symbol) {
    const std::size_t row_size = (columns_.size() + kKernelVectorSize - 1) / kKernelVectorSize * kKernelVectorSize;
    ScratchVector<std::uint8_t> row(row_size);
    express_in_inputs(symbol.id, {row.data(), row_size});

    std::size_t column = 0;
    while (column < columns_.size() && (columns_[column] != ColumnState::kUnknown || row[column] == 0)) ++column;
    if (column == columns_.size()) return;

    // Solves the equation for `column`, whose input becomes `symbol`.
    Pivot pivot{column, std::move(symbol.payload), Bytes(row_size)};
    const std::uint8_t inverse = get_inverses()[std::exchange(row[column], 1)];
    combine_vectors(std::array{inverse}, std::array{std::as_const(row).data()}, pivot.row);
    substitute_into_rows(pivot);
    pivots_.reserve(pivots_.size() + unknown_count_);
    pivots_.push_back(std::move(pivot));
    columns_[column] = ColumnState::kPivot;
    --unknown_count_;
  }

  // Writes the coefficients of `symbol_id` over the inputs, by substituting each pivot's row for its source symbol.
  void express_in_inputs(std::uint32_t symbol_id, MutableByteView row) const {
    generate_coefficients(shape_.kind, symbol_id, row.first(columns_.size()));
    ScratchVector<std::uint8_t> factors;
    ScratchVector<const std::uint8_t*> terms;
    for (const Pivot& pivot : pivots_) {
      if (row[pivot.column] == 0) continue;
      factors.push_back(std::exchange(row[pivot.column], 0));
      terms.push_back(pivot.row.data());
    }
    add_combination(make_span(factors), make_span(terms), row);
  }

  void substitute_into_rows(const Pivot& new_pivot) {
    ScratchVector<std::uint8_t> factors;
    ScratchVector<std::uint8_t*> rows;
    for (Pivot& pivot : pivots_) {
      if (pivot.row[new_pivot.column] == 0) continue;
      factors.push_back(std::exchange(pivot.row[new_pivot.column], 0));
      rows.push_back(pivot.row.data());
    }
    add_multiples(make_span(factors), new_pivot.row, make_span(rows));
  }

  void compute_missing_symbols() {
    ScratchVector<const std::uint8_t*> inputs(columns_.size(), boost::container::default_init);
    for (std::size_t column = 0; column < inputs.size(); ++column)
      inputs[column] = &block_[column * shape_.symbol_size];
    ScratchVector<const std::uint8_t*> rows;
    ScratchVector<std::uint8_t*> outputs;
    for (const Pivot& pivot : pivots_) {
      inputs[pivot.column] = pivot.payload.data();
      rows.push_back(pivot.row.data());
      outputs.push_back(&block_[pivot.column * shape_.symbol_size]);
    }
    multiply_matrix(make_span(rows), make_span(inputs), make_span(outputs), shape_.symbol_size);
  }

  BlockShape shape_;
  Bytes block_;
  std::vector<ColumnState> columns_;
  std::size_t unknown_count_;
  // Invariant between calls: fewer than unknown_count_.
  std::vector<CodedSymbol> deferred_symbols_;
  std::vector<Pivot> pivots_;
};

}  // namespace

std::unique_ptr<Solver> make_elimination_solver(BlockShape shape) { return std::make_unique<EliminationSolver>(shape); }

}  // namespace ridgeline::fountain
