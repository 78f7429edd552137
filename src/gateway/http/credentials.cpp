#include "gateway/http/credentials.h"

#include <fmt/format.h>
#include <sodium.h>

#include <new>

#include "core/error.h"

namespace ridgeline {

std::string generate_api_token() {
  RIDGELINE_CHECK(sodium_init() >= 0);
  Key secret;
  randombytes_buf(secret.data(), secret.size());
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

std::string hash_api_token(std::string_view token) {
  RIDGELINE_CHECK(sodium_init() >= 0);
  Key hash;
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(token.data()), token.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

bool is_token_hash(std::string_view text) {
  return text.size() == 2 * sizeof(Key) && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::string hash_password(std::string_view password) {
  RIDGELINE_CHECK(sodium_init() >= 0);
  std::array<char, crypto_pwhash_STRBYTES> hash{};
  if (crypto_pwhash_str(hash.data(), password.data(), password.size(), crypto_pwhash_OPSLIMIT_INTERACTIVE,
                        crypto_pwhash_MEMLIMIT_INTERACTIVE) != 0) {
    throw std::bad_alloc();
  }
  return hash.data();
}

bool is_password_hash(const std::string& text) {
  return crypto_pwhash_str_needs_rehash(text.c_str(), crypto_pwhash_OPSLIMIT_INTERACTIVE,
                                        crypto_pwhash_MEMLIMIT_INTERACTIVE) >= 0;
}

bool verify_password(const std::string& password_hash, std::string_view password) {
  return crypto_pwhash_str_verify(password_hash.c_str(), password.data(), password.size()) == 0;
}

std::string_view to_string(AccessRole role) { return kAccessRoleNames.at(static_cast<std::size_t>(role)); }

}  // namespace ridgeline
