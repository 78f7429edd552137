#include <gtest/gtest.h>

#include "camera/admission_controller.h"
#include "camera/redundancy_controller.h"

namespace ridgeline {
namespace {

// The plan after 60 blocks of 100 symbols each.
CodingPlan compute_plan(int link_retry_limit, std::uint16_t received_count, bool is_congested) {
  RedundancyController controller({.link_retry_limit = link_retry_limit});
  for (std::uint16_t sequence = 0; sequence < 60; ++sequence) {
    controller.record_sent({1, sequence}, 100, {.block_duration = 200ms});
    controller.handle_report({.sequence = sequence, .received_count = received_count, .is_congested = is_congested});
  }
  return controller.make_plan(200'000, 0);
}

TEST(RedundancyControllerTest, PersistentRadioLossRaisesTheSendRatio) {
  EXPECT_EQ(compute_plan(-1, 100, false).send_ratio, 1);
  EXPECT_GT(compute_plan(-1, 50, false).send_ratio, 1.5);
  const CodingPlan plan = compute_plan(0, 70, false);
  EXPECT_GT(plan.send_ratio, 1 / 0.7);
  EXPECT_GE(plan.keyframe_send_ratio, plan.send_ratio);
  EXPECT_LT(compute_plan(0, 95, false).send_ratio, plan.send_ratio);
}

TEST(RedundancyControllerTest, IgnoresCongestedReports) {
  for (const int link_retry_limit : {-1, 0}) {
    EXPECT_EQ(compute_plan(link_retry_limit, 10, true).send_ratio,
              RedundancyController({.link_retry_limit = link_retry_limit}).make_plan(200'000, 0).send_ratio);
  }
}

TEST(RedundancyControllerTest, IgnoresRepeatedAndUnknownReports) {
  RedundancyController controller({.link_retry_limit = 0});
  controller.record_sent({1, 0}, 100, {.block_duration = 200ms});
  controller.handle_report({.sequence = 0, .received_count = 90});
  const double expected_loss = controller.get_symbol_loss();
  controller.handle_report({.sequence = 0, .received_count = 90});
  controller.handle_report({.sequence = 1, .received_count = 0});
  EXPECT_EQ(controller.get_symbol_loss(), expected_loss);
}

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
