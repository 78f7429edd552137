#include "client/stream_cursor.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Leaves the application time to take the block before kLiveDeadline.
constexpr Duration kMaxDeliveryAge = kLiveDeadline - 40ms;
// Longer than the gateway's stall timeout, since the gateway knows the cause.
constexpr Duration kOverdueTimeout = 1700ms;
// A gateway starts a subscription with a block that has been cached for this long, if it has one.
constexpr Duration kMinCachedAge = 50ms;
// A camera starts a requested substream at a keyframe. One that takes longer has none.
constexpr Duration kMaxGopDuration = 15s;
constexpr std::size_t kMaxRecoverableRangeCount = 32;

BlockId get_predecessor(BlockId block) { return BlockId::from_number(block.to_number() - 1); }

void append_bytes(Bytes& media, const SharedBytes& part) {
  media.insert(media.end(), part.view().begin(), part.view().end());
}

}  // namespace

StreamCursor::StreamCursor(MonotonicTime now, SubscriptionOptions options, BlockId first_unseen_block)
    : options_(options),
      subscribe_time_(now),
      resume_time_(now),
      overdue_time_(now + kOverdueTimeout),
      first_unseen_block_(first_unseen_block) {}

bool StreamCursor::may_be_repeated(const StreamMedia& message) const {
  return message.block.header.id < first_unseen_block_ && message.earliest_capture_time < subscribe_time_;
}

void StreamCursor::accept_start(const StreamStart& start) {
  if (start.latest_capture_time < subscribe_time_) start_block_ = std::max(start_block_, start.block);
}

void StreamCursor::accept_media(MonotonicTime now, const StreamMedia& message, Events& events) {
  const auto open = open_blocks_.find(message.block.header.id);
  const std::size_t held_bytes = open == open_blocks_.end() ? 0 : open->second.media.size();
  if (message.offset > held_bytes || message.offset + message.block.media.size() > kMaxBlockBytes) return;
  if (!message.is_complete) {
    if (message.offset == held_bytes && options_.has_early_frames) accept_frame(now, message, events);
    return;
  }
  Block block = message.block;
  if (message.offset > 0) {
    Bytes& media = open->second.media;
    media.resize(message.offset);
    append_bytes(media, block.media);
    block.media = SharedBytes(std::move(media));
  }
  if (open != open_blocks_.end()) open_blocks_.erase(open);
  accept_block(now, message, block, events);
}

void StreamCursor::accept_frame(MonotonicTime now, const StreamMedia& message, Events& events) {
  const EarlyFrame frame{message.block.header, message.block.media, message.capture_offset};
  const BlockId id = frame.header.id;
  // A block that was given up still collects its frames, since its last message will not repeat them.
  OpenBlock& open = open_blocks_[id];
  append_bytes(open.media, frame.record);
  open.capture_time = message.earliest_capture_time;
  open.gap_cause = message.gap_cause;
  if (id >= next_block_ && !may_be_repeated(message)) {
    advance_to_block(now, message, events);
    overdue_time_ = std::min(overdue_time_, message.earliest_capture_time + kLiveDeadline);
    const Duration age = now - message.earliest_capture_time;
    if (age <= kMaxDeliveryAge && frame.get_index() == open.live_frame_count) {
      ++open.live_frame_count;
      failover_cause_.reset();
      events.emplace_back(FrameEvent{frame, age});
    }
  }
  if (open_blocks_.size() > kMaxOpenBlockCount) open_blocks_.erase(open_blocks_.begin());
}

void StreamCursor::accept_block(MonotonicTime now, const StreamMedia& message, const Block& block, Events& events) {
  const BlockHeader& header = block.header;
  const Duration age = now - message.earliest_capture_time;
  if (header.id < next_block_) {
    if (!may_be_repeated(message)) recover_block(block, age, events);
    return;
  }

  // With few frames a second, the next block starts long after this one has arrived.
  const MonotonicTime end_time = message.earliest_capture_time + header.duration;
  // Only a block that is certainly older than the subscription may end a gap without a report. On a slow line, that
  // can often be proved only of the first block's first frame.
  const Duration fill_time = next_block_ == BlockId{} ? compute_last_frame_offset(header) : 0us;
  const bool is_history = header.id <= start_block_ || now - message.min_age - fill_time < subscribe_time_;
  if (is_priming_ && (is_history || may_be_repeated(message))) {
    if (priming_filter_.admit_block(header)) events.emplace_back(BlockEvent{Delivery::kPriming, block, age});
    overdue_time_ = std::max(overdue_time_, end_time + kOverdueTimeout);
  } else {
    advance_to_block(now, message, events);
    overdue_time_ = std::min(std::max(now, end_time) + kOverdueTimeout, end_time + kLiveDeadline);
    if (age <= kMaxDeliveryAge) {
      failover_cause_.reset();
      events.emplace_back(BlockEvent{Delivery::kLive, block, age});
    } else {
      const GapCause cause =
          message.earliest_capture_time < outage_end_time_ ? outage_cause_ : GapCause::kSlowConnection;
      report_missing({header.id, header.id, failover_cause_.value_or(cause)}, events);
      recover_block(block, age, events);
    }
  }
  next_block_ = header.id.get_successor();
}

