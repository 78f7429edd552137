#pragma once

#include <cstddef>
#include <span>

namespace ridgeline {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts loading the range into the cache, so that its misses overlap.
inline void prefetch_bytes(const void* address, std::size_t size_bytes) {
  const auto* const bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  if (size_bytes > 0) __builtin_prefetch(bytes + size_bytes - 1);
  // Without a side effect, GCC deletes calls to a function that only prefetches.
  asm volatile("");
}

template <typename Range>
void prefetch_elements(const Range& range) {
  prefetch_bytes(range.data(), std::span(range).size_bytes());
}

}  // namespace ridgeline
