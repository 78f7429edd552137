#pragma once

#include <array>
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

// The memory that a process will probably use when it next wakes. It is listed before the sleep, while following
// pointers is cheap, and loaded afterwards all at once, so that the cache and TLB misses overlap.
class WorkingSet {
 public:
  // A full set ignores further ranges.
  void add_bytes(const void* address, std::size_t size_bytes) {
    if (range_count_ < ranges_.size()) ranges_[range_count_++] = {static_cast<const char*>(address), size_bytes};
  }
  // For a buffer of which an unknown part will be used: its first line, and with it the page's translation.
  void add_address(const void* address) { add_bytes(address, 1); }
  template <typename T>
  void add_object(const T& object) {
    add_bytes(&object, sizeof(T));
  }
  template <typename Range>
  void add_elements(const Range& range) {
    add_bytes(range.data(), std::span(range).size_bytes());
  }
  void clear() { range_count_ = 0; }

  void prefetch_ranges() const {
    for (const std::span<const char> range : std::span(ranges_).first(range_count_)) prefetch_elements(range);
  }

 private:
  std::size_t range_count_ = 0;
  std::array<std::span<const char>, 64> ranges_;
};

}  // namespace ridgeline