void StreamCursor::advance_to_block(MonotonicTime now, const StreamMedia& message, Events& events) {
  const BlockHeader& header = message.block.header;
  next_block_ = std::max(next_block_, std::min(start_block_, header.id));
  const std::uint64_t gap_size = header.id.to_number() - next_block_.to_number();
  const BlockId first_skipped =
      BlockId::from_number(header.id.to_number() - std::min<std::uint64_t>(header.skipped_count, gap_size));
  if (next_block_ < first_skipped) {
    // The block is from the cache, and would have been priming on a faster line.
    const bool is_delayed = next_block_ == BlockId{} && message.min_age >= kMinCachedAge;
    const GapCause cause = failover_cause_.value_or(is_delayed ? GapCause::kSlowConnection : message.gap_cause);
    report_missing({next_block_, get_predecessor(first_skipped), cause}, events);
  }
  if (first_skipped < header.id)
    report_missing({first_skipped, get_predecessor(header.id), header.skipped_cause}, events);
  next_block_ = header.id;
  is_priming_ = false;
  if (stall_cause_ == GapCause::kNoRoute || stall_cause_ == GapCause::kGatewayFailover ||
      stall_cause_ == GapCause::kCongestion) {
    outage_end_time_ = now;
    outage_cause_ = *stall_cause_;
  }
  stall_cause_.reset();
  resume_time_ = message.earliest_capture_time;
  overdue_time_ = now + kOverdueTimeout;
}

void StreamCursor::report_missing(MissingRange range, Events& events) {
  if (options_.is_keyframes_only) return;
  // Block headers keep to the causes that every version reads.
  if (range.cause == GapCause::kCameraSilent && is_reserve_cause(stall_cause_)) range.cause = GapCause::kReserve;
  events.emplace_back(range);
  if (!options_.has_recovered_blocks) return;
  recoverable_ranges_.push_back(range);
  while (recoverable_ranges_.size() > kMaxRecoverableRangeCount) recoverable_ranges_.pop_front();
}

void StreamCursor::recover_block(const Block& block, Duration age, Events& events) {
  const BlockId id = block.header.id;
  auto range = std::ranges::lower_bound(recoverable_ranges_, id, {}, &MissingRange::last);
  if (range == recoverable_ranges_.end() || id < range->first) return;
  const MissingRange split = *range;
  range = recoverable_ranges_.erase(range);
  if (id < split.last) range = recoverable_ranges_.insert(range, {id.get_successor(), split.last});
  if (split.first < id) recoverable_ranges_.insert(range, {split.first, get_predecessor(id)});
  events.emplace_back(BlockEvent{Delivery::kRecovered, block, age});
}

void StreamCursor::set_stalled(GapCause cause, Events& events) {
  if (std::exchange(stall_cause_, cause) != cause) events.emplace_back(Stall{next_block_, cause});
}

void StreamCursor::poll(MonotonicTime now, GapCause overdue_cause, Events& events) {
  if (options_.is_keyframes_only || now < overdue_time_) return;
  if (is_priming_ && stall_cause_ == GapCause::kWaitingForKeyframe && overdue_cause == GapCause::kCameraSilent)
    stall_cause_.reset();
  const GapCause cause = stall_cause_.value_or(overdue_cause);
  const auto open = open_blocks_.find(next_block_);
  if (open != open_blocks_.end() && now - open->second.capture_time > kLiveDeadline) {
    report_missing({next_block_, next_block_, cause}, events);
    next_block_ = next_block_.get_successor();
    stall_cause_.reset();
  }
  set_stalled(cause, events);
}

StreamPosition StreamCursor::get_position() const {
  const auto open = open_blocks_.find(next_block_);
  return {next_block_, open == open_blocks_.end() ? 0 : static_cast<std::uint32_t>(open->second.media.size())};
}

GapCause StreamCursor::infer_silence_cause(MonotonicTime now) const {
  // A camera completes every block that it has begun, even if the source stops.
  if (const auto open = open_blocks_.find(next_block_); open != open_blocks_.end()) return open->second.gap_cause;
  return is_priming_ && now - subscribe_time_ < kMaxGopDuration ? GapCause::kWaitingForKeyframe
                                                                : GapCause::kCameraSilent;
}

Duration StreamCursor::compute_lookback(MonotonicTime now) const {
  return std::clamp(now - resume_time_, Duration::zero(), kLiveDeadline);
}

}  // namespace ridgeline
