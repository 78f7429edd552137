#include "media/frame_record.h"

#include <gmock/gmock.h>

#include "core/block.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

const VideoFrame kKeyframe{Codec::kH264, true, 0x010203040506, 0x010203040506, SharedBytes(Bytes{0xAA, 0xBB})};
const VideoFrame kReorderedFrame{Codec::kH265, false, 3000, 9000, SharedBytes(Bytes{0xCC})};

Bytes encode_frames(const std::vector<VideoFrame>& frames) {
  Bytes media;
  for (const VideoFrame& frame : frames) append_frame_record(frame, media);
  return media;
}

TEST(FrameRecordTest, MatchesTheDocumentedLayout) {
  EXPECT_THAT(encode_frames({kKeyframe}), ElementsAre(0x25, 2, 0, 0, 6, 5, 4, 3, 2, 1, 0xAA, 0xBB));
  EXPECT_THAT(encode_frames({kReorderedFrame}),
              ElementsAre(0x2A, 1, 0, 0, 0xB8, 0x0B, 0, 0, 0, 0, 0x70, 0x17, 0, 0, 0xCC));
}

TEST(FrameRecordTest, RoundTripsWithoutCopying) {
  const VideoFrame largest{.decode_ticks = (std::int64_t{1} << 48) - 1,
                           .presentation_ticks = (std::int64_t{1} << 48) - 5,
                           .data = SharedBytes(Bytes(kMaxVideoFrameBytes, 7))};
  const SharedBytes media(encode_frames({kKeyframe, kReorderedFrame, largest}));
  const std::vector<VideoFrame> frames = parse_frame_records(media).value();
  EXPECT_TRUE(std::ranges::equal(encode_frames(frames), media.view()));
  EXPECT_EQ(frames.at(0).data.data(), media.data() + 10);
}

TEST(FrameRecordTest, RejectsEveryTruncation) {
  const SharedBytes media(encode_frames({kReorderedFrame}));
  for (std::size_t size = 1; size < media.size(); ++size) EXPECT_FALSE(parse_frame_records(media.slice(0, size)));
}

TEST(FrameRecordTest, RejectsUnknownVersionsAndCodecs) {
  for (const std::uint8_t flags : {0x05, 0x45, 0x2D}) {
    Bytes media = encode_frames({kKeyframe});
    media[0] = flags;
    EXPECT_FALSE(parse_frame_records(SharedBytes(media)));
  }
}

}  // namespace
}  // namespace ridgeline
