#include <gtest/gtest.h>

#include <bit>

#include "core/random.h"
#include "mesh/congestion_price.h"
#include "mesh/drop_policy.h"
#include "mesh/duplicate_filter.h"
#include "mesh/link_sender.h"
#include "mesh/packet_queue.h"
#include "mesh/receive_window.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};
constexpr DataRate kRate{60'000'000};

PacketPointer make_packet(PacketHeader header, Duration time_to_due) {
  return ridgeline::make_packet(std::move(header), Bytes(1000), kNow + time_to_due, 0, {});
}

TEST(PacketTest, SoleLinkWaitAddsUpAndSaturates) {
  const PacketPointer packet = make_packet({.sole_link_wait = SoleLinkWait{10}}, 200ms);
  packet->wait_start_time = kNow;
  packet->add_sole_link_wait(kNow + 30ms);
  packet->add_sole_link_wait(kNow + 40ms);
  EXPECT_EQ(packet->header.sole_link_wait, 60ms);
  packet->add_sole_link_wait(kNow + 1s);
  EXPECT_EQ(packet->header.sole_link_wait, 510ms);
}

TEST(PacketQueueTest, OrdersControlThenVideoByDueTimeThenBackfill) {
  const std::vector<PacketPointer> expected = {
      make_packet({.kind = PacketKind::kStatus}, 200ms), make_packet({.priority = Priority::kWatched}, 110ms),
      make_packet({}, 100ms), make_packet({}, 1s), make_packet({.kind = PacketKind::kBackfill}, 0ms)};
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

TEST(PacketQueueTest, InsertsBeforeItsOnlyPacketAfterAnyHistory) {
  Random random(1);
  PacketQueue queue;
  for (int round = 0; round < 1000; ++round) {
    const PacketPointer earlier = make_packet({}, 0ms);
    const PacketPointer later = make_packet({.endpoint = {Role::kCamera, 1}}, 2s);
    queue.push(kNow, later, kRate);
    queue.push(kNow, earlier, kRate);
    ASSERT_EQ(queue.peek(0), earlier.get());
    queue.remove(random.draw_bernoulli(0.5) ? *earlier : *later);
    queue.pop(0);
  }
  EXPECT_TRUE(queue.empty());
}

TEST(DropPolicyTest, ToleratesALongQueueBrieflyAndThenDropsTheLowestBids) {
  const std::vector<PacketPointer> expected = {make_packet({.kind = PacketKind::kBackfill}, 0ms),
                                               make_packet({.bid = 90, .gateway = 1}, 10ms),
                                               make_packet({.bid = 100, .endpoint = {Role::kCamera, 1}}, 300ms),
                                               make_packet({.bid = 100, .endpoint = {Role::kCamera, 2}}, 200ms),
                                               make_packet({.priority = Priority::kWatched, .bid = 150}, 400ms)};
  PacketQueue queue;
  for (const std::size_t index : {4, 2, 0, 3, 1}) queue.push(kNow, expected[index], kRate);
  queue.push(kNow, make_packet({.priority = Priority::kEssential}, 0ms), kRate);
  queue.push(kNow, make_packet({.kind = PacketKind::kStatus}, 0ms), kRate);

  DropPolicy policy;
  EXPECT_FALSE(policy.take_excess_packet(kNow, queue, 250ms));
  EXPECT_EQ(policy.take_excess_packet(kNow + 300ms, queue, 400ms), expected[0]);
  const MonotonicTime now = kNow + 600ms;
  EXPECT_FALSE(policy.take_excess_packet(now, queue, 150ms));
  for (const std::size_t index : {1, 2, 3}) EXPECT_EQ(policy.take_excess_packet(now, queue, 250ms), expected[index]);
  EXPECT_FALSE(policy.take_excess_packet(now, queue, 250ms));
  EXPECT_EQ(policy.take_excess_packet(now, queue, 350ms), expected[4]);
  EXPECT_FALSE(policy.take_excess_packet(now, queue, 1s));
  queue.push(kNow, expected[1], kRate);
  EXPECT_FALSE(policy.take_excess_packet(now + 1s, queue, 250ms));
}

class CongestionPriceTest : public testing::Test {
 protected:
  // `busy` is the airtime per 50 ms.
  double run_for(Duration duration, Duration busy, std::optional<double> dropped_bid = std::nullopt) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      price_.add_busy_time(busy);
      if (dropped_bid) price_.add_drop(*dropped_bid - price_.get_price());
      price_.update(now_ += 50ms, 0ms);
    }
    return price_.get_price();
  }

 private:
  MonotonicTime now_ = kNow;
  CongestionPrice price_{kNow};
};

