#include "camera/substream.h"

#include <algorithm>

namespace ridgeline {

Substream::Substream(const NodeContext& context, std::unique_ptr<VideoSource> source, Uplink& uplink,
                     FootageStore& store)
    : capture(std::move(source), context.boot_time, *this),
      sender(StreamKind::kSubstream, uplink, *context.observer),
      observer_(*context.observer),
      uplink_(uplink),
      store_(store) {}

MonotonicTime Substream::poll(MonotonicTime now, std::optional<MonotonicTime> start_time) {
  start_time_ = start_time;
  const MonotonicTime deadline = capture.poll(now);
  while (blocks_.size() > 1 && now - blocks_.front().header.capture_time > kMaxCatchUpAge) blocks_.pop_front();
  label_early_blocks();
  if (start_time && uplink_.gateway_client.get_primary()) send_blocks(now, *start_time);
  return std::min(deadline, sender.poll(now));
}

// Otherwise a boot would have no picture until the first keyframe after its handshake.
void Substream::label_early_blocks() {
  if (store_.get_epoch() == 0) return;
  for (RecentBlock& block : blocks_) {
    if (block.header.id.epoch != 0) continue;
    store_.label_header(block.header);
    if (!block.unlabeled_media.empty()) observer_.on_captured({block.header, std::exchange(block.unlabeled_media, {})});
  }
}

void Substream::send_blocks(MonotonicTime now, MonotonicTime start_time) {
  if (blocks_.empty()) return;
  // Frames arrive after their capture, so even the newest block can end before a `start_time` of `now`.
  start_time = std::min(start_time, blocks_.back().header.capture_time);
  const auto is_needed = [&](const RecentBlock& block) {
    const BlockHeader& header = block.header;
    return header.id.epoch != 0 && header.id.sequence >= sent_end_sequence_ &&
           header.capture_time + header.duration > start_time &&
           sender.can_arrive(now, header.capture_time, kMaxReleaseAge);
  };
  auto first = std::ranges::find_if(blocks_, is_needed);
  if (first == blocks_.end()) return;
  const auto is_decodable = [&](const RecentBlock& block) {
    return block.header.is_keyframe || block.header.id.sequence == sent_end_sequence_;
  };
  while (!is_decodable(*first) && first != blocks_.begin()) --first;
  // Without its keyframe, a GOP is useless.
  for (first = std::find_if(first, blocks_.end(), is_decodable); first != blocks_.end(); ++first) {
    send_block(now, *first);
  }
}

void Substream::send_block(MonotonicTime now, RecentBlock& block) {
  BlockHeader header = block.header;
  header.skipped_count = static_cast<std::uint16_t>(std::min(header.id.sequence - sent_end_sequence_, 0xFFFFU));
  header.skipped_cause = GapCause::kCongestion;
  sent_end_sequence_ = header.id.sequence + 1;
  block.is_sent = true;

  const BlockBuilder& builder = capture.get_builder();
  const bool is_closed = block.segments.back().is_last;
  std::size_t size = is_closed ? 0 : builder.estimate_final_size();
  for (const MediaSegment& segment : block.segments) size += is_closed ? segment.records.size() : 0;
  LiveSender::Opening opening{header, size, is_closed ? now : builder.get_planned_close_time(), {.is_essential = true}};
  const Duration picture_age = compute_picture_age(header.capture_time);
  if (header.is_keyframe && picture_age > kStalePictureAge) opening.job.stale_picture_age = picture_age;
  sender.open_block(now, opening);
  for (const MediaSegment& segment : block.segments) sender.append_segment(segment, size);
  block.segments.clear();
  block.records.clear();
}

Duration Substream::compute_picture_age(MonotonicTime capture_time) const {
  return start_time_ ? capture_time - std::max(*start_time_, sender.get_picture_time()) : 0us;
}

// Without the frames after it, a keyframe needs less airtime and is complete sooner.
Duration Substream::choose_block_duration(const CapturedFrame& frame) const {
  const bool needs_own_block = frame.frame.is_keyframe && compute_picture_age(frame.capture_time) > kFrozenPictureAge;
  return needs_own_block ? 0us : uplink_.choose_block_duration();
}

bool Substream::handle_frame(MonotonicTime /*now*/, const CapturedFrame& frame) {
  return !sender.has_room(frame.frame);
}

void Substream::open_block(MonotonicTime /*now*/, BlockHeader header, const CapturedFrame& first_frame) {
  header.stream = StreamKind::kSubstream;
  next_sequence_ += first_frame.follows_damage ? 1 : 0;
  header.id.sequence = next_sequence_++;
  store_.label_header(header);
  blocks_.push_back({header});
}

void Substream::append_segment(const MediaSegment& segment) {
  RecentBlock& block = blocks_.back();
  block.header.frame_count = segment.frame_count;
  block.header.duration = segment.duration;
  if (block.is_sent) return sender.append_segment(segment, capture.get_builder().estimate_final_size());
  block.segments.emplace_back(segment).records =
      block.records.emplace_back(SharedBytes::copy_from(segment.records)).view();
}

void Substream::close_block(MonotonicTime /*now*/, SharedBytes media) {
  RecentBlock& block = blocks_.back();
  if (block.header.id.epoch == 0) {
    block.unlabeled_media = std::move(media);
  } else {
    observer_.on_captured({block.header, std::move(media)});
  }
}

}  // namespace ridgeline
