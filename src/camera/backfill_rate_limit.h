#pragma once

#include <limits>
#include <vector>

#include "wire/camera_messages.h"

namespace ridgeline {

// Finds the rate at which the route carries a whole backfill block before its packets expire. The limit halves after an
// attempt that is not saved, and rises after one that is.
class BackfillRateLimit {
 public:
  struct Attempt {
    BlockId block;
    double bytes_per_second = 0;
    std::size_t sent_bytes = 0;
    // When the attempt counts as failed unless its block has been saved.
    MonotonicTime deadline;
    bool has_expired = false;
  };

  void record_attempt(const Attempt& attempt);
  void record_saved(const SavedRange& range);
  void expire_attempts(MonotonicTime now);
  // For attempts whose failure would say nothing about the route's rate.
  void cancel_attempts() { attempts_.clear(); }

  [[nodiscard]] bool has_pending_attempt() const;
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  // Expired ones stay for a while, since a save that a slow archive has delayed shows that the rate was right.
  std::vector<Attempt> attempts_;
  double bytes_per_second_ = std::numeric_limits<double>::infinity();
  // The lowest rate that has failed, unless one at least as high has succeeded since.
  double failed_bytes_per_second_ = std::numeric_limits<double>::infinity();
};

}  // namespace ridgeline