TEST_F(CongestionPriceTest, RisesFasterWithDropsAndFallsSoonAfterTheLoadEnds) {
  const double saturated_price = run_for(10s, 50ms);
  EXPECT_GT(saturated_price, 5);
  EXPECT_LT(saturated_price, 8);
  EXPECT_GT(run_for(10s, 50ms, 35), saturated_price + 20);
  EXPECT_LT(run_for(3s, 5ms), 1);
}

TEST_F(CongestionPriceTest, ApproachesTheBidsThatAreDroppedQuicklyAndDoesNotPassThem) {
  EXPECT_GT(run_for(2s, 50ms, 45), 37);
  EXPECT_NEAR(run_for(3s, 50ms, 45), 42, 2);
}

// Sends eight frames, and returns the sender's silence after an ack with `received` bits.
Duration get_silence_after_ack(unsigned received) {
  LinkSender sender(0);
  AckRequest request;
  for (int count = 0; count < 8; ++count) request = sender.record_transmission(kNow, make_packet({}, 200ms));
  LinkEstimator estimator;
  std::vector<PacketPointer> unacked;
  sender.handle_ack(kNow + 5ms, {request, received}, estimator, unacked);
  EXPECT_EQ(unacked.size(), 8U - std::popcount(received));
  return sender.get_silence(kNow + 30ms);
}

