#pragma once

#include "gateway/http/mailbox.h"
#include "gateway/http/server_state.h"

namespace ridgeline {

// Runs `action(archive, now, callback)` on the gateway's thread, and returns the value that `callback` receives.
template <typename Result, typename Action>
Task<Result> call_archive(ServerState& server, Action action) {
  Mailbox<Result> results(co_await asio::this_coro::executor);
  const auto start_request = [&loop = server.loop, action, sender = results.get_sender()](Gateway& gateway,
                                                                                          MonotonicTime now) {
    action(gateway.get_archive(), now,
           [sender](MonotonicTime /*now*/, Result result) { sender.push(std::move(result)); });
    loop.request_poll();
    return true;
  };
  co_await server.call_gateway(start_request);
  co_return co_await results.pop();
}

}  // namespace ridgeline
