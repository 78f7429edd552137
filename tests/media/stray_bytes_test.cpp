// Stray bytes after an RTP packet, which may be intact, cut short by a wrong length, or displaced by inserted bytes.

#include "media/rtp_stream_fixture.h"
#include "support/known_bug.h"
#include "support/wait.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr std::size_t kFrameCount = 60;
// The keyframe before which a separator behind every frame is known.
constexpr std::ptrdiff_t kLearnedIndex = 20;
const Bytes kSeparator{0x91, 0xA2, 0xB3};
const std::vector<std::string> kEncoderOptions{kH264, kH264WithBFrames + " -slices 2", kH264 + " -profile:v baseline",
                                               kH265WithCra + ":open-gop=0"};

// Removes the last `size_bytes` of `packet`, and returns them.
Bytes remove_suffix(Bytes& packet, std::size_t size_bytes) {
  const Bytes suffix(packet.end() - static_cast<std::ptrdiff_t>(size_bytes), packet.end());
  packet.resize(packet.size() - size_bytes);
  return suffix;
}

class StrayBytesTest : public RtpStreamTest {
 protected:
  // `alter_packet` takes the last packet of each frame, and returns the stray bytes that follow it.
  void play(const std::function<Bytes(std::size_t index, Bytes& packet)>& alter_packet) {
    reset_receiver();
    for (std::size_t index = 0; index < kFrameCount; ++index) send_altered_frame(index, alter_packet);
    reconnect();
  }

  void send_altered_frame(std::size_t index,
                          const std::function<Bytes(std::size_t index, Bytes& packet)>& alter_packet) {
    const MonotonicTime now = get_capture_time(index);
    const VideoFrame& frame = source_frames.at(index % kFrameCount).frame;
    const std::int64_t ticks =
        frame.presentation_ticks + static_cast<std::int64_t>(index - index % kFrameCount) * kFrameTicks;
    std::vector<Bytes> packets = packetize_frame(frame, ticks, sequence_number, sets_marker);
    const Bytes stray_bytes = alter_packet(index, packets.back());
    Bytes early_bytes = stray_bytes;
    early_bytes.resize(std::min(early_bytes.size(), max_early_bytes));
    for (const Bytes& packet : packets) {
      const bool is_unverified = !early_bytes.empty() && &packet == &packets.back();
      stream->push_input(now, is_unverified ? RtspSession::Input{RtspSession::UnverifiedPacket{packet, early_bytes}}
                                            : RtspSession::Input{ByteView(packet)});
    }
    if (!stray_bytes.empty()) stream->push_input(now, RtspSession::Loss{stray_bytes});
    take_frames(now);
  }

  // How many of the stray bytes have arrived when their packet is read.
  std::size_t max_early_bytes = 1000;
};

TEST_F(StrayBytesTest, KeepsEveryFrameOnceTheSeparatorIsKnown) {
  for (const std::string& options : kEncoderOptions) {
    encoder_options = options;
    start_stream(kFrameCount);
    for (const std::size_t early_bytes : {0, 1, 3}) {
      SCOPED_TRACE(testing::Message() << options << " " << early_bytes);
      max_early_bytes = early_bytes;
      sets_marker = early_bytes != 1;
      play([](std::size_t /*index*/, Bytes& /*packet*/) { return kSeparator; });
      // Without marker bits, no packet ends the last frame.
      const std::ptrdiff_t end_index = std::ssize(source_frames) - (sets_marker ? 0 : 1);
      ASSERT_GE(std::ssize(frames), end_index - kLearnedIndex);
      EXPECT_EQ(join_frame_data(slice(frames, std::ssize(frames) - (end_index - kLearnedIndex), std::ssize(frames))),
                join_frame_data(slice(source_frames, kLearnedIndex, end_index)));
    }
  }
}

TEST_F(StrayBytesTest, LearnsTheSeparatorInTheBackground) {
  verification_policy = std::launch::async;
  start_stream(kFrameCount);
  std::size_t index = 0;
  EXPECT_TRUE(wait_until([&] {
    send_altered_frame(index++, [](std::size_t /*index*/, Bytes& /*packet*/) { return kSeparator; });
    return frames.size() > 10;
  }));
}

TEST_F(StrayBytesTest, DropsTheRestOfTheGopAfterEveryDamagedPacket) {
  for (const std::string& options : kEncoderOptions) {
    encoder_options = options;
    start_stream(kFrameCount);
    for (const bool has_separator : {false, true}) {
      for (std::size_t damage_index = 0; damage_index < 36; ++damage_index) {
        SCOPED_TRACE(testing::Message() << options << " " << has_separator << " " << damage_index);
        const std::size_t displaced_bytes = 1 + damage_index % 3;
        const auto insertion_offset = static_cast<std::ptrdiff_t>(damage_index / 3);
        play([&](std::size_t index, Bytes& packet) {
          if (index != 34) return has_separator ? kSeparator : Bytes{};
          // Bytes that are inserted at the end stand for a length that is too short.
          if (insertion_offset > 0) packet.insert(packet.end() - insertion_offset, displaced_bytes, 0x91);
          return remove_suffix(packet, displaced_bytes);
        });
        ASSERT_GE(frames.size(), 24);
        EXPECT_EQ(join_frame_data(slice(frames, std::ssize(frames) - 24, std::ssize(frames))),
                  join_frame_data(concatenate(slice(source_frames, 30, 34), slice(source_frames, 40, 60))));
        EXPECT_THAT(find_damage_indexes(frames), testing::Contains(frames.size() - 20));
      }
    }
  }
}

TEST_F(StrayBytesTest, DropsTheFramesAfterOneWhoseStrayBytesArriveLate) {
  start_stream(kFrameCount);
  max_early_bytes = 0;
  play([](std::size_t index, Bytes& packet) { return remove_suffix(packet, index == 14 ? 3 : 0); });
  // A frame is passed on at its marker bit.
  EXPECT_THAT(find_damage_indexes(frames), ElementsAre(15));
  EXPECT_EQ(frames.size(), kFrameCount - 5);
}

TEST_F(StrayBytesTest, LearnsNoSeparatorFromIncompleteFrames) {
  for (const std::string& options : kEncoderOptions) {
    SCOPED_TRACE(options);
    encoder_options = options;
    start_stream(kFrameCount);
    play([](std::size_t index, Bytes& packet) {
      if (index % 10 == 0) return Bytes{};
      remove_suffix(packet, kSeparator.size());
      return kSeparator;
    });
    for (const CapturedFrame& captured : frames) EXPECT_TRUE(captured.frame.is_keyframe);
  }
}

TEST_F(StrayBytesTest, LearnsNoSeparatorOfOneByteButASpace) {
  start_stream(kFrameCount);
  play([](std::size_t /*index*/, Bytes& /*packet*/) { return Bytes{0x80}; });
  EXPECT_THAT(frames, testing::IsEmpty());
  play([](std::size_t /*index*/, Bytes& /*packet*/) { return Bytes{' '}; });
  EXPECT_GE(std::ssize(frames), std::ssize(source_frames) - kLearnedIndex);
}

// These are also the bytes of a packet into which 3 bytes were inserted, and that may decode without an error.
TEST_F(StrayBytesTest, DropsAnIntactFrameThatOtherStrayBytesFollow) {
  start_stream(kFrameCount);
  play([](std::size_t index, Bytes& /*packet*/) { return index == 14 ? kSeparator : Bytes{}; });
  ASSERT_GE(frames.size(), kFrameCount - 6);
  EXPECT_KNOWN_BUG(151, frames.size() == kFrameCount);
}

}  // namespace
}  // namespace ridgeline
