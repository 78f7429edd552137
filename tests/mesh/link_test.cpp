#include <gtest/gtest.h>

#include "mesh/delay_estimators.h"
#include "mesh/duplicate_filter.h"
#include "mesh/link_health.h"
#include "mesh/link_receiver.h"
#include "mesh/link_sender.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};

TEST(LinkReceiverTest, RecordsLossAcrossTheWraparoundAndReportsItsDelays) {
  LinkReceiver receiver;
  receiver.record_data_frame({kNow, 10, {kLinkSequenceCount - 2, 1}});
  receiver.record_data_frame({kNow + 3ms, 11, {1, 4}});
  const AckFrame ack = receiver.take_ack(kNow + 4ms, {});
  EXPECT_EQ(ack.received, 0b1001);
  EXPECT_EQ(ack.echo_time, 11U);
  EXPECT_EQ(ack.min_ack_delay, 1ms);
  EXPECT_EQ(ack.max_ack_delay, 4ms);
  EXPECT_FALSE(receiver.is_ack_pending());
}

TEST(LinkReceiverTest, AProbeNeitherSetsNorClearsABit) {
  LinkReceiver receiver;
  receiver.record_data_frame({kNow, 10, {5, 1}});
  receiver.record_probe({kNow, 11, {5, 1}}, 0);
  receiver.record_probe({kNow, 12, {6, 2}}, 0);
  EXPECT_EQ(receiver.take_ack(kNow, {}).received, 0b10);
}

TEST(LinkReceiverTest, RejectsAFrameThatALaterOneHasOvertaken) {
  LinkReceiver receiver;
  receiver.record_data_frame({kNow, 10, {5, 1}});
  EXPECT_FALSE(receiver.record_data_frame({kNow, 9, {4, 1}}));
  EXPECT_FALSE(receiver.record_data_frame({kNow, 10, {4, 1}}));
  EXPECT_EQ(receiver.take_ack(kNow, {}).range.sequence, 5);
}

TEST(LinkReceiverTest, AcksAnAggregateAtItsEndOrSoonAfterItBreaksOff) {
  LinkReceiver receiver;
  receiver.record_data_frame({kNow, 10, {.sequence = 5, .has_successor = true}});
  EXPECT_GT(receiver.get_ack_time(), kNow);
  EXPECT_LE(receiver.get_ack_time(), kNow + 2ms);
  receiver.record_data_frame({kNow + 100us, 10, {.sequence = 6}});
  EXPECT_EQ(receiver.get_ack_time(), kNow + 100us);
}

TEST(LinkReceiverTest, DefersAnAckOnlyIfItsSenderAllowsThatAndNothingWasLost) {
  const auto is_deferred = [](const std::vector<std::uint16_t>& sequences, std::optional<bool> allows_deferred_ack) {
    LinkReceiver receiver;
    for (const std::uint16_t sequence : sequences)
      receiver.record_data_frame(
          {kNow, 10, {.sequence = sequence, .has_successor = true, .allows_deferred_ack = true}});
    if (allows_deferred_ack)
      receiver.record_trailer({kNow, 10, {.sequence = 3, .allows_deferred_ack = *allows_deferred_ack}});
    return receiver.take_ack(kNow, {}).is_deferred;
  };
  EXPECT_TRUE(is_deferred({1, 2, 3}, true));
  EXPECT_FALSE(is_deferred({1, 2, 3}, false));
  EXPECT_FALSE(is_deferred({1, 2, 3}, std::nullopt));
  EXPECT_FALSE(is_deferred({2, 3}, true));
  EXPECT_FALSE(is_deferred({1, 3}, true));
  EXPECT_FALSE(is_deferred({1, 2}, true));
}

TEST(BaseDelayFilterTest, ShowsAQueueButNotDriftOrALastingChange) {
  for (const int drift_ppm : {-100, 100}) {
    BaseDelayFilter filter;
    Duration elapsed{};
    const auto add_samples = [&](Duration duration, Duration delay) {
      Duration excess{};
      for (const Duration end = elapsed + duration; elapsed < end; elapsed += 3ms)
        excess = filter.add_sample(kNow + elapsed, -1h + elapsed * drift_ppm / 1'000'000 + delay);
      return excess;
    };
    EXPECT_LT(add_samples(600s, 2ms), 100us);
    EXPECT_GT(add_samples(1s, 32ms), 29ms);
    EXPECT_LT(add_samples(11s, 32ms), 100us);
  }
}

