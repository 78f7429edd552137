// The RTSP and RTP cases that GStreamer's server cannot produce.

#include <gmock/gmock.h>

#include <random>

#include "media/media_error.h"
#include "media/nal_unit.h"
#include "media/rtsp/rtp_depacketizer.h"
#include "media/rtsp/rtsp_authenticator.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint8_t kPayloadType = 96;
const Bytes kSps{0x67, 0x42};
const Bytes kIdr{0x65, 0x88, 1, 2, 3};
const Bytes kFirstSlice{0x41, 0x9A, 4};
const Bytes kSecondSlice{0x41, 0x1A, 5};
const std::vector<Bytes> kIdrFragments{{0x7C, 0x85, 0x88, 1}, {0x7C, 0x05, 2}, {0x7C, 0x45, 3}};

Bytes join_nal_units(const std::vector<Bytes>& nal_units) {
  Bytes stream;
  for (const Bytes& nal_unit : nal_units) append_nal_unit(nal_unit, stream);
  return stream;
}

// Collects the data of undamaged access units.
struct RtpSender {
  void send_payload(const Bytes& payload, std::uint8_t timestamp, bool has_marker, std::uint8_t flags = 0) {
    Bytes packet(12);
    packet[0] = 0x80 | flags;
    packet[1] = (has_marker ? 0x80 : 0) | payload_type;
    packet[2] = sequence_number >> 8;
    packet[3] = sequence_number++ & 0xFF;
    packet[7] = timestamp;
    packet[11] = ssrc;
    ByteWriter(packet).write_bytes(payload);
    depacketizer.push_packet(packet);
    while (const std::optional<AccessUnit> unit = depacketizer.pop_access_unit()) {
      unit->is_damaged ? void(++damaged_count) : frames.push_back(unit->data);
      loss_count += unit->follows_loss ? 1 : 0;
    }
  }

  std::uint16_t sequence_number = 0;
  RtpDepacketizer depacketizer{Codec::kH264, kPayloadType};
  std::vector<Bytes> frames;
  int damaged_count = 0;
  int loss_count = 0;
  std::uint8_t payload_type = kPayloadType;
  std::uint8_t ssrc = 1;
};

TEST(RtpDepacketizerTest, DetectsALostFragmentAtEverySequenceNumber) {
  for (unsigned first_number = 0; first_number <= 0xFFFF; ++first_number) {
    RtpSender sender{.sequence_number = static_cast<std::uint16_t>(first_number)};
    sender.send_payload(kIdrFragments[0], 0, false);
    ++sender.sequence_number;
    sender.send_payload(kIdrFragments[2], 0, true);
    for (const Bytes& fragment : kIdrFragments) sender.send_payload(fragment, 1, &fragment == &kIdrFragments.back());
    sender.send_payload(kSps, 2, false);
    ASSERT_EQ(sender.damaged_count, 1) << first_number;
    ASSERT_THAT(sender.frames, ElementsAre(join_nal_units({kIdr}))) << first_number;
  }
}

TEST(RtpDepacketizerTest, DetectsLostFragmentsThatLeftNoGapInTheNumbers) {
  for (const std::size_t lost_index : {0, 2}) {
    RtpSender sender;
    for (std::size_t index = 0; index < 3; ++index) {
      if (index != lost_index) sender.send_payload(kIdrFragments[index], 0, index == 2);
    }
    sender.send_payload(kFirstSlice, 1, true);
    EXPECT_EQ(sender.damaged_count, 1);
    EXPECT_THAT(sender.frames, ElementsAre());
  }
}

TEST(RtpDepacketizerTest, KeepsTheKeyframeAfterALossInsideThePreviousFrame) {
  RtpSender sender;
  sender.send_payload(kIdr, 0, true);
  sender.send_payload(kFirstSlice, 1, false);
  ++sender.sequence_number;
  sender.send_payload(kSecondSlice, 1, true);
  sender.send_payload(kIdr, 2, true);
  EXPECT_THAT(sender.frames, ElementsAre(join_nal_units({kIdr}), join_nal_units({kIdr})));
}

