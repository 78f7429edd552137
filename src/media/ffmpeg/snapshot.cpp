#include "media/ffmpeg/snapshot.h"

#include <algorithm>

#include "media/ffmpeg/libav.h"
#include "media/frame_record.h"
#include "media/picture_renumberer.h"

namespace ridgeline {
namespace {

constexpr std::string_view kErrorContext = "cannot encode the picture";
constexpr std::int64_t kMaxDisplaySize = 16384;

// Null if no picture of `frames` is whole. libavcodec withholds the pictures between a recovery point and its end.
LibavPointer<AVFrame> decode_first_picture(std::span<const VideoFrame> frames) {
  constexpr std::string_view kContext = "cannot decode the keyframe";
  silence_libav_log();
  const auto decoder = take_ownership(avcodec_alloc_context3(avcodec_find_decoder(to_codec_id(frames.front().codec))));
  decoder->max_pixels = kMaxPixelCount;
  check_result(avcodec_open2(decoder.get(), nullptr, nullptr), kContext);
  auto picture = take_ownership(av_frame_alloc());
  int result = AVERROR(EAGAIN);
  for (std::size_t index = 0; result == AVERROR(EAGAIN); ++index) {
    LibavPointer<AVPacket> packet;
    if (index < frames.size()) {
      packet = make_padded_packet(frames[index].data.view());
      packet->pts = frames[index].presentation_ticks - frames.front().presentation_ticks;
    }
    check_result(avcodec_send_packet(decoder.get(), packet.get()), kContext);
    result = avcodec_receive_frame(decoder.get(), picture.get());
  }
  if (result == AVERROR_EOF) return nullptr;
  check_result(picture->decode_error_flags != 0 ? AVERROR_INVALIDDATA : result, kContext);
  return picture;
}

template <typename Encode>
std::optional<Snapshot> make_snapshot(std::span<const Block> blocks, Encode encode) {
  const VideoFrame keyframe = parse_leading_keyframe(blocks.front().media);
  if (keyframe.codec == Codec::kSynthetic) throw MediaError("the synthetic source's frames hold no picture");
  LibavPointer<AVFrame> picture = decode_first_picture({&keyframe, 1});
  if (!picture) {
    std::vector<VideoFrame> frames;
    for (const Block& block : blocks) {
      std::ranges::copy(parse_frame_records(block.media).value_or(std::vector<VideoFrame>()),
                        std::back_inserter(frames));
    }
    PictureRenumberer renumberer;
    auto gap = PictureRenumberer::Gap::kCertain;
    for (VideoFrame& frame : frames)
      renumberer.renumber_frame(frame, std::exchange(gap, PictureRenumberer::Gap::kNone));
    picture = decode_first_picture(frames);
  }
  if (!picture) return std::nullopt;
  const UtcTime capture_utc = blocks.front().header.capture_utc + from_ticks(picture->pts);
  return Snapshot{encode(*picture, keyframe.codec), capture_utc};
}

// Stretches one dimension, so that no detail is lost.
std::pair<std::int64_t, std::int64_t> compute_display_size(const AVFrame& picture) {
  const AVRational ratio = picture.sample_aspect_ratio;
  if (ratio.num <= 0 || ratio.den <= 0) return {picture.width, picture.height};
  const auto stretch = [](int size, int numerator, int denominator) {
    return std::max<std::int64_t>(size, std::min(av_rescale(size, numerator, denominator), kMaxDisplaySize));
  };
  return {stretch(picture.width, ratio.num, ratio.den), stretch(picture.height, ratio.den, ratio.num)};
}

// JPEG is full-range BT.601, whereas cameras mostly send limited-range BT.709.
LibavPointer<AVFrame> convert_to_jpeg_format(const AVFrame& picture, int max_width) {
  auto output = take_ownership(av_frame_alloc());
  output->format = AV_PIX_FMT_YUVJ420P;
  const auto [width, height] = compute_display_size(picture);
  output->width = static_cast<int>(max_width > 0 ? std::min<std::int64_t>(max_width, width) : width);
  output->height = std::max(1, static_cast<int>(av_rescale(height, output->width, width)));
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

Bytes encode_picture(AVFrame& picture, AVCodecID codec_id, LibavOptions options) {
  const AVCodec* codec = avcodec_find_encoder(codec_id);
  check_result(codec != nullptr ? 0 : AVERROR_ENCODER_NOT_FOUND, kErrorContext);
  const auto encoder = take_ownership(avcodec_alloc_context3(codec));
  encoder->width = picture.width;
  encoder->height = picture.height;
  encoder->pix_fmt = static_cast<AVPixelFormat>(picture.format);
  encoder->sample_aspect_ratio = picture.sample_aspect_ratio;
  encoder->colorspace = picture.colorspace;
  encoder->color_range = picture.color_range;
  encoder->time_base = {1, 10};
  encoder->thread_count = 1;
  picture.pict_type = AV_PICTURE_TYPE_I;
  check_result(avcodec_open2(encoder.get(), nullptr, options.get()), kErrorContext);
  check_result(avcodec_send_frame(encoder.get(), &picture), kErrorContext);
  check_result(avcodec_send_frame(encoder.get(), nullptr), kErrorContext);
  const auto packet = take_ownership(av_packet_alloc());
  check_result(avcodec_receive_packet(encoder.get(), packet.get()), kErrorContext);
  return {packet->data, packet->data + packet->size};
}

}  // namespace

std::optional<Snapshot> make_jpeg_snapshot(std::span<const Block> blocks, int max_width, int quantizer) {
  return make_snapshot(blocks, [=](const AVFrame& picture, Codec /*codec*/) {
    const auto converted = convert_to_jpeg_format(picture, max_width);
    converted->quality = quantizer * FF_QP2LAMBDA;
    return encode_picture(*converted, AV_CODEC_ID_MJPEG, {{"flags", "+qscale+bitexact"}});
  });
}

std::optional<Snapshot> make_idr_snapshot(std::span<const Block> blocks) {
  return make_snapshot(blocks, [](AVFrame& picture, Codec codec) {
    // Each encoder ignores the options of the other.
    return encode_picture(picture, to_codec_id(codec),
                          {{"preset", "veryfast"},
                           {"tune", "zerolatency"},
                           {"qp", "20"},
                           {"x265-params", "log-level=none:pools=none:info=0"}});
  });
}

}  // namespace ridgeline
