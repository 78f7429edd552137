#pragma once

#include "camera/coding_plan.h"
#include "mesh/switches.h"

namespace ridgeline {

// Plans blocks for a route whose link retries repair the radio's loss.
class LinkRetryPlanner {
 public:
  void record_block(bool has_loss, Duration duration);
  // A block that waits out fades for longer than its `duration` is overtaken, so a long `wait` lengthens the next ones.
  // Other waits are no reason to: relays end them before the packet is due.
  void record_sole_link_wait(Duration wait, Duration duration);
  // With link retries, loss is normally a failed relay, and is over before a report of it arrives. It counts only if it
  // persists.
  [[nodiscard]] bool is_loss_persistent() const { return is_loss_persistent_; }

  // The price to plan with, `elapsed` after it was `held_price`. It falls slowly, because a block that is much shorter
  // than its predecessor overtakes it.
  [[nodiscard]] static double hold_price(double held_price, double price, Duration elapsed);
  // The price to plan with after a gateway has warned that symbols arrive late.
  [[nodiscard]] static double raise_price_for_late_video(double held_price);
  // A high `price` lengthens blocks, which tolerate longer queues, and ends spare repair.
  [[nodiscard]] CodingPlan make_plan(const Switches& switches, double price) const;

 private:
  // The share of recent video whose block lost a symbol.
  double lossy_share_ = 0;
  bool is_loss_persistent_ = false;
  Duration min_duration_{};
};

}  // namespace ridgeline
