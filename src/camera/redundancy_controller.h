#pragma once

#include <deque>

#include "camera/link_retry_planner.h"
#include "mesh/switches.h"

namespace ridgeline {

// Learns the route's loss and burstiness from reception reports, and plans blocks for it. Only radio loss counts:
// neither congestion nor missing feedback raises redundancy.
class RedundancyController {
 public:
  explicit RedundancyController(const ProtocolOptions& options);

  void record_sent(BlockId block, int symbol_count, const CodingPlan& plan);
  void handle_report(const ReceptionReport& report);

  // `bytes_per_second` is the video's mean rate. A high `price` lengthens blocks, which tolerate longer queues.
  [[nodiscard]] CodingPlan make_plan(double bytes_per_second, double price) const;
  [[nodiscard]] double get_symbol_loss() const { return loss_.get(); }

 private:
  // An exponentially weighted mean whose prior fades within the first few samples.
  class Average {
   public:
    Average(double prior, double time_constant_s) : prior_(prior), time_constant_s_(time_constant_s) {}
    void add(double value, double duration_s);
    [[nodiscard]] double get() const { return (sum_ + prior_ * prior_weight_) / (weight_ + prior_weight_); }
    [[nodiscard]] double get_sample_count() const { return weight_; }

   private:
    double prior_;
    double time_constant_s_;
    double prior_weight_ = 4;
    double sum_ = 0;
    double weight_ = 0;
  };

  struct SentBlock {
    std::uint16_t sequence = 0;
    int symbol_count = 0;
    CodingPlan plan;
  };

  [[nodiscard]] std::size_t choose_symbol_size() const;
  [[nodiscard]] double compute_send_ratio(Duration window, double source_symbol_count, double failure_rate) const;

  Switches switches_;
  bool has_link_retries_;
  std::deque<SentBlock> sent_blocks_;
  Average loss_;
  // The variance of a block's loss that fades cause, times the block's sending time in seconds.
  Average burstiness_;
  // The probability per byte that a symbol is lost outside a fade.
  Average loss_per_byte_;
  LinkRetryPlanner link_retry_planner_;
};

}  // namespace ridgeline
