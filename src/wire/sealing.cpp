#include "wire/sealing.h"

#include <sodium.h>

namespace ridgeline {
namespace {

constexpr std::size_t kCounterBytes = 6;
static_assert(kSealNonceBytes == sizeof(BootId) + kCounterBytes);
static_assert(kSealTagBytes == crypto_aead_chacha20poly1305_IETF_ABYTES);

using CipherNonce = std::array<std::uint8_t, crypto_aead_chacha20poly1305_IETF_NPUBBYTES>;

CipherNonce make_cipher_nonce(std::uint64_t counter, std::uint32_t segment_index) {
  CipherNonce nonce{};
  std::memcpy(nonce.data(), &counter, sizeof(counter));
  std::memcpy(nonce.data() + sizeof(counter), &segment_index, sizeof(segment_index));
  return nonce;
}

Key derive_subkey(const SealScope& scope, BootId sender_boot_id) {
  Bytes input;
  ByteWriter writer(input);
  writer.write(scope.purpose);
  writer.write(scope.camera);
  writer.write(sender_boot_id);
  writer.write(scope.receiver_boot_id);
  Key subkey;
  crypto_generichash(subkey.data(), subkey.size(), input.data(), input.size(), scope.camera_key.data(),
                     scope.camera_key.size());
  return subkey;
}

}  // namespace

void write_seal_nonce(ByteWriter& writer, SealNonce nonce) {
  writer.write(nonce.sender_boot_id);
  writer.write(nonce.counter, kCounterBytes);
}

SealNonce read_seal_nonce(ByteReader& reader) {
  return {reader.read<BootId>(), reader.read<std::uint64_t>(kCounterBytes)};
}

SegmentCipher::SegmentCipher(const SealScope& scope, SealNonce nonce)
    : subkey_(derive_subkey(scope, nonce.sender_boot_id)), counter_(nonce.counter) {}

void SegmentCipher::seal_segment(std::uint32_t index, ByteView associated_data, ByteView plaintext,
                                 Bytes& output) const {
  const std::size_t offset = output.size();
  output.resize(offset + plaintext.size() + kSealTagBytes);
  crypto_aead_chacha20poly1305_ietf_encrypt(&output[offset], nullptr, plaintext.data(), plaintext.size(),
                                            associated_data.data(), associated_data.size(), nullptr,
                                            make_cipher_nonce(counter_, index).data(), subkey_.data());
}

bool SegmentCipher::open_segment(std::uint32_t index, ByteView associated_data, ByteView sealed,
                                 MutableByteView plaintext) const {
  RIDGELINE_CHECK(sealed.size() == plaintext.size() + kSealTagBytes);
  return crypto_aead_chacha20poly1305_ietf_decrypt(plaintext.data(), nullptr, nullptr, sealed.data(), sealed.size(),
                                                   associated_data.data(), associated_data.size(),
                                                   make_cipher_nonce(counter_, index).data(), subkey_.data()) == 0;
}

Bytes seal_message(const SealScope& scope, SealNonce nonce, ByteView plaintext) {
  Bytes sealed;
  sealed.reserve(plaintext.size() + kSealOverheadBytes);
  ByteWriter writer(sealed);
  write_seal_nonce(writer, nonce);
  SegmentCipher(scope, nonce).seal_segment(0, {}, plaintext, sealed);
  return sealed;
}

std::optional<OpenedMessage> open_message(const SealScope& scope, ByteView sealed) {
  if (sealed.size() < kSealOverheadBytes) return std::nullopt;
  ByteReader reader(sealed);
  OpenedMessage opened{read_seal_nonce(reader), Bytes(sealed.size() - kSealOverheadBytes)};
  if (!SegmentCipher(scope, opened.nonce).open_segment(0, {}, reader.read_remaining(), opened.plaintext)) {
    return std::nullopt;
  }
  return opened;
}

}  // namespace ridgeline
