// How packets cross a small mesh through fades, failures and restarts.
#include <gtest/gtest.h>

#include "mesh/test_mesh.h"

namespace ridgeline {
namespace {

constexpr NodeId kRelay0 = TestMesh::get_relay_id(0);
constexpr NodeId kRelay1 = TestMesh::get_relay_id(1);
constexpr NodeId kRelay2 = TestMesh::get_relay_id(2);
const PacketHeader kWatchedVideo{.priority = Priority::kWatched, .bid = Bid::max()};

class ForwardingTest : public testing::Test, protected TestMesh {
 protected:
  // Sends a packet every 10 ms, and returns the longest time that one took. All must arrive.
  Duration stream_video(Duration duration) {
    std::vector<MonotonicTime> send_times;
    stations.at(kGateway).deliveries.clear();
    const std::uint64_t first_number = sent_count;
    run_for(duration, [&] {
      if (now.time_since_epoch() % 10ms != 0us) return;
      send_times.push_back(now);
      send_packet(kWatchedVideo);
      ++sent_count;
    });
    run_for(100ms);
    std::map<std::uint64_t, Duration> latencies;
    for (const Delivery& delivery : list_deliveries(PacketKind::kVideo)) {
      const std::uint64_t index = ByteReader(delivery.payload).read<std::uint64_t>() - first_number;
      latencies.emplace(index, delivery.time - send_times.at(index));
    }
    EXPECT_EQ(latencies.size(), send_times.size());
    Duration max_latency{};
    for (const auto& [index, latency] : latencies) max_latency = std::max(max_latency, latency);
    return max_latency;
  }

  std::uint64_t sent_count = 0;
};

TEST_F(ForwardingTest, AnIdleMeshAddsNoDelayAndNoPrice) {
  boot_columns(std::vector(12, 1));
  EXPECT_LE(stream_video(1s), 13 * 4ms);
  EXPECT_LT(get_mesh_node(kCamera).get_routing_table().find_route(0)->price, 5ms);
}

TEST_F(ForwardingTest, FeedbackReturnsAlongTheRouteOfAStatusAndAroundADeadRelay) {
  boot_columns({1, 2, 1});
  send_packet({.kind = PacketKind::kStatus}, 40);
  run_for(100ms);
  const std::vector<NodeId> route = list_deliveries(PacketKind::kStatus).at(0).header.route;
  ASSERT_EQ(route.size(), 3U);
  EXPECT_EQ(route.front(), kRelay0);

  stations.erase(route[1]);
  send_packet({.kind = PacketKind::kFeedback, .route = route}, 40, kGateway);
  run_for(200ms);
  EXPECT_EQ(list_deliveries(PacketKind::kFeedback, kCamera).size(), 1U);
}

TEST_F(ForwardingTest, RelaysPassOnTheExtensionOfALaterRelease) {
  boot_columns({1, 1});
  const Bytes extension(255, 0xAB);
  send_packet({.kind = PacketKind::kVideo, .extension = extension}, kMaxPacketPayloadBytes - 256);
  send_packet({.kind = PacketKind::kStatus, .extension = extension}, kMaxRoutedPayloadBytes - 256);
  run_for(100ms);
  for (const PacketKind kind : {PacketKind::kVideo, PacketKind::kStatus}) {
    EXPECT_EQ(list_deliveries(kind).at(0).header.extension, extension);
  }
}

TEST_F(ForwardingTest, FeedbackResumesAfterTheRelayHasStoppedProbingAnIdleCamera) {
  boot_columns({1});
  const PacketHeader feedback{.kind = PacketKind::kFeedback, .route = {kRelay0}};
  // The camera sends nothing meanwhile, as when it is paused, so its side of the link stays up.
  cut_links.emplace(kRelay0, kCamera);
  send_packet(feedback, 40, kGateway);
  run_for(8s);
  cut_links.clear();
  ASSERT_TRUE(list_deliveries(PacketKind::kFeedback, kCamera).empty());

  send_packet({.kind = PacketKind::kStatus}, 40);
  run_for(20ms);
  send_packet(feedback, 40, kGateway);
  run_for(100ms);
  EXPECT_EQ(list_deliveries(PacketKind::kFeedback, kCamera).size(), 1U);
}

TEST_F(ForwardingTest, ALinkThatWasSilentBeforeItsSendersPauseIsProbedPromptlyAfterIt) {
  boot_columns({1});
  cut_links.emplace(kCamera, kRelay0);
  send_packet({});
  ++sent_count;
  run_for(20ms);
  auto paused_camera = stations.extract(kCamera);
  run_for(60s);
  stations.insert(std::move(paused_camera));
  run_for(20ms);
  cut_links.clear();
  run_for(1s);
  EXPECT_LT(stream_video(300ms), 50ms);
}

TEST_F(ForwardingTest, APauseAtEitherEndDoesNotLengthenALinksTimeout) {
  for (const NodeId paused_id : {kCamera, kRelay0}) {
    SCOPED_TRACE(to_string(paused_id));
    boot_columns({1});
    send_packet({});
    run_for(2ms);
    // The frame or its ack waits in the socket.
    stations.at(paused_id).wake_interval = 1h;
    run_for(3s);
    stations.at(paused_id).wake_interval = 1ms;
    run_for(1s);

    stations.at(kGateway).deliveries.clear();
    cut_links.emplace(kCamera, kRelay0);
    send_packet({});
    run_for(5ms);
    cut_links.clear();
    run_for(200ms);
    EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), 1U);
  }
}

