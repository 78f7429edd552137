// The installation's Ed25519 key, which signs nodes' files and releases. Only the workstation has its seed.
#pragma once

#include <string_view>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/key.h"

namespace ridgeline {

// A signature for one purpose is invalid for any other.
enum class SignaturePurpose : std::uint8_t { kNodeFiles, kRelease };

struct SignedBytes {
  Bytes content;
  Bytes signature;
};

class Signer {
 public:
  explicit Signer(const Key& seed);

  [[nodiscard]] const Key& get_public_key() const { return public_key_; }
  [[nodiscard]] SignedBytes sign_content(SignaturePurpose purpose, Bytes content) const;
  // Only that node and the workstation have it, so it hides the node's files and tickets from the gateways.
  [[nodiscard]] Key derive_provisioning_key(NodeId node, std::uint32_t generation = 0) const;

 private:
  Key public_key_{};
  std::array<std::uint8_t, 64> secret_key_{};
};

bool is_signed_by(const Key& public_key, SignaturePurpose purpose, const SignedBytes& bytes);

inline constexpr std::size_t kHashBytes = 32;
// BLAKE2b.
Bytes compute_hash(ByteView bytes);
// Its first 8 bytes. They detect a change or damage, but not a forgery.
std::uint64_t compute_short_hash(ByteView bytes);

inline ByteView view_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace ridgeline
