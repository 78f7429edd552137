#pragma once

#include <deque>

#include "camera/link_retry_planner.h"
#include "camera/loss_estimator.h"
#include "mesh/switches.h"

namespace ridgeline {

// Learns the route's loss and burstiness from reception reports, and plans blocks for it. Only radio loss counts:
// neither congestion nor missing feedback raises redundancy.
class RedundancyController {
 public:
  explicit RedundancyController(const ProtocolOptions& options);

  void record_sent(BlockId block, int symbol_count, const CodingPlan& plan);
  void handle_report(const ReceptionReport& report);

  // `bytes_per_second` is the video's mean rate. `price` matters only with link retries.
  [[nodiscard]] CodingPlan make_plan(double bytes_per_second, double price) const;
  [[nodiscard]] double get_symbol_loss() const;

 private:
  struct SentBlock {
    std::uint16_t sequence = 0;
    LossEstimator::Sample sample;
  };

  void add_congested_sample(const LossEstimator::Sample& sample);
  [[nodiscard]] bool is_enabled(Switches::Adaptation adaptation) const {
    return switches_.disabled_adaptation != adaptation;
  }
  [[nodiscard]] CodingPlan make_coded_plan(double bytes_per_second) const;
  [[nodiscard]] std::size_t choose_symbol_size() const;

  Switches switches_;
  bool has_link_retries_;
  std::deque<SentBlock> sent_blocks_;
  Duration last_block_duration_{};
  bool is_congested_ = false;
  LossEstimator estimator_;
  LinkRetryPlanner link_retry_planner_;
};

}  // namespace ridgeline
