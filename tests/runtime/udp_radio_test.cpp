#include <poll.h>

#include <functional>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/radio_loop.h"
#include "runtime/test_support.h"
#include "testbed/node/emulated_radio.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

constexpr NodeId kSenderId{Role::kRelay, 0};
constexpr NodeId kReceiverId{Role::kRelay, 1};
constexpr MonotonicTime kStart{1000s};

struct StoppedClock final : ProcessClock {
  explicit StoppedClock(MonotonicTime time) : now(time) {}
  [[nodiscard]] MonotonicTime get_now() const override { return now; }
  MonotonicTime now;
};

TEST(SocketAddress, ParsesOnlyNumericAddressesWithPorts) {
  for (const std::string text : {"192.0.2.1:7400", "[2001:db8::1]:1"})
    EXPECT_EQ(to_string(*SocketAddress::parse(text)), text);
  for (const char* text : {"192.0.2.1", "192.0.2.1:", "192.0.2.1:65536", "relay.example:1", "::1:5", "192.0.2.1:1x"}) {
    EXPECT_FALSE(SocketAddress::parse(text)) << text;
  }
  for (const char* text : {"127.9.8.7:1", "[::1]:1", "[::ffff:127.0.0.1]:1"})
    EXPECT_TRUE(SocketAddress::parse(text)->is_loopback());
  for (const char* text : {"0.0.0.0:1", "[::]:1", "[::ffff:192.0.2.1]:1"})
    EXPECT_FALSE(SocketAddress::parse(text)->is_loopback());
}

TEST(UdpTransport, BindsAnAddressThatTheHostDoesNotHaveYet) {
  // Reserved for documentation (RFC 5737). Nothing is sent.
  EXPECT_TRUE(UdpTransport(*SocketAddress::parse("203.0.113.7:0"), {}).was_address_missing());
  EXPECT_FALSE(UdpTransport(kAnyLoopbackPort, {}).was_address_missing());
}

TEST(NeighborInterfaces, GivesNeighborsThatAreHeardOnOneInterfaceOneRadioIndex) {
  // Nothing is sent to these. Interface 1 is the loopback, and the other need not exist.
  const std::vector addresses{*SocketAddress::parse("203.0.113.1:1"), *SocketAddress::parse("203.0.113.2:1"),
                              *SocketAddress::parse("203.0.113.3:1")};
  constexpr unsigned kSecondInterface = 1'000'000;
  NeighborInterfaces interfaces(*SocketAddress::parse("203.0.113.7:1"));
  interfaces.set_neighbors(addresses);
  const auto list_radio_indices = [&] {
    return std::array{interfaces.get_radio_index(0), interfaces.get_radio_index(1), interfaces.get_radio_index(2)};
  };
  interfaces.record_datagram(kStart, addresses[0], 1);
  interfaces.record_datagram(kStart, addresses[1], kSecondInterface);
  interfaces.record_datagram(kStart, addresses[2], 1);
  // A neighbor that both radios hear stays on the first, also across a reload.
  interfaces.set_neighbors(addresses);
  interfaces.record_datagram(kStart + 10ms, addresses[2], kSecondInterface);
  EXPECT_EQ(list_radio_indices(), (std::array<RadioIndex, 3>{0, 1, 0}));
  interfaces.record_datagram(kStart + 5s, addresses[2], kSecondInterface);
  EXPECT_EQ(list_radio_indices(), (std::array<RadioIndex, 3>{0, 1, 1}));
}

class UdpTest : public testing::Test {
 protected:
  bool receive_frames(UdpRadioDevice& radio, std::size_t frame_count, MonotonicTime now = kStart) {
    return repeat_until([&] { radio.deliver_batch(StoppedClock(now), node); },
                        [&] { return node.frames.size() >= frame_count; });
  }

