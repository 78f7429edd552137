#pragma once

#include <boost/asio/ssl/context.hpp>

#include "config/http_config.h"

namespace ridgeline {

// The server's certificate and private key, as their files were when it was loaded.
struct TlsIdentity {
  boost::asio::ssl::context context{boost::asio::ssl::context::tls_server};
  UtcTime expiry;
};

// Null if `config` has no TLS files. Throws ConfigError.
std::shared_ptr<TlsIdentity> load_tls_identity(const HttpConfig& config);

}  // namespace ridgeline
