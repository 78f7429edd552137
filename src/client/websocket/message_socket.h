#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>
#include <memory>

#include "client/websocket/byte_stream.h"
#include "core/wired_network.h"

namespace ridgeline {

namespace http = boost::beast::http;

inline constexpr std::string_view kStreamPath = "/api/v1/stream";

// Messages over a WebSocket, for both ends. At most one read and one write may be pending. Methods throw
// boost::system::system_error once the connection has failed or the peer has broken the framing.
class MessageSocket {
 public:
  // `stream` must outlive the socket.
  MessageSocket(ByteStream& stream, std::size_t max_incoming_bytes);
  ~MessageSocket();

  // The client's side of the handshake. Returns the response's status, which is switching_protocols on success.
  Task<http::status> request_upgrade(const GatewayAddress& address, const std::string& token,
                                     bool is_archive_only = false);
  // The server's side of the handshake.
  Task<> accept_upgrade(const http::request<http::string_body>& request);

  // Calls `on_progress`, if set, whenever a part of the message has arrived without the rest.
  Task<Message> read_message(std::function<void()> on_progress = {});
  Task<> write_message(const Message& message);
  // For a server only. Writes up to 32 messages to a plain socket with one system call, and without a copy.
  Task<> write_batch(std::span<const Message> messages);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

inline std::size_t get_size_bytes(const Message& message) { return message.header.size() + message.body.size(); }

}  // namespace ridgeline