TEST(BaseDelayFilterTest, DriftOnAnIdleLinkIsNoQueue) {
  for (const Duration interval : {5s, 20s, 450s}) {
    BaseDelayFilter filter;
    // One clock is 200 ppm fast, and the other as slow.
    for (Duration elapsed{}; elapsed < 1h; elapsed += interval)
      ASSERT_LT(filter.add_sample(kNow + elapsed, elapsed * 400 / 1'000'000), 1ms);
  }
}

DataFrame make_frame(std::uint8_t hop_count, std::uint8_t detour_count = 0) {
  return {.header = {.detour_count = detour_count, .hop_count = hop_count}, .digest = 0x1234'5678'9ABC'DEF0};
}

TEST(DuplicateFilterTest, RecognizesACopyUntilItsEntryExpires) {
  DuplicateFilter filter;
  EXPECT_FALSE(filter.check_and_insert(kNow, make_frame(5)));
  EXPECT_TRUE(filter.check_and_insert(kNow + 1s, make_frame(5)));
  EXPECT_TRUE(filter.check_and_insert(kNow + 1s, make_frame(6)));
  EXPECT_FALSE(filter.check_and_insert(kNow + 10s, make_frame(5)));
}

TEST(DuplicateFilterTest, PassesAnEqualPayloadFromAnotherSource) {
  DuplicateFilter filter;
  DataFrame frame = make_frame(5);
  filter.check_and_insert(kNow, frame);
  ++frame.header.endpoint.index;
  EXPECT_FALSE(filter.check_and_insert(kNow, frame));
}

TEST(DuplicateFilterTest, PassesAReturningPacketAndAnIndexCollision) {
  DataFrame colliding = make_frame(5);
  colliding.digest ^= std::uint64_t{1} << 63;
  for (const DataFrame& frame : {make_frame(7), make_frame(6, 1), colliding}) {
    DuplicateFilter filter;
    filter.check_and_insert(kNow, make_frame(5));
    EXPECT_FALSE(filter.check_and_insert(kNow, frame));
  }
}

// Every node sends two copies, which would otherwise multiply.
TEST(DuplicateFilterTest, PassesAClockProbeOnlyOnceWhateverItsPath) {
  DuplicateFilter filter;
  for (DataFrame frame : {make_frame(5), make_frame(7), make_frame(6, 1)}) {
    frame.header.kind = PacketKind::kFeedback;
    frame.header.priority = Priority::kEssential;
    EXPECT_EQ(filter.check_and_insert(kNow, frame), frame.header.hop_count != 5);
  }
}

TEST(DuplicateFilterTest, PassesTwoClockProbesWithOneIndexOnlyOnceEach) {
  DuplicateFilter filter;
  DataFrame frame = make_frame(5);
  frame.header.kind = PacketKind::kFeedback;
  frame.header.priority = Priority::kEssential;
  for (const bool is_copy : {false, false, true, true}) {
    frame.digest ^= std::uint64_t{1} << 63;
    EXPECT_EQ(filter.check_and_insert(kNow, frame), is_copy);
  }
}

TEST(LinkHealthTest, PassesATestWhoseAnswersArriveAfterTheNextProbe) {
  LinkHealth health;
  MonotonicTime now{100s};
  for (; !health.is_degraded(); now += 50ms) health.record_ack(now, /*is_indirect=*/true, 0, 0);
  for (std::uint64_t link_time = 0; link_time < 11; ++link_time, now += 100ms) {
    ASSERT_FALSE(health.end_failed_test(now));
    health.record_test_probe(link_time, now);
    health.record_echo(now, link_time - 3);
  }
  EXPECT_FALSE(health.is_degraded());
}

}  // namespace
}  // namespace ridgeline
