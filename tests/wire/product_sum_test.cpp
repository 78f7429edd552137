#include "wire/product_sum.h"

#include <gtest/gtest.h>

#include <array>
#include <boost/multiprecision/cpp_int.hpp>

#include "core/random.h"

namespace ridgeline {
namespace {

template <typename Sum>
class ProductSumTest : public testing::Test {};
using SumTypes = testing::Types<ProductSum, PortableProductSum>;
TYPED_TEST_SUITE(ProductSumTest, SumTypes);

TYPED_TEST(ProductSumTest, MatchesBoostWithEveryCarry) {
  constexpr std::array<std::uint32_t, 4> kExtremeHalves{0, 1, 0x8000'0000, 0xFFFF'FFFF};
  Random random(1);
  const auto draw_half = [&]() -> std::uint64_t {
    return random() % 4 == 0 ? random() >> 32 : kExtremeHalves.at(random() % kExtremeHalves.size());
  };
  const auto draw_factor = [&] {
    const std::uint64_t high_half = draw_half();
    return high_half << 32 | draw_half();
  };
  TypeParam sum;
  boost::multiprecision::uint128_t expected = 0;
  for (int index = 0; index < 20'000; ++index) {
    const std::uint64_t left = draw_factor();
    const std::uint64_t right = draw_factor();
    sum.add_product(left, right);
    expected += boost::multiprecision::uint128_t{left} * right;
    ASSERT_EQ(boost::multiprecision::uint128_t{sum.get_high()} << 64 | sum.get_low(), expected) << "product " << index;
  }
}

}  // namespace
}  // namespace ridgeline
