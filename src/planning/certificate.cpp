#include "planning/certificate.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <vector>

#include "core/error.h"
#include "planning/addresses.h"

namespace ridgeline {
namespace {

constexpr long kSecondsPerDay = 86'400;
// With the day of backdating, this is the most that Apple's platforms accept.
constexpr long kValidityDays = 824;
constexpr long kRenewalDays = 90;
// 9999-12-31T23:59:59Z.
constexpr std::time_t kNoExpiryTime = 253'402'300'799;

template <typename T>
using Owner = std::unique_ptr<T, void (*)(T*)>;

bool is_ip_address(const std::string& host) { return parse_address(host, kHttpsPort).has_value(); }

template <typename T>
Owner<T> parse_pem(const std::string& text, T* (*read_object)(BIO*, T**, pem_password_cb*, void*), void (*free)(T*)) {
  const Owner<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_vfree);
  return {read_object(input.get(), nullptr, nullptr, nullptr), free};
}

std::string take_text(BIO* output) {
  std::string text(BIO_ctrl_pending(output), '\0');
  RIDGELINE_CHECK(BIO_read(output, text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

void add_extension(X509* certificate, int identifier, const std::string& value) {
  const Owner<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()),
                                        X509_EXTENSION_free);
  RIDGELINE_CHECK(extension && X509_add_ext(certificate, extension.get(), -1));
}

struct Issuance {
  Owner<EVP_PKEY> key;
  // Null for Ed25519.
  const EVP_MD* digest = nullptr;
  std::uint64_t serial_number = 0;
  std::time_t not_before = 0;
  std::time_t not_after = 0;
};

ServerCertificate sign_certificate(const std::string& common_name, const std::set<std::string>& hosts,
                                   const Issuance& issuance) {
  EVP_PKEY* key = issuance.key.get();
  const Owner<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  RIDGELINE_CHECK(key && certificate);

  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  X509_NAME* subject = X509_get_subject_name(certificate);
  RIDGELINE_CHECK(X509_set_version(certificate, X509_VERSION_3) &&
                  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), issuance.serial_number) &&
                  X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC,
                                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) &&
                  X509_set_issuer_name(certificate, subject) &&
                  ASN1_TIME_set(X509_getm_notBefore(certificate), issuance.not_before) &&
                  ASN1_TIME_set(X509_getm_notAfter(certificate), issuance.not_after) &&
                  X509_set_pubkey(certificate, key));
  add_extension(certificate, NID_subject_alt_name, fmt::format("{}", fmt::join(names, ",")));
  add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate, NID_ext_key_usage, "serverAuth");

  const Owner<BIO> output(BIO_new(BIO_s_mem()), BIO_vfree);
  RIDGELINE_CHECK(X509_sign(certificate, key, issuance.digest) > 0 && PEM_write_bio_X509(output.get(), certificate));
  std::string certificate_text = take_text(output.get());
  RIDGELINE_CHECK(PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr));
  return {std::move(certificate_text), take_text(output.get())};
}

}  // namespace

ServerCertificate generate_certificate(const std::string& common_name, const std::set<std::string>& hosts) {
  std::uint64_t serial_number = 0;
  RIDGELINE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof serial_number) == 1);
  const std::time_t now = std::time(nullptr);
  // Clients look a trusted certificate up by its subject, and trust two of a gateway during a renewal.
  return sign_certificate(fmt::format("{} {:016x}", common_name, serial_number), hosts,
                          {.key = {EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free},
                           .digest = EVP_sha256(),
                           .serial_number = serial_number,
                           .not_before = now - kSecondsPerDay,
                           .not_after = now + kValidityDays * kSecondsPerDay});
}

ServerCertificate derive_certificate(const std::string& common_name, const std::set<std::string>& hosts,
                                     const Key& seed) {
  EVP_PKEY* key = EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size());
  return sign_certificate(common_name, hosts,
                          {.key = {key, EVP_PKEY_free}, .serial_number = 1, .not_after = kNoExpiryTime});
}

bool is_certificate_usable(const ServerCertificate& server, const std::set<std::string>& hosts) {
  const Owner<X509> certificate = parse_pem(server.certificate, PEM_read_bio_X509, X509_free);
  const Owner<EVP_PKEY> key = parse_pem(server.private_key, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  if (!certificate || !key || X509_check_private_key(certificate.get(), key.get()) != 1) return false;
  std::time_t renewal_time = std::time(nullptr) + kRenewalDays * kSecondsPerDay;
  return X509_cmp_time(X509_get0_notAfter(certificate.get()), &renewal_time) > 0 &&
         std::ranges::all_of(hosts, [&](const std::string& host) {
           return (is_ip_address(host) ? X509_check_ip_asc(certificate.get(), host.c_str(), 0)
                                       : X509_check_host(certificate.get(), host.c_str(), 0, 0, nullptr)) == 1;
         });
}

}  // namespace ridgeline
