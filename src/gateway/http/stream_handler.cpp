#include <boost/asio/experimental/awaitable_operators.hpp>

#include "gateway/http/handlers.h"

namespace ridgeline {
namespace {

// A client's largest message is a subscription or an archive request.
constexpr std::size_t kMaxClientMessageBytes = 4 << 10;

// Returns when the connection has failed.
Task<> forward_to_gateway(HttpConnection& connection, MessageSocket& socket, ViewerLink& link) {
  constexpr int kMaxUnhandledMessageCount = 32;
  try {
    for (std::uint64_t message_count = 1;; ++message_count) {
      // A client sends heartbeats, so silence means that it has gone.
      connection.start_timeout();
      Message message = co_await socket.read_message();
      link.post_to_gateway(std::move(message));
      if (message_count % kMaxUnhandledMessageCount == 0) co_await link.wait_for_gateway();
    }
  } catch (const boost::system::system_error&) {
    connection.abort();
    link.get_mailbox().get_sender().push(std::nullopt);
  }
}

// Returns when either side has closed the connection.
Task<> forward_to_client(Exchange& exchange, MessageSocket& socket, ViewerLink& link) {
  try {
    while (true) {
      const std::optional<Message> message = co_await link.get_mailbox().pop();
      if (!message) break;
      co_await socket.write_message(*message);
      link.mark_sent(*message);
      exchange.server.counters.stream_sent_bytes += get_size_bytes(*message);
    }
  } catch (const boost::system::system_error&) {
    // The pending read ends too, when the connection is aborted.
  }
  exchange.connection.abort();
}

}  // namespace

Task<> handle_stream(Exchange& exchange) {
  if (exchange.connection.get_request().get_header(http::field::upgrade).empty()) {
    throw HttpError(http::status::upgrade_required, "upgrade_required", "this path takes only WebSocket connections");
  }
  const std::unique_ptr<MessageSocket> socket =
      co_await exchange.connection.upgrade_to_websocket(kMaxClientMessageBytes);
  ViewerLink link(exchange.server.viewer_peers, exchange.connection.get_executor());
  using asio::experimental::awaitable_operators::operator&&;
  co_await (forward_to_gateway(exchange.connection, *socket, link) && forward_to_client(exchange, *socket, link));
}

}  // namespace ridgeline
