#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <boost/mp11/algorithm.hpp>

#include "gateway/http/handlers.h"
#include "gateway/http/utc_text.h"
#include "wire/viewer_messages.h"

namespace ridgeline {
namespace {

// A client's largest message is a subscription or an archive request.
constexpr std::size_t kMaxClientMessageBytes = 4 << 10;

// A write costs more than the copy of its bytes; see journal/gateway-overload.md.
constexpr Duration kMaxBatchInterval = 100ms;
// Up to that interval, the gateway makes at most 20,000 writes a second, so that few viewers pay little latency.
constexpr Duration kBatchIntervalPerStream = 50us;
// The window of a new subscription grows by round trips.
constexpr Duration kPrimingBatchInterval = 30ms;
// Connections share these ticks, so that a thread wakes once for many.
using BatchTick = std::chrono::duration<std::int64_t, std::centi>;
constexpr std::size_t kMaxBatchSize = 32;
// Consecutive pages and nearby seeks share one entry in the audit log.
constexpr Duration kAuditResolution = 10min;

// Video that has waited this long for a viewer's acks is late, unless it is the cached video of a new subscription.
constexpr Duration kMaxTimelyAge = 150ms;
constexpr Duration kPrimingDuration = 2s;

// Records a read of the archive in the audit log. Returns the camera if `message` is a subscription.
std::optional<CameraId> audit_message(const Exchange& exchange, const Message& message) {
  const std::optional<ViewerMessage> parsed = parse_viewer_message(message);
  const auto audit_content = [&]<typename Content>(const Content& content) -> std::optional<CameraId> {
    if constexpr (requires { content.lookback; }) {
      return content.camera;
    } else if constexpr (std::is_same_v<Content, ArchiveRequest>) {
      const ArchiveQuery& query = content.query;
      if (content.is_timeline) return std::nullopt;
      audit_repeated_request(
          exchange, "read_archive",
          {{"camera", query.camera}, {"begin", format_utc(query.begin)}, {"end", format_utc(query.end)}},
          {query.camera, query.begin.time_since_epoch() / kAuditResolution,
           query.end.time_since_epoch() / kAuditResolution});
    }
    return std::nullopt;
  };
  return parsed ? std::visit(audit_content, *parsed) : std::nullopt;
}

// What one connection has learned about the cameras that have no site.
struct CameraLookup {
  int unknown_count = 0;
  std::set<CameraId> known_cameras;
  MonotonicTime refresh_time = kDistantPast;
};

// With an entry for every number, one client could fill the disk. So cameras that this gateway does not know yet are
// logged only up to a limit, and then as null.
Task<> audit_subscription(Exchange& exchange, CameraId camera, CameraLookup& lookup) {
  constexpr int kMaxUnknownCameraCount = 16;
  // A round trip to the gateway's thread for each of thousands would delay the client's heartbeats past their timeout.
  constexpr Duration kRefreshInterval = 1s;
  const auto list_cameras = [](Gateway& gateway, MonotonicTime /*now*/) { return gateway.list_camera_ids(); };
  const bool has_site = exchange.server.get_directory()->get_sites().contains({Role::kCamera, camera});
  if (!has_site && exchange.server.get_now() - lookup.refresh_time >= kRefreshInterval) {
    lookup.known_cameras = co_await exchange.server.call_gateway(list_cameras);
    lookup.refresh_time = exchange.server.get_now();
  }
  const bool is_known = has_site || lookup.known_cameras.contains(camera);
  if (!is_known && lookup.unknown_count <= kMaxUnknownCameraCount) ++lookup.unknown_count;
  const bool is_named = is_known || lookup.unknown_count <= kMaxUnknownCameraCount;
  audit_repeated_request(exchange, "watch", {{"camera", is_named ? Json(camera) : Json()}});
}

bool is_archive_block(const Message& message) {
  constexpr std::size_t kType = boost::mp11::mp_find<ViewerMessage, ArchiveBlock>::value;
  return message.header.size() >= 2 && message.header[1] == kType;
}

bool is_late_video(const Message& message) {
  const std::optional<ViewerMessage> parsed = message.body.empty() ? std::nullopt : parse_viewer_message(message);
  const auto is_late = [](const auto& content) {
    if constexpr (requires { content.min_age; }) return content.min_age > kMaxTimelyAge;
    return false;
  };
  return parsed && std::visit(is_late, *parsed);
}

// Returns when the connection has failed, or has been refused.
Task<> forward_to_gateway(Exchange& exchange, MessageSocket& socket, ViewerLink& link,
                          MonotonicTime& subscription_time) {
  constexpr int kMaxUnhandledMessageCount = 32;
  CameraLookup camera_lookup;
  try {
    for (std::uint64_t message_count = 1;; ++message_count) {
      // A client sends heartbeats, so silence means that it has gone.
      exchange.connection.start_timeout();
      Message message = co_await socket.read_message();
      const std::optional<CameraId> subscribed_camera = audit_message(exchange, message);
      if (subscribed_camera) {
        if (!exchange.stream_ticket) co_await admit_stream(exchange);
        subscription_time = exchange.server.get_now();
      }
      link.post_to_gateway(std::move(message));
      if (subscribed_camera) co_await audit_subscription(exchange, *subscribed_camera, camera_lookup);
      if (message_count % kMaxUnhandledMessageCount == 0) co_await link.wait_for_gateway();
    }
  } catch (const std::runtime_error&) {
    exchange.connection.abort();
    link.get_mailbox().get_sender().push(std::nullopt);
  }
}

// Waits for a message, and appends it and those behind it to `batch`. Returns false if the connection ends after them.
Task<bool> take_batch(ViewerLink& link, std::vector<Message>& batch) {
  std::optional<std::optional<Message>> item(std::in_place, co_await link.get_mailbox().pop());
  for (; item && *item; item = link.get_mailbox().try_pop()) {
    batch.push_back(**std::move(item));
    if (batch.size() == kMaxBatchSize) co_return true;
  }
  co_return !item;
}

Duration choose_batch_interval(const Exchange& exchange, bool is_priming) {
  const ServerState& server = exchange.server;
  const auto stream_count = server.admission.count_streams();
  if (stream_count <= server.config.limits.guaranteed_stream_count) return 0s;
  if (!exchange.is_batched) return BatchTick{1};
  const auto interval = std::chrono::ceil<BatchTick>(static_cast<std::int64_t>(stream_count) * kBatchIntervalPerStream);
  return std::min<Duration>(interval, is_priming ? kPrimingBatchInterval : kMaxBatchInterval);
}

// Returns when either side has closed the connection.
Task<> forward_to_client(Exchange& exchange, MessageSocket& socket, ViewerLink& link,
                         const MonotonicTime& subscription_time) {
  asio::steady_timer timer(exchange.connection.get_executor());
  std::vector<Message> batch;
  try {
    for (bool is_open = true; is_open && !*exchange.is_evicted;) {
      is_open = co_await take_batch(link, batch);
      co_await socket.write_batch(batch);
      const bool is_priming = exchange.server.get_now() - subscription_time < kPrimingDuration;
      ServerCounters& counters = exchange.server.counters;
      for (const Message& message : batch) {
        link.mark_sent(message);
        // Closing live streams would not lower the load of archive reads.
        if (is_archive_block(message)) continue;
        counters.stream_sent_bytes += get_size_bytes(message);
        if (!is_priming && is_late_video(message)) counters.late_stream_bytes += get_size_bytes(message);
      }
      const bool is_drained = batch.size() < kMaxBatchSize;
      batch.clear();
      const Duration interval = choose_batch_interval(exchange, is_priming);
      if (interval == 0s || !is_drained) continue;
      co_await wait_for_timer(timer, std::chrono::floor<BatchTick>(std::chrono::steady_clock::now()) + interval);
    }
  } catch (const boost::system::system_error&) {
    // The pending read ends too, when the connection is aborted.
  }
  exchange.connection.abort();
}

// Beast would refuse these in plain text.
void check_handshake(HttpConnection& connection) {
  constexpr std::size_t kMaxKeyLength = 24;
  const ParsedRequest& request = connection.get_request();
  if (!boost::beast::websocket::is_upgrade(request.message) || request.get_header(http::field::host).empty() ||
      request.get_header(http::field::sec_websocket_key).empty() ||
      request.get_header(http::field::sec_websocket_key).size() > kMaxKeyLength) {
    throw make_bad_request("a WebSocket handshake needs HTTP/1.1, Host, Connection, Upgrade and Sec-WebSocket-Key");
  }
  if (request.get_header(http::field::sec_websocket_version) != "13") {
    connection.set_header("Sec-WebSocket-Version", "13");
    throw HttpError(http::status::upgrade_required, "upgrade_required", "Sec-WebSocket-Version must be 13");
  }
}

}  // namespace

Task<> handle_stream(Exchange& exchange) {
  if (exchange.connection.get_request().get_header(http::field::upgrade).empty()) {
    throw HttpError(http::status::upgrade_required, "upgrade_required", "this path takes only WebSocket connections");
  }
  check_handshake(exchange.connection);
  const std::unique_ptr<MessageSocket> socket =
      co_await exchange.connection.upgrade_to_websocket(kMaxClientMessageBytes);
  ViewerLink link(exchange.server.viewer_peers, exchange.connection.get_executor(), exchange.is_evicted);
  MonotonicTime subscription_time = kDistantPast;
  using asio::experimental::awaitable_operators::operator&&;
  co_await (forward_to_gateway(exchange, *socket, link, subscription_time) &&
            forward_to_client(exchange, *socket, link, subscription_time));
}

}  // namespace ridgeline
