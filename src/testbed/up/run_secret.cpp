#include "testbed/up/run_secret.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sodium.h>

#include <memory>

#include "core/error.h"
#include "runtime/socket_address.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMinSecretBytes = 16;

template <typename T>
std::unique_ptr<T, void (*)(T*)> take_ownership(T* object, void (*free_object)(T*)) {
  RIDGELINE_CHECK(object != nullptr);
  return {object, free_object};
}

template <typename Writer>
std::string format_pem(Writer write_pem) {
  const auto buffer = take_ownership(BIO_new(BIO_s_mem()), BIO_vfree);
  RIDGELINE_CHECK(write_pem(buffer.get()) == 1);
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(buffer.get(), &text);
  return {text, size};
}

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

RunSecret::Certificate RunSecret::derive_certificate(const std::vector<std::string>& host_names) const {
  // Ed25519 signatures are deterministic, so every host builds the same certificate.
  const Key seed = derive_key("tls");
  const auto key =
      take_ownership(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  std::vector<std::string> entries;
  entries.reserve(host_names.size());
  for (const std::string& name : host_names)
    entries.push_back(fmt::format("{}:{}", SocketAddress::parse(name + ":0") ? "IP" : "DNS", name));
  const std::string alternative_names = fmt::format("{}", fmt::join(entries, ","));
  const auto extension = take_ownership(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, alternative_names.c_str()), X509_EXTENSION_free);

  const auto owner = take_ownership(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_NAME* subject = X509_get_subject_name(certificate);
  RIDGELINE_CHECK(
      X509_set_version(certificate, X509_VERSION_3) && ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) &&
      X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC, to_unsigned("Ridgeline test bed"), -1, -1, 0) &&
      X509_set_issuer_name(certificate, subject) &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") &&
      X509_set_pubkey(certificate, key.get()) && X509_add_ext(certificate, extension.get(), -1) &&
      X509_sign(certificate, key.get(), nullptr) > 0);
  return {format_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
          format_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace ridgeline
