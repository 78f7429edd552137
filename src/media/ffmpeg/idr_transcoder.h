#pragma once

#include <deque>
#include <vector>

#include "media/ffmpeg/libav.h"

namespace ridgeline {

// Encodes H.264 again, with an IDR picture in place of each keyframe and without B-frames. Relabeling a recovery point
// would not do: the pictures after it may refer to those before it. Private to this directory. Throws MediaError.
class IdrTranscoder {
 public:
  IdrTranscoder();

  // Takes one frame with timestamps in ticks, in decode order from a keyframe on. Returns the frames that are ready.
  std::vector<LibavPointer<AVPacket>> transcode_packet(const AVPacket& packet);
  // Returns the remaining frames. Must be the last call.
  std::vector<LibavPointer<AVPacket>> finish();

 private:
  // A null `packet` drains the decoder.
  std::vector<LibavPointer<AVPacket>> decode_packet(const AVPacket* packet);
  LibavPointer<AVPacket> encode_picture(AVFrame& picture);
  void open_encoder(const AVFrame& picture);

  LibavPointer<AVCodecContext> decoder_;
  LibavPointer<AVCodecContext> encoder_;
  // The presentation times of the keyframes that the decoder has yet to output.
  std::deque<std::int64_t> keyframe_ticks_;
  // Starts at the first keyframe, whose leading pictures lack their references.
  std::optional<std::int64_t> min_presentation_ticks_;
  std::int64_t frame_ticks_ = 1;
  // Where the last frame ends in decode order.
  std::int64_t end_decode_ticks_ = 0;
};

}  // namespace ridgeline
