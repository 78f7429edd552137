#include "media/ffmpeg/muxer.h"

#include <fmt/format.h>

#include <algorithm>

extern "C" {
#include <libavutil/opt.h>
}

#include "media/ffmpeg/bitstream.h"
#include "media/ffmpeg/idr_transcoder.h"
#include "media/frame_record.h"
#include "media/leading_picture_filter.h"
#include "media/parameter_set_store.h"

namespace ridgeline {
namespace {

constexpr int kIoBufferBytes = 64 * 1024;
// An MP4 sample's duration has 31 bits.
constexpr std::int64_t kMaxSampleTicks = std::numeric_limits<std::int32_t>::max() - 1;
// An MPEG-TS service descriptor has 255 bytes for both tags.
constexpr std::size_t kMaxServiceNameBytes = 200;

// Maps the ticks of every boot of a camera to one increasing timeline that starts at 0.
class OutputTimeline {
 public:
  void begin_block(const BlockHeader& header, const std::vector<VideoFrame>& frames, std::optional<Duration> position) {
    const VideoFrame& first = frames.front();
    const BlockHeader previous = std::exchange(previous_header_, header).value_or(BlockHeader{});
    if (header.boot_id != previous.boot_id || header.stream != previous.stream ||
        first.decode_ticks <= last_source_ticks_)
      offset_ticks_.reset();
    if (position) {
      target_offset_ticks_ = to_ticks(*position) - first.decode_ticks;
    } else if (frame_ticks_ != 0 && header.boot_id == previous.boot_id && header.stream != previous.stream) {
      // The streams share a clock. Counting from the previous block's target keeps overlaps from accumulating.
      target_offset_ticks_ +=
          block_source_ticks_ + to_ticks(header.capture_time - previous.capture_time) - first.decode_ticks;
    } else if (!offset_ticks_) {
      const Duration gap = frame_ticks_ == 0 ? 0s : header.capture_utc - previous.capture_utc - previous.duration;
      target_offset_ticks_ = compute_min_offset(first, frame_ticks_) + to_ticks(std::max<Duration>(gap, 0s));
    }
    block_source_ticks_ = first.decode_ticks;
    frame_ticks_ = std::clamp<std::int64_t>(to_ticks(header.duration) / std::ssize(frames), 2, kMaxSampleTicks);
  }

  void stamp_packet(const VideoFrame& frame, AVPacket& packet) {
    // A new offset keeps the display order only at a frame that is displayed after all earlier ones. Where the output
    // is late, it catches up by half an interval at each such frame.
    const std::int64_t min_offset_ticks = compute_min_offset(frame, frame_ticks_ / 2);
    if (!offset_ticks_ || frame.decode_ticks <= last_source_ticks_) {
      offset_ticks_ = std::max(target_offset_ticks_, min_offset_ticks);
    } else if (get_presentation_ticks(frame) + *offset_ticks_ > max_presentation_ticks_) {
      offset_ticks_ = std::max(target_offset_ticks_, std::min(min_offset_ticks, *offset_ticks_));
    }
    last_source_ticks_ = frame.decode_ticks;
    last_decode_ticks_ = packet.dts = frame.decode_ticks + *offset_ticks_;
    packet.pts = get_presentation_ticks(frame) + *offset_ticks_;
    packet.duration = frame_ticks_;
    max_presentation_ticks_ = std::max(max_presentation_ticks_, packet.pts);
  }

  [[nodiscard]] std::int64_t get_last_decode_ticks() const { return last_decode_ticks_.value_or(0); }

 private:
  static std::int64_t get_presentation_ticks(const VideoFrame& frame) {
    return std::max(frame.presentation_ticks, frame.decode_ticks);
  }

  // The offset that decodes and displays `frame` at least `step_ticks` after every earlier frame.
  [[nodiscard]] std::int64_t compute_min_offset(const VideoFrame& frame, std::int64_t step_ticks) const {
    if (!last_decode_ticks_) return -frame.decode_ticks;
    return step_ticks +
           std::max(*last_decode_ticks_ - frame.decode_ticks, max_presentation_ticks_ - get_presentation_ticks(frame));
  }

