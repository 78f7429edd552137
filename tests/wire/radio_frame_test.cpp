#include "wire/radio_frame.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "core/byte_io.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr NodeId kSender{Role::kCamera, kMaxNodeIndex};
constexpr NodeId kReceiver{Role::kRelay, 2};
constexpr Key kMeshKey{1};
constexpr LinkTime kSenderTime = 0xFEDC'BA98'7654'0001;
constexpr LinkTime kReceiverTime = 0x0123'4567'89AB'0002;
constexpr LinkTime kEchoTime = kReceiverTime - 100;

class RadioFrameTest : public testing::Test {
 protected:
  ByteView encode(const FrameBody& body) { return encoder.encode(kReceiver, kSenderTime, body); }
  [[nodiscard]] std::optional<RadioFrame> decode(ByteView frame) const {
    return decoder.decode(frame, kReceiverTime, kSenderTime - 1000);
  }

  [[nodiscard]] DataFrame make_data_frame(PacketHeader header, ByteView data) const {
    return {{kLinkSequenceCount - 1, kAckWindowSize}, std::move(header), 120ms, data, encoder.compute_digest(data)};
  }

  template <typename Body>
  Body round_trip_frame(const Body& body) {
    const RadioFrame frame = decode(encode(body)).value();
    EXPECT_EQ(frame.sender, kSender);
    EXPECT_EQ(frame.time, kSenderTime);
    return std::get<Body>(frame.body);
  }

  [[nodiscard]] std::vector<FrameBody> list_frame_bodies() const {
    return {make_data_frame({}, payload),
            make_data_frame({.kind = PacketKind::kStatus, .route = {kReceiver}}, payload),
            ProbeFrame{{7, 3}},
            AckFrame{.range = {7, 11}, .received = 0b101, .echo_time = kEchoTime, .advertisement = advertisement},
            BeaconFrame{1, true, {2, 3}, advertisement},
            ForwardedFrame{kReceiver, payload},
            AckFrame{.range = {7, 1}, .received = 1, .echo_time = kEchoTime, .is_deferred = true},
            TrailerFrame{{7, 3}}};
  }

  FrameCodec encoder{kSender, kMeshKey};
  FrameCodec decoder{kReceiver, kMeshKey};
  Bytes payload = make_random_bytes(40);
  Advertisement advertisement{
      30ms,
      {{kMaxGatewayIndex, 8, 12'345, 250ms, 40ms, 1500, 54'000, {1.5F, 99}, 310ms}, {.gateway = 1, .sequence = 3}},
      20,
      0.8F};
};

TEST_F(RadioFrameTest, OnlyAShortSpanAllowsADeferredAck) {
  for (const std::uint16_t span : {1, 32, 64, 512}) {
    const auto body = FrameCodec::peek_body(encode(TrailerFrame{{.span = span, .allows_deferred_ack = true}}));
    const AckRequest request = std::get<TrailerFrame>(body.value()).request;
    EXPECT_EQ(request.span, span);
    EXPECT_EQ(request.allows_deferred_ack, span <= 32);
  }
}

