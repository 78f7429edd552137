#include "runtime/tcp/message_connection.h"

#include <boost/asio/post.hpp>

#include "core/units.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Status = SecureStream::Status;

constexpr Duration kHandshakeTimeout = 3s;
// How much one connection transfers before other handlers run.
constexpr std::size_t kMaxBytesPerTurn = std::size_t{2} << 20;
constexpr std::size_t kMaxPiecesPerWrite = 96;

}  // namespace

tcp::endpoint to_tcp_endpoint(const SocketAddress& address) {
  return {asio::ip::make_address(address.format_host()), address.get_port()};
}

MessageConnection::MessageConnection(tcp::socket socket, const WiredCredentials& credentials, bool always_encrypts,
                                     Listener& listener)
    : socket_(std::move(socket)),
      handshake_timer_(socket_.get_executor()),
      credentials_(credentials),
      always_encrypts_(always_encrypts),
      listener_(&listener) {}

void MessageConnection::dial(NodeId peer, const SocketAddress& address) {
  peer_ = peer;
  start_timeout();
  socket_.async_connect(to_tcp_endpoint(address), [self = shared_from_this()](error_code error) {
    error || self->listener_ == nullptr ? self->fail() : self->start_handshake();
  });
}

void MessageConnection::accept() {
  start_timeout();
  resume_step(Status::kDone, &MessageConnection::start_handshake);
}

void MessageConnection::start_timeout() {
  handshake_timer_.expires_after(kHandshakeTimeout);
  handshake_timer_.async_wait([self = shared_from_this()](error_code error) {
    if (!error) self->fail();
  });
}

void MessageConnection::start_handshake() {
  error_code error;
  const tcp::endpoint remote = socket_.remote_endpoint(error);
  if (!error) socket_.non_blocking(true, error);
  if (!error) socket_.set_option(tcp::no_delay(true), error);
  if (error) return fail();
  const bool is_loopback = SocketAddress(remote.data(), remote.size()).is_loopback();
  stream_.emplace(credentials_, socket_.native_handle(), is_loopback && !always_encrypts_, peer_);
  continue_handshake();
}

void MessageConnection::continue_handshake() {
  const Status status = stream_->continue_handshake();
  if (status != Status::kDone) return resume_step(status, &MessageConnection::continue_handshake);
  handshake_timer_.cancel();
  peer_ = stream_->get_peer();
  resume_step(Status::kDone, &MessageConnection::read_messages);
  listener_->handle_open(*this);
}

void MessageConnection::resume_step(Status status, Step step) {
  auto run_step = [self = shared_from_this(), step](error_code error = {}) {
    error || self->listener_ == nullptr ? self->fail() : ((*self).*step)();
  };
  switch (status) {
    case Status::kDone:
      return asio::post(socket_.get_executor(), std::move(run_step));
    case Status::kNeedsRead:
      return socket_.async_wait(tcp::socket::wait_read, std::move(run_step));
    case Status::kNeedsWrite:
      return socket_.async_wait(tcp::socket::wait_write, std::move(run_step));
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
    if (input_sizes_[0] > kMaxMessageHeaderBytes || input_sizes_[1] > kMaxMessageBodyBytes) {
      fail();
      return {};
    }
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
  listener_->handle_message(*this, {std::exchange(input_header_, {}), std::move(body)});
  return advance_input();
}

void MessageConnection::read_messages() {
  for (std::size_t turn_bytes = 0;;) {
    const MutableByteView target = advance_input();
    if (listener_ == nullptr) return;
    if (!buffered_input_.empty()) {
      const std::size_t size = std::min(target.size(), buffered_input_.size());
      std::memcpy(target.data(), buffered_input_.data(), size);
      buffered_input_ = buffered_input_.subspan(size);
      input_offset_ += size;
      continue;
    }
    if (turn_bytes >= kMaxBytesPerTurn) return resume_step(Status::kDone, &MessageConnection::read_messages);
    const bool is_direct = target.size() >= read_buffer_.size();
    const auto [status, size] = stream_->read_some(is_direct ? target : read_buffer_);
    if (status != Status::kDone) return resume_step(status, &MessageConnection::read_messages);
    turn_bytes += size;
    if (is_direct) {
      input_offset_ += size;
    } else {
      buffered_input_ = ByteView(read_buffer_).first(size);
    }
  }
}

void MessageConnection::send(Message message) {
  RIDGELINE_CHECK(message.header.size() <= kMaxMessageHeaderBytes && message.body.size() <= kMaxMessageBodyBytes);
  const Sizes sizes{static_cast<std::uint32_t>(message.header.size()), static_cast<std::uint32_t>(message.body.size())};
  // Stays set, so that no later message follows a dropped one.
  is_overflowed_ = is_overflowed_ || backlog_bytes_ > kMaxBacklogBytes;
  if (is_overflowed_) return resume_step(Status::kDone, &MessageConnection::fail);
  // Deferred, so that one system call carries all that the node sends in this turn.
  if (output_.empty()) resume_step(Status::kDone, &MessageConnection::write_messages);
  backlog_bytes_ += sizeof(sizes) + sizes[0] + sizes[1];
  output_.push_back({sizes, std::move(message)});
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
  handshake_timer_.cancel();
  error_code ignored_error;
  socket_.close(ignored_error);
}

void MessageConnection::fail() {
  Listener* listener = listener_;
  close();
  if (listener != nullptr) listener->handle_failure(*this);
}

}  // namespace ridgeline
