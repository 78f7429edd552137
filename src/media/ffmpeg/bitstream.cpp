#include "media/ffmpeg/bitstream.h"

namespace ridgeline {

PictureParser::PictureParser(Codec codec)
    : parser_(take_ownership(av_parser_init(to_codec_id(codec)))),
      context_(take_ownership(avcodec_alloc_context3(avcodec_find_decoder(to_codec_id(codec))))) {
  silence_libav_log();
  parser_->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  // H.264 timing counts fields. The parser relies on the decoder to have set this.
  if (codec == Codec::kH264) context_->ticks_per_frame = 2;
}

PictureHeader PictureParser::parse_access_unit(ByteView access_unit) {
  const auto packet = make_padded_packet(access_unit);
  std::uint8_t* output = nullptr;
  int output_size = 0;
  av_parser_parse2(parser_.get(), context_.get(), &output, &output_size, packet->data, packet->size, AV_NOPTS_VALUE,
                   AV_NOPTS_VALUE, 0);
  return {.width = parser_->width,
          .height = parser_->height,
          .order_count = parser_->output_picture_number,
          .is_flagged_key = parser_->key_frame == 1,
          .is_intra = parser_->pict_type == AV_PICTURE_TYPE_I,
          .structure = parser_->picture_structure,
          .frame_rate = context_->framerate};
}

DecodedKeyframe decode_keyframe(Codec codec, ByteView access_unit) {
  constexpr std::string_view kContext = "cannot decode the keyframe";
  silence_libav_log();
  const auto decoder = take_ownership(avcodec_alloc_context3(avcodec_find_decoder(to_codec_id(codec))));
  decoder->max_pixels = kMaxPixelCount;
  check_result(avcodec_open2(decoder.get(), nullptr, nullptr), kContext);
  check_result(avcodec_send_packet(decoder.get(), make_padded_packet(access_unit).get()), kContext);
  check_result(avcodec_send_packet(decoder.get(), nullptr), kContext);
  auto picture = take_ownership(av_frame_alloc());
  const int result = avcodec_receive_frame(decoder.get(), picture.get());
  const bool is_undecodable = result == AVERROR_EOF || picture->decode_error_flags != 0;
  check_result(is_undecodable ? AVERROR_INVALIDDATA : result, kContext);
  return {std::move(picture), static_cast<std::size_t>(decoder->has_b_frames)};
}

}  // namespace ridgeline
