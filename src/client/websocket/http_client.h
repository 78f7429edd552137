#pragma once

#include <nlohmann/json.hpp>

#include "client/websocket/message_socket.h"
#include "core/units.h"

namespace ridgeline {

using HttpRequest = http::request<http::string_body>;
using HttpResponse = http::response<http::string_body>;

// Sends `request` to one gateway, adding Host and any token, and blocks for the whole response.
// Throws boost::system::system_error if it does not arrive in full within `timeout`.
HttpResponse send_http_request(const Endpoints& endpoints, std::size_t gateway_index, HttpRequest request,
                               Duration timeout);

struct ApiReply {
  std::size_t gateway_index = 0;
  nlohmann::ordered_json body;
};

// GETs `target` from the first gateway that answers. Throws ConfigError with the gateway's message for a 4xx status,
// and std::runtime_error if no gateway answers.
ApiReply fetch_json(const Endpoints& endpoints, const std::string& target);

}  // namespace ridgeline
