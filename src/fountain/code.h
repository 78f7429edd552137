#pragma once

#include <memory>

#include "core/bytes.h"

namespace ridgeline {

// Sent in every symbol, so the values are part of the wire format. At most 4.
enum class CodeKind : std::uint8_t {
  // Systematic GF(256); every repair symbol has degree K. The default: it needs the fewest symbols.
  kDense,
  // Systematic GF(256); the degree falls with the repair index. Off by default, because long bursts raise its
  // overhead. Select it for cheaper encoding of many repair symbols at K above 128 (journal/fountain-code.md).
  kTapered,
  // Binary LT, robust soliton, decoded by peeling. For comparison: it needs 25 to 50% more symbols than K.
  kRobustSoliton,
  // Binary LT with a distribution tuned for short blocks, decoded by elimination. For comparison: it needs
  // about 1.6 symbols more than K.
  kTunedBinary,
};

// In a systematic code, symbol i < K is the i-th `symbol_size` bytes of the block, whatever K is. A sender can
// therefore transmit them while the block is still filling.
constexpr bool is_systematic(CodeKind kind) { return kind == CodeKind::kDense || kind == CodeKind::kTapered; }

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
void encode_symbols(CodeKind kind, ByteView block, std::size_t symbol_size, std::uint32_t first_symbol_id,
                    MutableByteView output);

// Decodes one block from symbols in any order. It does not detect corrupted symbols.
class FountainDecoder {
 public:
  // `expected_block_size` affects only speed. Memory use is proportional to the symbols added, whatever their ids.
  FountainDecoder(CodeKind kind, std::size_t symbol_size, std::size_t expected_block_size = 0);
  FountainDecoder(FountainDecoder&&) noexcept;
  FountainDecoder& operator=(FountainDecoder&&) noexcept;
  ~FountainDecoder();

  // Adds a symbol and returns whether the block is now decoded. `block_size` is 0 if the sender did not know it yet,
  // which is valid only for source symbols of a systematic code. A `symbol` shorter than symbol_size is padded with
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
