#include "client/websocket/message_socket.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/websocket.hpp>
#include <thread>

namespace ridgeline {
namespace {

using Tcp = asio::ip::tcp;
namespace websocket = boost::beast::websocket;

Task<> serve_batch(ByteStream& stream, std::span<const Message> messages) {
  boost::beast::flat_buffer buffer;
  http::request<http::string_body> request;
  http::read(stream.next_layer(), buffer, request);
  MessageSocket socket(stream, 100);
  co_await socket.accept_upgrade(request);
  using asio::experimental::awaitable_operators::operator&&;
  co_await (socket.write_batch(messages) && socket.read_message());
}

TEST(MessageSocketTest, BatchHasValidFramesOfEverySizeAndNoPongInside) {
  constexpr std::size_t kPrefixBytes = 5;
  std::vector<Message> messages;
  for (const std::size_t payload_bytes : {5, 125, 126, 127, 65535, 65536, 1 << 20, 6}) {
    messages.push_back({{'h'}, SharedBytes(Bytes(payload_bytes - kPrefixBytes, 'b'))});
  }
  asio::io_context io_context;
  Tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  std::optional<ByteStream> stream;
  std::jthread server;
  websocket::stream<Tcp::socket, /*deflateSupported=*/false> client(io_context);
  client.next_layer().connect(acceptor.local_endpoint());
  stream.emplace(acceptor.accept()).next_layer().set_option(asio::socket_base::send_buffer_size(65536));
  asio::co_spawn(io_context, serve_batch(*stream, messages), asio::detached);
  server = std::jthread([&] { io_context.run(); });

  client.handshake("test", "/");
  client.ping("ping");
  for (const Message& message : messages) {
    std::string payload;
    auto buffer = asio::dynamic_buffer(payload);
    client.read(buffer);
    EXPECT_EQ(payload, std::string("\1\0\0\0h", kPrefixBytes) + std::string(message.body.size(), 'b'));
  }
  EXPECT_NO_THROW(client.close(websocket::close_code::normal));
}

}  // namespace
}  // namespace ridgeline
