#include "gateway/peer_messages.h"
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using ::testing::ElementsAre;

std::vector<Message> make_viewer_messages() {
  const Block block{{.camera = 1, .id = {7, 3}, .duration = 100ms}, SharedBytes(Bytes{1, 2, 3})};
  const ArchiveQuery query{1, TestCluster::kStartUtc, UtcTime::max(), {7, 3}, true, 5s};
  const FootageSpan span{query.begin, query.begin + 1s};
  const std::vector<ViewerMessage> messages{
      ClientHeartbeat{MonotonicTime{5s}, 0},
      Subscribe{1, 2, true, false, {7, 3}, 1s},
      Unsubscribe{1},
      ArchiveRequest{4, false, query},
      GatewayHeartbeat{true, {1, 2}},
      StreamBlock{2, MonotonicTime{4s}, 3ms, GapCause::kNoRoute, block},
      StallNotice{1, 2, GapCause::kCongestion},
      ArchiveBlock{4, block},
      ArchivePageEnd{4, ArchiveOutcome::kComplete, query},
      TimelineReply{4, ArchiveOutcome::kUnavailable, {span}, {span}},
      SubscribeStreams{1, 2, {.has_early_frames = true}, {{{7, 3}, 5}, {{7, 9}, 0}}, 1s},
      StreamMedia{2, StreamKind::kSubstream, false, 5, 1ms, MonotonicTime{4s}, 3ms, GapCause::kNoRoute, block},
      CameraLocation{1, 2, 3},
      ArchivePageFailure{4},
      GatewayIdentity{3},
      StreamStart{1, 2, StreamKind::kSubstream, {7, 3}, MonotonicTime{4s}},
      TimelineDates{4, {span}, {span}}};
  std::vector<Message> encoded(messages.size());
  std::ranges::transform(messages, encoded.begin(), encode_viewer_message);
  return encoded;
}

Message make_peer_heartbeat() {
  const NodeId relay{Role::kRelay, 9};
  return encode_peer_message(PeerHeartbeat{
      .update = {.cameras = {{1, SourceState{.stall_cause = GapCause::kCongestion}, PictureReport{.camera = 1},
                              StatusReport{.status = {1, {7, 3}, GapCause::kCongestion, {relay}}}}},
                 .pins = {{1, 1}},
                 .relays = {{.telemetry = {relay, 0.5, 1, {{relay, 0.9, 1}}}}}}});
}

// The layout follows the declaration order of the fields, so this guards it against an accidental change.
TEST(ViewerMessages, HaveTheDocumentedLayout) {
  const std::vector<Message> messages = make_viewer_messages();
  EXPECT_THAT(messages[1].header,
              ElementsAre(1, 1, 1, 0, 0, 0, 2, 0, 0, 0, 1, 0, 3, 0, 0, 0, 7, 0, 0, 0, 0x40, 0x42, 0x0F, 0, 0, 0, 0, 0));
  std::vector<std::size_t> sizes(messages.size());
  std::ranges::transform(messages, sizes.begin(), [](const Message& message) { return message.header.size(); });
  EXPECT_THAT(sizes, ElementsAre(18, 28, 6, 45, 15, 69, 11, 52, 46, 47, 49, 83, 14, 6, 6, 27, 46));
  EXPECT_EQ(make_peer_heartbeat().header.size(), 338);
}

TEST(ViewerMessages, RoundTripAndShareTheBody) {
  for (const Message& message : make_viewer_messages()) {
    const Message copy = encode_viewer_message(parse_viewer_message(message).value());
    EXPECT_EQ(copy.header, message.header);
    EXPECT_EQ(copy.body.data(), message.body.data());
  }
  EXPECT_EQ(encode_peer_message(parse_peer_message(make_peer_heartbeat()).value()).header,
            make_peer_heartbeat().header);
}

TEST(ViewerMessages, RejectAnotherVersionOrLength) {
  for (Message message : make_viewer_messages()) {
    ++message.header[0];
    EXPECT_FALSE(parse_viewer_message(message));
    --message.header[0];
    message.header.push_back(0);
    EXPECT_FALSE(parse_viewer_message(message));
    for (message.header.pop_back(); !message.header.empty();) {
      message.header.pop_back();
      EXPECT_FALSE(parse_viewer_message(message));
    }
  }
}

TEST(ViewerMessages, CorruptedOnesFromAClientAreCountedAndDisturbNoOtherViewer) {
  TestCluster cluster(2);
  cluster.add_camera(1, 0);
  TestViewer& viewer = cluster.add_viewer({0});
  cluster.run_for(1s);
  viewer.subscribe(1);
  std::vector<Message> messages = make_viewer_messages();
  messages.push_back(make_peer_heartbeat());
  const NodeId client{Role::kViewer, 99};
  Gateway& gateway = cluster.get_gateway(0);
  gateway.handle_connected(cluster.get_time(0), client);
  Random random(1);
  for (int index = 0; index < 5000; ++index) {
    Message message = messages[random.draw_index(messages.size())];
    message.header[random.draw_index(message.header.size())] = static_cast<std::uint8_t>(random());
    gateway.handle_message(cluster.get_time(0), client, message);
    cluster.run_for(1ms);
  }
  EXPECT_GT(get_metric(gateway, "subscriber_messages_malformed_total"), 2500);
  EXPECT_GE(viewer.get_records(ViewerRecord::Kind::kLive).size(), 49);
  viewer.check_promises();
}

}  // namespace
}  // namespace ridgeline
