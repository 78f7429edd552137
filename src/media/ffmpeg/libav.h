// Ownership, errors and logging for FFmpeg's C API. Private to this directory.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libswscale/swscale.h>
}

#include <initializer_list>
#include <memory>
#include <new>
#include <string_view>
#include <utility>

#include "media/media_error.h"
#include "media/video_source.h"

namespace ridgeline {

inline constexpr AVRational kTickTimeBase{1, kTicksPerSecond};
// Bounds the memory that a camera's sequence parameter set can make a decoder allocate.
inline constexpr std::int64_t kMaxPixelCount = 8192 * 8192;

struct LibavDeleter {
  void operator()(AVCodecContext* context) const { avcodec_free_context(&context); }
  void operator()(AVCodecParserContext* parser) const { av_parser_close(parser); }
  void operator()(AVFormatContext* context) const;
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVIOContext* context) const;
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(SwsContext* context) const { sws_freeContext(context); }
};

template <typename T>
using LibavPointer = std::unique_ptr<T, LibavDeleter>;

// Takes the result of an FFmpeg allocation. Throws std::bad_alloc if it is null.
template <typename T>
LibavPointer<T> take_ownership(T* pointer) {
  if (pointer == nullptr) throw std::bad_alloc();
  return LibavPointer<T>(pointer);
}

class LibavOptions {
 public:
  LibavOptions(std::initializer_list<std::pair<const char*, const char*>> options);
  LibavOptions(const LibavOptions&) = delete;
  LibavOptions& operator=(const LibavOptions&) = delete;
  ~LibavOptions() { av_dict_free(&dictionary_); }

  AVDictionary** get() { return &dictionary_; }

 private:
  AVDictionary* dictionary_ = nullptr;
};

// Throws MediaError("<context>: <FFmpeg's reason>") if `result` is negative.
void check_result(int result, std::string_view context);

AVCodecID to_codec_id(Codec codec);

// Copies `data` into a packet with the padding that parsers and decoders read into.
LibavPointer<AVPacket> make_padded_packet(ByteView data);

// Keeps FFmpeg's log off stderr for the rest of the process's life. Errors are reported by exceptions.
void silence_libav_log();

}  // namespace ridgeline
