#pragma once

#include <algorithm>

namespace ridgeline {

// Limits needless resends to a share of the packets that were delivered. A slow neighbor
// looks like a fade, and without this limit it would get more duplicates the slower it is.
class ResendBudget {
 public:
  void record_delivery() { tokens_ = std::min(tokens_ + kTokensPerDelivery, kMaxTokens); }
  // The resent packet had been lost. In heavy rain most are, and deliveries alone would not pay for them.
  void refund_token() { tokens_ = std::min(tokens_ + 1, kMaxTokens); }
  bool take_token(bool is_essential) {
    if (tokens_ < 1 + (is_essential ? 0 : kEssentialTokens)) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  // Above the share of time that a poor link is in a fade.
  static constexpr double kTokensPerDelivery = 0.4;
  // Two keyframes, and one that only essential packets may use.
  static constexpr double kMaxTokens = 225;
  static constexpr double kEssentialTokens = 75;

  double tokens_ = kMaxTokens;
};

}  // namespace ridgeline
