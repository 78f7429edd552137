#include "client/stream_cursor.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Leaves the application time to take the block before kLiveDeadline.
constexpr Duration kMaxDeliveryAge = kLiveDeadline - 40ms;
// Longer than the gateway's stall timeout, since the gateway knows the cause.
constexpr Duration kOverdueTimeout = 1700ms;

}  // namespace

StreamCursor::StreamCursor(MonotonicTime now, CameraId camera, SubscriptionId id, SubscriptionOptions options)
    : camera_(camera),
      id_(id),
      options_(options),
      subscribe_time_(now),
      resume_time_(now),
      overdue_time_(now + kOverdueTimeout) {}

Subscribe StreamCursor::make_request(MonotonicTime now) const {
  return {camera_, id_, options_, next_block_, std::clamp(now - resume_time_, Duration::zero(), kLiveDeadline)};
}

StreamCursor::Verdict StreamCursor::accept_block(MonotonicTime now, const StreamBlock& message) {
  const BlockHeader& header = message.block.header;
  if (header.id < next_block_) return {};

  Verdict verdict;
  // Only a block that is certainly older than the subscription may end a gap without a report.
  is_priming_ = is_priming_ && now - message.min_age < subscribe_time_;
  if (is_priming_) {
    if (priming_filter_.admit_block(header)) verdict.delivery = Delivery::kPriming;
  } else {
    verdict.missing = list_skipped_ranges(message);
    if (now - message.earliest_capture_time <= kMaxDeliveryAge) {
      verdict.delivery = Delivery::kLive;
    } else {
      const GapCause cause = is_failing_over_ ? GapCause::kGatewayFailover : GapCause::kSlowConnection;
      verdict.missing.push_back({header.id, header.id, cause});
    }
    if (options_.is_keyframes_only) verdict.missing.clear();
    if (verdict.delivery == Delivery::kLive) is_failing_over_ = false;
    stall_cause_.reset();
    resume_time_ = message.earliest_capture_time;
    const MonotonicTime next_deadline = message.earliest_capture_time + header.duration + kLiveDeadline;
    overdue_time_ = std::min(now + kOverdueTimeout, next_deadline);
  }
  next_block_ = header.id.get_successor();
  return verdict;
}

bool StreamCursor::set_stalled(GapCause cause) { return std::exchange(stall_cause_, cause) != cause; }

bool StreamCursor::is_overdue(MonotonicTime now) const {
  return !options_.is_keyframes_only && !stall_cause_ && now >= overdue_time_;
}

// Splits the gap before a block into the part that was lost on the way and the part that the camera did not send.
std::vector<StreamCursor::MissingRange> StreamCursor::list_skipped_ranges(const StreamBlock& message) const {
  const BlockHeader& header = message.block.header;
  const std::uint64_t end = header.id.to_number();
  const std::uint64_t begin = next_block_.to_number();
  const std::uint64_t split = end - std::min<std::uint64_t>(header.skipped_count, end - begin);
  std::vector<MissingRange> ranges;
  if (begin < split) {
    ranges.push_back({next_block_, BlockId::from_number(split - 1),
                      is_failing_over_ ? GapCause::kGatewayFailover : message.gap_cause});
  }
  if (split < end) ranges.push_back({BlockId::from_number(split), BlockId::from_number(end - 1), header.skipped_cause});
  return ranges;
}

}  // namespace ridgeline
