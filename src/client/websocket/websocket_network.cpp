#include "client/websocket/websocket_network.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <deque>
#include <map>

#include "client/websocket/message_socket.h"
#include "core/error.h"

namespace ridgeline {
namespace {

constexpr Duration kDialTimeout = 3s;
// Longer than the interval of a gateway's heartbeats, so only a message that delays them has its progress reported.
constexpr Duration kProgressInterval = 500ms;
constexpr Duration kMinRedialDelay = 100ms;
constexpr Duration kMaxRedialDelay = 1s;
constexpr std::size_t kMaxBacklogBytes = std::size_t{16} << 20;
// Keeps a rate-limited reader's backlog at the gateway, as a slow link would, and not in this host's kernel.
constexpr int kRateLimitedReceiveBufferBytes = 64 << 10;

// One attempt to reach a gateway, and the connection that results from it.
struct Connection {
  explicit Connection(asio::io_context& io_context)
      : stream(ByteStream::Socket(io_context)),
        socket(stream, sizeof(std::uint32_t) + kMaxMessageHeaderBytes + kMaxMessageBodyBytes),
        timer(io_context) {}

  ByteStream stream;
  MessageSocket socket;
  // Times the dial, then paces reads, then delays the next attempt.
  asio::steady_timer timer;
  std::deque<Message> backlog;
  std::size_t backlog_bytes = 0;
  bool is_connected = false;
  // Once set, the network may be destroyed, so coroutines must return without using it.
  bool is_cancelled = false;
};

Task<> write_backlog(std::shared_ptr<Connection> connection) {
  try {
    while (!connection->backlog.empty()) {
      co_await connection->socket.write_message(connection->backlog.front());
      connection->backlog_bytes -= get_size_bytes(connection->backlog.front());
      connection->backlog.pop_front();
    }
  } catch (const boost::system::system_error&) {
    connection->stream.close();
  }
}

class WebSocketNetwork final : public WiredNetwork {
 public:
  WebSocketNetwork(EventLoop& loop, const Endpoints& endpoints, WebSocketOptions options)
      : loop_(loop),
        options_(std::move(options)),
        endpoints_(endpoints),
        tls_context_(make_client_tls_context(endpoints)) {
    for (const std::string& url : endpoints.gateway_urls) addresses_.push_back(parse_gateway_url(url));
  }

  // NOLINTNEXTLINE(bugprone-exception-escape): cancelling a timer cannot fail.
  ~WebSocketNetwork() override {
    while (!connections_.empty()) disconnect(connections_.begin()->first);
  }

  void connect(NodeId peer) override {
    RIDGELINE_CHECK(peer.role == Role::kGateway && peer.index < addresses_.size());
    if (!connections_.contains(peer)) start_connection(peer, kMinRedialDelay);
  }

  void disconnect(NodeId peer) override {
    const auto entry = connections_.extract(peer);
    if (!entry) return;
    entry.mapped()->is_cancelled = true;
    entry.mapped()->stream.close();
    entry.mapped()->timer.cancel();
  }

  void send(NodeId peer, Message message) override {
    const auto entry = connections_.find(peer);
    if (entry == connections_.end() || !entry->second->is_connected) return;
    Connection& connection = *entry->second;
    if (connection.backlog_bytes > kMaxBacklogBytes) return connection.stream.close();
    connection.backlog_bytes += get_size_bytes(message);
    connection.backlog.push_back(std::move(message));
    if (connection.backlog.size() == 1) {
      asio::co_spawn(loop_.get_io_context(), write_backlog(entry->second), asio::detached);
    }
  }

  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override {
    const auto entry = connections_.find(peer);
    return entry == connections_.end() ? 0 : entry->second->backlog_bytes;
  }

 private:
  void start_connection(NodeId peer, Duration redial_delay) {
    const auto connection = connections_[peer] = std::make_shared<Connection>(loop_.get_io_context());
    // An exception from the node must end the program, as it does on any other transport.
    asio::co_spawn(loop_.get_io_context(), run_connection(peer, connection, redial_delay),
                   [](const std::exception_ptr& exception) {
                     if (exception) std::rethrow_exception(exception);
                   });
  }

