#include "runtime/tcp/message_connection.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

#include "core/units.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Status = SecureStream::Status;

constexpr Duration kHandshakeTimeout = 3s;
// Ends a connection whose data stays unacknowledged. TCP's backoff would otherwise delay it after a long partition.
constexpr int kUnacknowledgedTimeoutMs = 5000;
// How much one connection transfers before other handlers run.
constexpr std::size_t kMaxBytesPerTurn = std::size_t{256} << 10;
// Reading stops at this much input that the listener has not handled.
constexpr std::size_t kMaxUndeliveredBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxPiecesPerWrite = 96;

}  // namespace

tcp::endpoint to_tcp_endpoint(const SocketAddress& address) {
  return {asio::ip::make_address(address.format_host()), address.get_port()};
}

MessageConnection::MessageConnection(tcp::socket socket, asio::io_context& socket_context,
                                     const WiredCredentials& credentials, bool always_encrypts,
                                     asio::io_context& owner_context, Listener& listener)
    : owner_context_(owner_context),
      socket_context_(socket_context),
      listener_(&listener),
      io_(IoObjects{std::move(socket)}),
      credentials_(credentials),
      always_encrypts_(always_encrypts) {}

template <typename Function>
void MessageConnection::post_to_socket(Function function) {
  asio::post(socket_context_, [self = shared_from_this(), function = std::move(function)]() mutable {
    if (self->io_) function();
  });
}

template <typename Function>
void MessageConnection::post_to_owner(Function function) {
  asio::post(owner_context_, [self = shared_from_this(), function = std::move(function)] {
    if (self->listener_ != nullptr) function();
  });
}

void MessageConnection::dial(NodeId peer, const SocketAddress& address) {
  peer_ = dialed_peer_ = peer;
  post_to_socket([this, address] {
    start_timeout();
    io_->socket.async_connect(to_tcp_endpoint(address), [self = shared_from_this()](error_code error) {
      error || !self->io_ ? self->fail() : self->start_handshake();
    });
  });
}

void MessageConnection::accept() {
  post_to_socket([this] {
    start_timeout();
    start_handshake();
  });
}

void MessageConnection::start_timeout() {
  io_->handshake_timer.expires_after(kHandshakeTimeout);
  io_->handshake_timer.async_wait([self = shared_from_this()](error_code error) {
    if (!error) self->fail();
  });
}

void MessageConnection::start_handshake() {
  tcp::socket& socket = io_->socket;
  error_code error;
  const tcp::endpoint remote = socket.remote_endpoint(error);
  if (!error) socket.non_blocking(true, error);
  if (!error) socket.set_option(tcp::no_delay(true), error);
  if (error || ::setsockopt(socket.native_handle(), SOL_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedTimeoutMs,
                            sizeof(kUnacknowledgedTimeoutMs)) != 0) {
    return fail();
  }
  const bool is_loopback = SocketAddress(remote.data(), remote.size()).is_loopback();
  stream_.emplace(credentials_, socket.native_handle(), is_loopback && !always_encrypts_, dialed_peer_);
  continue_handshake();
}

void MessageConnection::continue_handshake() {
  const Status status = stream_->continue_handshake();
  if (stream_->is_refused()) post_to_owner([this, peer = stream_->get_peer()] { refused_peer_ = peer; });
  if (status != Status::kDone) return resume_step(status, &MessageConnection::continue_handshake);
  io_->handshake_timer.cancel();
  post_to_owner([this, peer = stream_->get_peer()] {
    peer_ = peer;
    listener_->handle_open(*this);
  });
  read_messages();
}

void MessageConnection::resume_step(Status status, Step step) {
  auto run_step = [self = shared_from_this(), step](error_code error = {}) {
    error || !self->io_ ? self->fail() : ((*self).*step)();
  };
  switch (status) {
    case Status::kDone:
      return asio::post(socket_context_, std::move(run_step));
    case Status::kNeedsRead:
      return io_->socket.async_wait(tcp::socket::wait_read, std::move(run_step));
    case Status::kNeedsWrite:
      return io_->socket.async_wait(tcp::socket::wait_write, std::move(run_step));
    case Status::kFailed:
      return fail();
  }
}

MutableByteView MessageConnection::advance_input() {
  const auto start_part = [this](Part part) {
    input_part_ = part;
    input_offset_ = 0;
  };
  if (input_part_ == Part::kSizes) {
    const MutableByteView sizes(reinterpret_cast<std::uint8_t*>(input_sizes_.data()), sizeof(Sizes));
    if (input_offset_ < sizes.size()) return sizes.subspan(input_offset_);
    if (input_sizes_[0] > kMaxMessageHeaderBytes || input_sizes_[1] > kMaxMessageBodyBytes) return {};
    input_header_.resize(input_sizes_[0]);
    input_body_.resize(input_sizes_[1]);
    start_part(Part::kHeader);
  }
  if (input_part_ == Part::kHeader) {
    if (input_offset_ < input_header_.size()) return MutableByteView(input_header_).subspan(input_offset_);
    start_part(Part::kBody);
  }
  if (input_offset_ < input_body_.size()) return MutableByteView(input_body_).subspan(input_offset_);
  start_part(Part::kSizes);
  SharedBytes body = input_body_.empty() ? SharedBytes() : SharedBytes(std::exchange(input_body_, {}));
  input_messages_.push_back({std::exchange(input_header_, {}), std::move(body)});
  return advance_input();
}

