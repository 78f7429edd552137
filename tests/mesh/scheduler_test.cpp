#include "mesh/scheduler.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};

PacketPointer make_test_packet(PacketHeader header, Duration age = 0ms) {
  return make_packet(std::move(header), Bytes(1000), kNow - age, 0, {});
}

TEST(SchedulerTest, ServesClassesInOrderAndTheOldestOfEachFirst) {
  const std::vector<PacketPointer> expected = {make_test_packet({.kind = PacketKind::kStatus}),
                                               make_test_packet({.priority = Priority::kEssential}),
                                               make_test_packet({.priority = Priority::kWatched, .bid = Bid::max()}),
                                               make_test_packet({}, 100ms),
                                               make_test_packet({}),
                                               make_test_packet({.kind = PacketKind::kBackfill}, 1s)};
  Scheduler scheduler;
  for (const std::size_t index : {4, 5, 2, 3, 0, 1}) scheduler.push(kNow, expected[index]);
  for (const PacketPointer& packet : expected) EXPECT_EQ(scheduler.pop(0), packet);
  EXPECT_TRUE(scheduler.empty());
  EXPECT_EQ(scheduler.get_delay(), 0ms);
}

TEST(SchedulerTest, AnOverdueManagementReplyPassesEvenEssentialVideo) {
  const PacketPointer reply = make_test_packet({.kind = PacketKind::kManagementReply});
  const PacketPointer video = make_test_packet({.priority = Priority::kEssential}, 1s);
  Scheduler scheduler;
  scheduler.push(kNow, reply);
  scheduler.push(kNow, video);
  scheduler.drop_expired_packets(kNow + kManagementYieldTime);
  EXPECT_EQ(scheduler.peek(0), video.get());
  scheduler.drop_expired_packets(kNow + 2 * kManagementYieldTime);
  EXPECT_EQ(scheduler.pop(0), reply);
  EXPECT_EQ(scheduler.pop(0), video);
}

TEST(SchedulerTest, ListsGatewaysByTheirFirstPacket) {
  Scheduler scheduler;
  scheduler.push(kNow, make_test_packet({.gateway = 0}));
  scheduler.push(kNow, make_test_packet({.gateway = 1}, 10ms));
  EXPECT_EQ(scheduler.list_gateways().front(), 1U);
  scheduler.pop(1);
  EXPECT_EQ(scheduler.peek(1), nullptr);
  EXPECT_EQ(scheduler.list_gateways().size(), 1U);
}

// The radio sends one test packet in 100 ms.
constexpr double kBytesPerSecond = 10.0 * (1000 + kDataFrameOverheadBytes + kFrameOverheadBytes);

TEST(SchedulerTest, WithoutAStandingQueueABidPassesNoMuchOlderPacket) {
  const std::vector<PacketPointer> expected = {make_test_packet({}, 250ms), make_test_packet({.bid = Bid::max()}),
                                               make_test_packet({}, 50ms)};
  Scheduler scheduler;
  for (const std::size_t index : {2, 1, 0}) scheduler.push(kNow, expected[index]);
  for (const PacketPointer& packet : expected) EXPECT_EQ(scheduler.pop(0), packet);
}

TEST(SchedulerTest, InAStandingQueueAPacketPassesOnlyThoseThatAreOlderByLessThanItsBid) {
  const std::vector<PacketPointer> expected = {make_test_packet({}, 170ms), make_test_packet({.bid = Bid{10}}),
                                               make_test_packet({}, 150ms)};
  Scheduler scheduler;
  for (const std::size_t index : {2, 1, 0}) scheduler.push(kNow, expected[index]);
  // Another gateway's packets leave at 50 a second, and need 2 s.
  for (int count = 0; count < 150; ++count) scheduler.push(kNow, make_test_packet({.gateway = 1}));
  for (Duration elapsed{}; elapsed < 1s; elapsed += 20ms) {
    scheduler.pop(1);
    scheduler.record_batch(kNow + elapsed, kBytesPerSecond);
    scheduler.drop_expired_packets(kNow + elapsed);
  }
  for (const PacketPointer& packet : expected) EXPECT_EQ(scheduler.pop(0), packet);
}

