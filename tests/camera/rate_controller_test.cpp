#include "camera/rate_controller.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

using Admission = RateController::Admission;
using Conditions = RateController::Conditions;
constexpr MonotonicTime kNow{100s};
constexpr Duration kExtremePrice = 2s;

Conditions make_conditions(Duration price) {
  return {.price = price, .is_connected = true, .has_substream = true, .bytes_per_second = 200'000, .gop_duration = 1s};
}

Admission admit_frame(RateController& controller, const Conditions& conditions, bool is_keyframe) {
  controller.set_conditions(kNow, conditions);
  return controller.admit_main_frame(kNow, is_keyframe);
}

int count_sending_cameras(Duration price, bool is_watched) {
  Conditions conditions = make_conditions(price);
  conditions.is_watched = is_watched;
  int count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RateController controller({}, seed);
    count += admit_frame(controller, conditions, true) == Admission::kSend ? 1 : 0;
  }
  return count;
}

TEST(RateControllerTest, ARisingPriceShedsMoreCamerasAndWatchedOnesLast) {
  int previous_count = count_sending_cameras(0ms, false);
  EXPECT_EQ(previous_count, 100);
  bool has_shed_a_subset = false;
  for (Duration price = 5ms; price <= 1s; price += 5ms) {
    const int count = count_sending_cameras(price, false);
    EXPECT_LE(count, previous_count) << "price " << price.count();
    if (count > 0 && count < 100) {
      has_shed_a_subset = true;
      EXPECT_EQ(count_sending_cameras(price, true), 100) << "price " << price.count();
    }
    previous_count = count;
  }
  EXPECT_TRUE(has_shed_a_subset);
  EXPECT_EQ(previous_count, 0);
}

TEST(RateControllerTest, StopsAtAnyFrameAndResumesOnlyAtAKeyframe) {
  RateController controller({}, 1);
  EXPECT_EQ(admit_frame(controller, make_conditions(0ms), false), Admission::kSend);
  EXPECT_EQ(admit_frame(controller, make_conditions(kExtremePrice), false), Admission::kShed);
  EXPECT_EQ(admit_frame(controller, make_conditions(0ms), false), Admission::kShed);
  EXPECT_EQ(admit_frame(controller, make_conditions(0ms), true), Admission::kShed);
  controller.set_conditions(kNow + 1s, make_conditions(0ms));
  EXPECT_EQ(controller.admit_main_frame(kNow + 1s, false), Admission::kShed);
  EXPECT_EQ(controller.admit_main_frame(kNow + 1s, true), Admission::kSend);
}

TEST(RateControllerTest, ADipOfThePriceOnASaturatedRouteResumesNothing) {
  RateController controller({}, 1);
  EXPECT_EQ(admit_frame(controller, make_conditions(600ms), true), Admission::kShed);
  Conditions conditions = make_conditions(50ms);
  conditions.load_cost = 12;
  controller.set_conditions(kNow + 1s, conditions);
  EXPECT_EQ(controller.admit_main_frame(kNow + 1s, true), Admission::kShed);
  controller.set_conditions(kNow + 30s, conditions);
  EXPECT_EQ(controller.admit_main_frame(kNow + 30s, true), Admission::kSend);
}

TEST(RateControllerTest, WithoutASubstreamSendsOneKeyframeEveryFiveSecondsAtAnyPrice) {
  for (const bool has_substream : {false, true}) {
    RateController controller({}, 1);
    Conditions conditions = make_conditions(kExtremePrice);
    conditions.has_substream = has_substream;
    controller.set_conditions(kNow, conditions);
    int count = 0;
    for (int second = 0; second < 60; ++second) {
      count += controller.admit_main_frame(kNow + second * 1s, true) == Admission::kSendEssential ? 1 : 0;
      EXPECT_EQ(controller.admit_main_frame(kNow + second * 1s + 40ms, false), Admission::kShed);
    }
    EXPECT_EQ(count, has_substream ? 0 : 12);
  }
}

TEST(RateControllerTest, RepairsNeitherInCongestionNorWithoutRetransmissionNorWhenSwitchedOff) {
  const auto may_repair = [](const ProtocolOptions& options, Duration price) {
    RateController controller(options, 1);
    controller.set_conditions(kNow, make_conditions(price));
    return controller.may_repair();
  };
  EXPECT_TRUE(may_repair({}, 0ms));
  EXPECT_FALSE(may_repair({}, kExtremePrice));
  EXPECT_FALSE(may_repair({.link_retry_limit = 0}, 0ms));
  EXPECT_FALSE(may_repair({.switches = {{"repair", "off"}}}, 0ms));
}

// Returns how many 50 kB blocks are backfilled in 20 s.
int count_backfilled_blocks(const Conditions& conditions, bool is_saving = true) {
  RateController controller({}, 1);
  controller.set_conditions(kNow, conditions);
  int count = 0;
  for (MonotonicTime now = kNow; now < kNow + 20s; now += 10ms) {
    if (is_saving) controller.record_saved(now);
    if (!controller.poll_backfill(now)) continue;
    controller.record_backfill(now, 50'000);
    ++count;
  }
  return count;
}

TEST(RateControllerTest, BackfillUsesOnlySpareAirtimeAndProbesWhileNothingIsSaved) {
  Conditions conditions = make_conditions(0ms);
  EXPECT_EQ(count_backfilled_blocks(conditions), 80);
  EXPECT_EQ(count_backfilled_blocks(conditions, false), 4);
  EXPECT_EQ(count_backfilled_blocks(make_conditions(kExtremePrice)), 0);
  conditions.has_overdue_block = true;
  EXPECT_EQ(count_backfilled_blocks(conditions), 0);
  EXPECT_EQ(count_backfilled_blocks({.is_connected = false}), 0);
}

}  // namespace
}  // namespace ridgeline
