#pragma once

#include <array>

#include "core/radio.h"

namespace ridgeline {

using SipHashKey = std::array<std::uint8_t, 16>;

std::uint64_t compute_siphash(ByteView input, const SipHashKey& key);

// The keyed digest of a packet's payload. As in UMAC and VMAC, the universal hash NH compresses the input and a
// pseudorandom function hides the result. Two payloads collide with a probability of about 2^-63. It takes a fifth of
// the time of SipHash alone, which limited the cameras of a gateway (journal/gateway.md).
class PayloadHasher {
 public:
  explicit PayloadHasher(const SipHashKey& key);

  // Requires at most kMaxFrameBytes.
  [[nodiscard]] std::uint64_t compute_digest(ByteView payload) const;

 private:
  using WordPair = std::array<std::uint64_t, 2>;

  SipHashKey key_;
  std::array<WordPair, kMaxFrameBytes / sizeof(WordPair) + 1> nh_key_{};
};

}  // namespace ridgeline
