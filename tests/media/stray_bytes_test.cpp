// Stray bytes after an RTP packet, which may be intact, cut short by a wrong length, or displaced by inserted bytes.

#include "media/rtp_stream_fixture.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr std::size_t kFrameCount = 30;
constexpr std::size_t kRtpHeaderBytes = 12;
const std::vector<std::string> kEncoderOptions{kH264, kH264WithBFrames + " -slices 2", kH264 + " -profile:v baseline",
                                               kH265WithCra + ":open-gop=0"};

class StrayBytesTest : public RtpStreamTest {
 protected:
  // Stray bytes follow the last packet of each frame for which `alter_packet` returns true. If they are `is_late`,
  // they arrive after that packet has been read.
  void play(bool is_late, const std::function<bool(std::size_t index, Bytes& packet)>& alter_packet) {
    reset_receiver();
    for (std::size_t index = 0; index < kFrameCount; ++index) {
      const MonotonicTime now = get_capture_time(index);
      const VideoFrame& frame = source_frames.at(index).frame;
      std::vector<Bytes> packets = packetize_frame(frame, frame.presentation_ticks, sequence_number);
      const bool has_stray_bytes = alter_packet(index, packets.back());
      const Bytes stray_bytes = make_stray_bytes(index);
      for (const Bytes& packet : packets) {
        const bool is_unverified = has_stray_bytes && !is_late && &packet == &packets.back();
        stream->push_input(now, is_unverified ? RtspSession::Input{RtspSession::UnverifiedPacket{packet, stray_bytes}}
                                              : RtspSession::Input{ByteView(packet)});
      }
      if (has_stray_bytes && is_late) stream->push_input(now, RtspSession::Loss{stray_bytes});
      take_frames(now);
    }
    reconnect();
  }

  // Damages the last packet of frame 14.
  void expect_gap_until_keyframe(const std::function<void(Bytes& packet)>& damage_packet) {
    for (const bool is_late : {false, true}) {
      play(is_late, [&](std::size_t index, Bytes& packet) {
        if (index == 14) damage_packet(packet);
        return index == 14;
      });
      // A frame is passed on at its marker bit, before bytes that are late.
      const std::ptrdiff_t kept_count = is_late ? 15 : 14;
      EXPECT_THAT(find_damage_indexes(frames), ElementsAre(kept_count));
      ASSERT_EQ(frames.size(), kept_count + 10);
      EXPECT_EQ(join_frame_data(slice(frames, kept_count, kept_count + 10)),
                join_frame_data(slice(source_frames, 20, 30)));
    }
  }

  std::function<Bytes(std::size_t index)> make_stray_bytes = [](std::size_t index) { return Bytes(index + 1, 0x91); };
};

TEST_F(StrayBytesTest, KeepsEveryIntactFrame) {
  for (const std::string& options : kEncoderOptions) {
    SCOPED_TRACE(options);
    encoder_options = options;
    start_stream(kFrameCount);
    for (const bool is_late : {false, true}) {
      play(is_late, [](std::size_t /*index*/, Bytes& /*packet*/) { return true; });
      EXPECT_EQ(join_frame_data(frames), join_frame_data(source_frames));
      EXPECT_THAT(warnings, testing::IsEmpty());
    }
  }
}

TEST_F(StrayBytesTest, DropsTheRestOfTheGopAfterAnIncompleteFrame) {
  for (const std::string& options : kEncoderOptions) {
    SCOPED_TRACE(options);
    encoder_options = options;
    start_stream(kFrameCount);
    for (const std::size_t missing_bytes : {3, 4, 9}) {
      SCOPED_TRACE(missing_bytes);
      expect_gap_until_keyframe([&](Bytes& packet) { packet.resize(packet.size() - missing_bytes); });
      expect_gap_until_keyframe([&](Bytes& packet) {
        packet.insert(packet.begin() + std::ssize(packet) / 2 + kRtpHeaderBytes / 2, missing_bytes, 0x91);
        packet.resize(packet.size() - missing_bytes);
      });
    }
  }
}

// The last byte may hold no more than the stop bit.
TEST_F(StrayBytesTest, KeepsAFrameWithoutItsLastByteOnlyIfItsPictureIsUnchanged) {
  start_stream(kFrameCount);
  const Hashes hashes = hash_pictures("video.mp4");
  for (std::size_t damaged_index = 10; damaged_index < 20; ++damaged_index) {
    play(/*is_late=*/false, [&](std::size_t index, Bytes& packet) {
      if (index == damaged_index) packet.pop_back();
      return index == damaged_index;
    });
    EXPECT_THAT(hash_remuxed_pictures(pack_blocks(frames)), testing::IsSubsetOf(hashes)) << damaged_index;
  }
}

TEST_F(StrayBytesTest, DistrustsTheNextTwoFramesWithStrayBytesAfterAnIncompleteOne) {
  start_stream(kFrameCount);
  play(/*is_late=*/false, [](std::size_t index, Bytes& packet) {
    if (index == 4) packet.resize(packet.size() - 9);
    return index == 4 || index == 14 || index == 15 || index == 24;
  });
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(4, 8));
  EXPECT_EQ(frames.size(), 18);
}

TEST_F(StrayBytesTest, VerifiesAFrameWhoseStrayBytesDifferFromTheCamerasUsualOnes) {
  start_stream(kFrameCount);
  make_stray_bytes = [](std::size_t index) { return Bytes(3, index == 14 ? 0x92 : 0x91); };
  play(/*is_late=*/false, [](std::size_t index, Bytes& packet) {
    if (index == 14) packet.resize(packet.size() - 3);
    return true;
  });
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(14));
  EXPECT_EQ(frames.size(), 24);
}

TEST_F(StrayBytesTest, IgnoresAPacketWithBytesInsertedIntoItsHeader) {
  start_stream(kFrameCount);
  play(/*is_late=*/false, [](std::size_t index, Bytes& packet) {
    if (index == 14) packet.insert(packet.begin() + 5, 0x91);
    return index == 14;
  });
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(14));
  EXPECT_EQ(frames.size(), 24);
}

TEST(RtpDepacketizerStrayBytesTest, TrustsAFragmentOnlyIfItIsAsLongAsThePreviousOne) {
  for (const std::size_t third_size_bytes : {20, 17}) {
    RtpDepacketizer depacketizer(Codec::kH264, 96);
    const auto push_fragment = [&](std::uint32_t index, std::uint8_t header, std::size_t size_bytes) {
      Bytes packet;
      append_words({0x8060'0000 | index, index / 4, 1}, packet);
      packet.insert(packet.end(), {28, header});
      packet.insert(packet.end(), size_bytes, 0x88);
      depacketizer.push_packet(packet, {}, /*is_unverified=*/index == 2);
    };
    push_fragment(0, 0x85, 20);
    push_fragment(1, 0x05, 20);
    push_fragment(2, 0x05, third_size_bytes);
    push_fragment(3, 0x45, 9);
    push_fragment(4, 0x81, 20);
    const AccessUnit unit = depacketizer.pop_access_unit().value();
    EXPECT_EQ(unit.is_damaged, third_size_bytes == 17);
    EXPECT_TRUE(unit.is_damaged || unit.is_unverified);
  }
}

}  // namespace
}  // namespace ridgeline
