#pragma once

#include "client/websocket/endpoints.h"
#include "config/http_config.h"
#include "core/bytes.h"

namespace ridgeline {

// A validated Webhook.
struct WebhookTarget {
  // Throws ConfigError, which quotes neither the secret nor the URL's path.
  explicit WebhookTarget(const Webhook& webhook);

  // A hash of the URL.
  std::uint64_t id = 0;
  GatewayAddress address;
  // With any query.
  std::string path;
  Bytes key;
  bool includes_unconfirmed = false;
};

}  // namespace ridgeline
