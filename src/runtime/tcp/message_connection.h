#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "core/wired_network.h"
#include "runtime/socket_address.h"
#include "runtime/tcp/secure_stream.h"

namespace ridgeline {

// One authenticated TCP connection. Each message is a u32 header size, a u32 body size, the header and the body.
// System calls and TLS run on `socket_context`, which one thread runs. The public methods and the listener belong
// to the thread of `owner_context`. Pending operations keep the connection alive until close().
class MessageConnection : public std::enable_shared_from_this<MessageConnection> {
 public:
  // Called only from handlers of `owner_context`, and never after close().
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_open(MessageConnection& connection) = 0;
    virtual void handle_message(MessageConnection& connection, const Message& message) = 0;
    virtual void handle_failure(MessageConnection& connection) = 0;
  };

  // A peer whose backlog would exceed this is disconnected.
  static constexpr std::size_t kMaxBacklogBytes = std::size_t{512} << 20;

  // `socket` belongs to `socket_context`, whose handlers `credentials` must outlive.
  MessageConnection(boost::asio::ip::tcp::socket socket, boost::asio::io_context& socket_context,
                    const WiredCredentials& credentials, bool always_encrypts, boost::asio::io_context& owner_context,
                    Listener& listener);

  // Call one of these once.
  void dial(NodeId peer, const SocketAddress& address);
  void accept();

  // Requires that handle_open() has been called.
  void send(Message message);
  void close();
  // Empty on the accepting side until handle_open().
  [[nodiscard]] std::optional<NodeId> get_peer() const { return peer_; }
  // In handle_failure(), the peer if SecureStream::is_refused(). Its name is not authenticated.
  [[nodiscard]] std::optional<NodeId> get_refused_peer() const { return refused_peer_; }
  [[nodiscard]] std::size_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  using Step = void (MessageConnection::*)();
  using Sizes = std::array<std::uint32_t, 2>;

  struct OutgoingMessage {
    Sizes sizes;
    Message message;
  };

  // Each passes a function to the other thread, where it runs only if the connection is still open.
  template <typename Function>
  void post_to_socket(Function function);
  template <typename Function>
  void post_to_owner(Function function);

  // On the owner's thread.
  void flush_output();
  void deliver_input(const std::vector<Message>& messages, std::size_t size_bytes);

  // On the socket's thread.
  void start_timeout();
  void start_handshake();
  void continue_handshake();
  void read_messages();
  // Reads up to a bound into `input_messages_`, and returns what the next read needs.
  SecureStream::Status read_batch();
  // Returns the part of the incoming message that is not yet filled, or an empty view if its sizes are invalid.
  MutableByteView advance_input();
  void write_messages();
  void consume_output(std::size_t size_bytes);
  // Runs `step` once the socket is ready for what `status` needs, or after other handlers if it is kDone.
  void resume_step(SecureStream::Status status, Step step);
  void fail();

  boost::asio::io_context& owner_context_;
  boost::asio::io_context& socket_context_;
  std::atomic<std::size_t> backlog_bytes_ = 0;
  // Read from the socket and not yet handled by the listener.
  std::atomic<std::size_t> undelivered_bytes_ = 0;

  // These belong to the owner's thread. The listener is null after close().
  Listener* listener_;
  std::optional<NodeId> peer_;
  std::optional<NodeId> refused_peer_;
  std::vector<OutgoingMessage> unflushed_output_;
  bool is_overflowed_ = false;

  // The rest belongs to the socket's thread. Closing destroys the socket and the timer, so that the owner's thread can
  // release the last reference after `socket_context` is gone.
  struct IoObjects {
    boost::asio::ip::tcp::socket socket;
    boost::asio::steady_timer handshake_timer{socket.get_executor()};
  };
  std::optional<IoObjects> io_;
  const WiredCredentials& credentials_;
  bool always_encrypts_;
  std::optional<NodeId> dialed_peer_;
  std::optional<SecureStream> stream_;

  enum class Part : std::uint8_t { kSizes, kHeader, kBody };
  Part input_part_ = Part::kSizes;
  std::size_t input_offset_ = 0;
  Sizes input_sizes_{};
  Bytes input_header_;
  Bytes input_body_;
  // Lets one system call read several small messages. Larger parts are read directly into their final buffer.
  std::array<std::uint8_t, 4096> read_buffer_{};
  ByteView buffered_input_;
  std::vector<Message> input_messages_;

  std::deque<OutgoingMessage> output_;
  // Bytes of output_.front() that have been written.
  std::size_t output_offset_ = 0;
};

boost::asio::ip::tcp::endpoint to_tcp_endpoint(const SocketAddress& address);

}  // namespace ridgeline
