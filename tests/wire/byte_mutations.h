#pragma once

#include <algorithm>

#include "core/bytes.h"
#include "core/random.h"

namespace ridgeline {

inline Bytes copy_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

inline Bytes make_random_bytes(std::size_t size_bytes, std::uint64_t seed = 0) {
  Bytes bytes(size_bytes);
  std::ranges::generate(bytes, [random = Random(seed)]() mutable { return static_cast<std::uint8_t>(random()); });
  return bytes;
}

// Every proper prefix of `original`, and `original` with one more byte.
inline std::vector<Bytes> list_length_mutations(const Bytes& original) {
  std::vector<Bytes> mutations{original};
  mutations.front().push_back(0);
  for (std::size_t size = 0; size < original.size(); ++size)
    mutations.push_back(copy_bytes(ByteView(original).first(size)));
  return mutations;
}

// The length mutations of `original`, and every single-bit flip.
inline std::vector<Bytes> list_mutations(const Bytes& original) {
  std::vector<Bytes> mutations = list_length_mutations(original);
  for (std::size_t bit = 0; bit < original.size() * 8; ++bit)
    mutations.emplace_back(original)[bit / 8] ^= 1U << bit % 8;
  return mutations;
}

}  // namespace ridgeline
