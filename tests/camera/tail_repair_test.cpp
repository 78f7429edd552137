#include "camera/tail_repair.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ridgeline {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class TailRepairTest : public ::testing::Test {
 protected:
  // Returns the sizes of the last block's bursts, after a minute in these conditions.
  std::vector<std::size_t> run_blocks(Duration confirmation_delay, double routing_cost, std::size_t source_count = 24) {
    TailRepair::Schedule schedule;
    for (int index = 0; index < 120; ++index) {
      repair_.add_confirmation_delay(confirmation_delay);
      schedule = repair_.plan_repair({}, source_count, routing_cost);
    }
    EXPECT_EQ(schedule.take_due_symbols({}), 0);
    std::vector<std::size_t> burst_sizes;
    while (schedule.get_deadline() != kNever) burst_sizes.push_back(schedule.take_due_symbols(schedule.get_deadline()));
    return burst_sizes;
  }

 private:
  TailRepair repair_;
};

TEST_F(TailRepairTest, RepairsOnlyWhileTheRouteIsSlow) {
  EXPECT_THAT(run_blocks(100ms, 0), IsEmpty());
  EXPECT_THAT(run_blocks(900ms, 0), ElementsAre(4, 4, 4));
  EXPECT_THAT(run_blocks(100ms, 0), IsEmpty());
}

TEST_F(TailRepairTest, ShrinksAndEndsAsTheLoadRises) {
  EXPECT_THAT(run_blocks(1s, 4), ElementsAre(4, 4, 4));
  EXPECT_THAT(run_blocks(1s, 7.5), ElementsAre(2, 2, 2));
  EXPECT_THAT(run_blocks(1s, 11), IsEmpty());
}

TEST_F(TailRepairTest, AShorterRouteWithTheSameCostIsLoaded) { EXPECT_THAT(run_blocks(310ms, 4), IsEmpty()); }

TEST_F(TailRepairTest, BoundsTheSymbolCount) {
  EXPECT_THAT(run_blocks(1s, 0, 1), ElementsAre(1, 1, 1));
  EXPECT_THAT(run_blocks(1s, 0, 4096), ElementsAre(43, 43, 42));
}

}  // namespace
}  // namespace ridgeline
