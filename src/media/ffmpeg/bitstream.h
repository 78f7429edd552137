// libavcodec's view of an H.264 or H.265 access unit. Private to this directory.
#pragma once

#include "media/ffmpeg/libav.h"

namespace ridgeline {

// A field is 0 until the parameter sets that define it have been parsed.
struct PictureHeader {
  int width = 0;
  int height = 0;
  // Increases in display order from one IDR to the next.
  int order_count = 0;
  // Also set on recovery points.
  bool is_flagged_key = false;
  bool is_intra = false;
  AVPictureStructure structure = AV_PICTURE_STRUCTURE_UNKNOWN;
  // Optional in the bitstream.
  AVRational frame_rate{0, 1};
};

// Parses the headers of a stream's Annex B access units, in decode order, without decoding them.
class PictureParser {
 public:
  explicit PictureParser(Codec codec);

  PictureHeader parse_access_unit(ByteView access_unit);

 private:
  LibavPointer<AVCodecParserContext> parser_;
  LibavPointer<AVCodecContext> context_;
};

struct DecodedKeyframe {
  LibavPointer<AVFrame> picture;
  // The reorder depth that the sequence parameter set declares. H.264 streams need not declare it.
  std::size_t reorder_depth = 0;
};

// Throws MediaError unless `access_unit` decodes by itself.
DecodedKeyframe decode_keyframe(Codec codec, ByteView access_unit);

}  // namespace ridgeline
