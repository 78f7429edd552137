#pragma once

#include <set>
#include <string>

#include "core/key.h"

namespace ridgeline {

// PEM.
struct ServerCertificate {
  std::string certificate;
  std::string private_key;
};

// Returns a self-signed P-256 certificate that can sign no other. Each host is a DNS name or an IP address.
ServerCertificate generate_certificate(const std::string& common_name, const std::set<std::string>& hosts);
// Like generate_certificate(), but with Ed25519 and no expiry, so that equal arguments give equal results.
ServerCertificate derive_certificate(const std::string& common_name, const std::set<std::string>& hosts,
                                     const Key& seed);

// Whether the two parts match, cover every host, and stay valid for 90 more days.
bool is_certificate_usable(const ServerCertificate& server, const std::set<std::string>& hosts);

}  // namespace ridgeline