TEST(RtpDepacketizerTest, AcceptsNewSequenceNumbersOnlyAtAKeyframe) {
  for (const bool has_new_ssrc : {false, true}) {
    RtpSender sender;
    std::uint8_t timestamp = 0;
    for (const Bytes& nal_unit : {kIdr, kIdr, kIdr, kFirstSlice}) {
      sender.ssrc += has_new_ssrc ? 1 : 0;
      sender.sequence_number += has_new_ssrc ? 7 : 20'000;
      sender.send_payload(nal_unit, timestamp++, true);
    }
    EXPECT_THAT(sender.frames, testing::SizeIs(3));
    EXPECT_EQ(std::tie(sender.damaged_count, sender.loss_count), std::tuple(1, 0));
  }
}

TEST(RtpDepacketizerTest, KeepsAnIntactKeyframeAfterALossAndReportsTheLoss) {
  RtpSender sender;
  sender.send_payload(kIdr, 0, true);
  sender.send_payload(kFirstSlice, 1, true);
  ++sender.sequence_number;
  sender.send_payload(kSps, 3, false);
  sender.send_payload(kIdr, 3, true);
  EXPECT_EQ(sender.frames.back(), join_nal_units({kSps, kIdr}));
  EXPECT_EQ(std::tie(sender.damaged_count, sender.loss_count), std::tuple(0, 1));
}

TEST(RtpDepacketizerTest, IgnoresDuplicatesAndOtherPayloadTypesButNotALossBesideThem) {
  for (const int step : {-1, 0, 1}) {
    RtpSender sender;
    sender.send_payload(kIdr, 0, true);
    sender.send_payload(kIdrFragments[0], 1, false);
    --sender.sequence_number;
    sender.send_payload(kIdrFragments[0], 1, false);
    sender.payload_type = 112;
    sender.send_payload(kFirstSlice, 9, true);
    sender.payload_type = kPayloadType;
    // The other payload type has its own numbers, shares the track's, or is followed by a loss.
    sender.sequence_number += step;
    sender.send_payload(kIdrFragments[1], 1, false);
    sender.send_payload(kIdrFragments[2], 1, true);
    EXPECT_EQ(sender.frames.size(), step == 1 ? 1 : 2) << step;
  }
}

TEST(RtpDepacketizerTest, FollowsAStreamWhoseCodecAndPayloadTypeAreNotTheDeclaredOnes) {
  RtpSender sender{.depacketizer = {Codec::kH265, 98}};
  sender.send_payload(kFirstSlice, 0, true);
  for (const Bytes& fragment : kIdrFragments) sender.send_payload(fragment, 1, &fragment == &kIdrFragments.back());
  sender.send_payload(kFirstSlice, 2, true);
  EXPECT_THAT(sender.frames, ElementsAre(join_nal_units({kIdr}), join_nal_units({kFirstSlice})));
}

TEST(RtpDepacketizerTest, StopsRelyingOnAMarkerBitThatCameEarly) {
  RtpSender sender;
  sender.send_payload(kIdr, 0, true);
  for (const std::uint8_t timestamp : {1, 2, 3}) {
    sender.send_payload(kFirstSlice, timestamp, true);
    sender.send_payload(kSecondSlice, timestamp, true);
  }
  EXPECT_EQ(sender.damaged_count, 1);
  EXPECT_EQ(sender.frames.back(), join_nal_units({kFirstSlice, kSecondSlice}));
}

