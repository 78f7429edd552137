#include "media/ffmpeg/demuxer.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace ridgeline {
namespace {

// Bounds the search for a video track in a large file without one.
constexpr int kMaxPacketsBeforeTrack = 5000;
// Keeps sums and differences of timestamps from overflowing.
constexpr std::int64_t kMaxTimestampTicks = std::int64_t{1} << 60;

}  // namespace

// avformat_find_stream_info() is not called: it decodes video.
Demuxer::Demuxer(const std::string& url, LibavOptions options) {
  silence_libav_log();
  AVFormatContext* context = take_ownership(avformat_alloc_context()).release();
  // Timestamps that libavformat infers are wrong for B-frames.
  context->flags |= AVFMT_FLAG_NOFILLIN;
  check_result(avformat_open_input(&context, url.c_str(), nullptr, options.get()), "cannot open as video");
  context_.reset(context);
}

std::optional<SourcePacket> Demuxer::read_packet() {
  for (int packet_count = 0; track_ != nullptr || packet_count < kMaxPacketsBeforeTrack; ++packet_count) {
    av_packet_unref(packet_.get());
    const int result = av_read_frame(context_.get(), packet_.get());
    if (result == AVERROR_EOF && track_ == nullptr) break;
    if (result == AVERROR_EOF) return std::nullopt;
    check_result(result, "cannot read video");
    if (track_ == nullptr && !select_track()) continue;
    if (packet_->stream_index != track_->index || packet_->size == 0) continue;
    if (std::optional<SourcePacket> packet = inspector_->add_access_unit(convert_packet())) return packet;
  }
  throw_no_video_error();
}

bool Demuxer::select_track() {
  for (AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    const AVCodecParameters& parameters = *stream->codecpar;
    if (parameters.codec_id != AV_CODEC_ID_H264 && parameters.codec_id != AV_CODEC_ID_HEVC) continue;
    track_ = stream;
    inspector_.emplace(parameters.codec_id == AV_CODEC_ID_H264 ? Codec::kH264 : Codec::kH265, stream->avg_frame_rate);
    load_configuration({parameters.extradata, static_cast<std::size_t>(parameters.extradata_size)});
    return true;
  }
  return false;
}

void Demuxer::load_configuration(ByteView extradata) {
  std::optional<DecoderConfiguration> configuration = parse_decoder_configuration(inspector_->get_codec(), extradata);
  if (!configuration) throw MediaError("the video track's decoder configuration record is truncated");
  configuration_ = std::move(*configuration);
}

SourcePacket Demuxer::convert_packet() {
  std::size_t extradata_size = 0;
  if (const auto* extradata = av_packet_get_side_data(packet_.get(), AV_PKT_DATA_NEW_EXTRADATA, &extradata_size)) {
    load_configuration({extradata, extradata_size});
  }
  // libavformat finds the end of a frame by reading the start of the next one, so a loss may be in either.
  if ((packet_->flags & AV_PKT_FLAG_CORRUPT) != 0) suspect_packet_count_ = 2;

  Bytes data = configuration_.parameter_sets;
  const ByteView sample(packet_->data, static_cast<std::size_t>(packet_->size));
  const bool is_well_formed = append_sample_as_annex_b(sample, configuration_.length_field_bytes, data);
  SourcePacket packet{.data = std::move(data), .is_damaged = !is_well_formed || suspect_packet_count_ > 0};
  suspect_packet_count_ = std::max(0, suspect_packet_count_ - 1);
  if (!packet.is_damaged) configuration_.parameter_sets.clear();
  if (packet_->pts != AV_NOPTS_VALUE) {
    packet.timing.presentation_ticks = std::clamp(av_rescale_q(packet_->pts, track_->time_base, kTickTimeBase),
                                                  -kMaxTimestampTicks, kMaxTimestampTicks);
  }
  return packet;
}

void Demuxer::throw_no_video_error() const {
  std::set<std::string_view> codec_names;
  for (const AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    codec_names.insert(avcodec_get_name(stream->codecpar->codec_id));
  }
  throw MediaError(fmt::format("no H.264 or H.265 video found; the tracks are [{}]", fmt::join(codec_names, ", ")));
}

}  // namespace ridgeline