TEST_F(ForwardingTest, AForwardFadeCostsAFewRoundTrips) {
  boot_columns({1, 2});
  stream_video(500ms);
  cut_links.emplace(kRelay0, kRelay1);
  EXPECT_LT(stream_video(300ms), 50ms);
}

TEST_F(ForwardingTest, AReverseFadeCausesNoDuplicatesBecauseAcksTakeAnotherPath) {
  boot_columns({1, 2});
  stream_video(500ms);
  cut_links = {{kRelay1, kRelay0}, {kGateway, kRelay2}};
  stream_video(2s);
  EXPECT_GT(get_metric(kRelay1, "ack_copies_sent_total") + get_metric(kGateway, "ack_copies_sent_total"), 10);
  EXPECT_LT(get_metric(kRelay0, "frames_retried_total"), 10);
  EXPECT_EQ(get_metric(kRelay0, "link_failures_total"), 0);
}

TEST_F(ForwardingTest, AGatewaysNeighborSendsSidewaysDuringAFade) {
  boot_columns({1, 2});
  cut_links.emplace(kRelay0, kRelay2);
  stream_video(1s);
  cut_links.emplace(kRelay1, kGateway);
  EXPECT_LT(stream_video(300ms), 100ms);
  EXPECT_GT(get_metric(kRelay1, "frames_detoured_total"), 20);
}

TEST_F(ForwardingTest, ASoleLinkDeliversEverythingOnceItsFadeEnds) {
  boot_columns({1, 1});
  cut_links = {{kRelay0, kRelay1}, {kRelay1, kRelay0}};
  for (int count = 0; count < 50; ++count) send_packet(kWatchedVideo);
  run_for(400ms);
  cut_links.clear();
  run_for(200ms);
  EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), 50U);
}

TEST_F(ForwardingTest, LateWatchedVideoCrossesASoleLinkAsSoonAsItsFadeEnds) {
  for (Duration fade = 22ms; fade < 32ms; fade += 1ms) {
    boot_columns({});
    for (int count = 0; count < 40; ++count) {
      send_packet(kWatchedVideo);
      run_for(10ms);
    }
    stations.at(kGateway).deliveries.clear();
    cut_links.emplace(kCamera, kGateway);
    send_packet(kWatchedVideo);
    run_for(fade);
    cut_links.clear();
    run_for(8ms);
    EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), 1U) << "fade of " << to_milliseconds(fade) << " ms";
  }
}

TEST_F(ForwardingTest, ProbesAskForNoCopyOfTheirAckOnceEveryPacketHasBeenResent) {
  boot_columns({1, 2});
  cut_links.emplace(kRelay0, kRelay2);
  stream_video(100ms);
  cut_links.clear();
  run_for(200ms);
  int request_count = 0;
  is_frame_lost = [&](NodeId sender, NodeId receiver, const Bytes& frame) {
    // A probe, and bit 11 of its ack request.
    request_count += sender == kRelay0 && receiver == kRelay1 && (frame[0] & 7) == 1 && (frame[13] & 8) != 0 ? 1 : 0;
    return sender == kRelay1 || receiver == kRelay1;
  };
  for (int count = 0; count < 100; ++count) send_packet({});
  run_for(200ms);
  EXPECT_GT(request_count, 0);
  EXPECT_LE(request_count, 3);
}