TEST(RtpDepacketizerTest, ReadsExtensionsPaddingAggregatesAndEmbeddedStartCodes) {
  RtpSender sender;
  // One CSRC, an extension of one word, the SPS and 3 bytes of padding.
  sender.send_payload({9, 9, 9, 9, 0xBE, 0xDE, 0, 1, 9, 9, 9, 9, 0x67, 0x42, 9, 9, 3}, 0, true, /*flags=*/0x31);
  sender.send_payload(kIdr, 0, true);
  sender.send_payload({0x78, 0, 2, 0x67, 0x42, 0, 5, 0x65, 0x88, 1, 2, 3}, 0, true);
  sender.send_payload({0x67, 0x42, 0, 0, 0, 1, 0x65, 0x88, 1, 2, 3}, 2, true);
  const Bytes expected = join_nal_units({kSps, kIdr});
  EXPECT_THAT(sender.frames, ElementsAre(expected, expected, expected));
}

TEST(RtpDepacketizerTest, IgnoresAnyNumberOfZerosAfterAnAggregate) {
  for (std::size_t zero_count = 0; zero_count < 6; ++zero_count) {
    RtpSender sender;
    Bytes aggregate{0x78, 0, 2, 0x67, 0x42};
    aggregate.resize(aggregate.size() + zero_count);
    sender.send_payload(aggregate, 0, false);
    sender.send_payload(kIdr, 0, true);
    sender.send_payload(kSps, 1, false);
    EXPECT_THAT(sender.frames, ElementsAre(join_nal_units({kSps, kIdr}))) << zero_count;
  }
}

TEST(RtpDepacketizerTest, CondemnsTheFrameOfAPacketThatTheFramingShowsToBeIncomplete) {
  RtpSender sender;
  sender.send_payload(kIdrFragments[0], 0, false);
  sender.depacketizer.record_loss();
  sender.send_payload(kIdrFragments[2], 0, true);
  sender.send_payload(kSps, 1, false);
  EXPECT_EQ(sender.damaged_count, 1);
  EXPECT_THAT(sender.frames, ElementsAre());
}