  UdpTransport receiving_transport{kAnyLoopbackPort, {}};
  UdpTransport sending_transport{kAnyLoopbackPort,
                                 {{kReceiverId, get_local_address(receiving_transport.get_descriptor())}}};
  UdpRadioDevice receiver{receiving_transport};
  UdpRadioDevice sender{sending_transport};
  RecordingNode node;
};

TEST_F(UdpTest, KeepsFrameBoundariesAndOrderAcrossSegmentedPackets) {
  // Runs that exceed the segment and byte limits, a short last segment, and more runs than one batch holds.
  std::vector<std::size_t> sizes(70, 20);
  sizes.insert(sizes.end(), 50, kMaxFrameBytes);
  sizes.insert(sizes.end(), {700, 700, 1, 700});
  for (std::size_t size = 1; size <= 40; ++size) sizes.push_back(size);
  std::vector<Bytes> expected;
  for (const std::size_t size : sizes)
    sender.get_radio().send(kStart, kReceiverId, expected.emplace_back(make_pattern(size, expected.size())));
  EXPECT_EQ(sender.flush(), kNever);
  ASSERT_TRUE(receive_frames(receiver, expected.size()));
  EXPECT_EQ(node.frames, expected);
}

// A camera echoes `now` as a time at or after the gateway's send, and every later age rests on that.
TEST_F(UdpTest, AFrameThatIsSentWhileItsReceiverIsDescheduledIsNotDatedBeforeItsSend) {
  // The process is descheduled for 200 ms after its first clock reading. The frame is sent at the end of that time.
  struct StallingClock final : ProcessClock {
    [[nodiscard]] MonotonicTime get_now() const override {
      if (std::exchange(has_stalled, true)) return kStart + 200ms;
      send_frame();
      return kStart;
    }
    std::function<void()> send_frame;
    mutable bool has_stalled = false;
  } clock;
  clock.send_frame = [&] {
    sending_transport.send_datagram(kReceiverId, Bytes(10));
    pollfd input{receiving_transport.get_descriptor(), POLLIN, 0};
    ASSERT_EQ(::poll(&input, 1, /*timeout=*/10'000), 1);
  };
  receiver.deliver_batch(clock, node);
  EXPECT_THAT(node.frame_times, testing::ElementsAre(kStart + 200ms));
}

TEST_F(UdpTest, StampsFramesWithTheirArrivalAndDeliversThemInBoundedBatches) {
  const ProcessClock clock;
  // The kernel enables timestamps asynchronously, and stamps a packet when it is read until then.
  const auto send_and_read_later = [&] {
    for (int index = 0; index < 100; ++index) sender.get_radio().broadcast(kStart, Bytes(10));
    sender.flush();
    std::this_thread::sleep_for(50ms);
    node = {};
    receiver.deliver_batch(clock, node);
    EXPECT_EQ(node.frames.size(), IpRadio::kMaxBatchFrameCount);
    EXPECT_TRUE(receiver.get_radio().is_backlogged());
    receiver.deliver_batch(clock, node);
    EXPECT_EQ(node.frames.size(), 100);
    EXPECT_FALSE(receiver.get_radio().is_backlogged());
  };
  const MonotonicTime start_time = clock.get_now();
  ASSERT_TRUE(repeat_until(send_and_read_later, [&] {
    return !node.frames.empty() && node.frame_times.back() - node.arrival_times.back() >= 49ms;
  }));
  EXPECT_GE(node.arrival_times.back(), start_time - 1s);
}

TEST_F(UdpTest, CountsFramesForUnknownNeighborAndKernelDrops) {
  sender.get_radio().send(kStart, {Role::kRelay, 9}, Bytes(1));
  EXPECT_EQ(get_metric(sending_transport, "frames_unsendable_total"), 1);
  EXPECT_EQ(get_metric(receiving_transport, "frames_dropped_kernel_total"), 0);
  EXPECT_TRUE(repeat_until([&] { sending_transport.queue_datagram(kStart, kReceiverId, Bytes(kMaxFrameBytes)); },
                           [&] { return get_metric(receiving_transport, "frames_dropped_kernel_total") > 0; }));
}

TEST_F(UdpTest, RadioLoopWakesForFramesAndDeadlines) {
  const ProcessClock clock;
  RadioLoop loop(node, receiver, clock, WakeupPolicy());
  node.deadline = clock.get_now() + 30ms;
  sender.get_radio().send(kStart, kReceiverId, Bytes(5));
  sender.flush();
  // The loop sleeps after the poll that meets the deadline, so this frame ends that sleep.
  const std::jthread waker([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); sender.flush()) {
      std::this_thread::sleep_for(200ms);
      sender.get_radio().send(kStart, kReceiverId, Bytes(6));
    }
  });
  int wakeup_count = 0;
  ASSERT_TRUE(
      repeat_until([&] { loop.run_once(), ++wakeup_count; }, [&] { return node.last_poll_time >= node.deadline; }));
  EXPECT_EQ(node.frames.at(0), Bytes(5));
  EXPECT_LT(wakeup_count, 10) << "an idle node must not wake on every tick";
}

