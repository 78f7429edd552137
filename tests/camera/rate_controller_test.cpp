#include "camera/rate_controller.h"

#include <gtest/gtest.h>

#include "mesh/router.h"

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

Conditions make_failing_conditions(int watcher_count = 0) {
  Conditions conditions = make_conditions(200ms);
  conditions.watcher_count = watcher_count;
  conditions.confirmation_wait = 1500ms;
  return conditions;
}

// Of 100 cameras that are shedding, at their next keyframe.
int count_resuming_cameras(double load_cost, int watcher_count, Duration price = 0ms) {
  Conditions conditions = make_conditions(price);
  conditions.load_cost = load_cost;
  conditions.watcher_count = watcher_count;
  int count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RateController controller({}, seed);
    EXPECT_EQ(admit_frame(controller, make_failing_conditions(watcher_count), false), Admission::kShed);
    count += admit_frame(controller, conditions, true) == Admission::kSend ? 1 : 0;
  }
  return count;
}

TEST(RateControllerTest, FewerCamerasResumeAsTheLoadRisesAndWatchedOnesResumeFirst) {
  EXPECT_EQ(count_resuming_cameras(5, 0), 100);
  EXPECT_NEAR(count_resuming_cameras(15, 0), 40, 20);
  EXPECT_EQ(count_resuming_cameras(23, 0), 0);
  EXPECT_EQ(count_resuming_cameras(28, 1), 100);
  EXPECT_EQ(count_resuming_cameras(48, 1), 0);
}

TEST(RateControllerTest, FewerCamerasResumeAsThePriceRises) {
  EXPECT_EQ(count_resuming_cameras(5, 0, 200ms), 100);
  EXPECT_NEAR(count_resuming_cameras(8, 0, 560ms), 40, 20);
  EXPECT_EQ(count_resuming_cameras(5, 0, kExtremePrice), 0);
}

TEST(RateControllerTest, AfterALastingOverloadCamerasResumeOnlyWhenTheQueuesAreGone) {
  Conditions overloaded = make_failing_conditions();
  overloaded.load_cost = 25;
  for (const Duration price : {40ms, 5ms}) {
    int resumed_count = 0;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      RateController controller({}, seed);
      controller.set_conditions(kNow - 30s, overloaded);
      ASSERT_EQ(admit_frame(controller, overloaded, false), Admission::kShed);
      resumed_count += admit_frame(controller, make_conditions(price), true) == Admission::kSend ? 1 : 0;
    }
    EXPECT_EQ(resumed_count, price == 5ms ? 100 : 0);
  }
}

TEST(RateControllerTest, AHighBitrateLowersTheBid) {
  const auto get_bid = [](double bytes_per_second) {
    RateController controller({}, 1);
    controller.set_conditions(kNow, {.bytes_per_second = bytes_per_second});
    return controller.get_main_class(false).bid;
  };
  EXPECT_GT(get_bid(40'000), get_bid(800'000) + 500ms);
}

