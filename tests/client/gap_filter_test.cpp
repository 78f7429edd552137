#include "client/gap_filter.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(GapFilterTest, FirstGapOfALaterSubscriptionOmitsDeliveredAndReportedBlocks) {
  GapFilter filter;
  EXPECT_EQ(filter.admit_gap({}, {1, 3}), BlockId{});
  filter.record_block({1, 4});
  EXPECT_EQ(filter.admit_gap({}, {1, 4}), std::nullopt);
  EXPECT_EQ(filter.admit_gap({}, {1, 7}), (BlockId{1, 5}));
  EXPECT_EQ(filter.admit_gap({}, {1, 8}), (BlockId{1, 8}));
  EXPECT_EQ(filter.admit_gap({1, 10}, {1, 11}), (BlockId{1, 10}));
}

}  // namespace
}  // namespace ridgeline
