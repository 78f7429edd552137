#pragma once

#include <deque>

#include "camera/loss_estimator.h"
#include "mesh/switches.h"

namespace ridgeline {

// Learns the route's loss and burstiness from reception reports, and plans blocks for it. Only radio loss counts:
// neither congestion nor missing feedback raises redundancy. Unlimited link retries need none.
class RedundancyController {
 public:
  explicit RedundancyController(const ProtocolOptions& options);

  void record_sent(BlockId block, int symbol_count, const CodingPlan& plan);
  void handle_report(const ReceptionReport& report);

  // Ignores the reports of the blocks sent so far. An outage, unlike the radios' loss, says nothing about later blocks.
  void record_outage() { sent_blocks_.clear(); }
  // The route's queues are long enough for relays to drop video, which may be that of any block without a report.
  void record_expiring_queue() { ++expiring_queue_count_; }

  // kNarrow is for a route whose queue delays the confirmations that would cancel most repair symbols.
  enum class Margin : std::uint8_t { kFull, kNarrow };
  [[nodiscard]] CodingPlan make_plan(std::size_t estimated_media_size, bool is_keyframe,
                                     Margin margin = Margin::kFull) const;
  [[nodiscard]] double get_symbol_loss() const;

 private:
  struct SentBlock {
    std::uint16_t sequence = 0;
    LossEstimator::Sample sample;
    // When the block was sent.
    std::uint64_t expiring_queue_count = 0;
  };

  void add_congested_sample(const LossEstimator::Sample& sample);
  [[nodiscard]] bool is_enabled(Switches::Adaptation adaptation) const {
    return switches_.disabled_adaptation != adaptation;
  }
  [[nodiscard]] std::size_t choose_symbol_size(std::size_t media_size) const;

  Switches switches_;
  int link_retry_limit_;
  std::deque<SentBlock> sent_blocks_;
  std::uint64_t expiring_queue_count_ = 0;
  LossEstimator estimator_;
};

}  // namespace ridgeline