TEST(RtpDepacketizerTest, RefusesAFrameWithoutAnEnd) {
  RtpSender sender;
  sender.send_payload(kIdrFragments[0], 0, false);
  Bytes fragment = kIdrFragments[1];
  fragment.resize(60'000, 1);
  const auto send_fragments = [&] {
    for (int index = 0; index < 1000; ++index) sender.send_payload(fragment, 0, false);
  };
  EXPECT_THAT(send_fragments, ThrowsMessage<MediaError>(HasSubstr("a frame of over")));
}

TEST(RtpDepacketizerTest, RecoversFromRandomPayloads) {
  std::mt19937 random(1);
  for (int run_index = 0; run_index < 2000; ++run_index) {
    RtpSender sender;
    for (int index = 0; index < 20; ++index) {
      Bytes payload(random() % 12);
      for (std::uint8_t& byte : payload) byte = random() % 2 == 0 ? random() : random() % 4 * 2;
      sender.send_payload(payload, random() % 4, random() % 2 == 0, random() % 4 == 0 ? random() % 64 : 0);
    }
    sender.frames.clear();
    for (const std::uint8_t timestamp : {5, 6, 7}) sender.send_payload(kFirstSlice, timestamp, true);
    ASSERT_THAT(sender.frames, testing::Contains(join_nal_units({kFirstSlice}))) << run_index;
  }
}

// The example of RFC 7616, section 3.9.1.
TEST(RtspAuthenticatorTest, AnswersDigestChallengesWithQop) {
  const auto answer_challenge = [](const std::string& algorithm) {
    RtspAuthenticator authenticator("Mufasa", "Circle of Life");
    EXPECT_TRUE(authenticator.select_challenge(
        {"Basic realm=\"camera\"", "Digest algorithm=unknown",
         R"(Digest realm="http-auth@example.org", qop="auth, auth-int", algorithm=)" + algorithm +
             R"(, nonce="7ypf/xlj9XXwfDPEoM4URrv/xwf94BcCAzFZH4GiTo0v", opaque="a,b")"}));
    return authenticator.make_authorization("GET", "/dir/index.html", "f2/wE4q74E6zIJEtWaHKaf5wv/H5QzzpXusqGemxURZJ");
  };
  EXPECT_THAT(answer_challenge("MD5"), HasSubstr(R"(response="8ca523f5e9506fed4657c9700eebdbec")"));
  EXPECT_THAT(answer_challenge("SHA-256"),
              HasSubstr(R"(response="753927fa0e85d155564e2e272a28d1802ca10daf4496794697cf8db5856cb6c1")"));
  EXPECT_THAT(answer_challenge("MD5"), HasSubstr(R"(opaque="a,b", qop=auth, nc=00000001)"));
}

TEST(RtspTextTest, ParsesUrls) {
  const RtspUrl url = parse_rtsp_url("RTSPS://[::1]/a:b?c");
  EXPECT_EQ(std::tie(url.uses_tls, url.host, url.port, url.origin), std::tuple(true, "::1", "322", "rtsps://[::1]"));
  EXPECT_EQ(parse_rtsp_url("rtsp://localhost").port, "554");
  EXPECT_EQ(parse_rtsp_url("rtsp://[::1]:8554/").port, "8554");
}

TEST(RtspTextTest, ListsWhatACameraMayMeanByItsControlUrl) {
  const auto list_urls = [](const std::string& content_base, const std::string& control) {
    return parse_session_description("m=video 0 RTP/AVP 96\na=control:" + control, "rtsp://localhost/a/b?c",
                                     content_base)
        .track_urls;
  };
  EXPECT_EQ(list_urls("/live/", "video").front(), "rtsp://localhost/live/video");
  EXPECT_EQ(list_urls("live/", "video").front(), "rtsp://localhost/a/live/video");
  EXPECT_EQ(list_urls("//localhost:8554/live/", "/video").front(), "rtsp://localhost:8554/video");
  EXPECT_EQ(list_urls("rtsp://localhost/a/b/", "../video").front(), "rtsp://localhost/a/video");
  EXPECT_THAT(list_urls("", "video"),
              ElementsAre("rtsp://localhost/a/b?c/video", "rtsp://localhost/a/video", "rtsp://localhost/a/b/video?c"));
  EXPECT_THAT(list_urls("", "rtsp://127.0.0.2/video"), ElementsAre("rtsp://127.0.0.2/video", "rtsp://localhost/video"));
}

TEST(RtspTextTest, SelectsTheFirstSupportedVideoFormat) {
  const std::string base_url = "rtsp://localhost/live?channel=1";
  const std::string sdp =
      "v=0\na=control:*\nm=audio 0 RTP/AVP 8\na=control:sound\nm=video 0 RTP/AVP 26 96\na=rtpmap:96 MP4V-ES/90000\n";
  const std::string h264 = "m=video 0 RTP/AVP 26 97\na=rtpmap:97 h264/90000\na=control:trackID=1\na=fmtp:97 ";
  const SessionDescription description =
      parse_session_description(sdp + h264 + "profile-level-id=42; Sprop-Parameter-Sets=Z0I=,?,\n", base_url, "");
  EXPECT_EQ(description.payload_type, 97);
  EXPECT_EQ(description.parameter_sets, join_nal_units({kSps}));
  EXPECT_EQ(description.session_url, base_url);
  EXPECT_EQ(description.track_urls.front(), base_url + "/trackID=1");
  EXPECT_TRUE(description.has_other_tracks);
  EXPECT_THAT([&] { parse_session_description(sdp, base_url, ""); }, ThrowsMessage<MediaError>(HasSubstr("no H.264")));
  EXPECT_THAT([&] { parse_session_description(sdp + h264 + "packetization-mode=2", base_url, ""); },
              ThrowsMessage<MediaError>(HasSubstr("interleaved packetization")));
}

}  // namespace
}  // namespace ridgeline
