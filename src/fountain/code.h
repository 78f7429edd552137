#pragma once

#include <memory>

#include "core/bytes.h"

namespace ridgeline {

// A systematic rateless code over GF(256). Symbol i < K is the i-th `symbol_size` bytes of the block, whatever K is, so
// a sender can transmit it while the block is still filling. Every repair symbol combines all K source symbols.

// Symbol ids are in [0, kMaxSymbolId].
inline constexpr std::uint32_t kMaxSymbolId = 0xFFFF;
inline constexpr std::size_t kMaxSourceSymbolCount = 4096;
// The payload of a jumbo frame.
inline constexpr std::size_t kMaxSymbolSize = 9000;

// K. The last source symbol is implicitly padded with zeros.
constexpr std::size_t count_source_symbols(std::size_t block_size, std::size_t symbol_size) {
  return (block_size + symbol_size - 1) / symbol_size;
}

// Writes the output.size() / symbol_size consecutive symbols that start at `first_symbol_id`.
// Requires K, symbol_size and the symbol ids to be within the limits above, and K >= 1. Thread-safe.
// One call for several repair symbols is faster than a call for each.
void encode_symbols(ByteView block, std::size_t symbol_size, std::uint32_t first_symbol_id, MutableByteView output);

// Decodes one block from symbols in any order. It does not detect corrupted symbols.
class FountainDecoder {
 public:
  // `expected_block_size` affects only speed. Memory use is proportional to the symbols added, whatever their ids.
  explicit FountainDecoder(std::size_t symbol_size, std::size_t expected_block_size = 0);
  FountainDecoder(FountainDecoder&&) noexcept;
  FountainDecoder& operator=(FountainDecoder&&) noexcept;
  ~FountainDecoder();

  // Adds a symbol and returns whether the block is now decoded. `block_size` is 0 if the sender did not know it yet,
  // which is valid only for source symbols. A `symbol` shorter than symbol_size is padded with
  // zeros. Duplicates, and symbols that contradict earlier ones or exceed the limits above, are ignored.
  bool add_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol);
  // The padded source symbols from id 0 up to the first missing one. Valid until the next add_symbol().
  [[nodiscard]] ByteView get_source_prefix();
  [[nodiscard]] std::size_t get_memory_bytes() const;
  // Requires that add_symbol() returned true. Call once.
  Bytes take_block();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridgeline
