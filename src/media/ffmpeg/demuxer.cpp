#include "media/ffmpeg/demuxer.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace ridgeline {
namespace {

// Bounds the search for a video track in a large file without one.
constexpr int kMaxPacketsBeforeTrack = 5000;
constexpr std::int64_t kDefaultIntervalTicks = kTicksPerSecond / 25;
// Keeps sums and differences of timestamps from overflowing.
constexpr std::int64_t kMaxTimestampTicks = std::int64_t{1} << 60;

std::optional<std::int64_t> to_interval_ticks(AVRational frame_rate) {
  const double frames_per_second = av_q2d(frame_rate);
  if (!(frames_per_second >= 0.1 && frames_per_second <= 240)) return std::nullopt;
  return av_rescale(kTicksPerSecond, frame_rate.den, frame_rate.num);
}

}  // namespace

// avformat_find_stream_info() is not called: it decodes video, and delays a live source by up to 5 s.
Demuxer::Demuxer(const std::string& url, LibavOptions options, AVIOInterruptCB interrupt) {
  redirect_libav_log();
  AVFormatContext* context = take_ownership(avformat_alloc_context()).release();
  context->interrupt_callback = interrupt;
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
    if (packet_->stream_index == track_->index && packet_->size > 0) return convert_packet();
  }
  throw_no_video_error();
}

// libavformat finds the end of a frame by reading the start of the next one, so the loss may be in either.
void Demuxer::report_data_loss() { suspect_packet_count_ = 2; }

bool Demuxer::select_track() {
  for (AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    const AVCodecParameters& parameters = *stream->codecpar;
    if (parameters.codec_id != AV_CODEC_ID_H264 && parameters.codec_id != AV_CODEC_ID_HEVC) continue;
    track_ = stream;
    codec_ = parameters.codec_id == AV_CODEC_ID_H264 ? Codec::kH264 : Codec::kH265;
    parser_.emplace(codec_);
    load_configuration({parameters.extradata, static_cast<std::size_t>(parameters.extradata_size)});
    return true;
  }
  return false;
}

void Demuxer::load_configuration(ByteView extradata) {
  std::optional<DecoderConfiguration> configuration = parse_decoder_configuration(codec_, extradata);
  if (!configuration) throw MediaError("the video track's decoder configuration record is truncated");
  configuration_ = std::move(*configuration);
}

SourcePacket Demuxer::convert_packet() {
  std::size_t extradata_size = 0;
  if (const auto* extradata = av_packet_get_side_data(packet_.get(), AV_PKT_DATA_NEW_EXTRADATA, &extradata_size)) {
    load_configuration({extradata, extradata_size});
  }
  if ((packet_->flags & AV_PKT_FLAG_CORRUPT) != 0) report_data_loss();

  SourcePacket packet{.codec = codec_,
                      .data = configuration_.parameter_sets,
                      .is_flagged_key = (packet_->flags & AV_PKT_FLAG_KEY) != 0};
  const ByteView sample(packet_->data, static_cast<std::size_t>(packet_->size));
  packet.is_damaged =
      !append_sample_as_annex_b(sample, configuration_.length_field_bytes, packet.data) || suspect_packet_count_ > 0;
  suspect_packet_count_ = std::max(0, suspect_packet_count_ - 1);
  if (!packet.is_damaged) configuration_.parameter_sets.clear();

  const PictureHeader header = parser_->parse_access_unit(packet.data);
  packet.order_count = header.order_count;
  packet.is_idr = std::ranges::any_of(split_annex_b(packet.data), [this](ByteView nal_unit) {
    return classify_nal_unit(codec_, nal_unit) == NalKind::kIdrSlice;
  });
  packet.timing.reorder_depth = measure_reorder_depth(packet);
  // The raw demuxers report a default frame rate, so the bitstream's goes first. AVI has only the container's.
  packet.timing.nominal_interval_ticks =
      to_interval_ticks(header.frame_rate)
          .value_or(to_interval_ticks(track_->avg_frame_rate).value_or(kDefaultIntervalTicks));
  if (packet_->pts != AV_NOPTS_VALUE) {
    packet.timing.presentation_ticks = std::clamp(av_rescale_q(packet_->pts, track_->time_base, kTickTimeBase),
                                                  -kMaxTimestampTicks, kMaxTimestampTicks);
  }
  return packet;
}

std::size_t Demuxer::measure_reorder_depth(const SourcePacket& packet) {
  if (packet.is_idr) recent_order_counts_.clear();
  const auto depth = std::ranges::count_if(recent_order_counts_, [&](int count) { return count > packet.order_count; });
  if (recent_order_counts_.size() == kMaxReorderDepth) recent_order_counts_.pop_front();
  recent_order_counts_.push_back(packet.order_count);
  return static_cast<std::size_t>(depth);
}

void Demuxer::throw_no_video_error() const {
  std::set<std::string_view> codec_names;
  for (const AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    codec_names.insert(avcodec_get_name(stream->codecpar->codec_id));
  }
  throw MediaError(fmt::format("no H.264 or H.265 video found; the tracks are [{}]", fmt::join(codec_names, ", ")));
}

}  // namespace ridgeline
