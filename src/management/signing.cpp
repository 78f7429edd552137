#include "management/signing.h"

#include <sodium.h>

#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

Bytes make_signed_message(SignaturePurpose purpose, ByteView content) {
  Bytes message = compute_hash(content);
  message.push_back(static_cast<std::uint8_t>(purpose));
  return message;
}

}  // namespace

Signer::Signer(const Key& seed) {
  static_assert(sizeof(secret_key_) == crypto_sign_SECRETKEYBYTES && sizeof(Key) == crypto_sign_PUBLICKEYBYTES);
  RIDGELINE_CHECK(sodium_init() >= 0);
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

SignedBytes Signer::sign_content(SignaturePurpose purpose, Bytes content) const {
  const Bytes message = make_signed_message(purpose, content);
  Bytes signature(crypto_sign_BYTES);
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_key_.data());
  return {std::move(content), std::move(signature)};
}

Key Signer::derive_provisioning_key(NodeId node, std::uint32_t generation) const {
  Key seed;
  crypto_sign_ed25519_sk_to_seed(seed.data(), secret_key_.data());
  Key key;
  crypto_kdf_derive_from_key(key.data(), key.size(), std::uint64_t{generation} << 32 | pack_radio_node_id(node),
                             "rl-provi", seed.data());
  return key;
}

bool is_signed_by(const Key& public_key, SignaturePurpose purpose, const SignedBytes& bytes) {
  const Bytes message = make_signed_message(purpose, bytes.content);
  return bytes.signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(bytes.signature.data(), message.data(), message.size(), public_key.data()) == 0;
}

Bytes compute_hash(ByteView bytes) {
  Bytes hash(kHashBytes);
  crypto_generichash(hash.data(), hash.size(), bytes.data(), bytes.size(), nullptr, 0);
  return hash;
}

std::uint64_t compute_short_hash(ByteView bytes) { return ByteReader(compute_hash(bytes)).read<std::uint64_t>(); }

}  // namespace ridgeline