TEST_F(RadioFrameTest, DataFrameRoundTrips) {
  const std::vector<NodeId> route = {{Role::kRelay, 9}, {Role::kRelay, 70'000}};
  const DataFrame frame = round_trip_frame(make_data_frame(
      {PacketKind::kFeedback, Priority::kEssential, Bid{201}, true, kMaxDetourCount, 17, 254, kSender, route},
      payload));
  EXPECT_EQ(frame.request.sequence, kLinkSequenceCount - 1);
  EXPECT_EQ(frame.request.span, kAckWindowSize);
  EXPECT_EQ(frame.header.kind, PacketKind::kFeedback);
  EXPECT_EQ(frame.header.priority, Priority::kEssential);
  EXPECT_EQ(frame.header.bid, 3216ms);
  EXPECT_TRUE(frame.header.is_congested);
  EXPECT_EQ(frame.header.detour_count, kMaxDetourCount);
  EXPECT_EQ(frame.header.hop_count, 17);
  EXPECT_EQ(frame.header.gateway, 254U);
  EXPECT_EQ(frame.header.endpoint, kSender);
  EXPECT_EQ(frame.header.route, route);
  EXPECT_EQ(frame.age, 120ms);
  EXPECT_EQ(copy_bytes(frame.payload), payload);
}

TEST_F(RadioFrameTest, AckRoundTripsAtEverySpan) {
  Random random(1);
  AckFrame ack{.echo_time = kEchoTime,
               .min_ack_delay = 640us,
               .max_ack_delay = 7ms,
               .is_indirect = true,
               .frame_airtime = 1757us,
               .advertisement = advertisement};
  for (std::uint16_t span = 1; span <= kAckWindowSize; ++span) {
    ack.range = {500, span};
    ack.received[span - 1] = random.draw_bernoulli(0.5);
    const AckFrame decoded = round_trip_frame(ack);
    EXPECT_EQ(decoded.range.span, std::bit_ceil(span));
    EXPECT_EQ(decoded.echo_time, kEchoTime);
    EXPECT_EQ(decoded.min_ack_delay, 640us);
    EXPECT_EQ(decoded.max_ack_delay, 7ms);
    EXPECT_TRUE(decoded.is_indirect);
    EXPECT_LT(std::chrono::abs(decoded.frame_airtime - 1757us), 1us);
    EXPECT_EQ(decoded.received, ack.received);
    EXPECT_EQ(decoded.advertisement.routes.size(), 2U);
  }
}

TEST_F(RadioFrameTest, BeaconRoundTrips) {
  const BeaconFrame beacon = round_trip_frame(BeaconFrame{200, true, {-5000, 7000}, advertisement});
  EXPECT_EQ(beacon.sequence, 200);
  EXPECT_TRUE(beacon.is_solicitation);
  EXPECT_EQ(beacon.position.x_m, -5000);
  EXPECT_EQ(beacon.position.y_m, 7000);
  EXPECT_EQ(beacon.advertisement.queue_delay, 30ms);
  ASSERT_EQ(beacon.advertisement.routes.size(), 2U);
  const RouteAdvertisement& route = beacon.advertisement.routes[0];
  EXPECT_EQ(route.gateway, kMaxGatewayIndex);
  EXPECT_EQ(route.sequence, 8U);
  EXPECT_EQ(route.distance_m, 12'345U);
  EXPECT_EQ(route.price, 250ms);
  EXPECT_NEAR(route.airtime_surcharge_m, 1500, 1);
  EXPECT_EQ(route.cpu_delay, 40ms);
  EXPECT_NEAR(route.congestion_surcharge_m, 54'000, 10);
  EXPECT_EQ(route.base_round_trip, 310ms);
  EXPECT_EQ(route.shortage.live, 1.5F);
  EXPECT_NEAR(route.shortage.backfill, ShortageLevels::kMax, 0.01);
  EXPECT_NEAR(beacon.advertisement.reception_price, 20, 0.4);
  EXPECT_NEAR(beacon.advertisement.utilization, 0.8, 0.004);
  EXPECT_EQ(beacon.advertisement.routes[1].distance_m, kInfiniteDistance);
}

TEST_F(RadioFrameTest, LargestPayloadsFillOneFrame) {
  EXPECT_EQ(encode(make_data_frame({}, Bytes(kMaxPacketPayloadBytes))).size(), kMaxFrameBytes);
  const PacketHeader routed{.kind = PacketKind::kStatus, .route = std::vector<NodeId>(kMaxHopCount + 1)};
  EXPECT_EQ(encode(make_data_frame(routed, Bytes(kMaxRoutedPayloadBytes))).size(), kMaxFrameBytes);
}

TEST_F(RadioFrameTest, RejectsEveryTruncationAndBitFlip) {
  for (const FrameBody& body : list_frame_bodies()) {
    const Bytes frame = copy_bytes(encode(body));
    ASSERT_TRUE(decode(frame));
    for (const Bytes& mutation : list_mutations(frame)) ASSERT_FALSE(decode(mutation)) << body.index();
  }
}

TEST_F(RadioFrameTest, RejectsWrongKeyWrongReceiverAndOwnFrames) {
  for (const FrameBody& body : list_frame_bodies()) {
    const ByteView frame = encode(body);
    EXPECT_FALSE(FrameCodec(kReceiver, Key{2}).decode(frame, kReceiverTime, kSenderTime));
    EXPECT_FALSE(encoder.decode(frame, kReceiverTime, kSenderTime));
    EXPECT_EQ(
        FrameCodec({Role::kGateway, kReceiver.index}, kMeshKey).decode(frame, kReceiverTime, kSenderTime).has_value(),
        std::holds_alternative<BeaconFrame>(body));
  }
}

TEST_F(RadioFrameTest, RejectsATruncatedTimeOrEchoFromAnotherPeriod) {
  EXPECT_FALSE(decoder.decode(encode(make_data_frame({}, payload)), kReceiverTime, kSenderTime + 0x10000));
  EXPECT_FALSE(decoder.decode(encode(AckFrame{.echo_time = kEchoTime}), kReceiverTime + 0x10000, kSenderTime));
}

TEST_F(RadioFrameTest, SkipsTheFieldsOfALaterRelease) {
  // Signs `header` and `data` as docs/radio-protocol.md describes.
  const auto sign_frame = [&](Bytes header, ByteView data) {
    std::array<std::uint8_t, crypto_shorthash_KEYBYTES> key{};
    crypto_kdf_derive_from_key(key.data(), key.size(), 1, "rl-radio", kMeshKey.data());
    Bytes input;
    ByteWriter writer(input);
    for (const std::uint64_t word :
         {LinkTime{kReceiver.index}, kSenderTime, data.empty() ? 0 : encoder.compute_digest(data)})
      writer.write(word);
    writer.write_bytes(header);
    header.insert(header.end(), data.begin(), data.end());
    header.resize(header.size() + crypto_shorthash_BYTES);
    crypto_shorthash(&header[header.size() - crypto_shorthash_BYTES], input.data(), input.size(), key.data());
    return header;
  };
  const Bytes probe = copy_bytes(encode(ProbeFrame{{7, 4}}));
  // The old tag stands for the later fields.
  EXPECT_EQ(std::get<ProbeFrame>(decode(sign_frame(probe, {})).value().body).request.sequence, 7);

  Bytes header =
      copy_bytes(encode(make_data_frame({}, payload)).first(kDataFrameOverheadBytes - crypto_shorthash_BYTES));
  header.at(8) |= 128;
  header.insert(header.end(), {2, 0xAA, 0xBB});
  const Bytes frame = sign_frame(header, payload);
  EXPECT_EQ(copy_bytes(std::get<DataFrame>(decode(frame).value().body).payload), payload);
}

TEST_F(RadioFrameTest, RejectsAuthenticFramesWithFieldsOutOfRange) {
  for (const PacketHeader& header :
       std::vector<PacketHeader>{{.priority = static_cast<Priority>(3)},
                                 {.endpoint = {Role::kArchive, 0}},
                                 {.kind = PacketKind::kStatus, .route = std::vector<NodeId>(kMaxHopCount + 1)}}) {
    EXPECT_FALSE(decode(encode(make_data_frame(header, payload))));
  }
  EXPECT_FALSE(decode(encode(make_data_frame({.kind = PacketKind::kStatus}, Bytes(kMaxRoutedPayloadBytes + 1)))));
  EXPECT_FALSE(decode(
      encode(make_data_frame({.kind = PacketKind::kStatus, .extension = {1}}, Bytes(kMaxRoutedPayloadBytes - 1)))));
}

}  // namespace
}  // namespace ridgeline
