#include "camera/tail_repair.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ridgeline {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<std::size_t> list_burst_sizes(Duration base_round_trip, double spare_share, std::size_t tail_count = 15,
                                          float congestion_surcharge_m = 0) {
  RouteAdvertisement route;
  route.distance_m = 100'000;
  route.congestion_surcharge_m = congestion_surcharge_m;
  route.base_round_trip = base_round_trip;
  TailRepair repair = plan_tail_repair({}, tail_count, route, spare_share);
  EXPECT_EQ(repair.take_due_symbols({}), 0);
  std::vector<std::size_t> burst_sizes;
  while (repair.get_deadline() != kNever) burst_sizes.push_back(repair.take_due_symbols(repair.get_deadline()));
  return burst_sizes;
}

TEST(TailRepairTest, RepairsOnlyOnALongRoute) {
  EXPECT_THAT(list_burst_sizes(60ms, 1), IsEmpty());
  EXPECT_THAT(list_burst_sizes(900ms, 1), ElementsAre(4, 4, 4));
}

TEST(TailRepairTest, ShrinksAndEndsAsTheLoadRises) {
  EXPECT_THAT(list_burst_sizes(1s, 0.5), ElementsAre(2, 2, 2));
  EXPECT_THAT(list_burst_sizes(1s, 0), IsEmpty());
}

TEST(TailRepairTest, ShrinksAndEndsAsTheRadiosFill) {
  EXPECT_THAT(list_burst_sizes(1s, 1, 15, 40'000), ElementsAre(4, 4, 4));
  EXPECT_THAT(list_burst_sizes(1s, 1, 15, 75'000), ElementsAre(2, 2, 2));
  EXPECT_THAT(list_burst_sizes(1s, 1, 15, 200'000), IsEmpty());
}

TEST(TailRepairTest, BoundsTheSymbolCount) {
  EXPECT_THAT(list_burst_sizes(1s, 1, 1), ElementsAre(1, 1, 1));
  EXPECT_THAT(list_burst_sizes(1s, 1, 4096), ElementsAre(43, 43, 42));
}

}  // namespace
}  // namespace ridgeline
