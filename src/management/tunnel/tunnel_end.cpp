#include "management/tunnel/tunnel_end.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Beyond this, a connection is not read, so TCP slows its sender.
constexpr std::size_t kMaxInputBytes = std::size_t{64} << 10;
// The other end cannot be slowed, so a connection that stops reading is closed.
constexpr std::size_t kMaxOutputBytes = std::size_t{1} << 20;

}  // namespace

class TunnelEnd::Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(tcp::socket socket) : socket_(std::move(socket)), resolver_(socket_.get_executor()) {}

  void start_transfers() {
    is_connected_ = true;
    read_input();
    write_output();
  }

  void connect_socket(const std::string& host, const std::string& port) {
    resolver_.async_resolve(
        host, port, [this, self = shared_from_this()](error_code error, const tcp::resolver::results_type& addresses) {
          if (error || is_closed_) return close_socket();
          asio::async_connect(socket_, addresses,
                              [this, self](error_code connect_error, const tcp::endpoint& /*address*/) {
                                connect_error ? close_socket() : start_transfers();
                              });
        });
  }

  void close_socket() {
    is_closed_ = has_input_ended_ = true;
    error_code ignored;
    static_cast<void>(socket_.close(ignored));
  }

  void write_chunk(const TunnelChunk& chunk) {
    has_output_ended_ |= chunk.is_end;
    if (!is_closed_) output_.insert(output_.end(), chunk.data.begin(), chunk.data.end());
    output_.size() > kMaxOutputBytes ? close_socket() : write_output();
  }

  // Empty if there is nothing to tell the other end. The first chunk announces the connection.
  std::optional<TunnelChunk> take_chunk(std::uint32_t id, std::size_t max_bytes) {
    if (is_end_taken_ || (std::exchange(is_announced_, true) && input_.empty() && !has_input_ended_))
      return std::nullopt;
    const auto end = input_.begin() + static_cast<std::ptrdiff_t>(std::min(max_bytes, input_.size()));
    TunnelChunk chunk{id, {input_.begin(), end}};
    input_.erase(input_.begin(), end);
    is_end_taken_ = chunk.is_end = has_input_ended_ && input_.empty();
    read_input();
    return chunk;
  }

  [[nodiscard]] bool has_input() const { return !input_.empty(); }
  [[nodiscard]] bool is_finished() const {
    return is_end_taken_ && (is_closed_ || (has_output_ended_ && output_.empty()));
  }

 private:
  void read_input() {
    if (!is_connected_ || has_input_ended_ || input_.size() >= kMaxInputBytes || std::exchange(is_reading_, true))
      return;
    socket_.async_read_some(asio::buffer(read_buffer_),
                            [this, self = shared_from_this()](error_code error, std::size_t size) {
                              is_reading_ = false;
                              input_.insert(input_.end(), read_buffer_.data(), read_buffer_.data() + size);
                              has_input_ended_ |= error.failed();
                              read_input();
                            });
  }

  void write_output() {
    if (!is_connected_ || is_closed_ || is_writing_) return;
    if (output_.empty()) {
      error_code ignored;
      if (has_output_ended_) static_cast<void>(socket_.shutdown(tcp::socket::shutdown_send, ignored));
      return;
    }
    is_writing_ = true;
    const std::size_t size_bytes = asio::buffer_copy(asio::buffer(write_buffer_), asio::buffer(output_));
    socket_.async_write_some(asio::buffer(write_buffer_, size_bytes),
                             [this, self = shared_from_this()](error_code error, std::size_t size) {
                               is_writing_ = false;
                               output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(size));
                               error ? close_socket() : write_output();
                             });
  }

  tcp::socket socket_;
  tcp::resolver resolver_;
  // From the socket, and for it.
  Bytes input_;
  Bytes output_;
  std::array<std::uint8_t, 16384> read_buffer_{};
  std::array<std::uint8_t, 16384> write_buffer_{};
  bool is_connected_ = false;
  bool is_closed_ = false;
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool is_announced_ = false;
  bool is_end_taken_ = false;
};

TunnelEnd::TunnelEnd(std::string host, std::string port)
    : host_(std::move(host)), port_(std::move(port)), thread_([this] { io_context_.run(); }) {}

TunnelEnd::TunnelEnd(std::uint16_t listen_port)
    : acceptor_(io_context_, {asio::ip::address_v4::loopback(), listen_port}),
      listen_port_(acceptor_.local_endpoint().port()) {
  accept_connections();
  thread_ = std::thread([this] { io_context_.run(); });
}

TunnelEnd::~TunnelEnd() {
  io_context_.stop();
  thread_.join();
}

template <typename Function>
auto TunnelEnd::call_thread(Function function) {
  return asio::post(io_context_, asio::use_future(std::move(function))).get();
}

void TunnelEnd::accept_connections() {
  acceptor_.async_accept([this](error_code error, tcp::socket socket) {
    if (!error && connections_.size() < kMaxConnectionCount)
      (connections_[++last_id_] = std::make_shared<Connection>(std::move(socket)))->start_transfers();
    accept_connections();
  });
}

void TunnelEnd::write_chunks(const std::vector<TunnelChunk>& chunks) {
  call_thread([&] {
    for (const TunnelChunk& chunk : chunks) {
      // The other end forgets a connection before this one may.
      if (!host_.empty() && chunk.connection > last_id_ && connections_.size() < 2 * kMaxConnectionCount) {
        last_id_ = chunk.connection;
        (connections_[last_id_] = std::make_shared<Connection>(tcp::socket(io_context_)))->connect_socket(host_, port_);
      }
      if (const auto entry = connections_.find(chunk.connection); entry != connections_.end())
        entry->second->write_chunk(chunk);
    }
  });
}

std::vector<TunnelChunk> TunnelEnd::take_chunks(std::size_t max_bytes) {
  return call_thread([&] {
    const std::size_t sender_count =
        std::ranges::count_if(connections_, [](const auto& entry) { return entry.second->has_input(); });
    std::vector<TunnelChunk> chunks;
    for (const auto& [id, connection] : connections_) {
      if (auto chunk = connection->take_chunk(id, max_bytes / std::max<std::size_t>(1, sender_count)))
        chunks.push_back(*std::move(chunk));
    }
    std::erase_if(connections_, [](const auto& entry) {
      if (entry.second->is_finished()) entry.second->close_socket();
      return entry.second->is_finished();
    });
    return chunks;
  });
}

void TunnelEnd::close_connections() {
  call_thread([&] {
    for (const auto& [id, connection] : std::exchange(connections_, {})) connection->close_socket();
  });
}

}  // namespace ridgeline
