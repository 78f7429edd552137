#pragma once

#include "camera/backfill_rate_limit.h"
#include "camera/spool.h"
#include "camera/uplink.h"

namespace ridgeline {

// Sends the spool's due blocks to the primary gateway, one at a time.
class BackfillSender {
 public:
  BackfillSender(Spool& spool, Uplink& uplink) : spool_(spool), uplink_(uplink) {}

  void handle_saved(const SavedRange& range);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Transfer {
    // It began while live video was congested.
    bool is_contended = false;
    BlockId block;
    OutgoingBlock outgoing;
    GatewayId gateway = 0;
    double bytes_per_second = 0;
    // sent_bytes_ before its first symbol.
    std::uint64_t previous_bytes = 0;
    // Repair symbols can still be due then.
    bool is_saved = false;
  };

  [[nodiscard]] bool is_contended(MonotonicTime now) const { return now < contention_end_time_; }
  void update_rate_limit(MonotonicTime now);
  void start_transfer(MonotonicTime now, const Block& block);
  void send_symbols(MonotonicTime now);

  Spool& spool_;
  Uplink& uplink_;
  // Attempts fail while live video fills the route, which says nothing about its rate afterwards.
  BackfillRateLimit rate_limit_;
  BackfillRateLimit contended_rate_limit_;
  MonotonicTime contention_end_time_ = kDistantPast;
  std::optional<Transfer> transfer_;
  std::uint8_t attempt_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace ridgeline
