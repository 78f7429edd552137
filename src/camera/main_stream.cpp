#include "camera/main_stream.h"

#include "fountain/code.h"

namespace ridgeline {

MainStream::MainStream(const NodeContext& context, std::unique_ptr<VideoSource> source, Uplink& uplink,
                       FootageStore& store)
    : capture(std::move(source), context.boot_time, *this),
      sender(StreamKind::kMain, uplink, *context.observer),
      observer_(*context.observer),
      uplink_(uplink),
      store_(store),
      sequence_(store.get_spool().get_first_sequence()) {}

MonotonicTime MainStream::poll(MonotonicTime now) {
  const MonotonicTime deadline = capture.poll(now);
  send_unsent_blocks(now);
  return std::min(deadline, sender.poll(now));
}

// Without a substream, the picture would otherwise stay frozen for up to a GOP after the route has returned.
void MainStream::send_unsent_blocks(MonotonicTime now) {
  if (!unsent_blocks_ || unsent_blocks_->empty()) return;
  if (now - unsent_blocks_->front().header.capture_time > kMaxCatchUpAge) return unsent_blocks_.reset();
  const SendScheduler& scheduler = uplink_.scheduler;
  if (store_.get_epoch() == 0 || !uplink_.gateway_client.is_connected() || scheduler.is_congested()) return;
  if (scheduler.has_substream()) return unsent_blocks_.reset();
  uplink_.scheduler.record_catch_up(now);
  for (Block& block : *unsent_blocks_) {
    if (block.header.id.epoch == 0) store_.label_pending_block(block);
    sender.send_skipped_block(now, block);
  }
  unsent_blocks_->clear();
}

std::optional<MonotonicTime> MainStream::find_break_time(MonotonicTime now) const {
  const std::optional<MonotonicTime> break_time = sender.find_break_time(now);
  return !break_time && capture.find_pause_cause(now) ? capture.get_end_time() : break_time;
}

std::optional<GapCause> MainStream::find_pause_cause(MonotonicTime now) const {
  if (const std::optional<GapCause> cause = capture.find_pause_cause(now)) return cause;
  const SendScheduler& scheduler = uplink_.scheduler;
  // The backlog of an outage is a queue too, but it drains before it lowers the share.
  if (scheduler.is_shedding() || (scheduler.is_congested() && uplink_.allocation.get().main_share < 1))
    return GapCause::kCongestion;
  // This counts only if blocks do go missing, which a rising latency causes before the next status.
  return capture.find_latency_cause(now);
}

// When shedding starts, the block ends early, so the frames that have been sent are not wasted.
bool MainStream::handle_frame(MonotonicTime now, const CapturedFrame& frame) {
  if (frame.is_still) return true;
  source_latency_ = now - frame.capture_time;
  const GatewayClient& client = uplink_.gateway_client;
  SendScheduler& scheduler = uplink_.scheduler;
  if (frame.frame.is_keyframe) scheduler.start_gop(frame.capture_time);
  has_route_ = store_.get_epoch() != 0 && client.get_primary();
  if (!has_route_) scheduler.record_outage();
  job_ = has_route_ ? scheduler.admit_main_frame(now, frame.capture_time, frame.frame.is_keyframe) : std::nullopt;
  // The last queue of a route that has failed explains nothing.
  has_route_ = has_route_ && client.is_connected();
  return !skip_cause_ && (scheduler.is_shedding() || !sender.has_room(frame.frame));
}

// Without the frames after it, a refresh keyframe needs less airtime and is complete sooner.
Duration MainStream::choose_block_duration(const CapturedFrame& /*frame*/) const {
  const SendScheduler& scheduler = uplink_.scheduler;
  const bool follows_shedding = skip_cause_ == GapCause::kCongestion;
  const bool needs_own_block =
      job_ && job_->is_refresh() && (follows_shedding || scheduler.is_shedding() || scheduler.is_congested());
  return needs_own_block ? 0us : uplink_.choose_block_duration(sender.get_peak_confirmation_delay(), source_latency_);
}

void MainStream::open_block(MonotonicTime now, BlockHeader header, const CapturedFrame& first_frame) {
  if (first_frame.follows_damage) {
    // The unused sequence number makes viewers and the archive show the gap.
    ++sequence_;
    ++skipped_counts_[first_frame.damage_cause];
  }
  header.id.sequence = sequence_;
  store_.label_header(header, first_frame.is_date_estimated);
  std::uint64_t largest_count = 0;
  for (const auto& [cause, count] : skipped_counts_) {
    header.skipped_count = static_cast<std::uint16_t>(std::min<std::uint64_t>(header.skipped_count + count, 0xFFFF));
    if (count <= largest_count) continue;
    largest_count = count;
    header.skipped_cause = cause;
  }
  header_ = header;
  if (first_frame.is_still) still_utc_ = header.capture_utc;

  skip_cause_.reset();
  if (!job_) skip_cause_ = has_route_ ? GapCause::kCongestion : GapCause::kNoRoute;
  // After a stall, frames that cannot arrive in time are left to backfill, which is paced. So is a still, which no
  // client can then take for live video.
  if (now - header.capture_time >= kLiveDeadline || first_frame.is_still) skip_cause_ = GapCause::kCameraSilent;
  if (header.is_keyframe) unsent_blocks_.emplace();
  if (skip_cause_ && skip_cause_ != GapCause::kNoRoute) unsent_blocks_.reset();
  if (skip_cause_) return sender.skip_block(header);
  const BlockBuilder& builder = capture.get_builder();
  sender.open_block(now, {.header = header,
                          .estimated_media_size = builder.estimate_final_size(),
                          .close_time = builder.get_planned_close_time(),
                          .job = job_.value(),
                          .has_provisional_date = store_.needs_backfill(now, header)});
}

void MainStream::append_segment(const MediaSegment& segment) {
  header_.frame_count = segment.frame_count;
  header_.duration = segment.duration;
  if (!skip_cause_) sender.append_segment(segment, capture.get_builder().estimate_final_size());
}

void MainStream::close_block(MonotonicTime now, SharedBytes media) {
  ++sequence_;
  const std::size_t size = media.size();
  captured_bytes_ += size;
  if (skip_cause_ && unsent_blocks_) unsent_blocks_->push_back({header_, media});
  store_.add_block(now, {header_, std::move(media)}, !skip_cause_);
  if (!skip_cause_) return skipped_counts_.clear();
  ++skipped_counts_[*skip_cause_];
  if (skip_cause_ == GapCause::kCongestion) {
    observer_.on_sent(header_.id, static_cast<int>(count_source_symbols(size, kMaxSymbolBytes)), 0, true);
  }
}

}  // namespace ridgeline
