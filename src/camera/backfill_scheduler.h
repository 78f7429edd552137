#pragma once

#include "core/units.h"

namespace ridgeline {

// Paces the resending of unsaved blocks, so that it takes only spare airtime.
class BackfillScheduler {
 public:
  // From the close of a block until the feedback that it is saved has certainly had time to arrive.
  static constexpr Duration kSaveTimeout = 2500ms;

  void record_saved(MonotonicTime now) { save_time_ = now; }

  // Returns whether a block may be sent now.
  bool poll(MonotonicTime now, double price, bool is_connected);
  void record_sent(MonotonicTime now, std::size_t sent_bytes, double price, double video_bytes_per_second);
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  MonotonicTime deadline_ = kDistantPast;
  MonotonicTime save_time_ = kDistantPast;
  MonotonicTime send_time_ = kDistantPast;
};

}  // namespace ridgeline