TEST_F(UdpTest, IdleRadioLoopWakesOnceForALoneFrame) {
  const ProcessClock clock;
  RadioLoop loop(node, receiver, clock, WakeupPolicy());
  const auto send_frame = [&] {
    sender.get_radio().send(kStart, kReceiverId, Bytes(5));
    sender.flush();
  };
  send_frame();
  const std::jthread waker([&] {
    std::this_thread::sleep_for(100ms);
    send_frame();
  });
  node.deadline = clock.get_now() + 1s;
  loop.run_once();
  loop.run_once();
  EXPECT_EQ(node.frames.size(), 2) << "the first call must sleep until the second frame";
}

TEST_F(UdpTest, RadioLoopPollsItsNodeOnRequest) {
  const ProcessClock clock;
  PollRequest request;
  RadioLoop loop(node, receiver, clock, WakeupPolicy(), &request);
  const std::jthread requester([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); request.submit()) std::this_thread::sleep_for(20ms);
  });
  // The node has no input and no deadline.
  for (int count = 0; count < 4; ++count) {
    node.last_poll_time = kDistantPast;
    loop.run_once();
    EXPECT_NE(node.last_poll_time, kDistantPast) << count;
  }
}

TEST_F(UdpTest, EventLoopWakesForFramesAndDeadlines) {
  const ProcessClock clock;
  boost::asio::io_context io_context;
  EventLoop loop(io_context, clock);
  node.deadline = clock.get_now() + 10ms;
  loop.start(node, &receiver);
  const auto run_loop = [&] { io_context.run_for(5ms); };
  ASSERT_TRUE(repeat_until(run_loop, [&] { return node.last_poll_time >= node.deadline; }));
  for (std::size_t count = 1; count <= 3; ++count) {
    sender.get_radio().send(kStart, kReceiverId, Bytes(5));
    sender.flush();
    ASSERT_TRUE(repeat_until(run_loop, [&] { return node.frames.size() == count; }));
  }
}

TEST_F(UdpTest, ADeferredAckWakesNobodyAndIsReadWithTheNextBatch) {
  const std::vector<Bytes> frames{{kDeferredAckMarker, 1}, {2, kDeferredAckMarker}};
  pollfd input{receiving_transport.get_descriptor(), POLLIN, 0};
  sending_transport.send_datagram(kReceiverId, frames[0]);
  EXPECT_EQ(::poll(&input, 1, 20), 0);
  sending_transport.send_datagram(kReceiverId, frames[1]);
  ASSERT_TRUE(receive_frames(receiver, 2));
  EXPECT_THAT(node.frames, testing::UnorderedElementsAreArray(frames));
}