TEST_F(ForwardingTest, TheLossOfALongFrameInNoiseCostsARoundTripAndNoProbe) {
  boot_columns({1, 1});
  stream_video(500ms);
  const double probe_count = get_metric(kRelay0, "probes_sent_total");
  int long_frame_count = 0;
  is_frame_lost = [&](NodeId sender, NodeId, const Bytes& frame) {
    return sender == kRelay0 && frame.size() > 1000 && ++long_frame_count % 5 == 0;
  };
  EXPECT_LE(stream_video(500ms), 5 * 3ms);
  EXPECT_EQ(get_metric(kRelay0, "frames_timed_out_total"), 0);
  EXPECT_EQ(get_metric(kRelay0, "probes_sent_total"), probe_count);
}

TEST_F(ForwardingTest, AnIdleRelaySeldomWakesToProbeALinkThatItHasBypassed) {
  boot_columns({1, 2});
  stream_video(500ms);
  cut_links = {{kRelay0, kRelay1}};
  for (int count = 0; count < 100 && get_metric(kRelay0, "frames_timed_out_total") == 0; ++count) {
    send_packet(kWatchedVideo);
    run_for(40ms);
  }
  ASSERT_GT(get_metric(kRelay0, "frames_timed_out_total"), 0);
  const double poll_count = get_metric(kRelay0, "mesh_polls_total");
  const double probe_count = get_metric(kRelay0, "probes_sent_total");
  run_for(150ms);
  EXPECT_LE(get_metric(kRelay0, "mesh_polls_total") - poll_count, 5);
  EXPECT_GE(get_metric(kRelay0, "probes_sent_total") - probe_count, 2);
}

TEST_F(ForwardingTest, VideoAvoidsALinkThatOftenLosesItsAcks) {
  boot_columns({1, 2});
  int long_frame_count = 0;
  frame_observer = [&](NodeId sender, NodeId receiver, const Bytes& frame) {
    long_frame_count += sender == kRelay0 && receiver == kRelay1 && frame.size() > 1000 ? 1 : 0;
  };
  // The nearer relay receives every frame. Packets are too far apart for a recent ack to affect the choice.
  is_frame_lost = [&](NodeId sender, NodeId receiver, const Bytes& frame) {
    return sender == kRelay1 && receiver == kRelay0 && now.time_since_epoch() % 450ms < 150ms &&
           std::holds_alternative<AckFrame>(FrameCodec::peek_body(frame).value());
  };
  for (int count = 0; count < 200; ++count) {
    send_packet(kWatchedVideo);
    run_for(200ms);
  }
  EXPECT_LT(long_frame_count, 50);
}

TEST_F(ForwardingTest, ABusyRelayWakesOnceForEachAggregateAndNotForItsAck) {
  boot_columns({1, 1});
  stream_video(500ms);
  const double poll_count = get_metric(kRelay0, "mesh_polls_total");
  run_for(3s, [&] {
    if (now.time_since_epoch() % 7ms == 0us) send_packet(kWatchedVideo);
  });
  // Each of the 429 acks arrives just before the next packet.
  EXPECT_LE(get_metric(kRelay0, "mesh_polls_total") - poll_count, 480);
  EXPECT_EQ(get_metric(kRelay0, "frames_timed_out_total"), 0);
}

TEST_F(ForwardingTest, UnwatchedPacketsJoinTheWatchedAggregatesOfABusyRelay) {
  boot_columns({1, 1});
  const auto stream_both = [&](Duration duration) {
    run_for(duration, [&] {
      if (now.time_since_epoch() % 8ms == 0us) send_packet(kWatchedVideo);
      if (now.time_since_epoch() % 8ms == 4ms) send_packet({});
    });
  };
  stream_both(1s);
  const double ack_count = get_metric(kRelay1, "acks_sent_total");
  stream_both(800ms);
  EXPECT_LE(get_metric(kRelay1, "acks_sent_total") - ack_count, 110);
  // The last one finds no aggregate to join.
  const std::uint64_t last_number = send_packet({});
  run_for(40ms);
  EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), last_number + 1);
}

