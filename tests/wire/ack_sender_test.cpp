#include "wire/ack_sender.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

struct CountingNetwork final : WiredNetwork {
  void connect(NodeId /*peer*/) override {}
  void disconnect(NodeId /*peer*/) override {}
  void send(NodeId /*peer*/, Message /*message*/) override { ++message_count; }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }

  int message_count = 0;
};

TEST(AckSender, AcksAFastConnectionByTimeAndASlowOrResumedOneByBytes) {
  const Message message{.body = SharedBytes(Bytes(kAckIntervalBytes / 4))};
  AckSender sender;
  MonotonicTime now{1h};
  const auto count_acks = [&](int message_count, Duration interval) {
    CountingNetwork network;
    for (int index = 0; index < message_count; ++index, now += interval) {
      sender.count_message(now, message);
      if (sender.is_ack_due()) sender.send_heartbeat(now, network, {});
    }
    return network.message_count;
  };
  EXPECT_EQ(count_acks(100, 20ms), 25);
  count_acks(1000, 1ms);
  EXPECT_NEAR(count_acks(1000, 1ms), 40, 2);
  // The sender's window has fallen to twice kAckIntervalBytes meanwhile.
  now += 400ms;
  EXPECT_GE(count_acks(8, 1ms), 1);
}

}  // namespace
}  // namespace ridgeline
