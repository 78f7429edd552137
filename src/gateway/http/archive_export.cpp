#include "gateway/http/archive_export.h"

#include <fmt/format.h>

#include "core/error.h"
#include "gateway/http/utc_text.h"
#include "media/ffmpeg/snapshot.h"
#include "media/frame_record.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

// MPEG-TS timestamps wrap after 26.5 hours, so a step of over half of that reads as a step back.
constexpr Duration kMaxTransportStreamGap = 13h;

void record_estimated_date(const BlockHeader& header, std::vector<FootageSpan>& spans) {
  if (!has_estimated_date(header)) return;
  if (spans.empty() || std::chrono::abs(header.capture_utc - spans.back().end) >= kMinHoleDuration)
    spans.push_back({header.capture_utc, header.capture_utc});
  spans.back().end = header.capture_utc + header.duration;
}

}  // namespace

ArchiveExport::ArchiveExport(ClientHost& host, const ExportRequest& request)
    : manifest_{.request = request},
      reader_(host, request.camera, request.allows_incomplete),
      hasher_(host.get_executor()) {
  if (request.time_lapse_spacing) sampler_.emplace(*request.time_lapse_spacing);
  reader_.select_range(request.begin, request.end,
                       sampler_ ? std::optional(sampler_->get_keyframe_spacing()) : std::nullopt);
}

Task<bool> ArchiveExport::begin_part() {
  while (muxer_) co_await read_bytes();
  if (manifest_.parts.empty()) {
    co_await advance_block();
    if (!block_) throw_for_empty_range(reader_);
  }
  if (!block_) co_return false;
  const UtcTime start = block_->intervals.front().begin;
  const ExportRequest& request = manifest_.request;
  manifest_.parts.push_back({.file_name = make_export_name(request, start, manifest_.parts.size()) + "." +
                                          std::string(get_extension(request.container)),
                             .codec = parse_leading_keyframe(block_->block.media).codec,
                             .split_cause = std::exchange(split_cause_, std::nullopt),
                             .spans = {{start, start}}});
  expected_block_ = block_->block.header.id;
  if (sampler_) manifest_.parts.back().spans.clear();
  muxer_ = make_muxer(request.container, {request.camera_name, format_utc(start)});
  co_return true;
}

Task<ByteView> ArchiveExport::read_bytes() {
  if (!muxer_) co_return ByteView();
  Bytes output;
  output.reserve(2 * last_output_.size());
  while (muxer_ && output.empty()) {
    if (block_ && !split_cause_) {
      write_block(output);
      co_await advance_block();
      split_cause_ = find_split_cause();
    } else {
      muxer_->finish(output);
      muxer_.reset();
    }
  }
  last_output_ = SharedBytes(std::move(output));
  ExportPart& part = manifest_.parts.back();
  part.size_bytes += last_output_.size();
  co_await hasher_.add_bytes(last_output_);
  if (!muxer_) part.sha256 = co_await hasher_.finish_hash();
  co_return last_output_.view();
}

Task<std::uint64_t> ArchiveExport::estimate_size() {
  const ExportRequest& request = manifest_.request;
  const ArchiveReader::Timeline timeline = co_await reader_.read_timeline(request.begin, request.end);
  co_return sum_durations(timeline.reply.spans) / request.time_lapse_spacing.value() *
      (picture_bytes_ / picture_count_);
}

Task<std::optional<Block>> ArchiveExport::read_allowed_block() {
  std::optional<Block> block;
  while ((block = co_await reader_.read_block()) && allowed_blocks_) {
    if (block->header.id > allowed_blocks_->back()) co_return std::nullopt;
    // A new keyframe changes which later ones the archive selects for a time-lapse.
    if (sampler_ || std::ranges::binary_search(*allowed_blocks_, block->header.id)) break;
  }
  co_return block;
}

Task<std::optional<Block>> ArchiveExport::read_block() {
  std::optional<Block> block = co_await read_allowed_block();
  // The pictures after a recovery point may be whole only by the next one, so decoding has to start a GOP earlier.
  if (!std::exchange(has_read_block_, true) && block && !sampler_ &&
      !make_independent_keyframe(parse_leading_keyframe(block->media))) {
    reader_.select_range(block->header.capture_utc - kMinHoleDuration, manifest_.request.end);
    block = co_await read_allowed_block();
  }
  if (block && is_recording_) block_ids_.push_back(block->header.id);
  if (block) record_estimated_date(block->header, manifest_.estimated_spans);
  co_return block;
}

