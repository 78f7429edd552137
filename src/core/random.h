#pragma once

#include <cstdint>
#include <limits>

namespace ridgeline {

// Derives an independent seed from `seed` and `stream`. Wire formats depend on its exact output.
constexpr std::uint64_t mix_seed(std::uint64_t seed, std::uint64_t stream) {
  std::uint64_t value = seed + 0x9E3779B97F4A7C15 * (stream + 1);
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

// SplitMix64. Not cryptographic. Satisfies std::uniform_random_bit_generator.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit constexpr Random(std::uint64_t seed) : seed_(mix_seed(seed, 0)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  constexpr result_type operator()() { return mix_seed(seed_, counter_++); }

  // Uniform in [0, 1).
  constexpr double draw_unit() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  constexpr double draw_uniform(double low, double high) { return low + (high - low) * draw_unit(); }
  // Uniform in [0, bound). Requires bound > 0.
  constexpr std::uint64_t draw_index(std::uint64_t bound) { return (*this)() % bound; }
  constexpr bool draw_bernoulli(double probability) { return draw_unit() < probability; }

 private:
  std::uint64_t seed_;
  std::uint64_t counter_ = 0;
};

}  // namespace ridgeline
