#include "camera/redundancy_controller.h"

#include <gtest/gtest.h>

#include <cmath>

#include "core/random.h"

namespace ridgeline {
namespace {

constexpr std::size_t kBlockBytes = 100'000;

// A camera that sends the blocks it plans, and at once gets their reports.
class FeedbackLoop {
 public:
  explicit FeedbackLoop(const ProtocolOptions& options = {.link_retry_limit = 0}) : controller_(options) {}

  [[nodiscard]] CodingPlan make_plan(std::size_t size = kBlockBytes, bool is_keyframe = false) const {
    return controller_.make_plan(size, is_keyframe);
  }

  // Returns whether the block decodes.
  bool send_block(double loss, bool is_congested = false, double isolated_loss = 0) {
    const CodingPlan plan = make_plan();
    const double source_count = static_cast<double>(kBlockBytes) / static_cast<double>(plan.symbol_size);
    const int sent_count = static_cast<int>(std::ceil(source_count * plan.send_ratio)) + plan.extra_symbol_count;
    const auto received_count = static_cast<std::uint16_t>(std::lround(sent_count * (1 - loss)));
    controller_.record_sent({1, ++sequence_}, sent_count, plan);
    controller_.handle_report(
        {sequence_, received_count, static_cast<std::uint8_t>(isolated_loss * received_count), is_congested});
    return received_count >= source_count;
  }

  // Alternates between a loss of `loss - spread` and one of `loss + spread`.
  CodingPlan send_blocks(int count, double loss, double spread = 0, bool is_congested = false) {
    for (int index = 0; index < count; ++index)
      send_block(index % 2 == 0 ? loss - spread : loss + spread, is_congested);
    return make_plan();
  }