Task<std::optional<TimedBlock>> ArchiveExport::read_video_block() {
  std::optional<TimedBlock> timed = timer_.take_block();
  for (bool is_finished = false; !timed && !is_finished; timed = timer_.take_block()) {
    std::optional<Block> block = co_await read_block();
    is_finished = !block;
    if (is_finished) timer_.finish();
    if (block) timer_.add_block(*std::move(block));
  }
  co_return timed;
}

Task<std::optional<Block>> ArchiveExport::read_keyframe() {
  std::optional<Block> block = std::exchange(postponed_keyframe_, std::nullopt);
  if (!block) block = co_await read_block();
  if (const auto times = sampler_->find_hidden_times(block ? std::optional(block->header.capture_utc) : std::nullopt)) {
    const ArchiveQuery query{.camera = manifest_.request.camera,
                             .begin = std::min(times->first, manifest_.request.end),
                             .end = std::min(times->second, manifest_.request.end),
                             .first_block = last_keyframe_.get_successor(),
                             .keyframe_spacing = sampler_->get_keyframe_spacing()};
    std::vector<Block> hidden = co_await reader_.read_first_blocks(query, 1);
    if (!hidden.empty() && (!block || hidden.front().header.id < block->header.id)) {
      record_estimated_date(hidden.front().header, manifest_.estimated_spans);
      postponed_keyframe_ = std::exchange(block, std::move(hidden.front()));
    }
  }
  if (block) last_keyframe_ = block->header.id;
  co_return block;
}

Task<std::optional<TimedBlock>> ArchiveExport::read_time_lapse_block() {
  while (const std::optional<Block> block = co_await read_keyframe()) {
    UtcTime time = block->header.capture_utc;
    if (!sampler_->admit_keyframe(time)) continue;
    VideoFrame keyframe = parse_leading_keyframe(block->media);
    if (const std::optional<VideoFrame> independent = make_independent_keyframe(keyframe)) {
      keyframe = *independent;
    } else {
      std::optional<Snapshot> picture = make_idr_snapshot({&*block, 1});
      if (!picture) picture = make_idr_snapshot(co_await reader_.read_refresh_period(*block));
      if (!picture) continue;
      time = picture->capture_utc;
      keyframe.data = SharedBytes(std::move(picture->file));
    }
    picture_bytes_ += keyframe.data.size();
    co_return TimedBlock{make_time_lapse_block(keyframe, picture_count_++), {{time, time}}};
  }
  co_return std::nullopt;
}

Task<> ArchiveExport::advance_block() {
  Task<std::optional<TimedBlock>> task = sampler_ ? read_time_lapse_block() : read_video_block();
  block_ = co_await std::move(task);
  manifest_.is_complete = reader_.is_complete();
}

std::optional<SplitCause> ArchiveExport::find_split_cause() const {
  if (!block_ || !block_->block.header.is_keyframe) return std::nullopt;
  if (!muxer_->matches_format(block_->block)) return SplitCause::kFormatChange;
  if (block_->follows_clock_step) return SplitCause::kClockStep;
  const Duration gap = block_->intervals.front().begin - manifest_.parts.back().spans.back().end;
  const bool is_gap_limited = manifest_.request.container == Container::kMpegTs && !sampler_;
  return is_gap_limited && gap > kMaxTransportStreamGap ? std::optional(SplitCause::kLongGap) : std::nullopt;
}

void ArchiveExport::write_block(Bytes& output) {
  const auto& [block, intervals, follows_clock_step] = *block_;
  std::vector<FootageSpan>& spans = manifest_.parts.back().spans;
  if (sampler_) {
    spans.push_back({intervals.front().begin, intervals.front().end});
    return muxer_->write_block(block, output);
  }
  muxer_->write_block(block, output, intervals.front().begin - spans.front().begin);
  // An absent block is a gap, however short it was.
  const Duration min_gap = block.header.id == expected_block_ ? kMinHoleDuration : 1us;
  expected_block_ = block.header.id.get_successor();
  for (const auto& [begin, end] : intervals) {
    if (begin - spans.back().end >= min_gap) spans.push_back({begin, end});
    spans.back().end = std::max(spans.back().end, end);
  }
}

}  // namespace ridgeline
