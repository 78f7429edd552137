#include "media/ffmpeg/idr_transcoder.h"

#include <algorithm>
#include <iterator>

#include "media/video_source.h"

namespace ridgeline {
namespace {

// Across a shorter gap, the pictures that the decoder holds for reordering are still live.
constexpr Duration kMinFlushedGap = kLiveDeadline / 2;

}  // namespace

IdrTranscoder::IdrTranscoder()
    : decoder_(take_ownership(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)))) {
  decoder_->max_pixels = kMaxPixelCount;
  check_result(avcodec_open2(decoder_.get(), nullptr, nullptr), "cannot open the decoder");
}

std::vector<LibavPointer<AVPacket>> IdrTranscoder::transcode_packet(const AVPacket& packet) {
  const bool is_keyframe = (packet.flags & AV_PKT_FLAG_KEY) != 0;
  const bool follows_gap = !min_presentation_ticks_ || packet.dts - end_decode_ticks_ >= to_ticks(kMinFlushedGap);
  if (is_keyframe) keyframe_ticks_.push_back(packet.pts);
  frame_ticks_ = packet.duration;
  end_decode_ticks_ = packet.dts + packet.duration;
  if (!is_keyframe || !follows_gap) return decode_packet(&packet);

  // The held pictures are old. This one is the next to be displayed, and may be a lone keyframe, so it is drained.
  min_presentation_ticks_ = std::max(packet.pts, min_presentation_ticks_.value_or(packet.pts));
  avcodec_flush_buffers(decoder_.get());
  std::vector<LibavPointer<AVPacket>> packets = decode_packet(&packet);
  std::ranges::move(decode_packet(nullptr), std::back_inserter(packets));
  // The next pictures refer to it.
  avcodec_flush_buffers(decoder_.get());
  decode_packet(&packet);
  return packets;
}

std::vector<LibavPointer<AVPacket>> IdrTranscoder::finish() { return decode_packet(nullptr); }

std::vector<LibavPointer<AVPacket>> IdrTranscoder::decode_packet(const AVPacket* packet) {
  // The decoder reports an error for each command that names a picture from before a gap, and continues.
  avcodec_send_packet(decoder_.get(), packet);
  std::vector<LibavPointer<AVPacket>> packets;
  const auto picture = take_ownership(av_frame_alloc());
  while (avcodec_receive_frame(decoder_.get(), picture.get()) >= 0) {
    if (picture->pts < min_presentation_ticks_) continue;
    min_presentation_ticks_ = picture->pts + 1;
    packets.push_back(encode_picture(*picture));
  }
  return packets;
}

LibavPointer<AVPacket> IdrTranscoder::encode_picture(AVFrame& picture) {
  if (!encoder_ || picture.width != encoder_->width || picture.height != encoder_->height ||
      picture.format != encoder_->pix_fmt) {
    open_encoder(picture);
  }
  const bool is_keyframe = std::erase_if(keyframe_ticks_, [&](std::int64_t ticks) { return ticks <= picture.pts; }) > 0;
  picture.pict_type = is_keyframe ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  auto packet = take_ownership(av_packet_alloc());
  check_result(avcodec_send_frame(encoder_.get(), &picture), "cannot encode a picture");
  check_result(avcodec_receive_packet(encoder_.get(), packet.get()), "cannot encode a picture");
  packet->duration = frame_ticks_;
  return packet;
}

void IdrTranscoder::open_encoder(const AVFrame& picture) {
  const AVCodec* const codec = avcodec_find_encoder_by_name("libx264");
  if (codec == nullptr) throw MediaError("the keyframes are not IDR pictures, and FFmpeg lacks libx264 to encode them");
  encoder_ = take_ownership(avcodec_alloc_context3(codec));
  encoder_->width = picture.width;
  encoder_->height = picture.height;
  encoder_->pix_fmt = static_cast<AVPixelFormat>(picture.format);
  encoder_->sample_aspect_ratio = picture.sample_aspect_ratio;
  encoder_->color_range = picture.color_range;
  encoder_->color_primaries = picture.color_primaries;
  encoder_->color_trc = picture.color_trc;
  encoder_->colorspace = picture.colorspace;
  encoder_->time_base = kTickTimeBase;
  encoder_->framerate = av_d2q(kTicksPerSecond / static_cast<double>(frame_ticks_), kTicksPerSecond);
  // zerolatency returns each picture at once, and splits it among the threads. udu_sei keeps the pose.
  LibavOptions options{{"preset", "veryfast"},
                       {"tune", "zerolatency"},
                       {"crf", "18"},
                       {"threads", "4"},
                       {"forced-idr", "1"},
                       {"udu_sei", "1"},
                       {"x264-params", "keyint=infinite:scenecut=0"}};
  check_result(avcodec_open2(encoder_.get(), codec, options.get()), "cannot open the encoder");
}

}  // namespace ridgeline
