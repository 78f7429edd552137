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

// The displaced last byte of a packet without that separator would look the same.
TEST_F(StrayBytesTest, KeepsNoFrameThatAnIrregularByteFollowsButASpace) {
  start_stream(kFrameCount);
  play([](std::size_t index, Bytes& /*packet*/) { return index % 10 == 0 || index % 10 == 5 ? Bytes{} : Bytes{0x80}; });
  for (const CapturedFrame& captured : frames) EXPECT_TRUE(captured.frame.is_keyframe);
  play([](std::size_t index, Bytes& /*packet*/) { return index % 10 == 0 || index % 10 == 5 ? Bytes{} : Bytes{' '}; });
  EXPECT_GE(std::ssize(frames), std::ssize(source_frames) - kLearnedIndex);
}

TEST_F(StrayBytesTest, DropsTheRestOfTheGopAfterBytesInAnRtpHeader) {
  start_stream(kFrameCount);
  for (std::ptrdiff_t offset = 1; offset <= 12; ++offset) {
    SCOPED_TRACE(offset);
    play([&](std::size_t index, Bytes& packet) {
      if (index != 34) return kSeparator;
      packet.insert(packet.begin() + offset, 3, 0x91);
      return concatenate(remove_suffix(packet, 3), kSeparator);
    });
    EXPECT_EQ(join_frame_data(frames),
              join_frame_data(concatenate(slice(source_frames, 0, 34), slice(source_frames, 40, 60))));
  }
}

// Splits the slices of H.264 frames into fragments (RFC 6184, section 5.8).
class PaddingTest : public RtpStreamTest {
 protected:
  // `alter_packet` takes every packet, and returns the stray bytes that follow it.
  void play(const std::function<Bytes(std::size_t index, Bytes& packet)>& alter_packet) {
    reset_receiver();
    for (std::size_t index = 0; index < kFrameCount; ++index) {
      const MonotonicTime now = get_capture_time(index);
      for (Bytes& packet : fragment_frame(source_frames.at(index).frame)) {
        const Bytes stray_bytes = alter_packet(index, packet);
        send_packet(now, packet, stray_bytes);
      }
    }
    reconnect();
  }

  static bool is_last_packet(const Bytes& packet) { return (packet.at(1) & 0x80) != 0; }
  static bool is_inner_fragment(const Bytes& packet) { return (packet.at(12) & 0x1F) == 28 && !is_last_packet(packet); }

  void expect_every_frame() {
    EXPECT_EQ(join_frame_data(frames), join_frame_data(source_frames));
    expect_true_dates(kFrameCount);
  }

  std::vector<Bytes> fragment_frame(const VideoFrame& frame) {
    constexpr std::ptrdiff_t kHeaderBytes = 12;
    constexpr std::ptrdiff_t kFragmentBytes = 16;
    std::vector<Bytes> packets = packetize_frame(frame, frame.presentation_ticks, sequence_number);
    const Bytes whole = packets.back();
    packets.pop_back();
    --sequence_number;
    for (std::ptrdiff_t offset = kHeaderBytes + 1; offset < std::ssize(whole); offset += kFragmentBytes) {
      const std::ptrdiff_t end_offset = std::min(offset + kFragmentBytes, std::ssize(whole));
      const bool is_last = end_offset == std::ssize(whole);
      Bytes& packet = packets.emplace_back();
      append_words({(is_last ? 0x80E0'0000 : 0x8060'0000) | sequence_number++,
                    static_cast<std::uint64_t>(frame.presentation_ticks), 1},
                   packet);
      packet.push_back((whole[kHeaderBytes] & 0xE0) | 28);
      packet.push_back((whole[kHeaderBytes] & 0x1F) | (offset == kHeaderBytes + 1 ? 0x80 : 0) | (is_last ? 0x40 : 0));
      packet.insert(packet.end(), whole.begin() + offset, whole.begin() + end_offset);
    }
    return packets;
  }
};

