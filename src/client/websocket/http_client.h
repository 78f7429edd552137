#pragma once

#include <nlohmann/json.hpp>

#include "client/websocket/message_socket.h"
#include "core/error.h"
#include "core/units.h"

namespace ridgeline {

using HttpRequest = http::request<http::string_body>;
using HttpResponse = http::response<http::string_body>;

inline constexpr Duration kApiTimeout = 5s;

// Sends `request` to one gateway, adding Host and any token, and blocks for the whole response.
// Throws boost::system::system_error if no part of it arrives for `timeout`.
HttpResponse send_http_request(const Endpoints& endpoints, std::size_t gateway_index, HttpRequest request,
                               Duration timeout);

// The response has "Retry-After: 0": the request had no effect, and is likely to succeed now.
class RetryRequestedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The response has status 404.
class UnknownResourceError : public ConfigError {
 public:
  using ConfigError::ConfigError;
};

struct ApiReply {
  std::size_t gateway_index = 0;
  nlohmann::ordered_json body;
};

// Sends a request to the first gateway that answers, from `first_index` on, with `body` unless that is null. Throws
// ConfigError with the gateway's message for bad input or a refused token, and std::runtime_error for other failures.
ApiReply request_json(const Endpoints& endpoints, http::verb method, const std::string& target,
                      const nlohmann::ordered_json& body = nullptr, std::size_t first_index = 0,
                      Duration timeout = kApiTimeout);

inline ApiReply fetch_json(const Endpoints& endpoints, const std::string& target, std::size_t first_index = 0) {
  return request_json(endpoints, http::verb::get, target, nullptr, first_index);
}

}  // namespace ridgeline
