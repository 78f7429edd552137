#pragma once

#include "camera/spool.h"
#include "camera/uplink.h"

namespace ridgeline {

// Sends the spool's due blocks to the primary gateway, one at a time, at the allocated rate.
class BackfillSender {
 public:
  BackfillSender(Spool& spool, Uplink& uplink) : spool_(spool), uplink_(uplink) {}

  // Removes the blocks from the spool.
  void handle_saved(MonotonicTime now, const SavedRange& range);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] bool is_sending() const { return transfer_.has_value(); }
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Transfer {
    BlockId block;
    OutgoingBlock outgoing;
    GatewayId gateway = 0;
  };

  // Returns false if no block may be sent yet.
  bool start_transfer(MonotonicTime now);
  // Returns whether the transfer has ended.
  bool send_symbols(MonotonicTime now, Transfer& transfer);

  Spool& spool_;
  Uplink& uplink_;
  std::optional<Transfer> transfer_;
  // A token bucket. A symbol may overdraw it.
  double budget_bytes_ = 0;
  MonotonicTime outage_time_ = kDistantPast;
  MonotonicTime burst_time_ = kDistantPast;
  MonotonicTime symbol_time_ = kDistantPast;
  MonotonicTime save_time_ = kDistantPast;
  MonotonicTime transfer_end_time_ = kDistantPast;
  std::uint8_t attempt_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace ridgeline
