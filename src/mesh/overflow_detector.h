#pragma once

namespace ridgeline {

// Tells a radio's full queue from loss on the air. Of a batch's frames to one neighbor, a full queue drops the last
// ones, while a fade or noise takes the first as often as the last.
class OverflowDetector {
 public:
  // Returns whether the batch has overflowed the queue.
  bool add_batch(bool is_first_received, bool is_last_received) {
    if (is_first_received == is_last_received) return false;
    tail_loss_bias_ += ((is_first_received ? 1 : -1) - tail_loss_bias_) / kSampleCount;
    return is_first_received && tail_loss_bias_ > kMinBias;
  }

 private:
  static constexpr int kSampleCount = 24;
  // Four standard deviations of unbiased loss.
  static constexpr double kMinBias = 0.58;

  double tail_loss_bias_ = 0;
};

}  // namespace ridgeline
