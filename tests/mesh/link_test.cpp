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
  receiver.record_frame(kNow, 10, {kLinkSequenceCount - 2, 1}, true);
  receiver.record_frame(kNow + 3ms, 11, {1, 4}, true);
  const AckFrame ack = receiver.take_ack(kNow + 4ms, {});
  EXPECT_EQ(ack.received, 0b1001);
  EXPECT_EQ(ack.echo_time, 11U);
  EXPECT_EQ(ack.min_ack_delay, 1ms);
  EXPECT_EQ(ack.max_ack_delay, 4ms);
  EXPECT_FALSE(receiver.is_ack_pending());
}

TEST(LinkReceiverTest, AProbeNeitherSetsNorClearsABit) {
  LinkReceiver receiver;
  receiver.record_frame(kNow, 10, {5, 1}, true);
  receiver.record_frame(kNow, 11, {5, 1}, false);
  receiver.record_frame(kNow, 12, {6, 2}, false);
  EXPECT_EQ(receiver.take_ack(kNow, {}).received, 0b10);
}

TEST(LinkReceiverTest, RejectsAFrameThatALaterOneHasOvertaken) {
  LinkReceiver receiver;
  receiver.record_frame(kNow, 10, {5, 1}, true);
  EXPECT_FALSE(receiver.record_frame(kNow, 9, {4, 1}, true));
  EXPECT_FALSE(receiver.record_frame(kNow, 10, {4, 1}, true));
  EXPECT_EQ(receiver.take_ack(kNow, {}).range.sequence, 5);
}

// Returns the pacer's rate after two probes, of which the second arrives 200 ms late, over its rate before.
double measure_rate_ratio_after_late_probe(Duration ack_delay) {
  LinkSender::Transmitter transmitter{Pacer(DataRate{4'000'000})};
  const double initial_rate = transmitter.pacer.get_bytes_per_second();
  LinkSender sender;
  MonotonicTime send_time = kNow;
  for (const Duration one_way_delay : {2ms, 202ms}) {
    sender.record_probe(transmitter.pacer.record_frame(send_time, 40));
    const MonotonicTime ack_time = send_time + one_way_delay + ack_delay + 2ms;
    sender.handle_ack({ack_time, send_time, one_way_delay}, {.min_ack_delay = ack_delay, .answers_probe = true},
                      transmitter);
    send_time = ack_time;
  }
  return transmitter.pacer.get_bytes_per_second() / initial_rate;
}

TEST(LinkSenderTest, AProbeThatWaitedInTheRadioLowersTheRate) {
  EXPECT_LT(measure_rate_ratio_after_late_probe(1ms), 0.7);
}

TEST(LinkSenderTest, AProbeThatWaitedInAPausedNeighborLeavesTheRate) {
  EXPECT_EQ(measure_rate_ratio_after_late_probe(1s), 1);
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
