#pragma once

#include <functional>
#include <memory>

#include "client/websocket/endpoints.h"
#include "runtime/event_loop.h"

namespace ridgeline {

struct WebSocketOptions {
  // Optional. Returns the rate to read at, for the test bed's slow viewers. Called for every message; 0 is no limit.
  std::function<DataRate()> get_read_rate_limit;
  // Optional. Says why dialing failed or a connection ended. `is_refused` means that the gateway rejected the token.
  std::function<void(GatewayId gateway, const std::string& message, bool is_refused)> on_error;
  // The client will not subscribe, so a gateway that admits no more live streams still accepts it.
  bool is_archive_only = false;
};

// The transport of a ViewerClient: peer {Role::kGateway, i} is endpoints.gateway_urls[i]. It runs on the thread of
// `loop`, and delivers to that loop's node: messages, and empty ones while a large one is still arriving. Throws
// ConfigError for an invalid URL or certificate file.
std::unique_ptr<WiredNetwork> make_websocket_network(EventLoop& loop, const Endpoints& endpoints,
                                                     WebSocketOptions options = {});

}  // namespace ridgeline
