#include <gtest/gtest.h>

#include "camera/admission_controller.h"

namespace ridgeline {
namespace {

constexpr int kGopCount = 60;
constexpr int kBlocksPerGop = 5;

// Offers 2 Mbit/s in 1 s GOPs, verifies that only GOP tails are shed, and returns the number of admitted blocks.
int count_admitted_blocks(double price, bool is_watched) {
  AdmissionController controller(1);
  int admitted_count = 0;
  bool was_admitted = true;
  for (int index = 0; index < kGopCount * kBlocksPerGop; ++index) {
    const bool is_keyframe = index % kBlocksPerGop == 0;
    const bool is_admitted =
        controller.admit(MonotonicTime{100s} + index * 200ms, {is_keyframe, is_watched, price, 50'000, 1s});
    EXPECT_TRUE(!is_admitted || is_keyframe || was_admitted) << "block " << index << " follows a shed block";
    was_admitted = is_admitted;
    admitted_count += is_admitted ? 1 : 0;
  }
  return admitted_count;
}

TEST(AdmissionControllerTest, ShedsLongerGopTailsAsThePriceRises) {
  int previous_count = count_admitted_blocks(0, false);
  EXPECT_EQ(previous_count, kGopCount * kBlocksPerGop);
  bool has_shed_partial_gops = false;
  for (int price = 5; price <= 100; price += 5) {
    const int count = count_admitted_blocks(price, false);
    EXPECT_LE(count, previous_count + 2) << "price " << price;
    if (count > kGopCount && count < kGopCount * kBlocksPerGop) {
      has_shed_partial_gops = true;
      EXPECT_GT(count_admitted_blocks(price, true), count) << "price " << price;
    }
    previous_count = count;
  }
  EXPECT_TRUE(has_shed_partial_gops);
}

TEST(AdmissionControllerTest, AdmitsOneKeyframeEveryFiveSecondsAtAnyPrice) {
  EXPECT_EQ(count_admitted_blocks(1000, false), kGopCount / 5);
}

}  // namespace
}  // namespace ridgeline
