#include "media/ffmpeg/libav.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>

namespace ridgeline {

void LibavDeleter::operator()(AVFormatContext* context) const {
  if (context->iformat != nullptr) {
    avformat_close_input(&context);
  } else {
    avformat_free_context(context);
  }
}

void LibavDeleter::operator()(AVIOContext* context) const {
  av_free(context->buffer);
  avio_context_free(&context);
}

LibavOptions::LibavOptions(std::initializer_list<std::pair<const char*, const char*>> options) {
  for (const auto& [key, value] : options) av_dict_set(&dictionary_, key, value, 0);
}

void check_result(int result, std::string_view context) {
  if (result >= 0) return;
  std::array<char, 128> reason{};
  av_strerror(result, reason.data(), reason.size());
  throw MediaError(fmt::format("{}: {}", context, reason.data()));
}

AVCodecID to_codec_id(Codec codec) {
  if (codec == Codec::kSynthetic) return AV_CODEC_ID_BIN_DATA;
  return codec == Codec::kH264 ? AV_CODEC_ID_H264 : AV_CODEC_ID_HEVC;
}

LibavPointer<AVPacket> make_padded_packet(ByteView data) {
  auto packet = take_ownership(av_packet_alloc());
  check_result(av_new_packet(packet.get(), static_cast<int>(data.size())), "cannot allocate a packet");
  std::copy(data.begin(), data.end(), packet->data);
  return packet;
}

void silence_libav_log() {
  static std::once_flag once;
  std::call_once(once, av_log_set_level, AV_LOG_QUIET);
}

}  // namespace ridgeline