  Task<> run_connection(NodeId peer, std::shared_ptr<Connection> connection, Duration redial_delay) {
    if (connection->is_cancelled) co_return;
    std::string reason;
    bool is_refused = false;
    try {
      const http::status status = co_await dial(peer, connection);
      is_refused = status == http::status::unauthorized;
      reason = is_refused ? "the gateway refused the token" : fmt::format("HTTP status {}", fmt::underlying(status));
      if (status == http::status::switching_protocols) co_await deliver_messages(peer, *connection);
    } catch (const boost::system::system_error& error) {
      reason = error.code() == asio::error::operation_aborted ? "timeout" : error.code().message();
    }
    connection->stream.close();
    if (!connection->is_cancelled && options_.on_error) options_.on_error(peer.index, reason, is_refused);
    if (!connection->is_cancelled && std::exchange(connection->is_connected, false)) {
      redial_delay = kMinRedialDelay;
      loop_.get_node().handle_disconnected(loop_.get_now(), peer);
      loop_.request_poll();
    }
    if (!connection->is_cancelled) co_await wait_for_timer(connection->timer, redial_delay);
    if (!connection->is_cancelled) start_connection(peer, std::min(2 * redial_delay, kMaxRedialDelay));
  }

  Task<http::status> dial(NodeId peer, std::shared_ptr<Connection> connection) {
    connection->timer.expires_after(kDialTimeout);
    connection->timer.async_wait([connection](boost::system::error_code error) {
      if (!error && !connection->is_connected) connection->stream.close();
    });
    // Copies, because the network may be destroyed during any wait.
    const GatewayAddress address = addresses_[peer.index];
    const std::string token = endpoints_.token;
    const bool is_archive_only = options_.is_archive_only;
    reload_certificates();
    co_await connection->stream.connect(address, tls_context_);
    co_return co_await connection->socket.request_upgrade(address, token, is_archive_only);
  }

  // A recorder runs for longer than a gateway's certificate lasts.
  void reload_certificates() try {
    if (!endpoints_.certificate_authority_file.empty()) tls_context_ = make_client_tls_context(endpoints_);
  } catch (const ConfigError&) {
    // The file is being replaced, so the previous certificates stay.
  }

  Task<> deliver_messages(NodeId peer, Connection& connection) {
    if (connection.is_cancelled) co_return;
    if (options_.get_read_rate_limit) {
      connection.stream.next_layer().set_option(asio::socket_base::receive_buffer_size(kRateLimitedReceiveBufferBytes));
    }
    connection.is_connected = true;
    loop_.get_node().handle_connected(loop_.get_now(), peer);
    loop_.request_poll();
    MonotonicTime report_time;
    const std::function<void()> report_progress = [&] {
      if (connection.is_cancelled || loop_.get_now() - report_time < kProgressInterval) return;
      report_time = loop_.get_now();
      loop_.get_node().handle_message(report_time, peer, {});
    };
    while (!connection.is_cancelled) {
      report_time = loop_.get_now();
      const Message message = co_await connection.socket.read_message(report_progress);
      if (connection.is_cancelled) break;
      // A slow link hands over a message only when its last byte has arrived.
      const DataRate limit = options_.get_read_rate_limit ? options_.get_read_rate_limit() : DataRate{};
      if (limit.bits_per_second > 0) {
        co_await wait_for_timer(connection.timer, compute_transmission_time(get_size_bytes(message), limit));
        if (connection.is_cancelled) break;
      }
      loop_.get_node().handle_message(loop_.get_now(), peer, message);
      loop_.request_poll();
    }
  }

  EventLoop& loop_;
  WebSocketOptions options_;
  Endpoints endpoints_;
  asio::ssl::context tls_context_;
  std::vector<GatewayAddress> addresses_;
  std::map<NodeId, std::shared_ptr<Connection>> connections_;
};

}  // namespace

std::unique_ptr<WiredNetwork> make_websocket_network(EventLoop& loop, const Endpoints& endpoints,
                                                     WebSocketOptions options) {
  return std::make_unique<WebSocketNetwork>(loop, endpoints, std::move(options));
}

}  // namespace ridgeline