TEST(RateControllerTest, ALowRankShedsSoonerOnlyOnASaturatedRouteAndAfterRecentShedding) {
  const auto admit_slow_frame = [](double bytes_per_second, double load_cost, bool has_shed) {
    RateController controller({}, 1);
    admit_frame(controller, has_shed ? make_failing_conditions() : make_conditions(0ms), false);
    controller.set_conditions(kNow + 2s, make_conditions(0ms));
    EXPECT_EQ(controller.admit_main_frame(kNow + 2s, true), Admission::kSend);
    Conditions conditions = make_conditions(200ms);
    conditions.bytes_per_second = bytes_per_second;
    conditions.load_cost = load_cost;
    conditions.confirmation_wait = 1100ms;
    controller.set_conditions(kNow + 12s, conditions);
    return controller.admit_main_frame(kNow + 12s, false);
  };
  EXPECT_EQ(admit_slow_frame(800'000, 20, true), Admission::kShed);
  EXPECT_EQ(admit_slow_frame(40'000, 20, true), Admission::kSend);
  EXPECT_EQ(admit_slow_frame(800'000, 5, true), Admission::kSend);
  EXPECT_EQ(admit_slow_frame(800'000, 20, false), Admission::kSend);
}

TEST(RateControllerTest, WithoutLinkRetriesShedsForLastingLoadButNotForAFade) {
  RateController controller({.link_retry_limit = 0}, 1);
  controller.set_conditions(kNow, make_conditions(0ms));
  Conditions conditions = make_conditions(kExtremePrice);
  conditions.load_cost = 20;
  const auto admit_keyframe = [&](Duration elapsed) {
    controller.set_conditions(kNow + elapsed, conditions);
    return controller.admit_main_frame(kNow + elapsed, true);
  };
  EXPECT_EQ(admit_keyframe(1s), Admission::kSend);
  EXPECT_EQ(admit_keyframe(5s), Admission::kShed);
}

TEST(RateControllerTest, WithoutLinkRetriesOnlyWatchedCamerasResumeTogether) {
  for (const int watcher_count : {0, 1}) {
    Conditions idle = make_conditions(0ms);
    idle.watcher_count = watcher_count;
    Conditions overloaded = idle;
    overloaded.load_cost = 60;
    int resumed_count = 0;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      RateController controller({.link_retry_limit = 0}, seed);
      ASSERT_EQ(admit_frame(controller, overloaded, true), Admission::kShed);
      resumed_count += admit_frame(controller, idle, true) == Admission::kSend ? 1 : 0;
    }
    EXPECT_NEAR(resumed_count, watcher_count == 0 ? 22 : 100, 10);
  }
}

TEST(RateControllerTest, WithoutLinkRetriesToleratesALongerQueueWhileTheRadiosAreIdle) {
  RateController controller({.link_retry_limit = 0}, 1);
  controller.set_conditions(kNow, make_conditions(0ms));
  Conditions conditions = make_conditions(kExtremePrice);
  conditions.load_cost = compute_price_cost(kExtremePrice);
  for (const Duration elapsed : {5s, 11s, 13s}) {
    controller.set_conditions(kNow + elapsed, conditions);
    EXPECT_EQ(controller.admit_main_frame(kNow + elapsed, true), elapsed < 12s ? Admission::kSend : Admission::kShed);
  }
}

TEST(RateControllerTest, WithoutLinkRetriesHiddenAirtimeOrAFreezeIsNotTakenForAFade) {
  Conditions fade = make_conditions(kExtremePrice);
  fade.load_cost = compute_price_cost(kExtremePrice);
  Conditions half_duplex = fade;
  half_duplex.hidden_cost = 6;
  Conditions frozen = fade;
  frozen.freeze_duration = 3s;
  for (const Conditions& conditions : {half_duplex, frozen}) {
    RateController controller({.link_retry_limit = 0}, 1);
    controller.set_conditions(kNow, make_conditions(0ms));
    for (const Duration elapsed : {2s, 5s}) {
      controller.set_conditions(kNow + elapsed, conditions);
      EXPECT_EQ(controller.admit_main_frame(kNow + elapsed, true), elapsed < 4s ? Admission::kSend : Admission::kShed);
    }
  }
}

TEST(RateControllerTest, AnUnwatchedGopHeadOutbidsEveryTailAndNoWatchedCamera) {
  const auto make_controller = [](std::uint64_t seed, int watcher_count, bool has_substream) {
    RateController controller({}, seed);
    Conditions conditions = make_conditions(0ms);
    conditions.watcher_count = watcher_count;
    conditions.has_substream = has_substream;
    controller.set_conditions(kNow, conditions);
    controller.start_gop(kNow - 8s);
    controller.start_gop(kNow);
    return controller;
  };
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Bid head_bid = make_controller(seed, 0, false).get_gop_head_class().bid;
    EXPECT_GT(head_bid, make_controller(seed + 1, 0, false).get_main_class(false).bid);
    for (const bool has_substream : {false, true})
      EXPECT_LT(head_bid, make_controller(seed + 1, 1, has_substream).get_main_class(false).bid);
  }
}

TEST(RateControllerTest, WithoutLinkRetriesEveryCameraResumesOnARouteThatStaysIdle) {
  Conditions overloaded = make_conditions(0ms);
  overloaded.load_cost = 60;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RateController controller({.link_retry_limit = 0}, seed);
    ASSERT_EQ(admit_frame(controller, overloaded, true), Admission::kShed);
    controller.set_conditions(kNow + 5s, make_conditions(0ms));
    EXPECT_EQ(controller.admit_main_frame(kNow + 5s, true), Admission::kSend);
  }
}

TEST(RateControllerTest, WithoutASubstreamShedsOnlyTheLastSecondsOfALongGop) {
  for (const bool has_substream : {false, true}) {
    RateController controller({}, 1);
    Conditions conditions = make_failing_conditions();
    conditions.load_cost = 60;
    conditions.has_substream = has_substream;
    ASSERT_EQ(admit_frame(controller, conditions, false), Admission::kShed);
    controller.start_gop(kNow - 8s);
    controller.start_gop(kNow);
    EXPECT_EQ(controller.admit_main_frame(kNow, true) == Admission::kShed, has_substream);
    EXPECT_EQ(controller.admit_main_frame(kNow + 3400ms, false) == Admission::kShed, has_substream);
    EXPECT_EQ(controller.admit_main_frame(kNow + 3600ms, false), Admission::kShed);
  }
}

TEST(RateControllerTest, ShedsAGopHeadIfTheHeadsAloneOverloadTheRoute) {
  RateController controller({}, 1);
  Conditions conditions = make_failing_conditions();
  conditions.has_substream = false;
  controller.start_gop(kNow - 8s);
  controller.start_gop(kNow);
  ASSERT_EQ(admit_frame(controller, conditions, false), Admission::kSend);
  conditions.price = 1s;
  EXPECT_EQ(admit_frame(controller, conditions, false), Admission::kShed);
}

TEST(RateControllerTest, AllowsASmallRepairInCongestionUntilItSheds) {
  RateController controller({}, 1);
  controller.set_conditions(kNow, make_conditions(kExtremePrice));
  EXPECT_TRUE(controller.may_repair(/*is_small=*/true));
  admit_frame(controller, make_failing_conditions(), false);
  EXPECT_FALSE(controller.may_repair(/*is_small=*/true));
}

TEST(RateControllerTest, StopsAtAnyFrameAndResumesOnlyAtAKeyframe) {
  RateController controller({}, 1);
  EXPECT_EQ(admit_frame(controller, make_conditions(0ms), false), Admission::kSend);
  EXPECT_EQ(admit_frame(controller, make_failing_conditions(), false), Admission::kShed);
  EXPECT_EQ(admit_frame(controller, make_conditions(0ms), false), Admission::kShed);
  EXPECT_EQ(admit_frame(controller, make_conditions(0ms), true), Admission::kSend);
}

TEST(RateControllerTest, AWatchedCameraShedsOnlyIfItsOwnBlocksWaitInQueues) {
  RateController controller({}, 1);
  Conditions conditions = make_conditions(kExtremePrice);
  conditions.watcher_count = 1;
  EXPECT_EQ(admit_frame(controller, conditions, true), Admission::kSend);
  conditions = make_failing_conditions(1);
  conditions.price = 0ms;
  EXPECT_EQ(admit_frame(controller, conditions, true), Admission::kSend);
  EXPECT_EQ(admit_frame(controller, make_failing_conditions(1), true), Admission::kShed);
}

// Of 100 watched cameras on a route with spare airtime, how many send the next frame.
int count_sending_cameras(Duration cpu_delay, bool is_keyframe, bool was_shedding = false) {
  Conditions conditions = make_conditions(0ms);
  conditions.cpu_delay = cpu_delay;
  conditions.watcher_count = 1;
  int count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RateController controller({}, seed);
    if (was_shedding) admit_frame(controller, make_failing_conditions(1), false);
    count += admit_frame(controller, conditions, is_keyframe) == Admission::kSend ? 1 : 0;
  }
  return count;
}

TEST(RateControllerTest, ShedsInProportionToTheCpuDelay) {
  EXPECT_EQ(count_sending_cameras(60ms, true), 100);
  EXPECT_NEAR(count_sending_cameras(140ms, true), 50, 15);
  EXPECT_EQ(count_sending_cameras(140ms, false), 100);
  EXPECT_EQ(count_sending_cameras(250ms, false), 0);
}

TEST(RateControllerTest, FewerCamerasResumeAsTheCpuDelayRises) {
  EXPECT_EQ(count_sending_cameras(0ms, true, /*was_shedding=*/true), 100);
  EXPECT_NEAR(count_sending_cameras(35ms, true, /*was_shedding=*/true), 37, 15);
  EXPECT_LE(count_sending_cameras(200ms, true, /*was_shedding=*/true), 2);
}

TEST(RateControllerTest, BurstsLengthenWithoutWatchersAndWithTheCpuDelay) {
  const auto get_interval = [](int watcher_count, Duration cpu_delay) {
    RateController controller({}, 1);
    controller.set_conditions(kNow, {.cpu_delay = cpu_delay, .watcher_count = watcher_count});
    return controller.get_burst_policy().interval;
  };
  EXPECT_EQ(get_interval(1, 10ms), 0us);
  EXPECT_GT(get_interval(0, 0ms), 100ms);
  EXPECT_GT(get_interval(1, 30ms), 100ms);
  EXPECT_GT(get_interval(1, 60ms), 500ms) << "a whole block, at a delay at which no camera sheds";
}

TEST(RateControllerTest, TheBidRisesWithWatchersAndFallsAfterShedding) {
  RateController controller({}, 1);
  Bid previous_bid = Bid::max();
  for (const int watcher_count : {255, 8, 2, 1, 0}) {
    controller.set_conditions(kNow, {.watcher_count = watcher_count, .bytes_per_second = 200'000});
    EXPECT_LT(controller.get_main_class(false).bid, previous_bid) << "watcher_count " << watcher_count;
    previous_bid = controller.get_main_class(false).bid;
  }
  admit_frame(controller, make_failing_conditions(), false);
  controller.set_conditions(kNow + 10s, make_conditions(0ms));
  EXPECT_LT(controller.get_main_class(false).bid, previous_bid - 500ms);
}

TEST(RateControllerTest, TheSubstreamOutlastsAnOverdueBlock) {
  RateController controller({}, 1);
  controller.set_conditions(kNow, {});
  EXPECT_FALSE(controller.is_substream_needed(true));
  controller.set_conditions(kNow, {.has_overdue_block = true});
  controller.set_conditions(kNow + 5s, {});
  EXPECT_TRUE(controller.is_substream_needed(true));
  controller.set_conditions(kNow + 15s, {});
  EXPECT_FALSE(controller.is_substream_needed(true));
}

TEST(RateControllerTest, OnASaturatedRouteTheSubstreamStartsLaterAndStopsSooner) {
  RateController controller({}, 1);
  controller.set_conditions(kNow, {});
  controller.set_conditions(kNow + 1s, {.load_cost = 20});
  EXPECT_EQ(controller.get_max_confirmation_timeout(), 500ms) << "a short peak is no saturation";
  controller.set_conditions(kNow + 20s, {.load_cost = 20, .has_overdue_block = true});
  EXPECT_EQ(controller.get_max_confirmation_timeout(), 800ms);
  EXPECT_TRUE(controller.is_substream_needed(true));
  controller.set_conditions(kNow + 23s, {.load_cost = 20});
  EXPECT_FALSE(controller.is_substream_needed(true));
}

// A player that has shown the substream beyond a main keyframe can return only at the next one.
TEST(RateControllerTest, InALongGopTheSubstreamOutlastsAKeyframeThatCloselyFollowsAnInterruption) {
  for (const Duration gop_duration : {2s, 20s}) {
    for (const bool is_overdue : {false, true}) {
      RateController controller({}, 1);
      controller.set_conditions(
          kNow, {.gop_duration = gop_duration, .has_overdue_block = is_overdue, .has_break = !is_overdue});
      controller.start_gop(kNow + 200ms);
      controller.set_conditions(kNow + 15s, {.gop_duration = gop_duration});
      EXPECT_EQ(controller.is_substream_needed(true), gop_duration == 20s);
      controller.start_gop(kNow + 20200ms);
      EXPECT_FALSE(controller.is_substream_needed(true));
    }
  }
}

TEST(RateControllerTest, InALongGopTheSubstreamStopsAtTheKeyframeThatEndsALongBreak) {
  RateController controller({}, 1);
  for (const Duration time : {0s, 9s}) controller.set_conditions(kNow + time, {.gop_duration = 10s, .has_break = true});
  controller.start_gop(kNow + 9s);
  EXPECT_FALSE(controller.is_substream_needed(true));
}

TEST(RateControllerTest, WithoutASubstreamSendsEveryOtherKeyframeAtAnyPrice) {
  for (const bool has_substream : {false, true}) {
    RateController controller({}, 1);
    Conditions conditions = make_failing_conditions();
    conditions.price = kExtremePrice;
    conditions.has_substream = has_substream;
    controller.set_conditions(kNow, conditions);
    int count = 0;
    for (int second = 0; second < 60; ++second) {
      if (controller.admit_main_frame(kNow + second * 1s, true) == Admission::kSendEssential) {
        ++count;
        conditions.picture_time = kNow + second * 1s;
        controller.set_conditions(kNow, conditions);
      }
      EXPECT_EQ(controller.admit_main_frame(kNow + second * 1s + 40ms, false), Admission::kShed);
    }
    EXPECT_EQ(count, has_substream ? 0 : 30);
  }
}

TEST(RateControllerTest, WithoutASubstreamRepeatsAnUnconfirmedKeyframeOncePerSecond) {
  RateController controller({}, 1);
  Conditions conditions = make_failing_conditions();
  conditions.price = kExtremePrice;
  conditions.has_substream = false;
  conditions.gop_duration = 100ms;
  controller.set_conditions(kNow, conditions);
  int count = 0;
  for (Duration elapsed{}; elapsed < 9s; elapsed += conditions.gop_duration) {
    count += controller.admit_main_frame(kNow + elapsed, true) == Admission::kSendEssential ? 1 : 0;
  }
  EXPECT_EQ(count, 10);
}

TEST(RateControllerTest, WithoutASubstreamSendsEverRarerKeyframesWhileNoneIsConfirmed) {
  RateController controller({}, 1);
  Conditions conditions = make_failing_conditions();
  conditions.price = kExtremePrice;
  conditions.has_substream = false;
  conditions.is_connected = true;
  controller.set_conditions(kNow, conditions);
  const auto list_keyframe_seconds = [&](int begin_s, int end_s) {
    std::vector<int> seconds;
    for (int second = begin_s; second < end_s; second += 2) {
      const Admission admission = controller.admit_main_frame(kNow + second * 1s, true);
      if (admission == Admission::kSendEssential) seconds.push_back(second);
      EXPECT_TRUE(admission == Admission::kSendEssential || admission == Admission::kSendDemoted) << second;
    }
    return seconds;
  };
  EXPECT_EQ(list_keyframe_seconds(0, 94), (std::vector{0, 2, 4, 6, 8, 16, 32, 62, 92}));
  conditions.picture_time = kNow + 92s;
  controller.set_conditions(kNow, conditions);
  EXPECT_EQ(list_keyframe_seconds(96, 102), (std::vector{96, 98, 100}));
}

TEST(RateControllerTest, RepairsNeitherInCongestionNorWithoutRetransmissionNorWhenSwitchedOff) {
  const auto may_repair = [](const ProtocolOptions& options, Duration price) {
    RateController controller(options, 1);
    controller.set_conditions(kNow, make_conditions(price));
    return controller.may_repair(/*is_small=*/false);
  };
  EXPECT_TRUE(may_repair({}, 0ms));
  EXPECT_FALSE(may_repair({}, kExtremePrice));
  EXPECT_FALSE(may_repair({.link_retry_limit = 0}, 0ms));
  EXPECT_FALSE(may_repair({.switches = {{"repair", "off"}}}, 0ms));
}

// Returns how many 50 kB blocks are backfilled in 20 s.
int count_backfilled_blocks(const Conditions& conditions, bool is_saving = true) {
  RateController controller({}, 1);
  int count = 0;
  for (MonotonicTime now = kNow; now < kNow + 20s; now += 10ms) {
    controller.set_conditions(now, conditions);
    if (is_saving) controller.record_saved(now);
    if (!controller.poll_backfill(now)) continue;
    controller.record_backfill(now, 50'000);
    ++count;
  }
  return count;
}

TEST(RateControllerTest, BackfillResumesIfNoKeyframeEndsTheShedding) {
  for (const bool is_source_silent : {true, false}) {
    RateController controller({}, 1);
    ASSERT_EQ(admit_frame(controller, make_failing_conditions(), false), Admission::kShed);
    for (const Duration elapsed : {1s, 6s}) {
      controller.set_conditions(kNow + elapsed, make_conditions(0ms));
      if (!is_source_silent) controller.admit_main_frame(kNow + elapsed, false);
      EXPECT_EQ(controller.poll_backfill(kNow + elapsed), elapsed == 6s);
    }
  }
}

TEST(RateControllerTest, BackfillContinuesOneBlockAtATimeOnARouteThatStaysBusy) {
  for (const Conditions& conditions : {make_conditions(50ms), Conditions{.cpu_delay = 30ms, .is_connected = true}}) {
    RateController controller({}, 1);
    for (MonotonicTime now = kNow; now <= kNow + 40s; now += 100ms) controller.set_conditions(now, conditions);
    EXPECT_FALSE(controller.poll_backfill(kNow + 40s, /*has_pending_attempt=*/true));
    EXPECT_TRUE(controller.poll_backfill(kNow + 41s, /*has_pending_attempt=*/false));
  }
}

TEST(RateControllerTest, BackfillUsesOnlySpareAirtimeAndProbesWhileNothingIsSaved) {
  Conditions conditions = make_conditions(0ms);
  EXPECT_EQ(count_backfilled_blocks(conditions), 80);
  EXPECT_EQ(count_backfilled_blocks(conditions, false), 4);
  EXPECT_EQ(count_backfilled_blocks(make_conditions(kExtremePrice)), 0);
  conditions.load_cost = 4;
  EXPECT_NEAR(count_backfilled_blocks(conditions), 40, 2);
  conditions.load_cost = 8;
  EXPECT_NEAR(count_backfilled_blocks(conditions), 20, 2) << "a route whose last relay is just saturated";
  conditions.has_overdue_block = true;
  EXPECT_EQ(count_backfilled_blocks(conditions), 0);
  EXPECT_EQ(count_backfilled_blocks({.is_connected = false}), 0);
  EXPECT_EQ(count_backfilled_blocks({.cpu_delay = 30ms, .is_connected = true}), 0);
}

}  // namespace
}  // namespace ridgeline
