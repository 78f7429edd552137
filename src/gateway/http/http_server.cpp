#include "gateway/http/http_server.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <thread>

#include "gateway/http/archive_export.h"
#include "gateway/http/handlers.h"

namespace ridgeline {
namespace {

using Tcp = asio::ip::tcp;

// How often a connection's timeout and credentials are checked.
constexpr Duration kSupervisionInterval = 500ms;
// Connections beyond the limit get a 503, up to this many at a time. Any further ones are closed at once.
constexpr std::size_t kMaxRefusalCount = 64;

Tcp::acceptor make_acceptor(asio::io_context& io_context, const HttpConfig& config) {
  try {
    const auto address = asio::ip::make_address(config.bind_address);
    if (!address.is_loopback() && config.tls_certificate_file.empty()) {
      throw ConfigError(fmt::format(
          "bind_address {} is not a loopback address, so tls_certificate_file and tls_private_key_file are required",
          config.bind_address));
    }
    return {io_context, {address, config.port}};
  } catch (const boost::system::system_error& error) {
    throw ConfigError(fmt::format("cannot listen on bind_address {} port {}: {}", config.bind_address, config.port,
                                  error.code().message()));
  }
}

HttpError make_address_limit_error(const HttpLimits& limits) {
  return {http::status::too_many_requests, "too_many_connections",
          fmt::format("the limit is {} connections from one address", limits.max_connections_per_address)};
}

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

// Serves the requests of one connection.
class ConnectionSession {
 public:
  ConnectionSession(ServerState& server, Tcp::socket socket)
      : server_(server),
        connection_(std::move(socket), server.config.limits.io_timeout),
        timer_(connection_.get_executor()) {}

  // Answers one request with `refusal`, if that is set.
  Task<> serve_requests(asio::ssl::context* tls_context, const std::optional<HttpError>& refusal) {
    try {
      if (tls_context != nullptr) co_await connection_.accept_tls(*tls_context);
      do {
        co_await serve_request(refusal);
      } while (connection_.is_reusable() && !refusal);
      co_await connection_.close_gracefully();
    } catch (const boost::system::system_error&) {
      // Clients leave at any time.
    }
    is_finished_ = true;
    timer_.cancel();
  }

  Task<> supervise_connection() {
    while (!is_finished_) {
      co_await wait_for_timer(timer_, kSupervisionInterval);
      if (connection_.is_overdue() || has_lost_credentials()) connection_.abort();
    }
  }

