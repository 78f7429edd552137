// Sums of 64-bit products modulo 2^128.
#pragma once

#include <cstdint>

namespace ridgeline {

// For 32-bit processors, whose compilers have no 128-bit integer.
class PortableProductSum {
 public:
  void add_product(std::uint64_t left, std::uint64_t right) {
    const auto multiply_halves = [](std::uint64_t first, std::uint64_t second) {
      return std::uint64_t{static_cast<std::uint32_t>(first)} * static_cast<std::uint32_t>(second);
    };
    // A product of two halves leaves room for adding two more halves.
    const std::uint64_t bottom = multiply_halves(left, right) + static_cast<std::uint32_t>(low_);
    const std::uint64_t cross = multiply_halves(left >> 32, right) + (bottom >> 32) + (low_ >> 32);
    const std::uint64_t middle = multiply_halves(left, right >> 32) + static_cast<std::uint32_t>(cross);
    low_ = middle << 32 | static_cast<std::uint32_t>(bottom);
    high_ += multiply_halves(left >> 32, right >> 32) + (cross >> 32) + (middle >> 32);
  }
  [[nodiscard]] std::uint64_t get_low() const { return low_; }
  [[nodiscard]] std::uint64_t get_high() const { return high_; }

 private:
  std::uint64_t low_ = 0;
  std::uint64_t high_ = 0;
};

#ifdef __SIZEOF_INT128__
class ProductSum {
 public:
  void add_product(std::uint64_t left, std::uint64_t right) { sum_ += __uint128_t{left} * right; }
  [[nodiscard]] std::uint64_t get_low() const { return static_cast<std::uint64_t>(sum_); }
  [[nodiscard]] std::uint64_t get_high() const { return static_cast<std::uint64_t>(sum_ >> 64); }

 private:
  __uint128_t sum_ = 0;
};
#else
using ProductSum = PortableProductSum;
#endif

}  // namespace ridgeline
