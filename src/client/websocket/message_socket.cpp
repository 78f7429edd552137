#include "client/websocket/message_socket.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include "core/byte_io.h"

namespace ridgeline {

namespace websocket = boost::beast::websocket;

// Beast's hook for ending a connection after the closing handshake.
template <typename Handler>
void async_teardown(boost::beast::role_type /*role*/, ByteStream& stream, Handler&& handler) {
  stream.close();
  asio::post(stream.get_executor(),
             boost::beast::bind_front_handler(std::forward<Handler>(handler), boost::system::error_code{}));
}

struct MessageSocket::State {
  explicit State(ByteStream& stream) : socket(stream) {}

  websocket::stream<ByteStream&, /*deflateSupported=*/false> socket;
  boost::beast::flat_buffer read_buffer;
};

MessageSocket::MessageSocket(ByteStream& stream, std::size_t max_incoming_bytes)
    : state_(std::make_unique<State>(stream)) {
  state_->socket.binary(true);
  state_->socket.auto_fragment(false);
  state_->socket.read_message_max(max_incoming_bytes);
}

MessageSocket::~MessageSocket() = default;

Task<http::status> MessageSocket::request_upgrade(const GatewayAddress& address, const std::string& token) {
  state_->socket.set_option(websocket::stream_base::decorator(
      [token](websocket::request_type& request) { request.set(http::field::authorization, "Bearer " + token); }));
  websocket::response_type response;
  boost::system::error_code error;
  co_await state_->socket.async_handshake(response, address.authority, kStreamPath,
                                          asio::redirect_error(asio::use_awaitable, error));
  if (error && error != websocket::error::upgrade_declined) throw boost::system::system_error(error);
  co_return response.result();
}

Task<> MessageSocket::accept_upgrade(const http::request<http::string_body>& request) {
  co_await state_->socket.async_accept(request, asio::use_awaitable);
}

Task<Message> MessageSocket::read_message() {
  boost::beast::flat_buffer& buffer = state_->read_buffer;
  buffer.clear();
  co_await state_->socket.async_read(buffer, asio::use_awaitable);
  ByteReader reader({static_cast<const std::uint8_t*>(buffer.data().data()), buffer.size()});
  const ByteView header = reader.read_bytes(reader.read<std::uint32_t>());
  const ByteView body = reader.read_remaining();
  if (!reader.is_valid() || !state_->socket.got_binary() || header.size() > kMaxMessageHeaderBytes ||
      body.size() > kMaxMessageBodyBytes) {
    throw boost::system::system_error(websocket::error::bad_frame_payload);
  }
  co_return Message{Bytes(header.begin(), header.end()), SharedBytes::copy_from(body)};
}

Task<> MessageSocket::write_messages(std::span<const Message> messages) {
  // Under TLS, the parts of a message with a body are separate records.
  ByteStream& stream = state_->socket.next_layer();
  const bool is_corked = messages.size() > 1 || (stream.uses_tls() && !messages.empty() && !messages[0].body.empty());
  if (is_corked) stream.set_corked(true);
  for (const Message& message : messages) {
    const auto header_size = static_cast<std::uint32_t>(message.header.size());
    const std::array<asio::const_buffer, 3> buffers{asio::buffer(&header_size, sizeof header_size),
                                                    asio::buffer(message.header),
                                                    asio::buffer(message.body.data(), message.body.size())};
    co_await state_->socket.async_write(buffers, asio::use_awaitable);
  }
  if (is_corked) stream.set_corked(false);
}

}  // namespace ridgeline
