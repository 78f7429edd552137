#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "client/keyframe_filter.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

// A subscription's position in one stream of a camera. It outlives connections, so it alone decides what is delivered
// and what is reported missing, whatever gateways send. docs/wired-protocol.md states its rules.
class StreamCursor {
 public:
  enum class Delivery : std::uint8_t { kPriming, kLive, kRecovered };
  struct BlockEvent {
    Delivery delivery{};
    Block block;
    Duration age{};
  };
  struct FrameEvent {
    EarlyFrame frame;
    Duration age{};
  };
  struct MissingRange {
    BlockId first;
    BlockId last;
    GapCause cause{};
  };
  struct Stall {
    BlockId first;
    GapCause cause{};
  };
  using Events = std::vector<std::variant<BlockEvent, FrameEvent, MissingRange, Stall>>;

  // Earlier subscriptions to the stream may have delivered the blocks before `first_unseen_block`.
  StreamCursor(MonotonicTime now, SubscriptionOptions options, BlockId first_unseen_block);

  void accept_start(const StreamStart& start);
  // The methods with `events` append to it what the application must be told.
  void accept_media(MonotonicTime now, const StreamMedia& message, Events& events);
  void set_stalled(GapCause cause, Events& events);
  // Reports a stall with `overdue_cause` if neither media nor a notice has come in time, and gives up on an incomplete
  // block at its deadline.
  void poll(MonotonicTime now, GapCause overdue_cause, Events& events);
  // Attributes a gap before the next live media to `cause`, for which the connection has changed.
  void mark_failover(GapCause cause) { failover_cause_ = cause; }

  [[nodiscard]] StreamPosition get_position() const;
  // Every block still to be delivered was captured at most this long ago, or is too old anyway.
  [[nodiscard]] Duration compute_lookback(MonotonicTime now) const;
  [[nodiscard]] BlockId get_first_unseen_block() const { return std::max(first_unseen_block_, next_block_); }
  [[nodiscard]] std::optional<GapCause> get_failover_cause() const { return failover_cause_; }
  // Why a substream sends nothing although its gateway reports no stall.
  [[nodiscard]] GapCause infer_silence_cause(MonotonicTime now) const;

 private:
  struct OpenBlock {
    Bytes media;
    MonotonicTime capture_time;
    int live_frame_count = 0;
    GapCause gap_cause{};
  };

  [[nodiscard]] bool may_be_repeated(const StreamMedia& message) const;
  void accept_frame(MonotonicTime now, const StreamMedia& message, Events& events);
  void accept_block(MonotonicTime now, const StreamMedia& message, const Block& block, Events& events);
  // Reports the blocks before that of `message`, and ends priming and any stall.
  void advance_to_block(MonotonicTime now, const StreamMedia& message, Events& events);
  void report_missing(MissingRange range, Events& events);
  void recover_block(const Block& block, Duration age, Events& events);

  SubscriptionOptions options_;
  MonotonicTime subscribe_time_;
  MonotonicTime resume_time_;
  MonotonicTime overdue_time_;
  BlockId first_unseen_block_;
  BlockId next_block_;
  // The newest block that a StreamStart has shown to predate the subscription.
  BlockId start_block_;
  std::map<BlockId, OpenBlock> open_blocks_;
  // Reported missing and not recovered, in order.
  std::deque<MissingRange> recoverable_ranges_;
  KeyframeFilter priming_filter_;
  bool is_priming_ = true;
  std::optional<GapCause> failover_cause_;
  // When the last stall ended whose cause lay between the camera and the gateway. Video from that time can come late.
  MonotonicTime outage_end_time_ = kDistantPast;
  GapCause outage_cause_{};
  std::optional<GapCause> stall_cause_;
};

}  // namespace ridgeline
