#pragma once

#include <algorithm>

#include "core/random.h"
#include "fountain/code.h"

namespace ridgeline {

// A block of seeded random bytes.
struct TestBlock {
  TestBlock(std::size_t block_size, std::size_t symbol_size_bytes, std::uint64_t seed = 1)
      : symbol_size(symbol_size_bytes), source_count(count_source_symbols(block_size, symbol_size)), bytes(block_size) {
    std::ranges::generate(bytes, Random(seed));
  }

  [[nodiscard]] Bytes encode_range(std::uint32_t first_symbol_id, std::size_t symbol_count) const {
    // Non-zero, so that a byte which the encoder leaves unwritten is detected.
    Bytes symbols(symbol_count * symbol_size, 0xEE);
    encode_symbols(bytes, symbol_size, first_symbol_id, symbols);
    return symbols;
  }

  [[nodiscard]] FountainDecoder make_decoder() const { return FountainDecoder(symbol_size); }

  bool send_symbol(std::uint32_t symbol_id, FountainDecoder& decoder) const {
    return decoder.add_symbol(symbol_id, bytes.size(), encode_range(symbol_id, 1));
  }

  // Sends symbols in order, with independent loss, until the block decodes. Returns the number received beyond K.
  std::size_t send_until_decoded(double loss_ratio, Random& random, FountainDecoder& decoder) const {
    std::size_t received_count = 0;
    for (std::uint32_t symbol_id = 0;; ++symbol_id) {
      if (random.draw_bernoulli(loss_ratio)) continue;
      ++received_count;
      if (send_symbol(symbol_id, decoder)) return received_count - source_count;
    }
  }

  std::size_t symbol_size;
  std::uint32_t source_count;
  Bytes bytes;
};

}  // namespace ridgeline
