#include "camera/rate_controller.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

using Admission = RateController::Admission;
using Conditions = RateController::Conditions;
constexpr MonotonicTime kNow{100s};
constexpr double kExtremePrice = 1000;

Conditions make_conditions(double price) {
  return {.price = price, .is_connected = true, .has_substream = true, .bytes_per_second = 200'000, .gop_duration = 1s};
}

Admission admit_frame(RateController& controller, const Conditions& conditions, bool is_keyframe) {
  controller.set_conditions(conditions);
  return controller.admit_main_frame(kNow, is_keyframe);
}

int count_sending_cameras(double price, bool is_watched) {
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
  int previous_count = count_sending_cameras(0, false);
  EXPECT_EQ(previous_count, 100);
  bool has_shed_a_subset = false;
  for (int price = 1; price <= 100; ++price) {
    const int count = count_sending_cameras(price, false);
    EXPECT_LE(count, previous_count) << "price " << price;
    if (count > 0 && count < 100) {
      has_shed_a_subset = true;
      EXPECT_EQ(count_sending_cameras(price, true), 100) << "price " << price;
    }
    previous_count = count;
  }
  EXPECT_TRUE(has_shed_a_subset);
  EXPECT_EQ(previous_count, 0);
}

TEST(RateControllerTest, StopsAtAnyFrameAndResumesOnlyAtAKeyframe) {
  RateController controller({}, 1);
  EXPECT_EQ(admit_frame(controller, make_conditions(0), false), Admission::kSend);
  EXPECT_EQ(admit_frame(controller, make_conditions(kExtremePrice), false), Admission::kShed);
  EXPECT_EQ(admit_frame(controller, make_conditions(0), false), Admission::kShed);
  EXPECT_EQ(admit_frame(controller, make_conditions(0), true), Admission::kSend);
}

TEST(RateControllerTest, ShedsWhatTheCamerasOwnRadioCannotSendInTime) {
  RateController controller({}, 1);
  Conditions conditions = make_conditions(0);
  conditions.queue_delay = 1500ms;
  EXPECT_EQ(admit_frame(controller, conditions, true), Admission::kShed);
}

TEST(RateControllerTest, WithoutASubstreamSendsOneKeyframeEveryFiveSecondsAtAnyPrice) {
  for (const bool has_substream : {false, true}) {
    RateController controller({}, 1);
    Conditions conditions = make_conditions(kExtremePrice);
    conditions.has_substream = has_substream;
    controller.set_conditions(conditions);
    int count = 0;
    for (int second = 0; second < 60; ++second) {
      count += controller.admit_main_frame(kNow + second * 1s, true) == Admission::kSendEssential ? 1 : 0;
      EXPECT_EQ(controller.admit_main_frame(kNow + second * 1s + 40ms, false), Admission::kShed);
    }
    EXPECT_EQ(count, has_substream ? 0 : 12);
  }
}

TEST(RateControllerTest, RepairsNeitherInCongestionNorWithoutRetransmissionNorWhenSwitchedOff) {
  const auto may_repair = [](const ProtocolOptions& options, double price) {
    RateController controller(options, 1);
    controller.set_conditions(make_conditions(price));
    return controller.may_repair();
  };
  EXPECT_TRUE(may_repair({}, 0));
  EXPECT_FALSE(may_repair({}, kExtremePrice));
  EXPECT_FALSE(may_repair({.link_retry_limit = 0}, 0));
  EXPECT_FALSE(may_repair({.switches = {{"repair", "off"}}}, 0));
}

// Returns how many 50 kB blocks are backfilled in 20 s.
int count_backfilled_blocks(const Conditions& conditions, bool is_saving = true) {
  RateController controller({}, 1);
  controller.set_conditions(conditions);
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
  Conditions conditions = make_conditions(0);
  EXPECT_EQ(count_backfilled_blocks(conditions), 80);
  EXPECT_EQ(count_backfilled_blocks(conditions, false), 4);
  EXPECT_EQ(count_backfilled_blocks(make_conditions(kExtremePrice)), 0);
  conditions.has_overdue_block = true;
  EXPECT_EQ(count_backfilled_blocks(conditions), 0);
  EXPECT_EQ(count_backfilled_blocks({.is_connected = false}), 0);
}

}  // namespace
}  // namespace ridgeline
