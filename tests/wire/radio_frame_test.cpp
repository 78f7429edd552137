#include "wire/radio_frame.h"

#include <gtest/gtest.h>

#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr NodeId kSender{Role::kCamera, kMaxNodeIndex};
constexpr NodeId kReceiver{Role::kRelay, 2};
constexpr Key kMeshKey{1};

class RadioFrameTest : public testing::Test {
 protected:
  [[nodiscard]] DataFrame make_data_frame(PacketHeader header, ByteView data) const {
    return {{65535, 256}, std::move(header), -120ms, data, encoder.compute_digest(data)};
  }

  template <typename Body>
  Body round_trip_frame(const Body& body) {
    const RadioFrame frame = decoder.decode(encoder.encode(kReceiver, body)).value();
    EXPECT_EQ(frame.sender, kSender);
    return std::get<Body>(frame.body);
  }

  [[nodiscard]] std::vector<FrameBody> list_frame_bodies() const {
    return {make_data_frame({}, payload), make_data_frame({.kind = PacketKind::kStatus, .route = {kReceiver}}, payload),
            ProbeFrame{{7, 3}}, AckFrame{{7, 11}, 0b101, advertisement}, BeaconFrame{1, true, 2, 3, advertisement}};
  }

  FrameCodec encoder{kSender, kMeshKey};
  FrameCodec decoder{kReceiver, kMeshKey};
  Bytes payload = make_random_bytes(40);
  Advertisement advertisement{30ms, {{kMaxGatewayIndex, 8, 12'345, 2.5F}, {.gateway = 1, .sequence = 3}}};
};

TEST_F(RadioFrameTest, DataFrameRoundTrips) {
  const std::vector<NodeId> route = {{Role::kRelay, 9}, {Role::kRelay, 70'000}};
  const DataFrame frame =
      round_trip_frame(make_data_frame({PacketKind::kFeedback, Priority::kEssential, 201, true, kMaxDetourCount, 17,
                                        SoleLinkWait{200}, 254, kSender, route},
                                       payload));
  EXPECT_EQ(frame.request.sequence, 65535);
  EXPECT_EQ(frame.request.span, 256);
  EXPECT_EQ(frame.header.kind, PacketKind::kFeedback);
  EXPECT_EQ(frame.header.priority, Priority::kEssential);
  EXPECT_EQ(frame.header.bid, 201);
  EXPECT_TRUE(frame.header.is_congested);
  EXPECT_EQ(frame.header.detour_count, kMaxDetourCount);
  EXPECT_EQ(frame.header.hop_count, 17);
  EXPECT_EQ(frame.header.sole_link_wait, 400ms);
  EXPECT_EQ(frame.header.gateway, 254U);
  EXPECT_EQ(frame.header.endpoint, kSender);
  EXPECT_EQ(frame.header.route, route);
  EXPECT_EQ(frame.time_to_due, -120ms);
  EXPECT_EQ(copy_bytes(frame.payload), payload);
}

TEST_F(RadioFrameTest, AckRoundTripsAtEverySpan) {
  Random random(1);
  AckFrame ack{.advertisement = advertisement};
  for (std::uint16_t span = 1; span <= kAckWindowSize; ++span) {
    ack.range = {500, span};
    ack.received[span - 1] = random.draw_bernoulli(0.5);
    const AckFrame decoded = round_trip_frame(ack);
    EXPECT_EQ(decoded.range.span, span);
    EXPECT_EQ(decoded.received, ack.received);
    EXPECT_EQ(decoded.advertisement.routes.size(), 2U);
  }
}

TEST_F(RadioFrameTest, BeaconRoundTrips) {
  const BeaconFrame beacon = round_trip_frame(BeaconFrame{200, true, -5000, 7000, advertisement});
  EXPECT_EQ(beacon.sequence, 200);
  EXPECT_TRUE(beacon.is_solicitation);
  EXPECT_EQ(beacon.x_m, -5000);
  EXPECT_EQ(beacon.y_m, 7000);
  EXPECT_EQ(beacon.advertisement.queue_delay, 30ms);
  ASSERT_EQ(beacon.advertisement.routes.size(), 2U);
  const RouteAdvertisement& route = beacon.advertisement.routes[0];
  EXPECT_EQ(route.gateway, kMaxGatewayIndex);
  EXPECT_EQ(route.sequence, 8U);
  EXPECT_EQ(route.distance_m, 12'345U);
  EXPECT_EQ(route.price, 2.5F);
  EXPECT_EQ(beacon.advertisement.routes[1].distance_m, kInfiniteDistance);
}

TEST_F(RadioFrameTest, LargestPayloadsFillOneFrame) {
  EXPECT_EQ(encoder.encode(kReceiver, make_data_frame({}, Bytes(kMaxPacketPayloadBytes))).size(), kMaxFrameBytes);
  const PacketHeader routed{.kind = PacketKind::kStatus, .route = std::vector<NodeId>(kMaxHopCount + 1)};
  EXPECT_EQ(encoder.encode(kReceiver, make_data_frame(routed, Bytes(kMaxRoutedPayloadBytes))).size(), kMaxFrameBytes);
}

TEST_F(RadioFrameTest, RejectsEveryTruncationAndBitFlip) {
  for (const FrameBody& body : list_frame_bodies()) {
    const Bytes frame = copy_bytes(encoder.encode(kReceiver, body));
    ASSERT_TRUE(decoder.decode(frame));
    for (const Bytes& mutation : list_mutations(frame)) ASSERT_FALSE(decoder.decode(mutation)) << body.index();
  }
}

TEST_F(RadioFrameTest, RejectsWrongKeyWrongReceiverAndOwnFrames) {
  for (const FrameBody& body : list_frame_bodies()) {
    const ByteView frame = encoder.encode(kReceiver, body);
    EXPECT_FALSE(FrameCodec(kReceiver, Key{2}).decode(frame));
    EXPECT_FALSE(encoder.decode(frame));
    EXPECT_EQ(FrameCodec({Role::kGateway, kReceiver.index}, kMeshKey).decode(frame).has_value(),
              std::holds_alternative<BeaconFrame>(body));
  }
}

TEST_F(RadioFrameTest, RejectsAuthenticFramesWithFieldsOutOfRange) {
  for (const PacketHeader& header :
       std::vector<PacketHeader>{{.kind = static_cast<PacketKind>(7)},
                                 {.priority = static_cast<Priority>(3)},
                                 {.endpoint = {Role::kArchive, 0}},
                                 {.kind = PacketKind::kStatus, .route = std::vector<NodeId>(kMaxHopCount + 1)}}) {
    EXPECT_FALSE(decoder.decode(encoder.encode(kReceiver, make_data_frame(header, payload))));
  }
  EXPECT_FALSE(decoder.decode(
      encoder.encode(kReceiver, make_data_frame({.kind = PacketKind::kStatus}, Bytes(kMaxRoutedPayloadBytes + 1)))));
}

}  // namespace
}  // namespace ridgeline
