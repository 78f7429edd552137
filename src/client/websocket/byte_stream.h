#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <optional>

#include "client/websocket/endpoints.h"
#include "client/websocket/task.h"

namespace ridgeline {

// A TCP connection with or without TLS. Choosing at run time spares a second instantiation of every Beast template.
class ByteStream {
 public:
  using Socket = asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;

  explicit ByteStream(Socket socket) : socket_(std::move(socket)) {}
  ByteStream(const ByteStream&) = delete;
  ByteStream& operator=(const ByteStream&) = delete;

  // With address.uses_tls, verifies the certificate against address.host. Throws boost::system::system_error.
  Task<> connect(const GatewayAddress& address, asio::ssl::context& tls_context);
  Task<> accept_tls(asio::ssl::context& tls_context);
  // Signals the end of the stream to the peer.
  Task<> shut_down_sending();
  // Fails every pending and later operation.
  void close();
  // Later operations run on `executor`. None may be pending.
  void set_executor(const executor_type& executor);
  // While `is_corked`, consecutive writes share packets.
  void set_corked(bool is_corked);

  [[nodiscard]] bool uses_tls() const { return tls_.has_value(); }
  executor_type get_executor() { return socket_.get_executor(); }
  // Beast finds the socket through this name.
  Socket& next_layer() { return socket_; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Handler>(handler));
    socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

 private:
  Socket socket_;
  std::optional<asio::ssl::stream<Socket&>> tls_;
  bool is_closed_ = false;
};

// Trusts endpoints.certificate_authority_file, or else the system's certificates. Throws ConfigError.
asio::ssl::context make_client_tls_context(const Endpoints& endpoints);

}  // namespace ridgeline
