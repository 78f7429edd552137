#pragma once

#include "camera/coding_plan.h"

namespace ridgeline {

// Plans blocks for a route whose link retries repair the radio's loss.
class LinkRetryPlanner {
 public:
  void record_loss(double loss);
  // With link retries, loss is normally a failed relay, which redundancy cannot repair. It counts only if it persists.
  [[nodiscard]] bool is_loss_persistent() const;

  // A high `price` lengthens blocks, which tolerate longer queues.
  [[nodiscard]] static CodingPlan make_plan(double price);

 private:
  // One bit per recent report, set if the block lost a symbol.
  std::uint32_t lossy_history_ = 0;
};

}  // namespace ridgeline