TEST(SchedulerTest, InAQueueThatMakesNoPacketLateABidPassesNoMuchOlderPacket) {
  Scheduler scheduler;
  // Another gateway's packets leave at 50 a second, and need 0.55 s.
  for (int count = 0; count < 27; ++count) scheduler.push(kNow, make_test_packet({.gateway = 1}));
  MonotonicTime now = kNow;
  for (; now < kNow + 1s; now += 20ms) {
    scheduler.push(now, make_test_packet({.gateway = 1}));
    scheduler.pop(1);
    scheduler.record_batch(now, 5 * kBytesPerSecond);
    scheduler.drop_expired_packets(now);
  }
  ASSERT_NEAR(to_milliseconds(scheduler.get_delay()), 550, 30);
  const PacketPointer older = make_test_packet({}, 400ms);
  scheduler.push(now, make_test_packet({.priority = Priority::kWatched, .bid = std::chrono::floor<Bid>(1300ms)}));
  scheduler.push(now, older);
  EXPECT_EQ(scheduler.pop(0), older);
}

TEST(SchedulerTest, BidsOrderEssentialVideoWithinItsClass) {
  const std::vector<PacketPointer> expected = {make_test_packet({.kind = PacketKind::kStatus}),
                                               make_test_packet({.priority = Priority::kEssential, .bid = Bid::max()}),
                                               make_test_packet({.priority = Priority::kEssential}, 1900ms)};
  Scheduler scheduler;
  for (const std::size_t index : {2, 1, 0}) scheduler.push(kNow, expected[index]);
  for (const PacketPointer& packet : expected) EXPECT_EQ(scheduler.pop(0), packet);
}

TEST(SchedulerTest, MainVideoExpiresSoonerThanEssentialVideoThatIsAheadOfIt) {
  Scheduler scheduler;
  scheduler.push(kNow, make_test_packet({}));
  scheduler.push(kNow, make_test_packet({.priority = Priority::kEssential}));
  for (const auto& [age, expected_count] : {std::pair{1400ms, 0U}, {1600ms, 1U}, {2100ms, 2U}}) {
    scheduler.drop_expired_packets(kNow + age);
    EXPECT_EQ(scheduler.get_expired_count(), expected_count);
  }
}

TEST(SchedulerTest, EssentialBackfillPassesOnlyMuchLaterVideo) {
  const PacketPointer backfill =
      make_test_packet({.kind = PacketKind::kBackfill, .priority = Priority::kEssential}, 1s);
  const std::vector<PacketPointer> expected = {make_test_packet({}, -50ms), backfill, make_test_packet({}, -200ms)};
  Scheduler scheduler;
  for (const std::size_t index : {1, 2, 0}) scheduler.push(kNow, expected[index]);
  for (const PacketPointer& packet : expected) EXPECT_EQ(scheduler.pop(0), packet);
}

TEST(SchedulerTest, BackfillAddsNothingToTheDelay) {
  Scheduler scheduler;
  scheduler.record_batch(kNow, kBytesPerSecond);
  scheduler.push(kNow, make_test_packet({.kind = PacketKind::kBackfill}));
  EXPECT_EQ(scheduler.get_delay(), 0ms);
}

TEST(SchedulerTest, TheDelayGrowsWhileNothingLeavesAndRecoversAfterwards) {
  Scheduler scheduler;
  scheduler.push(kNow, make_test_packet({}));
  MonotonicTime now = kNow;
  for (; now < kNow + 10s; now += 20ms) scheduler.record_batch(now, kBytesPerSecond);
  EXPECT_EQ(scheduler.get_delay(), kLiveDeadline);
  scheduler.pop(0);
  for (; now < kNow + 12s; now += 20ms) scheduler.record_batch(now, kBytesPerSecond);
  scheduler.push(now, make_test_packet({}));
  EXPECT_NEAR(to_milliseconds(scheduler.get_delay()), 100, 1);
}

TEST(SchedulerTest, AFullSchedulerDropsThePacketsThatWouldLeaveLast) {
  Scheduler scheduler;
  scheduler.push(kNow, make_test_packet({.gateway = 1}));
  const PacketPointer first = make_test_packet({.bid = Bid{1}});
  scheduler.push(kNow, first);
  for (std::size_t count = 1; count < Scheduler::kCapacity; ++count) {
    scheduler.push(kNow, make_test_packet({.bid = Bid{1}}));
  }
  EXPECT_EQ(scheduler.get_dropped_count(), Scheduler::kCapacity / 16);
  EXPECT_EQ(scheduler.peek(0), first.get());
  EXPECT_EQ(scheduler.peek(1), nullptr);
}

}  // namespace
}  // namespace ridgeline
