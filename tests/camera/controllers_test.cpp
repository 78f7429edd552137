#include <gtest/gtest.h>

#include <algorithm>

#include "camera/admission_controller.h"
#include "camera/backfill_scheduler.h"
#include "camera/circuit_breaker.h"
#include "camera/link_retry_planner.h"
#include "gateway/radio/lateness_detector.h"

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
        controller.admit(MonotonicTime{100s} + index * 200ms, {is_keyframe, is_watched, price, 50'000, 1s}).has_value();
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

// Returns the bids of one GOP of 50 kB blocks at a price of 0.
std::vector<Bid> list_bids(bool is_watched) {
  AdmissionController controller(1);
  std::vector<Bid> bids;
  bids.reserve(kBlocksPerGop);
  for (int index = 0; index < kBlocksPerGop; ++index) {
    bids.push_back(
        controller.admit(MonotonicTime{100s} + index * 200ms, {index == 0, is_watched, 0, 50'000, 1s}).value().bid);
  }
  return bids;
}

TEST(AdmissionControllerTest, BidsLessForLaterBlocksAndMoreWhenWatched) {
  const std::vector<Bid> bids = list_bids(false);
  EXPECT_TRUE(std::ranges::is_sorted(bids, std::greater{}));
  EXPECT_GT(bids.front(), bids.back());
  EXPECT_GT(list_bids(true).back(), bids[1]);
}

TEST(AdmissionControllerTest, ShedsABlockFromThePriceThatItBids) {
  const double bid_price = list_bids(false).back() * kPricePerBid;
  for (const double price : {bid_price, bid_price + kPricePerBid}) {
    AdmissionController controller(1);
    for (int index = 0; index < kBlocksPerGop; ++index) {
      controller.admit(MonotonicTime{100s} + index * 200ms, {index == 0, false, price, 50'000, 1s});
    }
    EXPECT_EQ(controller.is_shedding(), price > bid_price);
  }
}

TEST(AdmissionControllerTest, ShedsWhatTheCamerasOwnRadioCannotSendInTime) {
  AdmissionController controller(1);
  const MonotonicTime now{100s};
  EXPECT_TRUE(controller.admit(now, {.is_keyframe = true, .send_duration = 900ms}));
  EXPECT_FALSE(controller.is_shedding());
  EXPECT_FALSE(controller.admit(now + 200ms, {.send_duration = 1500ms}));
}

TEST(AdmissionControllerTest, SendsOnlyKeyframesWhileTheRouteFails) {
  AdmissionController controller(1);
  for (int index = 0; index < 3 * kBlocksPerGop; ++index) {
    const bool is_keyframe = index % kBlocksPerGop == 0;
    const auto admission =
        controller.admit(MonotonicTime{100s} + index * 200ms, {.is_keyframe = is_keyframe, .is_route_failing = true});
    EXPECT_EQ(admission.has_value(), is_keyframe) << "block " << index;
    EXPECT_TRUE(controller.is_shedding());
  }
}

TEST(CircuitBreakerTest, OpensOnConsecutiveLateBlocksAndClosesOnADelivery) {
  constexpr MonotonicTime kStart{100s};
  CircuitBreaker breaker;
  // The sequence numbers wrap in feedback's 16 bits.
  for (std::uint32_t index = 0; index < 10; ++index) {
    breaker.record_sent({.id = {1, 0xFFFE + index}, .capture_time = kStart + index * 400ms, .duration = 400ms});
  }
  breaker.record_feedback(kStart + 2500ms, 0xFFFE);
  EXPECT_FALSE(breaker.is_open());
  breaker.record_feedback(kStart + 2900ms, 0xFFFE);
  EXPECT_TRUE(breaker.is_open());
  breaker.record_feedback(kStart + 4s, 4);
  EXPECT_FALSE(breaker.is_open());
}

TEST(LinkRetryPlannerTest, SpareRepairEndsUnderLoad) {
  const LinkRetryPlanner planner;
  EXPECT_GT(planner.make_plan({}, 0).keyframe_send_ratio, 1);
  EXPECT_EQ(planner.make_plan({}, 20).keyframe_send_ratio, 1);
  EXPECT_EQ(planner.make_plan({.has_spare_repair = false}, 0).keyframe_send_ratio, 1);
}

TEST(LinkRetryPlannerTest, AWaitOnSoleLinksLengthensBlocksForMinutes) {
  LinkRetryPlanner planner;
  const auto record_blocks = [&](int block_count, Duration wait) {
    for (int count = 0; count < block_count; ++count) planner.record_sole_link_wait(wait, 200ms);
    return std::chrono::round<std::chrono::milliseconds>(planner.make_plan({}, 0).block_duration);
  };
  EXPECT_EQ(record_blocks(100, 140ms), 200ms);
  EXPECT_EQ(record_blocks(5, 200ms), 280ms) << "the blocks of one fade do not add up";
  EXPECT_EQ(record_blocks(1, 510ms), 400ms);
  EXPECT_GT(record_blocks(300, 0ms), 350ms);
  EXPECT_EQ(record_blocks(1500, 0ms), 200ms);
}

TEST(LinkRetryPlannerTest, BlocksLengthenAtOnceAndShortenGradually) {
  double price = LinkRetryPlanner::hold_price(0, 50, 200ms);
  Duration duration = LinkRetryPlanner().make_plan({}, price).block_duration;
  EXPECT_EQ(duration, 400ms);
  for (int count = 0; count < 32; ++count) {
    price = LinkRetryPlanner::hold_price(price, 0, duration);
    const Duration previous = std::exchange(duration, LinkRetryPlanner().make_plan({}, price).block_duration);
    EXPECT_GT(duration, previous * 9 / 10);
  }
  EXPECT_EQ(duration, 200ms);
}

TEST(LinkRetryPlannerTest, LateVideoLengthensBlocksAtAnyPriceForAFewSeconds) {
  const auto get_duration_after = [](Duration elapsed) {
    const double price = LinkRetryPlanner::hold_price(LinkRetryPlanner::raise_price_for_late_video(1), 1, elapsed);
    return LinkRetryPlanner().make_plan({}, price).block_duration;
  };
  EXPECT_EQ(get_duration_after(2s), 400ms);
  EXPECT_EQ(get_duration_after(6s), 200ms);
}

TEST(LatenessDetectorTest, WarnsOfSeveralLateSymbolsInQuickSuccessionAndNotTooOften) {
  const auto count_warnings = [](Duration interval, Duration time_to_due) {
    LatenessDetector detector;
    int warning_count = 0;
    for (MonotonicTime now{100s}; now < MonotonicTime{102s}; now += interval) {
      warning_count += detector.add_symbol(now, time_to_due) ? 1 : 0;
    }
    return warning_count;
  };
  EXPECT_EQ(count_warnings(5ms, -50ms), 4);
  EXPECT_EQ(count_warnings(5ms, -10ms), 0);
  EXPECT_EQ(count_warnings(150ms, -50ms), 0);
}

// Returns how many 50 kB blocks of a 200 kB/s camera are backfilled in 20 s.
int count_backfilled_blocks(double price, bool is_saving, bool is_connected = true) {
  BackfillScheduler scheduler;
  int count = 0;
  for (MonotonicTime now{100s}; now < MonotonicTime{120s}; now += 10ms) {
    if (is_saving) scheduler.record_saved(now);
    if (!scheduler.poll(now, price, is_connected)) continue;
    scheduler.record_sent(now, 50'000, price, 200'000);
    ++count;
  }
  return count;
}

TEST(BackfillSchedulerTest, UsesOnlySpareAirtimeAndProbesWhileNothingIsSaved) {
  EXPECT_EQ(count_backfilled_blocks(0, true), 80);
  EXPECT_EQ(count_backfilled_blocks(3.1, true), 40);
  EXPECT_EQ(count_backfilled_blocks(6.2, true), 20) << "a long route without a saturated relay";
  EXPECT_EQ(count_backfilled_blocks(8.1, true), 0);
  EXPECT_EQ(count_backfilled_blocks(0, false), 4);
  EXPECT_EQ(count_backfilled_blocks(0, true, false), 0);
}

}  // namespace
}  // namespace ridgeline
