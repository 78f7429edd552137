#include "client/websocket/endpoints.h"

#include <fmt/format.h>

#include <boost/asio/ip/address.hpp>
#include <boost/url/parse.hpp>
#include <nlohmann/json.hpp>

#include "core/error.h"
#include "runtime/text_file.h"

namespace ridgeline {

Endpoints read_endpoints_file(const std::filesystem::path& path) {
  const std::string text = read_text_file(path);
  try {
    const auto document = nlohmann::json::parse(text);
    return {.gateway_urls = document.at("gateways").get<std::vector<std::string>>(),
            .token = document.at("token").get<std::string>(),
            .certificate_authority_file = document.value("certificate_authority_file", "")};
  } catch (const nlohmann::json::exception&) {
    // The parser's message can quote the token.
    throw ConfigError(fmt::format(R"({}: expected {{"gateways": ["URL", ...], "token": "TOKEN"}})", path.string()));
  }
}

std::string format_endpoints(const Endpoints& endpoints) {
  nlohmann::ordered_json document{{"gateways", endpoints.gateway_urls}, {"token", endpoints.token}};
  if (!endpoints.certificate_authority_file.empty()) {
    document["certificate_authority_file"] = endpoints.certificate_authority_file;
  }
  return document.dump(2) + "\n";
}

bool is_loopback_host(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

GatewayAddress parse_gateway_url(std::string_view text) {
  using boost::urls::scheme;
  const auto url = boost::urls::parse_absolute_uri(text);
  const scheme scheme_id = url ? url->scheme_id() : scheme::none;
  const bool uses_tls = scheme_id == scheme::https || scheme_id == scheme::wss;
  if ((!uses_tls && scheme_id != scheme::http && scheme_id != scheme::ws) || url->encoded_host().empty() ||
      url->has_userinfo() || url->has_query() || url->encoded_path().size() > 1 ||
      (url->has_port() && url->port() != std::to_string(url->port_number()))) {
    // The text is not quoted, because its query or user part can hold a secret.
    throw ConfigError("a gateway URL must be http://HOST[:PORT] or https://HOST[:PORT], with nothing after the port");
  }
  const char* default_port = uses_tls ? "443" : "80";
  GatewayAddress address{.uses_tls = uses_tls,
                         .host = url->host_address(),
                         .port = url->has_port() ? std::string(url->port()) : default_port,
                         .authority = std::string(url->encoded_host_and_port())};
  if (!uses_tls && !is_loopback_host(address.host)) {
    throw ConfigError(fmt::format("gateway URL {} must use https, because its host is not a loopback address", text));
  }
  return address;
}

}  // namespace ridgeline
