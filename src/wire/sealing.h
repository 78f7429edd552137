// End-to-end authenticated encryption between one camera and the gateways (ChaCha20-Poly1305, RFC 8439).
#pragma once

#include <optional>

#include "core/byte_io.h"
#include "core/ids.h"
#include "core/key.h"

namespace ridgeline {

enum class SealPurpose : std::uint8_t { kBlock, kStatus, kFeedback, kSteeringCommand, kSteeringReport };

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

inline constexpr std::size_t kSealNonceBytes = 14;
inline constexpr std::size_t kSealTagBytes = 16;
inline constexpr std::size_t kSealOverheadBytes = kSealNonceBytes + kSealTagBytes;

void write_seal_nonce(ByteWriter& writer, SealNonce nonce);
SealNonce read_seal_nonce(ByteReader& reader);

// Seals or opens the segments of one message. The segment's index is part of the cipher's nonce.
class SegmentCipher {
 public:
  SegmentCipher(const SealScope& scope, SealNonce nonce);

  // Appends the ciphertext and the tag to `output`. Call it at most once for each `index`.
  void seal_segment(std::uint32_t index, ByteView associated_data, ByteView plaintext, Bytes& output) const;
  // `plaintext` has kSealTagBytes fewer bytes than `sealed`. Returns whether the segment is authentic.
  [[nodiscard]] bool open_segment(std::uint32_t index, ByteView associated_data, ByteView sealed,
                                  MutableByteView plaintext) const;

 private:
  Key subkey_;
  std::uint64_t counter_;
};

// A message of one segment, preceded by its nonce.
Bytes seal_message(const SealScope& scope, SealNonce nonce, ByteView plaintext);

struct OpenedMessage {
  SealNonce nonce;
  Bytes plaintext;
};

// Empty if `sealed` is not authentic.
std::optional<OpenedMessage> open_message(const SealScope& scope, ByteView sealed);

}  // namespace ridgeline