// Otherwise a node that is short of CPU time handles timeouts whose acks have arrived.
TEST_F(UdpTest, ADeferredAckIsReadWhileOtherFramesAreBacklogged) {
  for (int index = 0; index < 3 * IpRadio::kMaxBatchFrameCount; ++index)
    sending_transport.send_datagram(kReceiverId, Bytes(10));
  ASSERT_TRUE(receive_frames(receiver, IpRadio::kMaxBatchFrameCount));
  const Bytes ack{kDeferredAckMarker, 1};
  sending_transport.send_datagram(kReceiverId, ack);
  receiver.deliver_batch(StoppedClock(kStart + 1ms), node);
  ASSERT_TRUE(receiver.get_radio().is_backlogged());
  EXPECT_THAT(node.frames, testing::Contains(ack));
}

TEST_F(UdpTest, ADeferredAckThatArrivesDuringASlowBatchIsReadBeforeItsEnd) {
  sending_transport.send_datagram(kReceiverId, Bytes(10));
  ASSERT_TRUE(receiving_transport.read_datagram(kStart));
  sending_transport.send_datagram(kReceiverId, Bytes{kDeferredAckMarker, 1});
  EXPECT_TRUE(receiving_transport.read_datagram(kStart + 1ms));
}

TEST_F(UdpTest, AFrameThatIsSentTogetherWithADeferredAckWakesItsReceiver) {
  sender.get_radio().send(kStart, kReceiverId, Bytes{kDeferredAckMarker, 1});
  sender.get_radio().send(kStart, kReceiverId, Bytes{2, 1});
  sender.flush();
  pollfd input{receiving_transport.get_descriptor(), POLLIN, 0};
  EXPECT_EQ(::poll(&input, 1, 1000), 1);
}

TEST_F(UdpTest, ASecondTransportCannotShareTheAddress) {
  EXPECT_THROW(UdpTransport(get_local_address(receiving_transport.get_descriptor()), {}), std::system_error);
}

// Two emulated radios whose clocks have different origins, on a lossless link with a delay of 2 ms.
class EmulatedRadioTest : public UdpTest {
 protected:
  EmulatedRadioTest() {
    for (NodeSlot& slot : control.get_slots()) slot.set_faults({});
  }
  static RadioSpec make_spec(NodeId neighbor) {
    return {.settings = {.rate = {1'000'000}, .corruption_rate = 0, .duplication_rate = 0},
            .links = {{.neighbor = neighbor, .mean_burst = 5ms}}};
  }
  // The frame takes 10 ms to transmit.
  void send_frame(Duration time, std::uint8_t value) {
    const MonotonicTime now = sender_clock.get_node_clock().to_monotonic(time);
    emulated_sender.get_radio().send(now, kReceiverId, Bytes(1250 - kFrameOverheadBytes, value));
    emulated_sender.flush();
  }
  MonotonicTime to_receiver_time(Duration time) { return receiver_clock.get_node_clock().to_monotonic(time); }

  ControlBlock control = ControlBlock::create(2);
  TestbedClock sender_clock{control, control.get_slots()[0], BootId{1}};
  TestbedClock receiver_clock{control, control.get_slots()[1], BootId{2}};
  EmulatedRadio emulated_sender{sending_transport, kSenderId,    make_spec(kReceiverId),
                                BootId{1},         sender_clock, control.get_slots()[0]};
  EmulatedRadio emulated_receiver{receiving_transport, kReceiverId,    make_spec(kSenderId),
                                  BootId{2},           receiver_clock, control.get_slots()[1]};
};

TEST_F(EmulatedRadioTest, HoldsFrameUntilItsArrivalTime) {
  send_frame(1s, 7);
  const MonotonicTime early_time = to_receiver_time(1011ms);
  ASSERT_TRUE(repeat_until(
      [] {}, [&] { return emulated_receiver.deliver_batch(StoppedClock(early_time), node).has_read_socket; }));
  EXPECT_TRUE(node.frames.empty());
  const MonotonicTime deadline = emulated_receiver.flush();
  EXPECT_LE(std::chrono::abs(deadline - to_receiver_time(1012ms)), 3us);
  emulated_receiver.deliver_batch(StoppedClock(deadline), node);
  EXPECT_EQ(node.frames, std::vector<Bytes>{Bytes(1250 - kFrameOverheadBytes, 7)});
  EXPECT_EQ(get_metric(emulated_receiver, "radio_frames_late_total"), 0);
}

