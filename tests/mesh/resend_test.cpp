#include <gtest/gtest.h>

#include "mesh/link_sender.h"

namespace ridgeline {
namespace {

// One link of a congested route, on which only probes or the packet's class justify a resend.
class ResendTest : public testing::Test {
 protected:
  // Returns whether the packet is queued again at its first timeout. A late ack then reports `has_arrived`.
  bool time_out_packet(Priority priority, int transmission_count, bool is_sole_link, bool has_arrived) {
    const MonotonicTime send_time = now;
    const PacketPointer packet = make_packet({.priority = priority}, Bytes(100), now, 0, {});
    packet->transmission_count = transmission_count;
    AckFrame ack{.range = sender.make_data_request(), .is_indirect = true};
    ack.received[0] = has_arrived;
    sender.record_transmission(transmitter.pacer.record_frame(now, 100), packet, is_sole_link);
    now = sender.get_deadline();
    transmitter.retries.clear();
    sender.handle_timeout(now, /*price=*/1s, transmitter);
    const bool is_resent = !transmitter.retries.empty();
    sender.handle_ack({now, send_time}, ack, transmitter);
    return is_resent;
  }

  int count_resends(Priority priority, bool has_arrived, int packet_count) {
    int resend_count = 0;
    while (packet_count-- > 0) resend_count += time_out_packet(priority, 1, /*is_sole_link=*/true, has_arrived) ? 1 : 0;
    return resend_count;
  }

  MonotonicTime now{1h};
  LinkSender sender;
  LinkSender::Transmitter transmitter{Pacer(std::nullopt)};
};

TEST_F(ResendTest, OnlyNeedlessResendsUseTheBudget) {
  EXPECT_EQ(count_resends(Priority::kWatched, /*has_arrived=*/false, 1000), 1000);
  EXPECT_LT(count_resends(Priority::kWatched, /*has_arrived=*/true, 1000), 600);
}

TEST_F(ResendTest, MainVideoLeavesABoundedBudgetToEssentialPackets) {
  count_resends(Priority::kWatched, /*has_arrived=*/true, 1000);
  EXPECT_EQ(count_resends(Priority::kEssential, /*has_arrived=*/true, 50), 50);
  EXPECT_LT(count_resends(Priority::kEssential, /*has_arrived=*/true, 1000), 500);
}

TEST_F(ResendTest, AnEssentialPacketThatKeepsFailingWaitsForNoProbe) {
  const auto is_resent = [&](Priority priority, int transmission_count) {
    return time_out_packet(priority, transmission_count, /*is_sole_link=*/false, /*has_arrived=*/false);
  };
  EXPECT_FALSE(is_resent(Priority::kEssential, 2));
  EXPECT_TRUE(is_resent(Priority::kEssential, 3));
  EXPECT_FALSE(is_resent(Priority::kWatched, 3));
}

}  // namespace
}  // namespace ridgeline
