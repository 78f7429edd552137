#include "mesh/receive_window.h"

#include <gtest/gtest.h>

#include "mesh/link_sender.h"

namespace ridgeline {
namespace {

TEST(ReceiveWindowTest, OneProbeBringsUpALinkFromEveryInitialSequenceNumber) {
  const MonotonicTime now{1s};
  for (int initial_sequence = 0; initial_sequence <= 0xFFFF; ++initial_sequence) {
    LinkSender sender(static_cast<std::uint16_t>(initial_sequence));
    ReceiveWindow window;
    LinkEstimator estimator;
    std::vector<PacketPointer> unacked;
    window.record(now, sender.record_probe(now), false);
    sender.handle_ack(now, window.take_ack({}), estimator, unacked);
    ASSERT_TRUE(sender.is_up()) << "initial_sequence " << initial_sequence;
  }
}

}  // namespace
}  // namespace ridgeline
