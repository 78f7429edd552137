#pragma once

#include <optional>
#include <vector>

#include "client/keyframe_filter.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

// One subscription's position in a camera's stream. It outlives connections, so it alone decides what is delivered
// and what is reported missing, whatever gateways send.
class StreamCursor {
 public:
  enum class Delivery : std::uint8_t { kNone, kPriming, kLive };
  struct MissingRange {
    BlockId first;
    BlockId last;
    GapCause cause{};
  };
  // The ranges precede the delivery.
  struct Verdict {
    std::vector<MissingRange> missing;
    Delivery delivery = Delivery::kNone;
  };

  StreamCursor(MonotonicTime now, CameraId camera, SubscriptionId id, SubscriptionOptions options);

  [[nodiscard]] Subscribe make_request(MonotonicTime now) const;
  // Attributes a gap before the next block to the change of gateway.
  void mark_failover() { is_failing_over_ = true; }
  Verdict accept_block(MonotonicTime now, const StreamBlock& message);

  // Returns false if this stall has been reported with the same cause.
  bool set_stalled(GapCause cause);
  // Whether a block or a stall notice should have arrived by now.
  [[nodiscard]] bool is_overdue(MonotonicTime now) const;

  [[nodiscard]] SubscriptionId get_id() const { return id_; }
  [[nodiscard]] BlockId get_next_block() const { return next_block_; }

 private:
  [[nodiscard]] std::vector<MissingRange> list_skipped_ranges(const StreamBlock& message) const;

  CameraId camera_;
  SubscriptionId id_;
  SubscriptionOptions options_;
  MonotonicTime subscribe_time_;
  // Every block still to be delivered was captured after this time.
  MonotonicTime resume_time_;
  MonotonicTime overdue_time_;
  BlockId next_block_;
  KeyframeFilter priming_filter_;
  bool is_priming_ = true;
  bool is_failing_over_ = false;
  std::optional<GapCause> stall_cause_;
};

}  // namespace ridgeline