TEST(LinkSenderTest, StaysSilentWhileAcksShowAFade) {
  EXPECT_GT(get_silence_after_ack(0b0000'0001), 0us);
  EXPECT_EQ(get_silence_after_ack(0b0000'0111), 0us);
  // Only a probe can have caused this ack, and it arrived.
  EXPECT_EQ(get_silence_after_ack(0b0000'0000), 0us);
}

TEST(LinkSenderTest, LearnsARoundTripThatExceedsItsInitialTimeout) {
  LinkSender sender(0);
  LinkEstimator estimator;
  std::vector<PacketPointer> unacked;
  bool is_overdue = true;
  for (MonotonicTime now = kNow; now < kNow + 1s; now += 100ms) {
    const AckRequest request = sender.record_transmission(now, make_packet({}, 2s));
    if (sender.get_probe_time() < now + 60ms) sender.record_probe(sender.get_probe_time());
    is_overdue = sender.get_silence(now + 60ms) > 0us;
    sender.handle_ack(now + 60ms, {request, 1}, estimator, unacked);
  }
  EXPECT_FALSE(is_overdue);
}

TEST(LinkSenderTest, WaitsForASilentNeighborOnlyWithSlackBeyondTheReserve) {
  const auto get_retry_time = [](Duration time_to_due) {
    LinkSender sender(0);
    sender.record_transmission(kNow, make_packet({}, time_to_due));
    std::vector<PacketPointer> unacked;
    Duration time{};
    while (unacked.empty()) sender.handle_timeout(kNow + (time += 1ms), 0us, unacked);
    return time;
  };
  EXPECT_EQ(get_retry_time(300ms), 100ms);
  EXPECT_EQ(get_retry_time(110ms), 20ms) << "the initial ack timeout";
}

// Probes a neighbor that never answers, and returns after how long its failure is suspected, or 1 s.
Duration get_suspicion_delay(bool has_retries, Duration poll_interval) {
  LinkSender sender(0, has_retries);
  sender.record_transmission(kNow, make_packet({}, 200ms));
  Duration time{};
  for (; time < 1s && !sender.is_failure_suspected(kNow + time); time += poll_interval) {
    if (sender.get_probe_time() <= kNow + time) sender.record_probe(kNow + time);
  }
  return time;
}

TEST(LinkSenderTest, SuspectsAFailureOnlyAfterManyProbesThatCouldPassAFade) {
  EXPECT_EQ(get_suspicion_delay(true, 1ms), 250ms);
  EXPECT_EQ(get_suspicion_delay(true, 500ms), 1s) << "this node has stalled";
  EXPECT_EQ(get_suspicion_delay(false, 1ms), 1s) << "probes have no copies";
}

// A sender whose neighbor acks one packet and then stops answering.
class NeighborFailureTest : public testing::Test {
 protected:
  void ack_first_packet(const RouteAdvertisement& route) {
    const AckRequest request = sender.record_transmission(kNow, acked_packet);
    sender.handle_ack(kNow + 5ms, {request, 1, {.routes = {route}}}, estimator, unacked);
    second_request = sender.record_transmission(kNow + 30ms, make_packet({}, 1s));
  }
  bool is_resent_at(Duration time) {
    sender.handle_timeout(kNow + time, 0us, unacked);
    return std::ranges::count(unacked, acked_packet) > 0 && !acked_packet->is_acked;
  }

  LinkSender sender{0};
  LinkEstimator estimator;
  std::vector<PacketPointer> unacked;
  PacketPointer acked_packet = make_packet({}, 300ms);
  AckRequest second_request;
};

TEST_F(NeighborFailureTest, ResendsWhatTheNeighborMayStillHaveHeld) {
  ack_first_packet({.distance_m = 9000});
  EXPECT_FALSE(is_resent_at(100ms));
  EXPECT_TRUE(is_resent_at(135ms));
}

TEST_F(NeighborFailureTest, AnAnswerToProbeCopiesPreventsTheResendButNotTheSilence) {
  ack_first_packet({.distance_m = 9000});
  sender.record_probe(kNow + 90ms);
  EXPECT_TRUE(sender.needs_probe_copies());
  sender.handle_ack(kNow + 95ms, {second_request, 0, {.routes = {{.distance_m = 9000}}}}, estimator, unacked);
  EXPECT_GT(sender.get_silence(kNow + 95ms), 0us);
  EXPECT_FALSE(is_resent_at(250ms));
}

TEST_F(NeighborFailureTest, ProbesHaveCopiesBeforeASuspicionAndNotOnceTheLinkIsDown) {
  ack_first_packet({.distance_m = 0});
  const auto has_copies_at = [&](Duration time) {
    sender.handle_timeout(kNow + time, 0us, unacked);
    sender.record_probe(kNow + time);
    return sender.needs_probe_copies();
  };
  EXPECT_FALSE(has_copies_at(100ms));
  EXPECT_TRUE(has_copies_at(200ms));
  EXPECT_FALSE(has_copies_at(700ms));
}

TEST_F(NeighborFailureTest, RetainsNothingForAGateway) {
  ack_first_packet({.distance_m = 0});
  EXPECT_FALSE(is_resent_at(135ms));
}

TEST_F(NeighborFailureTest, RetainsNothingForASaturatedNeighbor) {
  ack_first_packet({.distance_m = 9000, .price = 30});
  EXPECT_FALSE(is_resent_at(135ms));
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
  window.record(kNow, {60'000, 1}, false);
  for (const std::uint16_t sequence : {65534, 2, 65535}) window.record(kNow, {sequence, 5}, true);
  EXPECT_TRUE(window.is_ack_pending());
  const AckFrame ack = window.take_ack({});
  EXPECT_EQ(ack.range.sequence, 2);
  EXPECT_EQ(ack.received, 0b11001);
  EXPECT_FALSE(window.is_ack_pending());
}

TEST(ReceiveWindowTest, ProbeNeitherSetsNorClearsABit) {
  ReceiveWindow window;
  window.record(kNow, {10, 1}, true);
  window.record(kNow, {10, 1}, false);
  window.record(kNow, {11, 2}, false);
  EXPECT_EQ(window.take_ack({}).received, 0b10);
}

TEST(ReceiveWindowTest, RequestsAckCopiesOnlyWhileItsAcksAreLost) {
  ReceiveWindow window;
  window.record(kNow, {10, 1}, true);
  window.record(kNow + 5ms, {11, 2}, true);
  EXPECT_FALSE(window.take_copy_request(kNow + 5ms));
  window.record(kNow + 12ms, {11, 2}, false);
  EXPECT_TRUE(window.take_copy_request(kNow + 12ms));
  EXPECT_FALSE(window.take_copy_request(kNow + 13ms));
  window.record(kNow + 30ms, {12, 1}, true);
  EXPECT_FALSE(window.take_copy_request(kNow + 30ms));
}

TEST(ReceiveWindowTest, SenderRestartClearsTheWindow) {
  ReceiveWindow window;
  window.record(kNow, {1000, 1}, true);
  window.record(kNow, {900, 1}, false);
  const AckFrame ack = window.take_ack({});
  EXPECT_EQ(ack.range.sequence, 900);
  EXPECT_TRUE(ack.received.none());
}

}  // namespace
}  // namespace ridgeline
