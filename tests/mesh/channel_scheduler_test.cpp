#include "mesh/channel_scheduler.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr NodeId kFirst{Role::kRelay, 1};
constexpr NodeId kSecond{Role::kRelay, 2};
constexpr Duration kTimeout = 8ms;

class ChannelSchedulerTest : public testing::Test {
 protected:
  // Sends whatever the channel takes for `duration`, without any ack. Returns the frame count.
  int send_frames(Duration duration, const ChannelScheduler::Aggregate& aggregate, bool is_link_silent) {
    int frame_count = 0;
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      channel.begin_batch(now);
      for (; channel.has_room(now, is_link_silent); ++frame_count) {
        channel.begin_aggregate(link);
        reservation = channel.reserve_airtime(now, aggregate, kDefaultFrameAirtime);
      }
      channel.finish_batch(now);
    }
    return frame_count;
  }
  int fill_window(double steadiness = 1) { return send_frames(1s, {kFirst, kTimeout, steadiness}, true); }

  MonotonicTime now{100s};
  ChannelScheduler channel{0, std::nullopt};
  LinkModel link;
  ChannelScheduler::Reservation reservation;
};

TEST_F(ChannelSchedulerTest, AnAckOnAnyLinkOpensTheWindow) {
  EXPECT_NEAR(fill_window(), 15ms / kDefaultFrameAirtime, 2);
  EXPECT_EQ(send_frames(1ms, {kSecond, kTimeout}, /*is_link_silent=*/false), 1);
  channel.confirm_departure(reservation);
  EXPECT_GT(fill_window(), 50);
}

TEST_F(ChannelSchedulerTest, AWaitBehindItsOwnFramesShrinksTheWindow) {
  fill_window();
  for (int index = 0; index < 8; ++index) {
    const Duration delay = reservation.prediction.departure_time - reservation.prediction.send_time + 20ms;
    channel.add_delay_sample(reservation, {.excess_delay = delay, .round_trip = delay + 4ms});
  }
  channel.confirm_departure(reservation);
  EXPECT_LE(fill_window(), 5);
}

TEST_F(ChannelSchedulerTest, ADrainEndsWhileOutboundFramesAreInFlight) {
  fill_window();
  for (int index = 0; index < 32; ++index)
    channel.add_delay_sample(reservation, {.excess_delay = 100ms, .round_trip = 200ms});
  channel.defer_packets(now);
  const ChannelScheduler::Aggregate feedback{.receiver = kSecond, .timeout = 1s, .is_outbound = true};
  channel.confirm_departure(reservation);
  EXPECT_FALSE(channel.reserve_airtime(now, feedback, 20us).is_unloaded);

  channel.begin_batch(now);
  ASSERT_TRUE(channel.has_room(now, /*is_link_silent=*/false));
  channel.begin_aggregate(link);
  EXPECT_TRUE(channel.reserve_airtime(now, {kFirst, kTimeout}, kDefaultFrameAirtime).is_unloaded);
  EXPECT_FALSE(channel.reserve_airtime(now, feedback, 20us).is_unloaded);
}

TEST_F(ChannelSchedulerTest, ALossyLinkMaySendMoreWithoutAnAck) { EXPECT_GT(fill_window(0.2), 300); }

TEST_F(ChannelSchedulerTest, TrialsBackOffWhileTwoLinksAreSilent) {
  send_frames(1ms, {kFirst, kTimeout}, /*is_link_silent=*/false);
  send_frames(1ms, {kSecond, kTimeout}, /*is_link_silent=*/false);
  now += 2 * kTimeout;
  EXPECT_EQ(send_frames(1ms, {kFirst, kTimeout}, /*is_link_silent=*/true), 0);
  const int trial_count = send_frames(1s, {{Role::kRelay, 3}, kTimeout}, /*is_link_silent=*/false);
  EXPECT_GE(trial_count, 1);
  EXPECT_LE(trial_count, 9);
}

}  // namespace
}  // namespace ridgeline