TEST_F(EmulatedRadioTest, FramesThatShareDatagramsKeepTheirOwnArrivalTimes) {
  // More than one datagram holds. Frame i arrives at 1012 + 10 i ms.
  const MonotonicTime now = sender_clock.get_node_clock().to_monotonic(1s);
  std::vector<Bytes> expected;
  for (int index = 0; index < 60; ++index) {
    emulated_sender.get_radio().send(now, kReceiverId,
                                     expected.emplace_back(make_pattern(1250 - kFrameOverheadBytes, index)));
  }
  emulated_sender.flush();
  ASSERT_TRUE(receive_frames(emulated_receiver, 4, to_receiver_time(1045ms)));
  EXPECT_EQ(node.frames.size(), 4);
  ASSERT_TRUE(receive_frames(emulated_receiver, expected.size(), to_receiver_time(2s)));
  EXPECT_EQ(node.frames, expected);
}

TEST_F(EmulatedRadioTest, HeldFramePrecedesALaterOneFromTheSocket) {
  send_frame(1s, 1);
  ASSERT_TRUE(repeat_until(
      [] {},
      [&] { return emulated_receiver.deliver_batch(StoppedClock(to_receiver_time(1s)), node).has_read_socket; }));
  send_frame(1s, 2);
  ASSERT_TRUE(receive_frames(emulated_receiver, 2, to_receiver_time(2s)));
  EXPECT_EQ(node.frames.at(0).front(), 1);
  EXPECT_EQ(node.frames.at(1).front(), 2);
}

TEST_F(EmulatedRadioTest, ClockStepMovesOnlyTheWallClock) {
  const MonotonicTime now = to_receiver_time(1s);
  const UtcTime utc = receiver_clock.get_utc(now);
  control.get_slots()[1].set_faults({.clock_offset = -1h});
  EXPECT_EQ(receiver_clock.get_utc(now), utc - 1h);
  EXPECT_EQ(receiver_clock.to_testbed_time(now), 1s);
}

TEST_F(EmulatedRadioTest, IsolationOfEitherEndDropsFramesAndLatenessIsCounted) {
  for (NodeSlot& slot : control.get_slots()) {
    slot.set_faults({.is_radio_isolated = true});
    send_frame(1s, 1);
    emulated_receiver.deliver_batch(StoppedClock(to_receiver_time(1025ms)), node);
    slot.set_faults({});
  }
  send_frame(2s, 2);
  ASSERT_TRUE(receive_frames(emulated_receiver, 1, to_receiver_time(3s)));
  EXPECT_EQ(node.frames, std::vector<Bytes>{Bytes(1250 - kFrameOverheadBytes, 2)});
  EXPECT_EQ(get_metric(emulated_receiver, "radio_frames_late_total"), 1);
}

TEST_F(EmulatedRadioTest, PauseFaultIsNotCountedAgainstTheHost) {
  send_frame(1s, 1);
  ASSERT_TRUE(repeat_until([&] { sending_transport.queue_datagram(kStart, kReceiverId, Bytes(kMaxFrameBytes, 0xFF)); },
                           [&] { return get_metric(receiving_transport, UdpTransport::kKernelDropMetric) > 0; }));
  control.get_slots()[1].resume_time = 5s;
  ASSERT_TRUE(receive_frames(emulated_receiver, 1, to_receiver_time(5001ms)));
  EXPECT_EQ(get_metric(emulated_receiver, UdpTransport::kKernelDropMetric), 0);
  EXPECT_EQ(get_metric(emulated_receiver, "radio_frames_late_total"), 0);
  EXPECT_GT(get_metric(emulated_receiver, "radio_packets_dropped_while_paused_total"), 0);
}

}  // namespace
}  // namespace ridgeline
