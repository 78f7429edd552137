#include "camera/circuit_breaker.h"

#include <algorithm>

namespace ridgeline {
namespace {

// More than one block, so that a single loss does not cost the rest of a GOP.
constexpr Duration kMaxLostDuration = 700ms;
// Several times kLiveDeadline of the shortest blocks.
constexpr std::size_t kMaxBlockCount = 256;

}  // namespace

void CircuitBreaker::record_sent(const BlockHeader& header) {
  if (undelivered_.size() == kMaxBlockCount) undelivered_.pop_front();
  undelivered_.push_back({static_cast<std::uint16_t>(header.id.sequence), header.capture_time, header.duration});
}

void CircuitBreaker::record_feedback(MonotonicTime now, std::uint16_t delivered_sequence) {
  const auto match = std::ranges::find(undelivered_, delivered_sequence, &SentBlock::sequence);
  if (match != undelivered_.end()) undelivered_.erase(undelivered_.begin(), std::next(match));
  Duration lost_duration{};
  for (const SentBlock& block : undelivered_) {
    if (now - block.capture_time > kLiveDeadline) lost_duration += block.duration;
  }
  is_open_ = lost_duration > kMaxLostDuration;
}

}  // namespace ridgeline
