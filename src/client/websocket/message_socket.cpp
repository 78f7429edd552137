#include "client/websocket/message_socket.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include "core/byte_io.h"

namespace ridgeline {

namespace websocket = boost::beast::websocket;

namespace {

// The layer under Beast. It keeps Beast's control frames and the frames of write_buffers() from interleaving.
class SerializedStream {
 public:
  using executor_type = ByteStream::executor_type;

  explicit SerializedStream(ByteStream& stream) : stream_(stream), idle_signal_(stream.get_executor()) {}

  executor_type get_executor() { return stream_.get_executor(); }
  ByteStream& next_layer() { return stream_; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    stream_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    asio::co_spawn(get_executor(),
                   write_buffers({asio::buffer_sequence_begin(buffers), asio::buffer_sequence_end(buffers)}),
                   [complete = std::forward<Handler>(handler),
                    size_bytes = asio::buffer_size(buffers)](const std::exception_ptr& exception) mutable {
                     if (exception) return complete(make_error_code(asio::error::broken_pipe), 0);
                     complete(boost::system::error_code{}, size_bytes);
                   });
  }

  // Unlike asio::async_write(), this does not limit a system call to 16 buffers and 64 KiB. At most one call may wait
  // for another.
  Task<> write_buffers(std::vector<asio::const_buffer> buffers) {
    while (is_writing_) co_await wait_for_timer(idle_signal_, asio::steady_timer::time_point::max());
    is_writing_ = true;
    boost::system::error_code error;
    for (std::span rest(buffers); !rest.empty() && !error;) {
      auto token = asio::redirect_error(asio::use_awaitable, error);
      const auto start_write = [&](auto handler) { stream_.async_write_some(rest, std::move(handler)); };
      std::size_t size_bytes =
          co_await asio::async_initiate<decltype(token), void(boost::system::error_code, std::size_t)>(start_write,
                                                                                                       token);
      for (; !rest.empty() && rest.front().size() <= size_bytes; rest = rest.subspan(1))
        size_bytes -= rest.front().size();
      if (!rest.empty()) rest.front() += size_bytes;
    }
    is_writing_ = false;
    idle_signal_.cancel();
    if (error) throw boost::system::system_error(error);
  }

 private:
  ByteStream& stream_;
  asio::steady_timer idle_signal_;
  bool is_writing_ = false;
};

// Beast's hook for ending a connection after the closing handshake.
template <typename Handler>
void async_teardown(boost::beast::role_type /*role*/, SerializedStream& stream, Handler&& handler) {
  stream.next_layer().close();
  asio::post(stream.get_executor(),
             boost::beast::bind_front_handler(std::forward<Handler>(handler), boost::system::error_code{}));
}

// Appends what precedes the body of `message` in an unmasked binary frame (RFC 6455, section 5.2).
void append_frame_prefix(const Message& message, Bytes& output) {
  const auto header_size = static_cast<std::uint32_t>(message.header.size());
  const std::uint64_t payload_bytes = sizeof header_size + get_size_bytes(message);
  const int length_bytes = payload_bytes > UINT16_MAX ? 8 : payload_bytes > 125 ? 2 : 0;
  output.push_back(0x82);
  output.push_back(length_bytes == 8 ? 127 : static_cast<std::uint8_t>(std::min<std::uint64_t>(payload_bytes, 126)));
  for (int index = length_bytes; index-- > 0;)
    output.push_back(static_cast<std::uint8_t>(payload_bytes >> (8 * index)));
  ByteWriter writer(output);
  writer.write(header_size);
  writer.write_bytes(message.header);
}

}  // namespace

struct MessageSocket::State {
  explicit State(ByteStream& stream) : socket(stream) {}

  websocket::stream<SerializedStream, /*deflateSupported=*/false> socket;
  boost::beast::flat_buffer read_buffer;
  Bytes frame_prefixes;
};

MessageSocket::MessageSocket(ByteStream& stream, std::size_t max_incoming_bytes)
    : state_(std::make_unique<State>(stream)) {
  state_->socket.binary(true);
  state_->socket.auto_fragment(false);
  state_->socket.read_message_max(max_incoming_bytes);
}

MessageSocket::~MessageSocket() = default;

Task<http::status> MessageSocket::request_upgrade(const GatewayAddress& address, const std::string& token,
                                                  bool is_archive_only) {
  state_->socket.set_option(websocket::stream_base::decorator(
      [token](websocket::request_type& request) { request.set(http::field::authorization, "Bearer " + token); }));
  websocket::response_type response;
  boost::system::error_code error;
  const std::string target = std::string(kStreamPath) + (is_archive_only ? "?archive_only=true" : "");
  co_await state_->socket.async_handshake(response, address.authority, target,
                                          asio::redirect_error(asio::use_awaitable, error));
  if (error && error != websocket::error::upgrade_declined) throw boost::system::system_error(error);
  co_return response.result();
}

Task<> MessageSocket::accept_upgrade(const http::request<http::string_body>& request) {
  co_await state_->socket.async_accept(request, asio::use_awaitable);
}

Task<Message> MessageSocket::read_message(std::function<void()> on_progress) {
  boost::beast::flat_buffer& buffer = state_->read_buffer;
  buffer.clear();
  while (true) {
    co_await state_->socket.async_read_some(buffer, /*limit=*/0, asio::use_awaitable);
    if (state_->socket.is_message_done()) break;
    if (on_progress) on_progress();
  }
  ByteReader reader({static_cast<const std::uint8_t*>(buffer.data().data()), buffer.size()});
  const ByteView header = reader.read_bytes(reader.read<std::uint32_t>());
  const ByteView body = reader.read_remaining();
  if (!reader.is_valid() || !state_->socket.got_binary() || header.size() > kMaxMessageHeaderBytes ||
      body.size() > kMaxMessageBodyBytes) {
    throw boost::system::system_error(websocket::error::bad_frame_payload);
  }
  co_return Message{Bytes(header.begin(), header.end()), SharedBytes::copy_from(body)};
}

Task<> MessageSocket::write_message(const Message& message) {
  const auto header_size = static_cast<std::uint32_t>(message.header.size());
  const std::array<asio::const_buffer, 3> buffers{asio::buffer(&header_size, sizeof header_size),
                                                  asio::buffer(message.header),
                                                  asio::buffer(message.body.data(), message.body.size())};
  co_await state_->socket.async_write(buffers, asio::use_awaitable);
}

// Beast makes at least one system call for each message.
Task<> MessageSocket::write_batch(std::span<const Message> messages) {
  Bytes& prefixes = state_->frame_prefixes;
  prefixes.clear();
  std::vector<std::size_t> offsets(messages.size() + 1);
  for (std::size_t index = 0; index < messages.size(); ++index) {
    append_frame_prefix(messages[index], prefixes);
    offsets[index + 1] = prefixes.size();
  }
  std::vector<asio::const_buffer> buffers;
  buffers.reserve(2 * messages.size());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    buffers.emplace_back(&prefixes[offsets[index]], offsets[index + 1] - offsets[index]);
    if (!messages[index].body.empty()) buffers.emplace_back(messages[index].body.data(), messages[index].body.size());
  }
  // TLS writes one record at a time.
  SerializedStream& stream = state_->socket.next_layer();
  const bool is_corked = stream.next_layer().uses_tls() && buffers.size() > 1;
  if (is_corked) stream.next_layer().set_corked(true);
  co_await stream.write_buffers(std::move(buffers));
  if (is_corked) stream.next_layer().set_corked(false);
}

}  // namespace ridgeline
