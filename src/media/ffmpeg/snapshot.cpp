#include "media/ffmpeg/snapshot.h"

#include <algorithm>

#include "media/ffmpeg/bitstream.h"
#include "media/frame_record.h"

namespace ridgeline {
namespace {

constexpr std::string_view kErrorContext = "cannot encode the JPEG snapshot";
// On FFmpeg's scale from 2 (best) to 31. Thin smoke needs fine quantization.
constexpr int kQuantizer = 3;

// JPEG is full-range BT.601, whereas cameras mostly send limited-range BT.709.
LibavPointer<AVFrame> convert_to_jpeg_format(const AVFrame& picture, int max_width) {
  auto output = take_ownership(av_frame_alloc());
  output->format = AV_PIX_FMT_YUVJ420P;
  output->width = max_width > 0 ? std::min(max_width, picture.width) : picture.width;
  output->height = std::max(1, static_cast<int>(av_rescale(picture.height, output->width, picture.width)));
  check_result(av_frame_get_buffer(output.get(), 0), kErrorContext);

  const LibavPointer<SwsContext> scaler(
      sws_getContext(picture.width, picture.height, static_cast<AVPixelFormat>(picture.format), output->width,
                     output->height, AV_PIX_FMT_YUVJ420P, SWS_BICUBIC, nullptr, nullptr, nullptr));
  check_result(scaler ? 0 : AVERROR(EINVAL), kErrorContext);
  constexpr int kUnity = 1 << 16;
  sws_setColorspaceDetails(scaler.get(), sws_getCoefficients(picture.colorspace),
                           picture.color_range == AVCOL_RANGE_JPEG, sws_getCoefficients(SWS_CS_ITU601), 1, 0, kUnity,
                           kUnity);
  check_result(
      sws_scale(scaler.get(), picture.data, picture.linesize, 0, picture.height, output->data, output->linesize),
      kErrorContext);
  return output;
}

Bytes encode_jpeg(AVFrame& picture) {
  const auto encoder = take_ownership(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_MJPEG)));
  encoder->width = picture.width;
  encoder->height = picture.height;
  encoder->pix_fmt = AV_PIX_FMT_YUVJ420P;
  encoder->time_base = {1, 1};
  encoder->flags |= AV_CODEC_FLAG_QSCALE | AV_CODEC_FLAG_BITEXACT;
  picture.quality = kQuantizer * FF_QP2LAMBDA;
  check_result(avcodec_open2(encoder.get(), nullptr, nullptr), kErrorContext);
  check_result(avcodec_send_frame(encoder.get(), &picture), kErrorContext);
  const auto packet = take_ownership(av_packet_alloc());
  check_result(avcodec_receive_packet(encoder.get(), packet.get()), kErrorContext);
  return {packet->data, packet->data + packet->size};
}

}  // namespace

Bytes make_jpeg_snapshot(const Block& block, int max_width) {
  const VideoFrame keyframe = parse_leading_keyframe(block.media);
  if (keyframe.codec == Codec::kSynthetic) throw MediaError("the synthetic source's frames hold no picture");
  const DecodedKeyframe decoded = decode_keyframe(keyframe.codec, keyframe.data.view());
  return encode_jpeg(*convert_to_jpeg_format(*decoded.picture, max_width));
}

}  // namespace ridgeline
