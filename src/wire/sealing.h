// End-to-end authenticated encryption between one camera and the gateways (ChaCha20-Poly1305, RFC 8439).
#pragma once

#include <optional>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/key.h"

namespace ridgeline {

inline constexpr std::size_t kSealOverheadBytes = 30;

enum class SealPurpose : std::uint8_t { kBlock, kStatus, kFeedback };

// With the sender's boot id, these select a subkey, so a counter that restarts at boot never repeats a nonce.
struct SealScope {
  Key camera_key{};
  CameraId camera = 0;
  SealPurpose purpose = SealPurpose::kBlock;
  // For feedback, the camera's boot id, so that feedback cannot be replayed to a later boot.
  BootId receiver_boot_id{};
};

struct SealNonce {
  BootId sender_boot_id{};
  // Below 2^48, and unique within the boot.
  std::uint64_t counter = 0;
};

// Seals a message whose first bytes must be sent before its last ones exist.
class StreamingSealer {
 public:
  StreamingSealer(const SealScope& scope, SealNonce nonce);

  void append(ByteView plaintext);
  // Appends the tag. No append() may follow.
  void finish();
  // The prefix of the sealed message that is final; all of it after finish().
  [[nodiscard]] ByteView get_sealed() const { return ByteView(buffer_).first(final_size_); }

 private:
  void encrypt_through(std::size_t end);

  Key subkey_;
  std::uint64_t counter_;
  Bytes buffer_;
  std::size_t final_size_;
};

Bytes seal_message(const SealScope& scope, SealNonce nonce, ByteView plaintext);

struct OpenedMessage {
  SealNonce nonce;
  SharedBytes plaintext;
};

// Decrypts in place. Empty if `sealed` is not authentic.
std::optional<OpenedMessage> open_message(const SealScope& scope, Bytes sealed);

}  // namespace ridgeline
