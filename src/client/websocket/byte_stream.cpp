#include "client/websocket/byte_stream.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>

#include "core/error.h"
#include "runtime/file_descriptor.h"
#include "runtime/tcp_cork.h"

namespace ridgeline {

Task<> ByteStream::connect(const GatewayAddress& address, asio::ssl::context& tls_context) {
  asio::ip::tcp::resolver resolver(get_executor());
  const auto candidates = co_await resolver.async_resolve(address.host, address.port, asio::use_awaitable);
  if (is_closed_) throw boost::system::system_error(asio::error::operation_aborted);
  co_await asio::async_connect(socket_, candidates, asio::use_awaitable);
  socket_.set_option(asio::ip::tcp::no_delay(true));
  if (!address.uses_tls) co_return;

  tls_.emplace(socket_, tls_context);
  SSL_set_tlsext_host_name(tls_->native_handle(), address.host.c_str());
  tls_->set_verify_mode(asio::ssl::verify_peer);
  tls_->set_verify_callback(asio::ssl::host_name_verification(address.host));
  co_await tls_->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
}

Task<> ByteStream::accept_tls(asio::ssl::context& tls_context) {
  tls_.emplace(socket_, tls_context);
  co_await tls_->async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
}

Task<> ByteStream::shut_down_sending() {
  if (tls_) co_return co_await tls_->async_shutdown(asio::use_awaitable);
  socket_.shutdown(Socket::shutdown_send);
}

void ByteStream::close() {
  is_closed_ = true;
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);
}

void ByteStream::set_executor(const executor_type& executor) {
  const asio::ip::tcp protocol = socket_.local_endpoint().protocol();
  Socket moved(executor);
  FileDescriptor descriptor(socket_.release());
  moved.assign(protocol, descriptor.get());
  descriptor.release();
  socket_ = std::move(moved);
}

void ByteStream::set_corked(bool is_corked) { set_tcp_cork(socket_.native_handle(), is_corked); }

asio::ssl::context make_client_tls_context(const Endpoints& endpoints) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  const std::string file = endpoints.certificate_authority_file.string();
  if (file.empty()) {
    // Loading the system's certificates takes tens of milliseconds.
    const auto uses_tls = [](const std::string& url) { return parse_gateway_url(url).uses_tls; };
    if (std::ranges::any_of(endpoints.gateway_urls, uses_tls)) context.set_default_verify_paths();
    return context;
  }
  boost::system::error_code error;
  context.load_verify_file(file, error);
  if (error) throw ConfigError(fmt::format("cannot load certificates from {}: {}", file, error.message()));
  return context;
}

}  // namespace ridgeline
