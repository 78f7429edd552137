#include "media/frame_record.h"

#include <utility>

#include "core/block.h"
#include "core/byte_io.h"
#include "media/media_error.h"

namespace ridgeline {
namespace {

constexpr unsigned kVersion = 1;
constexpr unsigned kVersionShift = 5;
constexpr unsigned kCodecShift = 2;
constexpr unsigned kCodecMask = 7;
constexpr unsigned kPresentationOffsetFlag = 2;
constexpr unsigned kKeyframeFlag = 1;
constexpr std::size_t kSizeFieldBytes = 3;
constexpr std::size_t kTicksFieldBytes = 6;

}  // namespace

void append_frame_record(const VideoFrame& frame, Bytes& media) {
  const std::int64_t presentation_offset = frame.presentation_ticks - frame.decode_ticks;
  RIDGELINE_CHECK(frame.data.size() <= kMaxVideoFrameBytes);
  RIDGELINE_CHECK(frame.decode_ticks >> (8 * kTicksFieldBytes) == 0);
  RIDGELINE_CHECK(std::in_range<std::int32_t>(presentation_offset));

  ByteWriter writer(media);
  writer.write(static_cast<std::uint8_t>(kVersion << kVersionShift | static_cast<unsigned>(frame.codec) << kCodecShift |
                                         (presentation_offset != 0 ? kPresentationOffsetFlag : 0) |
                                         (frame.is_keyframe ? kKeyframeFlag : 0)));
  writer.write(frame.data.size(), kSizeFieldBytes);
  writer.write(frame.decode_ticks, kTicksFieldBytes);
  if (presentation_offset != 0) writer.write(static_cast<std::int32_t>(presentation_offset));
  writer.write_bytes(frame.data.view());
}

std::optional<std::vector<VideoFrame>> parse_frame_records(const SharedBytes& media) {
  std::vector<VideoFrame> frames;
  ByteReader reader(media.view());
  while (reader.get_remaining_size() > 0) {
    const unsigned flags = reader.read<std::uint8_t>();
    VideoFrame& frame = frames.emplace_back();
    frame.codec = static_cast<Codec>(flags >> kCodecShift & kCodecMask);
    frame.is_keyframe = (flags & kKeyframeFlag) != 0;
    const auto size_bytes = reader.read<std::size_t>(kSizeFieldBytes);
    frame.decode_ticks = reader.read<std::int64_t>(kTicksFieldBytes);
    frame.presentation_ticks = frame.decode_ticks;
    if ((flags & kPresentationOffsetFlag) != 0) frame.presentation_ticks += reader.read<std::int32_t>();
    const std::size_t offset = media.size() - reader.get_remaining_size();
    reader.read_bytes(size_bytes);
    reader.require(flags >> kVersionShift == kVersion && frame.codec <= Codec::kH265 &&
                   size_bytes <= kMaxVideoFrameBytes);
    if (!reader.is_valid()) return std::nullopt;
    frame.data = media.slice(offset, size_bytes);
  }
  return frames;
}

VideoFrame parse_leading_keyframe(const SharedBytes& media) {
  const std::optional<std::vector<VideoFrame>> frames = parse_frame_records(media);
  if (frames && !frames->empty() && frames->front().is_keyframe) return frames->front();
  throw MediaError("the block does not start with a keyframe");
}

}  // namespace ridgeline
