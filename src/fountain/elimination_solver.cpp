#include <algorithm>
#include <array>
#include <boost/align/align_up.hpp>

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
      : shape_(shape),
        row_size_(boost::alignment::align_up(shape.source_count, kKernelVectorSize)),
        columns_(shape.source_count, ColumnState::kUnknown),
        unknown_count_(shape.source_count) {
    block_.reserve(shape.source_count * shape.symbol_size);
  }

  bool add_symbol(std::uint32_t symbol_id, ByteView symbol) override {
    if (is_systematic(shape_.kind) && symbol_id < columns_.size() && columns_[symbol_id] == ColumnState::kUnknown) {
      store_source_symbol(symbol_id, symbol);
    } else {
      defer_symbol(symbol_id, symbol);
    }
    // Deferred until decoding can succeed, since source symbols that arrive meanwhile reduce the work.
    if (deferred_ids_.size() < unknown_count_) return false;
    if (unknown_count_ == 0) return true;
    rows_.resize((pivot_columns_.size() + unknown_count_) * row_size_, boost::container::default_init);
    if (is_cauchy_system()) {
      solve_cauchy_system();
    } else {
      eliminate_deferred_symbols();
    }
    deferred_ids_.clear();
    return unknown_count_ == 0;
  }

  Bytes take_source_symbols() override {
    block_.resize(shape_.source_count * shape_.symbol_size);
    if (!pivot_columns_.empty()) compute_missing_symbols();
    return std::move(block_);
  }

 private:
  enum class ColumnState : std::uint8_t { kUnknown, kReceived, kPivot };

  std::uint8_t* get_row(std::size_t pivot) { return &rows_[pivot * row_size_]; }
  std::uint8_t* get_payload(std::size_t index) { return &payloads_[index * shape_.symbol_size]; }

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

  void defer_symbol(std::uint32_t symbol_id, ByteView symbol) {
    if (payloads_.empty()) payloads_.reserve(unknown_count_ * shape_.symbol_size);
    append_padded(symbol, shape_.symbol_size, payloads_);
    deferred_ids_.push_back(symbol_id);
  }

  [[nodiscard]] bool is_cauchy_system() const {
    return shape_.kind == CodeKind::kDense && pivot_columns_.empty() &&
           std::ranges::all_of(deferred_ids_, [](std::uint32_t id) { return id < kCauchyIdBound; });
  }

  // Exchanges every deferred symbol for an unknown column at once.
  void solve_cauchy_system() {
    ScratchVector<std::uint8_t> missing_ids;
    ScratchVector<std::uint8_t*> rows;
    for (auto column = columns_.begin(); rows.size() < unknown_count_; ++column) {
      column = std::find(column, columns_.end(), ColumnState::kUnknown);
      missing_ids.push_back(column - columns_.begin());
      rows.push_back(get_row(rows.size()));
    }
    const ScratchVector<std::uint8_t> repair_ids(deferred_ids_.begin(), deferred_ids_.end());
    fill_cauchy_decoding_rows(columns_.size(), make_span(missing_ids), make_span(repair_ids), make_span(rows));
    pivot_columns_.assign(missing_ids.begin(), missing_ids.end());
    unknown_count_ = 0;
  }

  void eliminate_deferred_symbols() {
    std::size_t payload_index = pivot_columns_.size();
    for (const std::uint32_t symbol_id : deferred_ids_) {
      const std::size_t pivot = pivot_columns_.size();
      if (eliminate_symbol(symbol_id) && pivot != payload_index) {
        std::copy_n(get_payload(payload_index), shape_.symbol_size, get_payload(pivot));
      }
      ++payload_index;
    }
    payloads_.resize(pivot_columns_.size() * shape_.symbol_size);
  }

  // Exchanges the symbol for an unknown column. Returns false if it is linearly dependent on the earlier symbols.
  bool eliminate_symbol(std::uint32_t symbol_id) {
    ScratchVector<std::uint8_t> row(row_size_);
    express_in_inputs(symbol_id, {row.data(), row_size_});

    std::size_t column = 0;
    while (column < columns_.size() && (columns_[column] != ColumnState::kUnknown || row[column] == 0)) ++column;
    if (column == columns_.size()) return false;

    // Solves the equation for `column`, whose input becomes the symbol.
    const MutableByteView pivot_row(get_row(pivot_columns_.size()), row_size_);
    const std::uint8_t inverse = kInverses[std::exchange(row[column], 1)];
    combine_vectors(std::array{inverse}, std::array{std::as_const(row).data()}, pivot_row);
    substitute_into_rows(column, pivot_row);
    pivot_columns_.push_back(column);
    columns_[column] = ColumnState::kPivot;
    --unknown_count_;
    return true;
  }

  // Writes the coefficients of `symbol_id` over the inputs, by substituting each pivot's row for its source symbol.
  void express_in_inputs(std::uint32_t symbol_id, MutableByteView row) {
    generate_coefficients(shape_.kind, symbol_id, row.first(columns_.size()));
    ScratchVector<std::uint8_t> factors;
    ScratchVector<const std::uint8_t*> terms;
    for (std::size_t pivot = 0; pivot < pivot_columns_.size(); ++pivot) {
      if (row[pivot_columns_[pivot]] == 0) continue;
      factors.push_back(std::exchange(row[pivot_columns_[pivot]], 0));
      terms.push_back(get_row(pivot));
    }
    add_combination(make_span(factors), make_span(terms), row);
  }

  void substitute_into_rows(std::size_t column, ByteView pivot_row) {
    ScratchVector<std::uint8_t> factors;
    ScratchVector<std::uint8_t*> rows;
    for (std::size_t pivot = 0; pivot < pivot_columns_.size(); ++pivot) {
      if (get_row(pivot)[column] == 0) continue;
      factors.push_back(std::exchange(get_row(pivot)[column], 0));
      rows.push_back(get_row(pivot));
    }
    add_multiples(make_span(factors), pivot_row, make_span(rows));
  }

  void compute_missing_symbols() {
    ScratchVector<const std::uint8_t*> inputs(columns_.size(), boost::container::default_init);
    for (std::size_t column = 0; column < inputs.size(); ++column) {
      inputs[column] = &block_[column * shape_.symbol_size];
    }
    ScratchVector<const std::uint8_t*> rows;
    ScratchVector<std::uint8_t*> outputs;
    for (std::size_t pivot = 0; pivot < pivot_columns_.size(); ++pivot) {
      inputs[pivot_columns_[pivot]] = get_payload(pivot);
      rows.push_back(get_row(pivot));
      outputs.push_back(&block_[pivot_columns_[pivot] * shape_.symbol_size]);
    }
    multiply_matrix(make_span(rows), make_span(inputs), make_span(outputs), shape_.symbol_size);
  }

  BlockShape shape_;
  // K coefficients, which elimination pads with zeros to a multiple of kKernelVectorSize.
  std::size_t row_size_;
  Bytes block_;
  ScratchVector<ColumnState, 128> columns_;
  std::size_t unknown_count_;
  // Invariant between calls: fewer than unknown_count_.
  ScratchVector<std::uint16_t, 32> deferred_ids_;
  ScratchVector<std::uint16_t, 32> pivot_columns_;
  // One symbol per pivot, followed by the deferred symbols.
  Bytes payloads_;
  ScratchVector<std::uint8_t> rows_;
};

}  // namespace

std::unique_ptr<Solver> make_elimination_solver(BlockShape shape) { return std::make_unique<EliminationSolver>(shape); }

}  // namespace ridgeline::fountain
