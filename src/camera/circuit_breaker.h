#pragma once

#include <deque>

#include "core/block.h"

namespace ridgeline {

// Detects that the video which a camera sends no longer reaches viewers. The route's price can miss that: it is a mean
// over many paths, and one congested path spoils every block.
class CircuitBreaker {
 public:
  void record_sent(const BlockHeader& header);
  void record_feedback(MonotonicTime now, std::uint16_t delivered_sequence);
  // True from when feedback shows that consecutive blocks have missed their deadline, until a later one is delivered.
  [[nodiscard]] bool is_open() const { return is_open_; }

 private:
  struct SentBlock {
    std::uint16_t sequence = 0;
    MonotonicTime capture_time;
    Duration duration{};
  };

  // The blocks after the last delivered one, oldest first.
  std::deque<SentBlock> undelivered_;
  bool is_open_ = false;
};

}  // namespace ridgeline
