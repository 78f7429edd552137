#include "testbed/up/run_secret.h"

#include <fmt/format.h>
#include <sodium.h>

#include "core/error.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMinSecretBytes = 16;

const unsigned char* to_unsigned(const char* text) { return reinterpret_cast<const unsigned char*>(text); }

}  // namespace

RunSecret::RunSecret(const std::filesystem::path& secret_file) {
  RIDGELINE_CHECK(sodium_init() >= 0);
  if (secret_file.empty()) {
    randombytes_buf(root_key_.data(), root_key_.size());
    return;
  }
  std::string secret = read_text_file(secret_file);
  secret.erase(secret.find_last_not_of(" \r\n") + 1);
  if (secret.size() < kMinSecretBytes) {
    throw ConfigError(fmt::format("{}: the secret must have at least {} bytes, got {}", secret_file.string(),
                                  kMinSecretBytes, secret.size()));
  }
  crypto_generichash(root_key_.data(), root_key_.size(), to_unsigned(secret.data()), secret.size(), nullptr, 0);
}

Key RunSecret::derive_key(std::string_view purpose) const {
  Key key{};
  crypto_generichash(key.data(), key.size(), to_unsigned(purpose.data()), purpose.size(), root_key_.data(),
                     root_key_.size());
  return key;
}

std::string RunSecret::derive_api_token() const {
  return fmt::format("{:02x}", fmt::join(derive_key("api token"), ""));
}

}  // namespace ridgeline
