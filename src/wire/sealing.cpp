#include "wire/sealing.h"

#include <sodium.h>

#include "core/byte_io.h"

namespace ridgeline {
namespace {

constexpr std::size_t kCounterBytes = 6;
constexpr std::size_t kPrefixBytes = sizeof(BootId) + kCounterBytes;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_IETF_ABYTES;
constexpr std::size_t kCipherBlockBytes = 64;
static_assert(kSealOverheadBytes == kPrefixBytes + kTagBytes);

using CipherNonce = std::array<std::uint8_t, crypto_aead_chacha20poly1305_IETF_NPUBBYTES>;

CipherNonce make_cipher_nonce(std::uint64_t counter) {
  CipherNonce nonce{};
  std::memcpy(nonce.data(), &counter, sizeof(counter));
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

StreamingSealer::StreamingSealer(const SealScope& scope, SealNonce nonce)
    : subkey_(derive_subkey(scope, nonce.sender_boot_id)), counter_(nonce.counter), final_size_(kPrefixBytes) {
  ByteWriter writer(buffer_);
  writer.write(nonce.sender_boot_id);
  writer.write(nonce.counter, kCounterBytes);
}

void StreamingSealer::append(ByteView plaintext) {
  ByteWriter(buffer_).write_bytes(plaintext);
  encrypt_through(buffer_.size() - (buffer_.size() - kPrefixBytes) % kCipherBlockBytes);
}

void StreamingSealer::encrypt_through(std::size_t end) {
  std::uint8_t* const begin = buffer_.data() + final_size_;
  // Cipher block 0 is reserved for the Poly1305 key.
  const auto block_index = static_cast<std::uint32_t>(1 + (final_size_ - kPrefixBytes) / kCipherBlockBytes);
  crypto_stream_chacha20_ietf_xor_ic(begin, begin, end - final_size_, make_cipher_nonce(counter_).data(), block_index,
                                     subkey_.data());
  final_size_ = end;
}

// libsodium has no incremental AEAD, so this computes the tag of RFC 8439 section 2.8, with no associated data.
void StreamingSealer::finish() {
  encrypt_through(buffer_.size());
  const std::size_t ciphertext_size = buffer_.size() - kPrefixBytes;
  Key one_time_key;
  crypto_stream_chacha20_ietf(one_time_key.data(), one_time_key.size(), make_cipher_nonce(counter_).data(),
                              subkey_.data());
  buffer_.resize(kPrefixBytes + (ciphertext_size + 15) / 16 * 16);
  ByteWriter writer(buffer_);
  writer.write<std::uint64_t>(0);
  writer.write<std::uint64_t>(ciphertext_size);
  std::array<std::uint8_t, kTagBytes> tag{};
  crypto_onetimeauth_poly1305(tag.data(), buffer_.data() + kPrefixBytes, buffer_.size() - kPrefixBytes,
                              one_time_key.data());
  buffer_.resize(final_size_);
  writer.write_bytes(tag);
  final_size_ = buffer_.size();
}

Bytes seal_message(const SealScope& scope, SealNonce nonce, ByteView plaintext) {
  StreamingSealer sealer(scope, nonce);
  sealer.append(plaintext);
  sealer.finish();
  const ByteView sealed = sealer.get_sealed();
  return {sealed.begin(), sealed.end()};
}

std::optional<OpenedMessage> open_message(const SealScope& scope, Bytes sealed) {
  if (sealed.size() < kSealOverheadBytes) return std::nullopt;
  ByteReader reader(sealed);
  const SealNonce nonce{reader.read<BootId>(), reader.read<std::uint64_t>(kCounterBytes)};
  const std::size_t plaintext_size = sealed.size() - kSealOverheadBytes;
  std::uint8_t* const text = sealed.data() + kPrefixBytes;
  if (crypto_aead_chacha20poly1305_ietf_decrypt(text, nullptr, nullptr, text, plaintext_size + kTagBytes, nullptr, 0,
                                                make_cipher_nonce(nonce.counter).data(),
                                                derive_subkey(scope, nonce.sender_boot_id).data()) != 0) {
    return std::nullopt;
  }
  return OpenedMessage{nonce, SharedBytes(std::move(sealed)).slice(kPrefixBytes, plaintext_size)};
}

}  // namespace ridgeline
