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
    BlockId block;
    OutgoingBlock outgoing;
    GatewayId gateway = 0;
    double bytes_per_second = 0;
    // sent_bytes_ before its first symbol.
    std::uint64_t previous_bytes = 0;
    // Repair symbols can still be due then.
    bool is_saved = false;
  };

  void start_transfer(MonotonicTime now, const Block& block);
  void send_symbols(MonotonicTime now);

  Spool& spool_;
  Uplink& uplink_;
  BackfillRateLimit rate_limit_;
  std::optional<Transfer> transfer_;
  std::uint8_t attempt_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace ridgeline
