#include <boost/asio/experimental/awaitable_operators.hpp>

#include "gateway/http/handlers.h"
#include "gateway/http/utc_text.h"
#include "wire/viewer_messages.h"

namespace ridgeline {
namespace {

// A client's largest message is a subscription or an archive request.
constexpr std::size_t kMaxClientMessageBytes = 4 << 10;

// Consecutive pages and nearby seeks share one entry in the audit log.
constexpr Duration kAuditResolution = 10min;

// Records `message` in the audit log. Returns whether it is a subscription.
bool audit_message(const Exchange& exchange, const Message& message) {
  const std::optional<ViewerMessage> parsed = parse_viewer_message(message);
  const auto audit_content = [&]<typename Content>(const Content& content) {
    constexpr bool kIsSubscription = requires { content.lookback; };
    if constexpr (kIsSubscription) {
      audit_repeated_request(exchange, "watch", {{"camera", content.camera}});
    } else if constexpr (std::is_same_v<Content, ArchiveRequest>) {
      const ArchiveQuery& query = content.query;
      if (content.is_timeline) return false;
      audit_repeated_request(
          exchange, "read_archive",
          {{"camera", query.camera}, {"begin", format_utc(query.begin)}, {"end", format_utc(query.end)}},
          {query.camera, query.begin.time_since_epoch() / kAuditResolution,
           query.end.time_since_epoch() / kAuditResolution});
    }
    return kIsSubscription;
  };
  return parsed && std::visit(audit_content, *parsed);
}

// Returns when the connection has failed, or has been refused.
Task<> forward_to_gateway(Exchange& exchange, MessageSocket& socket, ViewerLink& link) {
  constexpr int kMaxUnhandledMessageCount = 32;
  try {
    for (std::uint64_t message_count = 1;; ++message_count) {
      // A client sends heartbeats, so silence means that it has gone.
      exchange.connection.start_timeout();
      Message message = co_await socket.read_message();
      if (audit_message(exchange, message) && !exchange.stream_ticket) co_await admit_stream(exchange);
      link.post_to_gateway(std::move(message));
      if (message_count % kMaxUnhandledMessageCount == 0) co_await link.wait_for_gateway();
    }
  } catch (const std::runtime_error&) {
    exchange.connection.abort();
    link.get_mailbox().get_sender().push(std::nullopt);
  }
}

// Returns when either side has closed the connection.
Task<> forward_to_client(Exchange& exchange, MessageSocket& socket, ViewerLink& link) {
  try {
    while (true) {
      const std::optional<Message> message = co_await link.get_mailbox().pop();
      if (!message || *exchange.is_evicted) break;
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
  co_await (forward_to_gateway(exchange, *socket, link) && forward_to_client(exchange, *socket, link));
}

}  // namespace ridgeline
