#include "gateway/http/tls_identity.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "core/error.h"

namespace ridgeline {

std::shared_ptr<TlsIdentity> load_tls_identity(const HttpConfig& config) {
  if (config.tls_certificate_file.empty() != config.tls_private_key_file.empty()) {
    throw ConfigError("tls_certificate_file and tls_private_key_file must be set together");
  }
  if (config.tls_certificate_file.empty()) return nullptr;
  auto identity = std::make_shared<TlsIdentity>();
  SSL_CTX* context = identity->context.native_handle();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  const auto make_error = [&](std::string_view reason) {
    return ConfigError(fmt::format("cannot use tls_certificate_file {} with tls_private_key_file {}: {}",
                                   config.tls_certificate_file.string(), config.tls_private_key_file.string(), reason));
  };
  // OpenSSL's own callback would wait for the passphrase on the terminal.
  const auto is_encrypted = std::make_shared<bool>(false);
  identity->context.set_password_callback([is_encrypted](std::size_t /*max_size*/, auto /*purpose*/) {
    *is_encrypted = true;
    return std::string();
  });
  try {
    identity->context.use_certificate_chain_file(config.tls_certificate_file);
    identity->context.use_private_key_file(config.tls_private_key_file, boost::asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw make_error(*is_encrypted ? "the key has a passphrase; remove it with `openssl pkey`"
                                   : error.code().message());
  }
  // OpenSSL accepts a key of another algorithm as the start of a second identity.
  if (SSL_CTX_check_private_key(context) != 1) throw make_error("the key does not belong to the certificate");

  using std::filesystem::perms;
  if ((std::filesystem::status(config.tls_private_key_file).permissions() & perms::others_read) != perms::none) {
    spdlog::warn("every user can read tls_private_key_file {}; run chmod o-r on it",
                 config.tls_private_key_file.string());
  }
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context)), &expiry);
  identity->expiry = UtcTime{std::chrono::seconds{::timegm(&expiry)}};
  return identity;
}

}  // namespace ridgeline