 private:
  RedundancyController controller_;
  std::uint16_t sequence_ = 0;
};

TEST(RedundancyControllerTest, StartsSafeAndThenSpendsLittleOnACleanRoute) {
  FeedbackLoop loop;
  EXPECT_TRUE(loop.send_block(0.55));
  EXPECT_LT(FeedbackLoop().send_blocks(30, 0).send_ratio, 1.25);
  const CodingPlan plan = FeedbackLoop().send_blocks(600, 0);
  EXPECT_LT(plan.send_ratio, 1.15);
}

TEST(RedundancyControllerTest, NeitherAnOutageNorAQueueThatExpiresVideoRaisesTheSendRatio) {
  for (const bool is_outage : {true, false}) {
    RedundancyController controller({.link_retry_limit = 0});
    const CodingPlan plan = controller.make_plan(kBlockBytes, false);
    controller.record_sent({1, 1}, 100, plan);
    is_outage ? controller.record_outage() : controller.record_expiring_queue();
    controller.handle_report({.sequence = 1, .received_count = 5});
    EXPECT_EQ(controller.make_plan(kBlockBytes, false).send_ratio, plan.send_ratio);
  }
}

TEST(RedundancyControllerTest, LossAfterAQueueHasDrainedRaisesTheSendRatio) {
  RedundancyController controller({.link_retry_limit = 0});
  const CodingPlan plan = controller.make_plan(kBlockBytes, false);
  controller.record_expiring_queue();
  controller.record_sent({1, 1}, 100, plan);
  controller.handle_report({.sequence = 1, .received_count = 5});
  EXPECT_GT(controller.make_plan(kBlockBytes, false).send_ratio, plan.send_ratio);
}

TEST(RedundancyControllerTest, LossAndBurstinessEachRaiseTheSendRatio) {
  const CodingPlan light = FeedbackLoop().send_blocks(300, 0.05);
  const CodingPlan heavy = FeedbackLoop().send_blocks(300, 0.3);
  const CodingPlan bursty = FeedbackLoop().send_blocks(300, 0.3, 0.1);
  EXPECT_GT(heavy.send_ratio, 1 / 0.7);
  EXPECT_GT(heavy.send_ratio, light.send_ratio + 0.3);
  EXPECT_GT(bursty.send_ratio, heavy.send_ratio + 0.3);
}

TEST(RedundancyControllerTest, KeyframeBlocksGetMoreRepairAndSmallBlocksSmallSymbols) {
  const FeedbackLoop loop;
  EXPECT_GT(loop.make_plan(kBlockBytes, true).send_ratio, loop.make_plan().send_ratio);
  EXPECT_LE(loop.make_plan(1000).symbol_size, 250U);
}

TEST(RedundancyControllerTest, IsolatedLossesShrinkSymbols) {
  FeedbackLoop loop;
  EXPECT_EQ(loop.send_blocks(100, 0.3).symbol_size, kMaxSymbolBytes);
  for (int index = 0; index < 100; ++index) loop.send_block(0.3, false, 0.3);
  EXPECT_LT(loop.make_plan().symbol_size, 1000);
}

TEST(RedundancyControllerTest, FollowsAStepInLossWithinAFewBlocksAndRecovers) {
  FeedbackLoop loop;
  loop.send_blocks(600, 0.01);
  int failure_count = 0;
  for (int index = 0; index < 100; ++index) failure_count += loop.send_block(0.3) ? 0 : 1;
  EXPECT_LE(failure_count, 3);
  EXPECT_LT(loop.send_blocks(150, 0.01).send_ratio, 1.5);
}

TEST(RedundancyControllerTest, AnOutageRaisesTheSendRatioOnlyBriefly) {
  FeedbackLoop loop;
  const double initial_ratio = loop.send_blocks(300, 0.1, 0.03).send_ratio;
  loop.send_block(0.99);
  EXPECT_LT(loop.send_blocks(30, 0.1, 0.03).send_ratio, 1.15 * initial_ratio);
}

TEST(RedundancyControllerTest, CongestionNeverRaisesTheSendRatio) {
  Random random(1);
  for (const int link_retry_limit : {2, 0}) {
    for (const int uncongested_count : {0, 5, 300}) {
      FeedbackLoop loop({.link_retry_limit = link_retry_limit});
      loop.send_blocks(uncongested_count, 0.1, 0.03);
      for (int index = 0; index < 200; ++index) {
        const double previous_ratio = loop.make_plan().send_ratio;
        loop.send_block(random.draw_unit(), true);
        ASSERT_LE(loop.make_plan().send_ratio, previous_ratio) << uncongested_count << ", block " << index;
      }
    }
  }
}

TEST(RedundancyControllerTest, LeavesThePriorOnARouteThatIsCongestedFromTheStart) {
  EXPECT_LT(FeedbackLoop().send_blocks(30, 0.1, 0.03, true).send_ratio, 1.6);
}

TEST(RedundancyControllerTest, TheTotalLossSwitchLetsCongestionRaiseTheSendRatio) {
  FeedbackLoop loop({.link_retry_limit = 0, .switches = {{"redundancy", "total_loss"}}});
  const double initial_ratio = loop.send_blocks(100, 0.1).send_ratio;
  EXPECT_GT(loop.send_blocks(20, 0.5, 0, true).send_ratio, initial_ratio + 0.5);
}

TEST(RedundancyControllerTest, UnlimitedLinkRetriesNeedNoRepairWhateverTheLoss) {
  const CodingPlan plan = FeedbackLoop({.link_retry_limit = -1}).send_blocks(200, 0.5);
  EXPECT_EQ(plan.send_ratio, 1);
  EXPECT_EQ(plan.extra_symbol_count, 0);
  EXPECT_FALSE(plan.is_paced());
}

TEST(RedundancyControllerTest, IgnoresMissingRepeatedAndUnknownReports) {
  RedundancyController controller({.link_retry_limit = 0});
  const CodingPlan plan = controller.make_plan(kBlockBytes, false);
  controller.record_sent({1, 0}, 100, plan);
  controller.handle_report({.sequence = 0, .received_count = 90});
  const double expected_ratio = controller.make_plan(kBlockBytes, false).send_ratio;
  EXPECT_NE(expected_ratio, plan.send_ratio);
  controller.handle_report({.sequence = 0, .received_count = 90});
  controller.handle_report({.sequence = 1, .received_count = 0});
  for (std::uint32_t sequence = 1; sequence < 1000; ++sequence) controller.record_sent({1, sequence}, 100, plan);
  EXPECT_EQ(controller.make_plan(kBlockBytes, false).send_ratio, expected_ratio);
}

}  // namespace
}  // namespace ridgeline