Status MessageConnection::read_batch() {
  for (std::size_t turn_bytes = 0;;) {
    const MutableByteView target = advance_input();
    if (target.empty()) return Status::kFailed;
    if (!buffered_input_.empty()) {
      const std::size_t size = std::min(target.size(), buffered_input_.size());
      std::memcpy(target.data(), buffered_input_.data(), size);
      buffered_input_ = buffered_input_.subspan(size);
      input_offset_ += size;
      continue;
    }
    if (turn_bytes >= kMaxBytesPerTurn) return Status::kDone;
    const bool is_direct = target.size() >= read_buffer_.size();
    const auto [status, size] = stream_->read_some(is_direct ? target : read_buffer_);
    if (status != Status::kDone) return status;
    turn_bytes += size;
    if (is_direct) {
      input_offset_ += size;
    } else {
      buffered_input_ = ByteView(read_buffer_).first(size);
    }
  }
}

void MessageConnection::read_messages() {
  const Status status = read_batch();
  if (!input_messages_.empty()) {
    std::size_t size_bytes = 0;
    for (const Message& message : input_messages_)
      size_bytes += sizeof(message) + message.header.size() + message.body.size();
    const bool is_full = (undelivered_bytes_ += size_bytes) >= kMaxUndeliveredBytes;
    post_to_owner([this, messages = std::exchange(input_messages_, {}), size_bytes, is_full] {
      deliver_input(messages, size_bytes);
      if (is_full && listener_ != nullptr) post_to_socket([this] { read_messages(); });
    });
    if (is_full && status != Status::kFailed) return;
  }
  resume_step(status, &MessageConnection::read_messages);
}

void MessageConnection::deliver_input(const std::vector<Message>& messages, std::size_t size_bytes) {
  undelivered_bytes_ -= size_bytes;
  for (const Message& message : messages) {
    if (listener_ != nullptr) listener_->handle_message(*this, message);
  }
}

void MessageConnection::send(Message message) {
  RIDGELINE_CHECK(message.header.size() <= kMaxMessageHeaderBytes && message.body.size() <= kMaxMessageBodyBytes);
  const Sizes sizes{static_cast<std::uint32_t>(message.header.size()), static_cast<std::uint32_t>(message.body.size())};
  // Stays set, so that no later message follows a dropped one.
  is_overflowed_ = is_overflowed_ || backlog_bytes_ > kMaxBacklogBytes;
  if (is_overflowed_) return post_to_socket([this] { fail(); });
  // Deferred, so that one wake-up and one system call carry all that the node sends in this turn.
  if (unflushed_output_.empty()) post_to_owner([this] { flush_output(); });
  backlog_bytes_ += sizeof(sizes) + sizes[0] + sizes[1];
  unflushed_output_.push_back({sizes, std::move(message)});
}

void MessageConnection::flush_output() {
  post_to_socket([this, messages = std::exchange(unflushed_output_, {})]() mutable {
    const bool is_writing = !output_.empty();
    std::ranges::move(messages, std::back_inserter(output_));
    if (!is_writing) write_messages();
  });
}

void MessageConnection::write_messages() {
  for (std::size_t turn_bytes = 0; !output_.empty();) {
    if (turn_bytes >= kMaxBytesPerTurn) return resume_step(Status::kDone, &MessageConnection::write_messages);
    std::array<iovec, kMaxPiecesPerWrite> pieces;
    std::size_t piece_count = 0;
    std::size_t skip_bytes = output_offset_;
    for (auto entry = output_.begin(); entry != output_.end() && piece_count + 3 <= pieces.size(); ++entry) {
      const ByteView sizes(reinterpret_cast<const std::uint8_t*>(entry->sizes.data()), sizeof(Sizes));
      for (const ByteView part : {sizes, ByteView(entry->message.header), entry->message.body.view()}) {
        const ByteView rest = part.subspan(std::min(skip_bytes, part.size()));
        skip_bytes -= part.size() - rest.size();
        if (!rest.empty()) pieces[piece_count++] = {const_cast<std::uint8_t*>(rest.data()), rest.size()};
      }
    }
    const auto [status, size] = stream_->write_some({pieces.data(), piece_count});
    if (status != Status::kDone) return resume_step(status, &MessageConnection::write_messages);
    consume_output(size);
    turn_bytes += size;
  }
}

void MessageConnection::consume_output(std::size_t size_bytes) {
  backlog_bytes_ -= size_bytes;
  for (output_offset_ += size_bytes; !output_.empty(); output_.pop_front()) {
    const std::size_t message_size = sizeof(Sizes) + output_.front().sizes[0] + output_.front().sizes[1];
    if (output_offset_ < message_size) break;
    output_offset_ -= message_size;
  }
}

void MessageConnection::close() {
  listener_ = nullptr;
  post_to_socket([this] { io_.reset(); });
}

void MessageConnection::fail() {
  if (!io_) return;
  io_.reset();
  post_to_owner([this] { std::exchange(listener_, nullptr)->handle_failure(*this); });
}

}  // namespace ridgeline
