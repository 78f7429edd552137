#pragma once

#include <functional>

#include "client/viewer_client.h"
#include "client/websocket/task.h"

namespace ridgeline {

// Runs one ViewerClient: inside the gateway for an HTTP request, or over WebSockets for the command line.
class ClientHost {
 public:
  using Action = std::function<void(ViewerClient& client, MonotonicTime now)>;

  virtual ~ClientHost() = default;

  // Call once. `listener` must exist whenever the executor runs, until the host is destroyed.
  virtual void start(ViewerClient::Listener& listener) = 0;
  // Runs `action` now, and polls the client afterwards.
  virtual void use_client(const Action& action) = 0;
  [[nodiscard]] virtual asio::any_io_executor get_executor() = 0;
};

}  // namespace ridgeline