TEST_F(PaddingTest, KeepsEveryFrameOfACameraThatAlwaysWritesTheSameBytes) {
  start_stream(kFrameCount);
  for (const Bytes& separator : {Bytes{'\n'}, Bytes{'\r'}, Bytes{0}, Bytes{' '}, Bytes{'\n', '\r'}, kSeparator}) {
    SCOPED_TRACE(testing::PrintToString(separator));
    play([&](std::size_t /*index*/, Bytes& /*packet*/) { return separator; });
    expect_every_frame();
    play([&](std::size_t /*index*/, Bytes& packet) { return is_last_packet(packet) ? separator : Bytes{}; });
    expect_every_frame();
    play([&](std::size_t /*index*/, Bytes& packet) { return is_inner_fragment(packet) ? separator : Bytes{}; });
    expect_every_frame();
  }
}

TEST_F(PaddingTest, LearnsPaddingBehindEveryPacketFromTheFirstFrame) {
  start_stream(kFrameCount);
  StrayBytesFilter filter({.codec = Codec::kH264, .payload_type = 96}, std::launch::deferred);
  const std::vector<Bytes> packets = fragment_frame(source_frames.front().frame);
  ASSERT_GE(packets.size(), 8);
  for (const Bytes& packet : packets) {
    filter.push_packet(kStartTime, packet, {'\n'});
    filter.push_stray_bytes(kStartTime, {'\n'});
  }
  for (const Bytes& packet : packets) {
    EXPECT_EQ(filter.pop_packet(kStartTime).value_or(StrayBytesFilter::Packet{}).data, packet);
  }
}

TEST_F(PaddingTest, KeepsARepeatedParameterSetThatALineFeedFollows) {
  start_stream(kFrameCount);
  play([](std::size_t /*index*/, Bytes& packet) { return (packet.at(12) & 0x1F) == 8 ? Bytes{'\n'} : Bytes{}; });
  // This SDP has no parameter sets, so the first GOP is lost.
  EXPECT_EQ(join_frame_data(frames), join_frame_data(slice(source_frames, 10, kFrameCount)));
}

// Keyframes of three slices, of which the first or the second is followed by stray bytes.
class InnerSliceTest : public StrayBytesTest {
 protected:
  // `alter_packet` takes the keyframe's number, and returns the stray bytes.
  void play_keyframes(std::size_t slice_index, const std::function<Bytes(std::size_t, Bytes&)>& alter_packet) {
    reset_receiver();
    for (std::size_t index = 0; index < source_frames.size(); ++index) {
      const VideoFrame& frame = source_frames[index].frame;
      std::vector<Bytes> packets = packetize_frame(frame, frame.presentation_ticks, sequence_number);
      for (Bytes& packet : packets) {
        const bool is_altered = frame.is_keyframe && &packet == &packets.at(packets.size() - 3 + slice_index);
        send_packet(get_capture_time(index), packet, is_altered ? alter_packet(index / 10, packet) : Bytes{});
      }
    }
    reconnect();
  }

  const std::vector<std::string> sliced_options{kH264 + " -slices 3", kH264 + " -slices 3 -profile:v baseline",
                                                kH265WithCra + ":open-gop=0:ctu=16:slices=3"};
};

TEST_F(InnerSliceTest, LearnsLineEndsThatFollowOnlyOneSliceOfEachKeyframe) {
  for (const std::string& options : sliced_options) {
    encoder_options = options;
    start_stream(140);
    for (const std::size_t slice_index : {0, 1}) {
      SCOPED_TRACE(testing::Message() << options << " " << slice_index);
      play_keyframes(slice_index, [](std::size_t /*number*/, Bytes& /*packet*/) { return Bytes{'\n'}; });
      EXPECT_EQ(join_frame_data(frames), join_frame_data(slice(source_frames, 40, 140)));
      play_keyframes(slice_index,
                     [](std::size_t number, Bytes& /*packet*/) { return number % 2 == 0 ? Bytes{'\n'} : Bytes{'\r'}; });
      EXPECT_EQ(join_frame_data(frames), join_frame_data(slice(source_frames, 40, 140)));
    }
  }
}

TEST_F(InnerSliceTest, LearnsNoLineEndFromDamagedSlices) {
  for (const std::string& options : sliced_options) {
    encoder_options = options;
    start_stream(140);
    for (const std::ptrdiff_t insertion_offset : {0, 1, 2, 5, 40}) {
      SCOPED_TRACE(testing::Message() << options << " " << insertion_offset);
      play_keyframes(insertion_offset % 2, [&](std::size_t /*number*/, Bytes& packet) {
        packet.insert(packet.end() - insertion_offset, 0x91);
        remove_suffix(packet, insertion_offset == 0 ? 2 : 1);
        return Bytes{'\n'};
      });
      EXPECT_THAT(frames, testing::IsEmpty());
    }
  }
}

TEST_F(PaddingTest, KeepsEveryFrameIfALineFeedFollowsOnlyOnePacketWithoutASlice) {
  start_stream(kFrameCount);
  Bytes aggregate{24};
  Bytes parameter_sets;
  for (const ByteView nal_unit : split_annex_b(source_frames.front().frame.data.view())) {
    if (!is_parameter_set(classify_nal_unit(Codec::kH264, nal_unit))) continue;
    aggregate.insert(aggregate.end(), {0, static_cast<std::uint8_t>(nal_unit.size())});
    ByteWriter(aggregate).write_bytes(nal_unit);
    append_nal_unit(nal_unit, parameter_sets);
  }
  // An SEI message, an access unit delimiter, the parameter sets, and a vendor's data.
  const std::vector<std::pair<std::uint32_t, Bytes>> payloads{
      {96, {6, 200, 1, 7, 0x80}}, {96, {9, 0x10}}, {96, aggregate}, {112, {1, 2, 3, 4}}};
  for (const auto& [payload_type, payload] : payloads) {
    SCOPED_TRACE(testing::PrintToString(payload));
    reset_receiver();
    open_session(parameter_sets);
    for (std::size_t index = 0; index < kFrameCount; ++index) {
      if (index % 10 == 5) {
        Bytes packet;
        append_words({0x8000'0000 | payload_type << 16 | sequence_number++, index * kFrameTicks, 1}, packet);
        send_packet(get_capture_time(index), concatenate(packet, payload), {'\n'});
      }
      send_frame(index, get_capture_time(index));
    }
    reconnect();
    EXPECT_EQ(frames.size(), kFrameCount);
  }
}

TEST_F(StrayBytesTest, DropsASliceThatAnInsertedByteTurnsIntoAnotherNalUnit) {
  encoder_options = kH264 + " -slices 2";
  start_stream(kFrameCount);
  for (const std::uint8_t header : {6, 8, 9, 12, 17, 30}) {
    play([&](std::size_t index, Bytes& packet) {
      if (index != 34) return Bytes{};
      packet.insert(packet.begin() + 12, header);
      packet.pop_back();
      return Bytes{'\n'};
    });
    EXPECT_EQ(join_frame_data(frames),
              join_frame_data(concatenate(slice(source_frames, 0, 34), slice(source_frames, 40, 60))));
  }
}

// The payload then begins with the SSRC's last byte, or with the inserted one.
TEST_F(StrayBytesTest, DropsAShiftedSliceThatEndsLikeAnSeiMessage) {
  encoder_options = kH264 + " -slices 2";
  start_stream(kFrameCount);
  for (const auto& [offset, header] : {std::pair(6, 6), {6, 20}, {12, 20}}) {
    play([&, insertion_offset = offset, type = header](std::size_t index, Bytes& packet) {
      if (index != 34) return Bytes{};
      packet.insert(packet.begin() + insertion_offset, 0x91);
      packet.at(12) = static_cast<std::uint8_t>(type);
      packet.back() = 0x80;
      return Bytes{'\n'};
    });
    EXPECT_EQ(join_frame_data(frames),
              join_frame_data(concatenate(slice(source_frames, 0, 34), slice(source_frames, 40, 60))));
  }
}

TEST_F(PaddingTest, KeepsEveryFrameIfOneByteFollowsEveryPacketOrEveryFrame) {
  start_stream(kFrameCount);
  for (const Bytes& separator : {Bytes{0xFF}, Bytes{0x80}}) {
    play([&](std::size_t /*index*/, Bytes& /*packet*/) { return separator; });
    expect_every_frame();
    play([&](std::size_t /*index*/, Bytes& packet) { return is_last_packet(packet) ? separator : Bytes{}; });
    expect_every_frame();
  }
}

TEST_F(PaddingTest, DropsAPacketWhoseDisplacedByteEqualsTheSeparator) {
  start_stream(kFrameCount);
  for (const bool follows_every_packet : {false, true}) {
    play([&](std::size_t index, Bytes& packet) {
      Bytes separator = follows_every_packet || is_last_packet(packet) ? Bytes{0x80} : Bytes{};
      if (index != 34 || !is_inner_fragment(packet) || (packet.at(13) & 0x80) == 0) return separator;
      packet.back() = 0x91;
      return concatenate(Bytes{0x80}, separator);
    });
    EXPECT_EQ(join_frame_data(frames),
              join_frame_data(concatenate(slice(source_frames, 0, 34), slice(source_frames, 40, 60))));
  }
}

TEST_F(PaddingTest, KeepsEveryFrameOfACameraThatAlignsItsPacketsWithZeros) {
  start_stream(kFrameCount);
  for (const std::size_t alignment_bytes : {2, 4, 5}) {
    play([&](std::size_t /*index*/, Bytes& packet) {
      return Bytes((alignment_bytes - packet.size() % alignment_bytes) % alignment_bytes);
    });
    expect_every_frame();
  }
}

// The verifier rejects a frame that ends with filler data.
TEST_F(StrayBytesTest, LearnsPaddingBehindEveryFrameWithoutADecoder) {
  start_stream(kFrameCount);
  play([](std::size_t /*index*/, Bytes& packet) {
    packet.insert(packet.end(), {0, 0, 1, 12, 0xFF, 0x80});
    return Bytes{'\n'};
  });
  EXPECT_EQ(frames.size(), kFrameCount);
}

TEST_F(PaddingTest, PassesOnNoFrameWhoseDisplacedByteLooksLikePadding) {
  start_stream(kFrameCount);
  for (const std::uint8_t displaced_byte : {'\n', '\r', '\0'}) {
    SCOPED_TRACE(int{displaced_byte});
    int damaged_count = 0;
    play([&](std::size_t index, Bytes& packet) {
      if (index % 10 == 0 || packet.back() != displaced_byte) return Bytes{};
      ++damaged_count;
      packet.insert(packet.end() - 2, 0x91);
      return remove_suffix(packet, 1);
    });
    ASSERT_GT(damaged_count, 0);
    ASSERT_GE(frames.size(), kFrameCount / 10);
    for (const CapturedFrame& captured : frames) {
      EXPECT_TRUE(std::ranges::any_of(source_frames, [&](const CapturedFrame& source) {
        return std::ranges::equal(source.frame.data.view(), captured.frame.data.view());
      }));
    }
  }
}

TEST_F(StrayBytesTest, DelaysNoKeyframeBehindAPacketThatIsHeld) {
  start_stream(kFrameCount);
  for (std::size_t index = 0; index <= 30; ++index) {
    send_altered_frame(index, [](std::size_t frame_index, Bytes&) { return frame_index == 28 ? kSeparator : Bytes{}; });
  }
  ASSERT_EQ(frames.size(), 29);
  EXPECT_TRUE(frames.back().frame.is_keyframe);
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
