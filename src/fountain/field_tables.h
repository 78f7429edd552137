#pragma once

#include <array>
#include <cstdint>

// Scalar arithmetic over GF(256) with the polynomial 0x11D, which is ISA-L's field.
namespace ridgeline::fountain {

inline constexpr std::size_t kFieldSize = 256;
// The order of the multiplicative group, which 2 generates.
inline constexpr std::size_t kGroupOrder = kFieldSize - 1;

using FieldTable = std::array<std::uint8_t, kFieldSize>;

constexpr std::uint8_t multiply_by_two(std::uint8_t element) { return element << 1 ^ (element < 0x80 ? 0 : 0x11D); }

// kPowers[0] == kPowers[kGroupOrder] == 1.
inline constexpr FieldTable kPowers = [] {
  FieldTable powers{1};
  for (std::size_t exponent = 1; exponent < kFieldSize; ++exponent)
    powers[exponent] = multiply_by_two(powers[exponent - 1]);
  return powers;
}();

// kLogarithms[0] is 0, which omits a zero factor from a product.
inline constexpr FieldTable kLogarithms = [] {
  FieldTable logarithms{};
  for (std::size_t exponent = 0; exponent < kGroupOrder; ++exponent) logarithms[kPowers[exponent]] = exponent;
  return logarithms;
}();

// kInverses[0] is 0.
inline constexpr FieldTable kInverses = [] {
  FieldTable inverses{};
  for (std::size_t exponent = 0; exponent < kGroupOrder; ++exponent)
    inverses[kPowers[exponent]] = kPowers[kGroupOrder - exponent];
  return inverses;
}();

}  // namespace ridgeline::fountain