 private:
  Task<> serve_request(const std::optional<HttpError>& refusal) {
    std::optional<HttpError> error;
    try {
      co_await connection_.read_request();
      if (refusal) throw HttpError(*refusal);
      exchange_.emplace(Exchange{server_, connection_, server_.get_directory()});
      co_await route_request(*exchange_);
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

  // A stream outlives the check at its start, so expiry and revocation must reach it.
  [[nodiscard]] bool has_lost_credentials() const {
    return exchange_ && exchange_->principal &&
           !server_.get_directory()->authenticate(exchange_->credential, server_.get_utc());
  }

  ServerState& server_;
  HttpConnection connection_;
  asio::steady_timer timer_;
  std::optional<Exchange> exchange_;
  bool is_finished_ = false;
};

class Server final : public HttpServer {
 public:
  Server(EventLoop& loop, WiredNetwork& backbone, const HttpConfig& config)
      : backbone_(backbone), state_(loop, config) {
    if (config.io_thread_count == 0) throw ConfigError("io_thread_count must be at least 1");
    if (!config.console_directory.empty() && !std::filesystem::is_directory(config.console_directory)) {
      throw ConfigError(fmt::format("console_directory {} is not a directory", config.console_directory.string()));
    }
    while (io_contexts_.size() < config.io_thread_count) io_contexts_.emplace_back(/*concurrency_hint=*/1);
    acceptor_ = make_acceptor(io_contexts_.front(), config);
    const Tcp::endpoint endpoint = acceptor_->local_endpoint();
    const std::string host = endpoint.address().to_string();
    url_ = fmt::format("{}://{}:{}", state_.uses_tls() ? "https" : "http",
                       endpoint.address().is_v6() ? "[" + host + "]" : host, endpoint.port());
  }

  ~Server() override {
    for (asio::io_context& io_context : io_contexts_) io_context.stop();
    threads_.clear();
    acceptor_.reset();
    // The first context goes first, because its pending accept holds a socket of another one.
    while (!io_contexts_.empty()) io_contexts_.pop_front();
  }

  void start(Gateway& gateway) override {
    state_.gateway = &gateway;
    asio::co_spawn(io_contexts_.front(), accept_connections(), asio::detached);
    for (asio::io_context& io_context : io_contexts_) {
      threads_.emplace_back([&io_context] {
        pthread_setname_np(pthread_self(), "http");
        const auto work_guard = asio::make_work_guard(io_context);
        io_context.run();
      });
    }
  }

  void reload(HttpDirectory directory) override { state_.reload(std::move(directory)); }
  [[nodiscard]] std::string get_url() const override { return url_; }

  void connect(NodeId peer) override { backbone_.connect(peer); }
  void disconnect(NodeId peer) override {
    if (peer.role != Role::kViewer) return backbone_.disconnect(peer);
    state_.viewer_peers.disconnect(peer);
  }
  void send(NodeId peer, Message message) override {
    if (peer.role != Role::kViewer) return backbone_.send(peer, std::move(message));
    state_.viewer_peers.send(peer, std::move(message));
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override {
    return peer.role == Role::kViewer ? state_.viewer_peers.get_backlog_bytes(peer) : backbone_.get_backlog_bytes(peer);
  }

 private:
  Task<> accept_connections() {
    asio::steady_timer timer(io_contexts_.front());
    for (std::size_t index = 0;; index = (index + 1) % io_contexts_.size()) {
      Tcp::socket socket(io_contexts_[index]);
      boost::system::error_code error;
      co_await acceptor_->async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        asio::co_spawn(io_contexts_[index], serve_connection(std::move(socket)), asio::detached);
        continue;
      }
      spdlog::warn("cannot accept an HTTP connection: {}", error.message());
      co_await wait_for_timer(timer, 1s);
    }
  }

  Task<> serve_connection(Tcp::socket socket) {
    const AddressSlots::Slot address_slot = address_slots_.try_acquire(socket.remote_endpoint().address());
    SlotPool::Slot slot = address_slot ? state_.connection_slots.try_acquire() : nullptr;
    std::optional<HttpError> refusal;
    if (!slot) {
      refusal =
          address_slot ? make_busy_error(state_.connection_slots) : make_address_limit_error(state_.config.limits);
      ++state_.counters.refused_connection_count;
      slot = refusal_slots_.try_acquire();
      if (!slot) co_return;
    }
    ConnectionSession session(state_, std::move(socket));
    const std::shared_ptr<TlsIdentity> tls_identity = state_.get_tls_identity();
    asio::ssl::context* tls_context = tls_identity ? &tls_identity->context : nullptr;
    using asio::experimental::awaitable_operators::operator&&;
    co_await (session.serve_requests(tls_context, refusal) && session.supervise_connection());
  }

  WiredNetwork& backbone_;
  ServerState state_;
  AddressSlots address_slots_{state_.config.limits.max_connections_per_address};
  SlotPool refusal_slots_{kMaxRefusalCount, "refusals"};
  std::string url_;
  // One thread each, so a connection needs no strand.
  std::deque<asio::io_context> io_contexts_;
  std::optional<Tcp::acceptor> acceptor_;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<HttpServer> make_http_server(EventLoop& loop, WiredNetwork& backbone, const HttpConfig& config) {
  return std::make_unique<Server>(loop, backbone, config);
}

}  // namespace ridgeline
