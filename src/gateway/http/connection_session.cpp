#include "gateway/http/connection_session.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/experimental/awaitable_operators.hpp>

#include "gateway/http/archive_reader.h"
#include "media/media_error.h"

namespace ridgeline {
namespace {

// How often a connection's timeout and credentials are checked.
constexpr Duration kSupervisionInterval = 500ms;
constexpr Duration kOverflowTimeout = 2s;

// Call in a catch block. Rethrows a failure of the connection.
HttpError convert_current_exception() {
  try {
    throw;
  } catch (const HttpError& error) {
    return error;
  } catch (const NoFootageError& error) {
    return {http::status::not_found, "no_footage", error.what()};
  } catch (const ArchiveUnavailableError& error) {
    return {http::status::service_unavailable, "unavailable", error.what()};
  } catch (const MediaError& error) {
    return {http::status::unprocessable_entity, "unsupported_video", error.what()};
  } catch (const boost::system::system_error&) {
    throw;
  } catch (const std::exception& error) {
    spdlog::error("an HTTP request failed: {}", error.what());
    return {http::status::internal_server_error, "internal_error", "see the gateway's log"};
  }
}

// Serves the requests of one connection. It moves to another thread for a live stream or an export, and ends there.
class ConnectionSession {
 public:
  ConnectionSession(ServerState& server, ServerThreads& threads, ByteStream::Socket socket, ConnectionSlots slots)
      : server_(server),
        threads_(threads),
        slots_(std::move(slots)),
        tls_identity_(server.get_tls_identity()),
        connection_(std::move(socket), slots_.is_overflow ? kOverflowTimeout : server.config.limits.io_timeout) {}

  static Task<> run_session(std::unique_ptr<ConnectionSession> session) {
    {
      Mailbox<bool> stop_requests(session->connection_.get_executor());
      using asio::experimental::awaitable_operators::operator&&;
      co_await (session->serve_requests(stop_requests.get_sender()) && session->supervise_connection(stop_requests));
    }
    if (session->moved_route_ == nullptr) co_return;
    const asio::any_io_executor executor = session->choose_executor();
    session->connection_.move_to_executor(executor);
    asio::co_spawn(executor, run_session(std::move(session)), asio::detached);
  }

 private:
  asio::any_io_executor choose_executor() {
    if (moved_route_->handler == handle_live_ts)
      return server_.live_feeds.choose_executor(exchange_->camera, threads_.video);
    return (moved_route_->kind == RouteKind::kExport ? threads_.exports : threads_.video).choose_executor();
  }

  // Returns early, with moved_route_ set, for a request that another thread must answer.
  Task<> serve_requests(Mailbox<bool>::Sender stop_supervisor) {
    try {
      if (tls_identity_ && moved_route_ == nullptr) co_await connection_.accept_tls(tls_identity_->context);
      do {
        co_await serve_request();
      } while (moved_route_ == nullptr && connection_.is_reusable());
      if (moved_route_ == nullptr) co_await connection_.close_gracefully();
    } catch (const boost::system::system_error&) {
      // Clients leave at any time.
    }
    stop_supervisor.push(true);
  }

  Task<> supervise_connection(Mailbox<bool>& stop_requests) {
    while (true) {
      const std::optional<bool> stop_request = co_await stop_requests.pop(kSupervisionInterval);
      if (stop_request) co_return;
      if (connection_.is_overdue() || has_lost_access()) connection_.abort();
    }
  }

  Task<> serve_request() {
    std::optional<HttpError> error;
    try {
      const HttpRoute* route = std::exchange(moved_route_, nullptr);
      if (route == nullptr) {
        route = co_await read_request();
        if (route->kind == RouteKind::kLiveVideo || route->kind == RouteKind::kExport) moved_route_ = route;
        if (moved_route_ != nullptr) co_return;
      }
      co_await route->handler(*exchange_);
    } catch (...) {
      error = convert_current_exception();
    }
    exchange_.reset();
    if (!error) co_return;
    const bool is_server_error = http::to_status_class(error->status) == http::status_class::server_error;
    ++(is_server_error ? server_.counters.server_error_count : server_.counters.client_error_count);
    if (connection_.has_begun_response()) spdlog::warn("an HTTP response was cut off: {}", error->what());
    co_await connection_.send_error(*error);
  }

  Task<const HttpRoute*> read_request() {
    co_await connection_.read_request();
    if (slots_.is_overflow) connection_.close_after_response();
    exchange_.emplace(Exchange{server_, connection_, server_.get_directory()});
    check_origin(*exchange_);
    const HttpRoute& route = find_route(connection_);
    if (slots_.is_overflow) check_overflow(route.kind);
    co_await check_request(*exchange_, route);
    co_return &route;
  }

  // Idle connections and streams must not lock out the requests that take only a moment.
  void check_overflow(RouteKind kind) {
    if (kind == RouteKind::kProbe || (kind == RouteKind::kRequest && slots_.address_slot)) return;
    ++server_.counters.refused_connection_count;
    if (slots_.address_slot) throw make_busy_error(server_.connection_slots);
    throw HttpError(
        http::status::too_many_requests, "too_many_connections",
        fmt::format("the limit is {} connections from one address", server_.config.limits.max_connections_per_address));
  }

  // A stream outlives the check at its start, so expiry, revocation, logout and eviction must reach it.
  [[nodiscard]] bool has_lost_access() const {
    if (!exchange_ || !exchange_->principal) return false;
    const bool is_unverified =
        exchange_->principal->is_session() &&
        server_.session_verifier.get_verdict(exchange_->credential) == SessionVerifier::Verdict::kUnknown;
    return is_unverified || *exchange_->is_evicted || !server_.authenticate(exchange_->credential);
  }

  ServerState& server_;
  ServerThreads& threads_;
  ConnectionSlots slots_;
  std::shared_ptr<TlsIdentity> tls_identity_;
  HttpConnection connection_;
  std::optional<Exchange> exchange_;
  // The route of exchange_, while the session moves to the thread that runs it.
  const HttpRoute* moved_route_ = nullptr;
};

}  // namespace

void start_connection_session(ServerState& server, ServerThreads& threads, ByteStream::Socket socket,
                              ConnectionSlots slots) {
  const asio::any_io_executor executor = socket.get_executor();
  auto session = std::make_unique<ConnectionSession>(server, threads, std::move(socket), std::move(slots));
  asio::co_spawn(executor, ConnectionSession::run_session(std::move(session)), asio::detached);
}

}  // namespace ridgeline
