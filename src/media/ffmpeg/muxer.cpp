#include "media/ffmpeg/muxer.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/ffmpeg/bitstream.h"
#include "media/frame_record.h"
#include "media/parameter_set_store.h"

namespace ridgeline {
namespace {

// Longer gaps are shortened to this, because an MP4 sample's duration has 32 bits.
constexpr Duration kMaxGap = 1h;
constexpr int kIoBufferBytes = 64 * 1024;

// Maps the ticks of every boot of a camera to one timeline that starts at 0. Gaps keep their duration.
class OutputTimeline {
 public:
  void begin_block(const BlockHeader& header, std::size_t frame_count) {
    gap_ticks_ = 0;
    if (previous_header_) {
      const Duration gap = header.capture_utc - previous_header_->capture_utc - previous_header_->duration;
      gap_ticks_ = to_ticks(std::clamp<Duration>(gap, 0s, kMaxGap));
      if (header.boot_id != previous_header_->boot_id) offset_ticks_.reset();
    }
    previous_header_ = header;
    const std::int64_t block_ticks = to_ticks(std::clamp<Duration>(header.duration, 0s, kMaxGap));
    frame_ticks_ = std::max<std::int64_t>(1, block_ticks / static_cast<std::int64_t>(frame_count));
  }

  void stamp_packet(const VideoFrame& frame, AVPacket& packet) {
    const std::int64_t delay_ticks = std::max<std::int64_t>(0, frame.presentation_ticks - frame.decode_ticks);
    const std::int64_t step_ticks = frame.decode_ticks + offset_ticks_.value_or(0) - last_decode_ticks_;
    if (!offset_ticks_ || step_ticks <= 0 || step_ticks > to_ticks(kMaxGap)) {
      const std::int64_t earliest_ticks = std::max(decode_end_ticks_, presentation_end_ticks_ - delay_ticks);
      offset_ticks_ = earliest_ticks + gap_ticks_ - frame.decode_ticks;
    }
    gap_ticks_ = 0;
    packet.dts = last_decode_ticks_ = frame.decode_ticks + *offset_ticks_;
    packet.pts = packet.dts + delay_ticks;
    packet.duration = frame_ticks_;
    decode_end_ticks_ = packet.dts + frame_ticks_;
    presentation_end_ticks_ = std::max(presentation_end_ticks_, packet.pts + frame_ticks_);
  }