  std::optional<BlockHeader> previous_header_;
  // Output minus camera ticks. Empty while the camera's ticks are unrelated to the earlier ones.
  std::optional<std::int64_t> offset_ticks_;
  std::int64_t target_offset_ticks_ = 0;
  // 0 before the first block.
  std::int64_t frame_ticks_ = 0;
  // Of the last block's first frame, and of the last frame.
  std::int64_t block_source_ticks_ = 0;
  std::int64_t last_source_ticks_ = 0;
  std::optional<std::int64_t> last_decode_ticks_;
  std::int64_t max_presentation_ticks_ = 0;
};

// 0/1, which means unknown, if `keyframe` does not decode.
AVRational read_sample_aspect_ratio(const VideoFrame& keyframe) try {
  return decode_keyframe(keyframe.codec, keyframe.data.view()).picture->sample_aspect_ratio;
} catch (const MediaError&) {
  return {0, 1};
}

// Version 0.5.0 stored the recovery points of an intra refresh stream even before it had their parameter sets.
bool is_start_point(const VideoFrame& frame) {
  return frame.is_keyframe && (frame.codec != Codec::kH264 ||
                               (contains_nal_kind(frame.codec, frame.data.view(), NalKind::kSequenceParameterSet) &&
                                contains_nal_kind(frame.codec, frame.data.view(), NalKind::kPictureParameterSet)));
}

void describe_video_track(const VideoFrame& keyframe, ParameterSetStore parameter_sets, AVCodecParameters& parameters) {
  const PictureHeader header = PictureParser(keyframe.codec).parse_access_unit(keyframe.data.view());
  if (header.width <= 0 || header.height <= 0) throw MediaError("the first keyframe has no valid parameter sets");
  parameters.width = header.width;
  parameters.height = header.height;

  if (keyframe.codec == Codec::kH264) parameter_sets.fit_h264_record(split_annex_b(keyframe.data.view()));
  Bytes extradata;
  parameter_sets.append_to(extradata);
  parameters.extradata_size = static_cast<int>(extradata.size());
  extradata.resize(extradata.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  parameters.extradata = static_cast<std::uint8_t*>(av_memdup(extradata.data(), extradata.size()));
  if (parameters.extradata == nullptr) throw std::bad_alloc();
}

void add_tags(const ContainerTags& tags, bool is_mp4, AVFormatContext& context) {
  const auto add_tag = [&](const char* key, const std::string& value) {
    if (!value.empty()) av_dict_set(&context.metadata, key, value.c_str(), 0);
  };
  if (is_mp4) {
    add_tag("title", tags.title);
    // creation_time keeps only whole seconds.
    add_tag("creation_time", tags.capture_time);
    add_tag("date", tags.capture_time);
    return;
  }
  std::size_t size_bytes = std::min(tags.title.size(), kMaxServiceNameBytes);
  // Ends at the boundary of a UTF-8 character.
  while (size_bytes > 0 && (tags.title[size_bytes] & 0xC0) == 0x80) --size_bytes;
  add_tag("service_name", tags.title.substr(0, size_bytes));
  add_tag("service_provider", tags.capture_time);
}

// Every keyframe keeps its in-band parameter sets, which is how a resolution change reaches the player.
class LibavMuxer final : public Muxer {
 public:
  LibavMuxer(Container container, ContainerTags tags) : container_(container), tags_(std::move(tags)) {
    silence_libav_log();
  }

  void write_block(const Block& block, Bytes& output, std::optional<Duration> position) override {
    std::optional<std::vector<VideoFrame>> frames = parse_frame_records(block.media);
    if (!frames || frames->empty()) throw MediaError("the block's frame records are malformed or of a newer version");
    if (!context_ && !is_start_point(frames->front())) return;
    leading_pictures_.filter_block(block.header, *frames);
    if (frames->empty()) return;

    output_ = &output;
    if (!context_) write_header(frames->front());
    timeline_.begin_block(block.header, *frames, position);
    for (const VideoFrame& frame : *frames) write_frame(frame);
    if (container_ != Container::kMp4) check_result(av_write_frame(context_.get(), nullptr), "cannot flush MPEG-TS");
    avio_flush(io_.get());
  }

  void mark_gap() override { leading_pictures_.resume(); }

  [[nodiscard]] bool matches_format(const Block& block) const override {
    if (!context_ || !block.header.is_keyframe) return true;
    const VideoFrame keyframe = parse_leading_keyframe(block.media);
    if (keyframe.codec != codec_) return false;
    // A player of hvc1 may take the sequence parameter sets from the sample entry alone.
    return !is_hvc1() || !ParameterSetStore(first_parameter_sets_).update(codec_, split_annex_b(keyframe.data.view()));
  }

  void finish(Bytes& output) override {
    if (!context_) return;
    output_ = &output;
    if (transcoder_) write_packets(transcoder_->finish());
    check_result(av_write_trailer(context_.get()), "cannot finish the container");
  }

 private:
  static int append_output(void* opaque, std::uint8_t* data, int size_bytes) {
    Bytes& output = *static_cast<LibavMuxer*>(opaque)->output_;
    output.insert(output.end(), data, data + size_bytes);
    return size_bytes;
  }

  // QuickTime and Safari do not play hev1.
  [[nodiscard]] bool is_hvc1() const { return container_ == Container::kMp4 && codec_ == Codec::kH265; }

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
    codec_ = keyframe.codec;
    if (is_video) {
      first_parameter_sets_.update(codec_, split_annex_b(keyframe.data.view()));
      describe_video_track(keyframe, first_parameter_sets_, *stream->codecpar);
    }
    if (is_hvc1()) stream->codecpar->codec_tag = MKTAG('h', 'v', 'c', '1');
    if (is_mp4)
      stream->sample_aspect_ratio = stream->codecpar->sample_aspect_ratio = read_sample_aspect_ratio(keyframe);
    add_tags(tags_, is_mp4, *context);

    auto* buffer = static_cast<std::uint8_t*>(av_malloc(kIoBufferBytes));
    if (buffer == nullptr) throw std::bad_alloc();
    io_ = take_ownership(avio_alloc_context(buffer, kIoBufferBytes, 1, this, nullptr, append_output, nullptr));
    context->pb = io_.get();
    // A PES length lets a player finish a frame before the next one starts. frag_duration is in microseconds.
    LibavOptions options =
        is_mp4 ? LibavOptions{{"movflags", "empty_moov+default_base_moof+frag_keyframe"}, {"frag_duration", "4000000"}}
               : LibavOptions{{"omit_video_pes_length", "0"}};
    check_result(avformat_write_header(context.get(), options.get()), "cannot start the container");
    context_ = std::move(context);
  }

  void write_frame(const VideoFrame& frame) {
    if (frame.codec != codec_) {
      throw MediaError(fmt::format("the camera's codec changed from {} to {}, which needs a new stream",
                                   avcodec_get_name(to_codec_id(codec_)), avcodec_get_name(to_codec_id(frame.codec))));
    }
    // The muxers' start code search reads past the end of the data.
    const bool avoids_bla =
        container_ == Container::kMpegTsWithIdrKeyframes && codec_ == Codec::kH265 && frame.is_keyframe;
    const auto packet = make_padded_packet(avoids_bla ? replace_broken_link(frame.data.view()) : frame.data.view());
    packet->flags = frame.is_keyframe ? AV_PKT_FLAG_KEY : 0;
    const std::int64_t previous_ticks = timeline_.get_last_decode_ticks();
    timeline_.stamp_packet(frame, *packet);
    if (container_ == Container::kMp4 && packet->dts - previous_ticks > kMaxSampleTicks) {
      begin_discontinuous_fragment(previous_ticks + 1);
    }
    last_duration_ticks_ = packet->duration;
    if (container_ == Container::kMpegTsWithIdrKeyframes && !transcoder_ && frame.is_keyframe &&
        codec_ == Codec::kH264 && !contains_nal_kind(codec_, frame.data.view(), NalKind::kIdrSlice)) {
      transcoder_.emplace();
    }
    if (transcoder_) return write_packets(transcoder_->transcode_packet(*packet));
    write_packet(*packet);
  }

  void write_packet(AVPacket& packet) { check_result(av_write_frame(context_.get(), &packet), "cannot remux a frame"); }

  void write_packets(const std::vector<LibavPointer<AVPacket>>& packets) {
    for (const auto& packet : packets) write_packet(*packet);
  }

  // The next fragment states its own start time, so that no sample has to span the gap before it.
  void begin_discontinuous_fragment(std::int64_t decode_ticks) {
    constexpr std::string_view kContext = "cannot start an MP4 fragment";
    check_result(av_write_frame(context_.get(), nullptr), kContext);
    check_result(av_opt_set(context_->priv_data, "movflags", "+frag_discont", 0), kContext);
    // libavformat applies the flag only after it has checked a packet's timestamp, so an empty packet goes first.
    const auto packet = make_padded_packet({});
    packet->dts = packet->pts = decode_ticks + last_duration_ticks_;
    check_result(av_write_frame(context_.get(), packet.get()), kContext);
  }

  Container container_;
  ContainerTags tags_;
  ParameterSetStore first_parameter_sets_;
  std::int64_t last_duration_ticks_ = 0;
  Codec codec_ = Codec::kSynthetic;
  LeadingPictureFilter leading_pictures_;
  OutputTimeline timeline_;
  std::optional<IdrTranscoder> transcoder_;
  // Valid during write_block() and finish().
  Bytes* output_ = nullptr;
  LibavPointer<AVIOContext> io_;
  LibavPointer<AVFormatContext> context_;
};

}  // namespace

std::unique_ptr<Muxer> make_muxer(Container container, ContainerTags tags) {
  return std::make_unique<LibavMuxer>(container, std::move(tags));
}

// The packet starts a PES packet of the padding stream on the video's PID (H.222.0, 2.4.3). libavformat owns the
// continuity counter, so it is repeated, with the discontinuity indicator.
void terminate_last_frame(Bytes& output) {
  constexpr std::size_t kPacketBytes = 188;
  if (output.size() < kPacketBytes) return;
  const ByteView last = ByteView(output).last(kPacketBytes);
  Bytes packet{0x47,    static_cast<std::uint8_t>(0x40 | (last[1] & 0x1F)),
               last[2], static_cast<std::uint8_t>(0x30 | (last[3] & 0x0F)),
               1,       0x80,
               0,       0,
               1,       0xBE,
               0};
  packet.push_back(static_cast<std::uint8_t>(kPacketBytes - packet.size() - 1));
  packet.resize(kPacketBytes, 0xFF);
  output.insert(output.end(), packet.begin(), packet.end());
}

}  // namespace ridgeline
