#pragma once

#include "gateway/http/client_host.h"
#include "gateway/http/server_state.h"

namespace ridgeline {

// A client of this process's gateway. It runs on `executor` beside its owner, so it keeps its connection alive while
// the owner waits for a slow socket.
class LocalClient final : public ClientHost {
 public:
  LocalClient(ServerState& server, const asio::any_io_executor& executor);
  ~LocalClient() override;  // NOLINT(bugprone-exception-escape)

  void start(ViewerClient::Listener& listener) override;
  void use_client(const Action& action) override;
  asio::any_io_executor get_executor() override;

 private:
  struct Driver;
  std::shared_ptr<Driver> driver_;
};

}  // namespace ridgeline