TEST_F(ForwardingTest, ABatchGroupsItsFramesByReceiver) {
  boot_columns({2});
  std::vector<NodeId> receivers;
  frame_observer = [&](NodeId sender, NodeId receiver, const Bytes& frame) {
    if (sender == kGateway && frame.size() > 200) receivers.push_back(receiver);
  };
  for (const NodeId relay : {kRelay0, kRelay1, kRelay0, kRelay1}) {
    send_packet({.kind = PacketKind::kFeedback, .route = {relay}}, 200, kGateway);
  }
  run_for(3ms);
  EXPECT_EQ(receivers, (std::vector{kRelay1, kRelay1, kRelay0, kRelay0}));
}

TEST_F(ForwardingTest, ADeadRelayLosesNothingAndItsLinkGoesDown) {
  boot_columns({1, 2});
  stream_video(500ms);
  stations.erase(kRelay1);
  EXPECT_LT(stream_video(1s), 50ms);
  EXPECT_EQ(get_metric(kRelay0, "link_failures_total"), 1);
}

TEST_F(ForwardingTest, ARestartedRelayRejoinsAtOnce) {
  boot_columns({1, 1});
  stream_video(500ms);
  boot_node(kRelay1, MeshConfig(stations.at(kRelay1).config));
  EXPECT_LT(stream_video(1s), 500ms);
}

TEST_F(ForwardingTest, ARetryLimitOfZeroNeverResends) {
  boot_columns({1, 2}, {.protocol = {.link_retry_limit = 0}});
  cut_links = {{kRelay0, kRelay1}, {kRelay0, kRelay2}};
  send_packet(kWatchedVideo);
  run_for(200ms);
  cut_links.clear();
  run_for(1s);
  EXPECT_TRUE(list_deliveries(PacketKind::kVideo).empty());
  EXPECT_EQ(get_metric(kRelay0, "frames_retried_total"), 0);
  EXPECT_EQ(get_metric(kRelay0, "frames_dropped_retry_limit_total"), 1);
}

TEST_F(ForwardingTest, DropsAPacketAtTheHopLimit) {
  boot_columns({1});
  send_packet({.hop_count = kMaxHopCount});
  run_for(100ms);
  EXPECT_EQ(get_metric(kRelay0, "frames_dropped_hop_limit_total"), 1);
  EXPECT_TRUE(list_deliveries(PacketKind::kVideo).empty());
}

TEST_F(ForwardingTest, DropsAPacketThatExpiresWithoutARoute) {
  boot_columns({1});
  cut_links = {{kRelay0, kGateway}, {kGateway, kRelay0}};
  send_packet(kWatchedVideo);
  run_for(4s);
  cut_links.clear();
  run_for(2s);
  EXPECT_EQ(get_metric(kRelay0, "frames_dropped_expired_total"), 1);
  EXPECT_TRUE(list_deliveries(PacketKind::kVideo).empty());
}

TEST_F(ForwardingTest, ForwardsOneCopyOfAPacketWhoseAcksAreLost) {
  boot_columns({1, 1});
  cut_links.emplace(kRelay1, kRelay0);
  send_packet(kWatchedVideo);
  run_for(200ms);
  cut_links.clear();
  run_for(200ms);
  EXPECT_GT(get_metric(kRelay1, "frames_duplicate_total"), 0);
  EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), 1U);
}

TEST_F(ForwardingTest, ForwardsAPacketOfAnUnknownKind) {
  boot_columns({1});
  send_packet({.kind = PacketKind{15}});
  run_for(100ms);
  EXPECT_EQ(list_deliveries(PacketKind{15}).size(), 1U);
}

TEST_F(ForwardingTest, CountsAndDropsRandomDatagrams) {
  boot_columns({1});
  const double malformed_count = get_metric(kRelay0, "frames_malformed_total");
  Random random(1);
  for (std::size_t size = 0; size < 1500; ++size) {
    Bytes datagram(size);
    std::ranges::generate(datagram, [&] { return static_cast<std::uint8_t>(random()); });
    stations.at(kRelay0).socket.emplace_back(now, datagram);
  }
  stream_video(100ms);
  EXPECT_EQ(get_metric(kRelay0, "frames_malformed_total"), malformed_count + 1500);
}