 private:
  std::optional<BlockHeader> previous_header_;
  // Output minus camera ticks.
  std::optional<std::int64_t> offset_ticks_;
  // The UTC time between the previous block's end and the next frame. Used where ticks cannot tell.
  std::int64_t gap_ticks_ = 0;
  std::int64_t frame_ticks_ = 0;
  std::int64_t last_decode_ticks_ = 0;
  std::int64_t decode_end_ticks_ = 0;
  std::int64_t presentation_end_ticks_ = 0;
};

void describe_video_track(const VideoFrame& keyframe, AVCodecParameters& parameters) {
  const PictureHeader header = PictureParser(keyframe.codec).parse_access_unit(keyframe.data.view());
  if (header.width <= 0 || header.height <= 0) throw MediaError("the first keyframe has no valid parameter sets");
  parameters.width = header.width;
  parameters.height = header.height;

  ParameterSetStore store;
  store.update(keyframe.codec, split_annex_b(keyframe.data.view()));
  Bytes extradata;
  store.append_to(extradata);
  parameters.extradata_size = static_cast<int>(extradata.size());
  extradata.resize(extradata.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  parameters.extradata = static_cast<std::uint8_t*>(av_memdup(extradata.data(), extradata.size()));
  if (parameters.extradata == nullptr) throw std::bad_alloc();
}

// Every keyframe keeps its in-band parameter sets, which is how a resolution change reaches the player.
class LibavMuxer final : public Muxer {
 public:
  explicit LibavMuxer(Container container) : container_(container) { silence_libav_log(); }

  void write_block(const Block& block, Bytes& output) override {
    const std::optional<std::vector<VideoFrame>> frames = parse_frame_records(block.media);
    if (!frames || frames->empty()) throw MediaError("the block's frame records are malformed or of a newer version");
    if (!context_ && !frames->front().is_keyframe) return;

    output_ = &output;
    if (!context_) write_header(frames->front());
    timeline_.begin_block(block.header, frames->size());
    for (const VideoFrame& frame : *frames) write_frame(frame);
    if (container_ == Container::kMpegTs) check_result(av_write_frame(context_.get(), nullptr), "cannot flush MPEG-TS");
    avio_flush(io_.get());
  }

  void finish(Bytes& output) override {
    if (!context_) return;
    output_ = &output;
    check_result(av_write_trailer(context_.get()), "cannot finish the container");
  }

 private:
  static int append_output(void* opaque, std::uint8_t* data, int size_bytes) {
    Bytes& output = *static_cast<LibavMuxer*>(opaque)->output_;
    output.insert(output.end(), data, data + size_bytes);
    return size_bytes;
  }

  void write_header(const VideoFrame& keyframe) {
    const bool is_mp4 = container_ == Container::kMp4;
    const bool is_video = keyframe.codec != Codec::kSynthetic;
    if (is_mp4 && !is_video) throw MediaError("MP4 cannot hold the synthetic source's frames; use MPEG-TS");

    auto context = take_ownership(avformat_alloc_context());
    context->oformat = av_guess_format(is_mp4 ? "mp4" : "mpegts", nullptr, nullptr);
    context->flags |= AVFMT_FLAG_BITEXACT;
    context->flush_packets = 0;
    context->max_delay = 0;
    AVStream* stream = avformat_new_stream(context.get(), nullptr);
    if (stream == nullptr) throw std::bad_alloc();
    stream->time_base = kTickTimeBase;
    stream->codecpar->codec_type = is_video ? AVMEDIA_TYPE_VIDEO : AVMEDIA_TYPE_DATA;
    stream->codecpar->codec_id = to_codec_id(keyframe.codec);
    if (is_video) describe_video_track(keyframe, *stream->codecpar);

    auto* buffer = static_cast<std::uint8_t*>(av_malloc(kIoBufferBytes));
    if (buffer == nullptr) throw std::bad_alloc();
    io_ = take_ownership(avio_alloc_context(buffer, kIoBufferBytes, 1, this, nullptr, append_output, nullptr));
    context->pb = io_.get();
    // A PES length lets a player finish a frame before the next one starts. frag_duration is in microseconds.
    LibavOptions options =
        is_mp4 ? LibavOptions{{"movflags", "empty_moov+default_base_moof+frag_keyframe"}, {"frag_duration", "4000000"}}
               : LibavOptions{{"omit_video_pes_length", "0"}};
    check_result(avformat_write_header(context.get(), options.get()), "cannot start the container");
    codec_ = keyframe.codec;
    context_ = std::move(context);
  }

  void write_frame(const VideoFrame& frame) {
    if (frame.codec != codec_) {
      throw MediaError(fmt::format("the camera's codec changed from {} to {}, which needs a new stream",
                                   avcodec_get_name(to_codec_id(codec_)), avcodec_get_name(to_codec_id(frame.codec))));
    }
    // The muxers' start code search reads past the end of the data.
    const auto packet = make_padded_packet(frame.data.view());
    packet->flags = frame.is_keyframe ? AV_PKT_FLAG_KEY : 0;
    timeline_.stamp_packet(frame, *packet);
    check_result(av_write_frame(context_.get(), packet.get()), "cannot remux a frame");
  }

  Container container_;
  Codec codec_ = Codec::kSynthetic;
  OutputTimeline timeline_;
  // Valid during write_block() and finish().
  Bytes* output_ = nullptr;
  LibavPointer<AVIOContext> io_;
  LibavPointer<AVFormatContext> context_;
};

}  // namespace

std::unique_ptr<Muxer> make_muxer(Container container) { return std::make_unique<LibavMuxer>(container); }

}  // namespace ridgeline
