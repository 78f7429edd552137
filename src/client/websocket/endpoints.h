#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace ridgeline {

// How a client reaches the gateways' public API.
struct Endpoints {
  // "http://HOST:PORT" or "https://HOST:PORT".
  std::vector<std::string> gateway_urls;
  std::string token;
  // PEM certificates to trust instead of the system's.
  std::filesystem::path certificate_authority_file;
};

// Reads {"gateways": [URL, ...], "token": TOKEN}, as `ridgeline up` writes it. Throws ConfigError.
Endpoints read_endpoints_file(const std::filesystem::path& path);
// Returns the text of such a file, which holds a secret.
std::string format_endpoints(const Endpoints& endpoints);

struct GatewayAddress {
  bool uses_tls = false;
  // Without the brackets of an IPv6 literal.
  std::string host;
  std::string port;
  // The value of the Host header.
  std::string authority;
};

// Accepts http, https, ws and wss URLs without a path. Throws ConfigError otherwise, and for a URL that would carry
// the token off loopback without TLS.
GatewayAddress parse_gateway_url(std::string_view text);

bool is_loopback_host(const std::string& host);

}  // namespace ridgeline
