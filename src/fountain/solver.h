#pragma once

#include "fountain/code.h"

namespace ridgeline::fountain {

struct BlockShape {
  CodeKind kind;
  std::size_t source_count;
  std::size_t symbol_size;
};

// Recovers the source symbols of a block whose shape is known. FountainDecoder validates and deduplicates its input.
class Solver {
 public:
  virtual ~Solver() = default;

  // Returns whether all source symbols are now known. Requires symbol.size() <= symbol_size, a `symbol_id` that was
  // not added before, and that no earlier call returned true.
  virtual bool add_symbol(std::uint32_t symbol_id, ByteView symbol) = 0;
  // Returns source_count * symbol_size bytes. Requires that add_symbol() returned true.
  virtual Bytes take_source_symbols() = 0;
};

// Decodes as soon as the received symbols have rank K. Stores at most K coded symbols and K * K coefficients.
std::unique_ptr<Solver> make_elimination_solver(BlockShape shape);
// For binary codes only. Linear in the sum of the degrees, but needs more symbols than elimination.
std::unique_ptr<Solver> make_peeling_solver(BlockShape shape);

// Appends `symbol`, padded with zeros to `symbol_size`.
inline void append_padded(ByteView symbol, std::size_t symbol_size, Bytes& output) {
  output.insert(output.end(), symbol.begin(), symbol.end());
  if (symbol.size() < symbol_size) output.resize(output.size() + symbol_size - symbol.size());
}

}  // namespace ridgeline::fountain
