#include <gtest/gtest.h>

#include "mesh/duplicate_filter.h"
#include "mesh/packet_queue.h"
#include "mesh/receive_window.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr DataRate kRate{60'000'000};

PacketPointer make_packet(PacketHeader header, Duration time_to_due) {
  return std::make_shared<Packet>(Packet{std::move(header), Bytes(1000), kNow + time_to_due});
}

TEST(PacketQueueTest, OrdersControlThenVideoByDueTimeThenBackfill) {
  const std::vector<PacketPointer> expected = {make_packet({.kind = PacketKind::kStatus}, 200ms),
                                               make_packet({.is_watched = true}, 110ms), make_packet({}, 100ms),
                                               make_packet({}, 1s), make_packet({.kind = PacketKind::kBackfill}, 0ms)};
  PacketQueue queue;
  for (const std::size_t index : {4, 2, 3, 0, 1}) queue.push(kNow, expected[index], kRate);
  for (const PacketPointer& packet : expected) EXPECT_EQ(queue.pop(0), packet);
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(queue.get_airtime_bytes(), 0U);
}

TEST(PacketQueueTest, ListsGatewaysByTheirFirstPacket) {
  PacketQueue queue;
  queue.push(kNow, make_packet({.gateway = 0}, 500ms), kRate);
  queue.push(kNow, make_packet({.gateway = 1}, 100ms), kRate);
  ASSERT_EQ(queue.list_gateways().size(), 2U);
  EXPECT_EQ(queue.list_gateways().front(), 1U);
  queue.pop(1);
  EXPECT_EQ(queue.peek(1), nullptr);
  EXPECT_EQ(queue.list_gateways().size(), 1U);
}

TEST(PacketQueueTest, FullQueueDropsFromTheSourceThatExceedsItsShare) {
  PacketQueue queue;
  for (std::size_t count = 0; count < PacketQueue::kCapacity; ++count) {
    ASSERT_TRUE(queue.push(kNow, make_packet({.endpoint = {Role::kCamera, 0}}, 100ms), kRate));
  }
  const PacketPointer other = make_packet({.endpoint = {Role::kCamera, 1}}, 100ms);
  EXPECT_FALSE(queue.push(kNow, other, kRate));
  EXPECT_EQ(queue.get_airtime_bytes(), PacketQueue::kCapacity * other->get_airtime_bytes());
  queue.pop(0);
  EXPECT_EQ(queue.pop(0), other);
}

DataFrame make_frame(std::uint8_t hop_count, std::uint8_t detour_count = 0) {
  return {.header = {.detour_count = detour_count, .hop_count = hop_count}, .digest = 0x123456789ABCDEF0};
}

TEST(DuplicateFilterTest, RecognizesACopyUntilItsEntryExpires) {
  DuplicateFilter filter;
  EXPECT_FALSE(filter.check_and_insert(kNow, make_frame(5)));
  EXPECT_TRUE(filter.check_and_insert(kNow + 1s, make_frame(5)));
  EXPECT_TRUE(filter.check_and_insert(kNow + 1s, make_frame(6)));
  EXPECT_FALSE(filter.check_and_insert(kNow + 10s, make_frame(5)));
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

TEST(ReceiveWindowTest, RecordsLossAndReorderingAcrossSequenceWraparound) {
  ReceiveWindow window;
  window.record({60'000, 1}, false);
  for (const std::uint16_t sequence : {65534, 2, 65535}) window.record({sequence, 5}, true);
  EXPECT_TRUE(window.is_ack_pending());
  const AckFrame ack = window.take_ack({});
  EXPECT_EQ(ack.range.sequence, 2);
  EXPECT_EQ(ack.received, 0b11001);
  EXPECT_FALSE(window.is_ack_pending());
}

TEST(ReceiveWindowTest, ProbeNeitherSetsNorClearsABit) {
  ReceiveWindow window;
  window.record({10, 1}, true);
  window.record({10, 1}, false);
  window.record({11, 2}, false);
  EXPECT_EQ(window.take_ack({}).received, 0b10);
}

TEST(ReceiveWindowTest, SenderRestartClearsTheWindow) {
  ReceiveWindow window;
  window.record({1000, 1}, true);
  window.record({900, 1}, false);
  const AckFrame ack = window.take_ack({});
  EXPECT_EQ(ack.range.sequence, 900);
  EXPECT_TRUE(ack.received.none());
}

}  // namespace
}  // namespace ridgeline
