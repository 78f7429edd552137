#include <gtest/gtest.h>

#include "mesh/link_sender.h"

namespace ridgeline {
namespace {

// One link, whose acks also return through a common neighbor.
class ResendTest : public testing::Test {
 protected:
  // Returns whether the packet is queued again at its first timeout. A late ack then reports `has_arrived`.
  bool time_out_packet(Priority priority, int transmission_count, bool has_arrived) {
    const MonotonicTime send_time = now;
    const PacketPointer packet = make_packet({.priority = priority}, Bytes(100), now - packet_age, 0, {});
    packet->transmission_count = transmission_count;
    AckFrame ack{.range = sender.make_data_request(), .is_indirect = true};
    ack.received[0] = has_arrived;
    sender.record_transmission(channel.reserve_airtime(now, {}, 200us), packet, /*is_sole_link=*/false, has_ack_copy);
    now = sender.get_deadline();
    node.retries.clear();
    sender.handle_timeout(now);
    const bool is_resent = !node.retries.empty();
    sender.handle_ack({now, send_time}, ack);
    return is_resent;
  }

  MonotonicTime now{1h};
  ChannelScheduler channel{0, std::nullopt};
  LinkSender::NodeState node;
  bool has_ack_copy = true;
  Duration packet_age = 30ms;
  LinkSender sender{channel, node};
};

TEST_F(ResendTest, DelayedWatchedVideoIsResentAtAConclusiveTimeoutUnlessItsRouteHasAQueue) {
  EXPECT_TRUE(time_out_packet(Priority::kWatched, 1, /*has_arrived=*/false));
  node.price = 20ms;
  EXPECT_FALSE(time_out_packet(Priority::kWatched, 1, /*has_arrived=*/false));
}

TEST_F(ResendTest, DataAsksForACopyOfItsAckOnlyIfTheLastAckIsOld) {
  const PacketPointer packet = make_packet({.priority = Priority::kWatched}, {}, now - packet_age, 0, {});
  sender.handle_ack({now, now}, {});
  EXPECT_FALSE(sender.needs_ack_copy(now + 5ms, {&packet, 1}));
  EXPECT_TRUE(sender.needs_ack_copy(now + 30ms, {&packet, 1}));
}

TEST_F(ResendTest, NoPacketIsResentEarlyWhileCpuTimeIsShort) {
  node.cpu_delay = 20ms;
  EXPECT_FALSE(time_out_packet(Priority::kEssential, 3, /*has_arrived=*/false));
}

TEST_F(ResendTest, AnEssentialPacketThatKeepsFailingWaitsForNoProbe) {
  has_ack_copy = false;
  const auto is_resent = [&](Priority priority, int transmission_count) {
    return time_out_packet(priority, transmission_count, /*has_arrived=*/false);
  };
  EXPECT_FALSE(is_resent(Priority::kEssential, 2));
  EXPECT_TRUE(is_resent(Priority::kEssential, 3));
  EXPECT_FALSE(is_resent(Priority::kWatched, 3));
}

// A queue on the route ages packets, and their duplicates would lengthen it.
TEST_F(ResendTest, NoAgeMakesAPacketSkipItsProbe) {
  has_ack_copy = false;
  packet_age = 1s;
  EXPECT_FALSE(time_out_packet(Priority::kWatched, 1, /*has_arrived=*/true));
}

TEST_F(ResendTest, ABusySoleLinkKeepsTakingNewFramesWhileItsAcksAreLost) {
  const auto send_frame = [&] {
    sender.record_transmission(channel.reserve_airtime(now, {.timeout = sender.get_timeout()}, 200us),
                               make_packet({}, {}, now, 0, {}), /*is_sole_link=*/true, /*has_ack_copy=*/false);
  };
  for (int count = 0; count < 20; ++count) {
    send_frame();
    now += 4ms;
    sender.handle_ack({now, now - 4ms}, {.range = sender.make_probe_request(), .received = 1});
  }
  // Two frames a millisecond, each a retry if there is one.
  std::size_t new_count = 0;
  for (const MonotonicTime end_time = now + 200ms; now < end_time; now += 500us) {
    channel.begin_batch(now);
    sender.handle_timeout(now);
    if (sender.is_probe_due(now)) sender.record_probe(now, now);
    if (!sender.can_send(now)) continue;
    send_frame();
    if (node.retries.empty()) ++new_count;
    if (!node.retries.empty()) node.retries.pop_back();
  }
  EXPECT_GT(new_count, 200U);
}

TEST_F(ResendTest, WithoutRetriesAnIdleLinkTakesFewFramesUntilItIsAcked) {
  node.has_retries = false;
  channel.begin_batch(now);
  const auto fill_link = [&] {
    while (sender.can_send(now))
      sender.record_transmission(channel.reserve_airtime(now, {}, 50us), make_packet({}, {}, now, 0, {}), true, false);
    return sender.get_unacked_count();
  };
  EXPECT_EQ(fill_link(), 4U);
  sender.handle_ack({now, now}, {.range = sender.make_probe_request(), .received = 0b1111});
  EXPECT_GT(fill_link(), 20U);
}

}  // namespace
}  // namespace ridgeline