TEST_F(ForwardingTest, AReplayedProbeOrForwardedFrameCausesNoTransmission) {
  boot_columns({1, 2});
  stream_video(500ms);
  std::vector<std::pair<NodeId, Bytes>> recorded_frames;
  frame_observer = [&](NodeId /*sender*/, NodeId receiver, const Bytes& frame) {
    recorded_frames.emplace_back(receiver, frame);
  };
  cut_links = {{kRelay1, kRelay0}, {kGateway, kRelay2}};
  stream_video(300ms);
  ASSERT_GT(get_metric(kRelay1, "ack_copies_sent_total") + get_metric(kGateway, "ack_copies_sent_total"), 0);
  cut_links.clear();
  run_for(300ms);

  int frame_count = 0;
  frame_observer = [&](NodeId /*sender*/, NodeId /*receiver*/, const Bytes& frame) {
    const bool is_beacon = (frame.front() & 7) == 3;
    frame_count += is_beacon ? 0 : 1;
  };
  for (const auto& [receiver, frame] : recorded_frames) stations.at(receiver).socket.emplace_front(now, frame);
  run_for(50ms);
  EXPECT_EQ(frame_count, 0);
}

TEST_F(ForwardingTest, ACameraAnswersAnIdleGateway) {
  boot_columns({});
  run_for(5s, [&] { ASSERT_TRUE(get_mesh_node(kGateway).is_radio_working(now)); });
  stations.erase(kCamera);
  run_for(1s);
  EXPECT_FALSE(get_mesh_node(kGateway).is_radio_working(now));
}

class ReplayTest : public ForwardingTest {
 protected:
  // Records everything that reaches relay 0 while the route is first absent, and then carries video.
  ReplayTest() {
    frame_observer = [&](NodeId /*sender*/, NodeId receiver, const Bytes& frame) {
      if (receiver == kRelay0) recorded_frames_.push_back(frame);
    };
    boot_columns({1, 1});
    stream_video(200ms);
    frame_observer = nullptr;
  }

  void expect_replay_to_change_nothing() {
    const std::size_t delivery_count = list_deliveries(PacketKind::kVideo).size();
    for (const Bytes& frame : recorded_frames_) {
      stations.at(kRelay0).socket.emplace_back(now, frame);
      run_for(1ms);
      ASSERT_TRUE(get_mesh_node(kRelay0).get_routing_table().find_nearest_route());
    }
    run_for(100ms);
    EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), delivery_count);
    EXPECT_LT(stream_video(200ms), 20ms);
  }

 private:
  std::vector<Bytes> recorded_frames_;
};

TEST_F(ReplayTest, AnImmediateReplayChangesNothing) { expect_replay_to_change_nothing(); }

TEST_F(ReplayTest, AReplayAfterTheTruncatedTimeHasWrappedChangesNothing) {
  run_for(std::chrono::floor<std::chrono::milliseconds>(LinkTicks{0x10000}) - 1200ms);
  expect_replay_to_change_nothing();
}

// The recorded times are too old for the neighbor's clock, but the recorded echoes still verify.
TEST_F(ReplayTest, AReplayedAckDoesNotPassForARestart) {
  run_for(2500ms);
  expect_replay_to_change_nothing();
}

TEST_F(ReplayTest, ARepeatedFrameDoesNotHoldBackTheNeighborsClock) {
  Bytes last_frame;
  frame_observer = [&](NodeId sender, NodeId /*receiver*/, const Bytes& frame) {
    if (sender == kCamera) last_frame = frame;
  };
  stream_video(10ms);
  frame_observer = nullptr;
  const std::size_t delivery_count = list_deliveries(PacketKind::kVideo).size();
  run_for(4s, [&] { stations.at(kRelay0).socket.emplace_back(now, last_frame); });
  EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), delivery_count);
  EXPECT_LT(stream_video(200ms), 20ms);
}

TEST_F(ReplayTest, AReplayToALaterBootChangesNothing) {
  boot_node(kRelay0, MeshConfig(stations.at(kRelay0).config));
  run_for(1s);
  expect_replay_to_change_nothing();
}

TEST_F(ReplayTest, AReplayFromAnEarlierBootChangesNothing) {
  boot_node(kRelay1, MeshConfig(stations.at(kRelay1).config));
  run_for(5s);
  expect_replay_to_change_nothing();
}

}  // namespace
}  // namespace ridgeline
