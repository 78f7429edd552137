#include "media/rtsp/rtsp_connection.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "media/media_error.h"
#include "media/rtsp/rtp_sockets.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

constexpr Duration kInterruptCheckInterval = 50ms;
// The kernel repeats a SYN after 1 and 3 s, and then ever more rarely. A new attempt finds a returning camera sooner.
constexpr Duration kConnectTimeout = 5s;
constexpr std::size_t kSha256Bytes = 32;

std::string compute_fingerprint(const X509* certificate) {
  std::array<std::uint8_t, kSha256Bytes> digest{};
  if (certificate == nullptr || X509_digest(certificate, EVP_sha256(), digest.data(), nullptr) != 1) {
    throw MediaError("the camera presented no certificate");
  }
  return fmt::format("{:02X}", fmt::join(digest, ""));
}

// A pinned certificate needs no valid name or dates: cameras sign their own, and a solar node's clock may be wrong.
void verify_certificate(const SSL* session, const std::string& expected_sha256) {
  const std::string actual_sha256 = compute_fingerprint(SSL_get0_peer_certificate(session));
  if (!expected_sha256.empty()) {
    if (actual_sha256 == expected_sha256) return;
    throw MediaError(
        fmt::format("the certificate's SHA-256 fingerprint is {}, not video.certificate_sha256", actual_sha256));
  }
  const long result = SSL_get_verify_result(session);
  if (result == X509_V_OK) return;
  throw MediaError(fmt::format(
      R"(the certificate is not trusted ({}); if the camera shows this fingerprint, set video.certificate_sha256 = "{}")",
      X509_verify_cert_error_string(result), actual_sha256));
}

}  // namespace

// Asio's blocking calls cannot be interrupted, so each method waits for an asynchronous one.
class RtspConnection::Socket {
  auto make_handler() {
    return [this](const boost::system::error_code& error, std::size_t /*size_bytes*/ = 0) { error_ = error; };
  }

 public:
  explicit Socket(InterruptCheck should_interrupt) : should_interrupt_(std::move(should_interrupt)) {}

  void connect_to_host(const RtspUrl& url) {
    constexpr std::string_view kContext = "cannot connect";
    close_connection();
    Tcp::resolver resolver(io_context_);
    Tcp::resolver::results_type endpoints;
    resolver.async_resolve(url.host, url.port, [&](const boost::system::error_code& error, const auto& results) {
      endpoints = results;
      error_ = error;
    });
    wait_for_completion(kContext);
    for (auto endpoint = endpoints.begin(); endpoint != endpoints.end();) {
      socket_.async_connect(*endpoint++, make_handler());
      error_.reset();
      for (silence_ = 0s; !error_; run_handler(kContext)) {
        if (silence_ >= kConnectTimeout) socket_.close();
      }
      if (!*error_) break;
      if (!socket_.is_open()) error_ = asio::error::timed_out;
      if (endpoint == endpoints.end()) throw MediaError(fmt::format("{}: {}", kContext, error_->message()));
      socket_.close();
    }
    // A request must not wait for the acknowledgement of a receiver report, which would lengthen its round trip.
    socket_.set_option(Tcp::no_delay(true));
  }

  // The caller must verify the certificate before it sends anything.
  const SSL* start_tls(const std::string& host) {
    asio::ssl::context context(asio::ssl::context::tls_client);
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    SSL_CTX_set_default_verify_paths(context.native_handle());
    SSL* session = tls_stream_.emplace(socket_, context).native_handle();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
      RIDGELINE_CHECK(SSL_set1_host(session, host.c_str()) == 1);
      SSL_set_tlsext_host_name(session, host.c_str());
    }
    tls_stream_->async_handshake(asio::ssl::stream_base::client, make_handler());
    wait_for_completion("the TLS handshake failed");
    return session;
  }

  void set_delivery_timeout(Duration timeout) {
    const auto timeout_ms = static_cast<unsigned>(timeout / 1ms);
    ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
  }

  void start_write(const std::string& text) {
    use_stream([&](auto& stream) { asio::async_write(stream, asio::buffer(text), make_handler()); });
  }
  // Returns false if nothing arrives within kInterruptCheckInterval, or if it `accepts_datagram` and one arrives first.
  bool try_append_input(Bytes& output, bool accepts_datagram) {
    constexpr std::string_view kContext = "the connection ended";
    if (!std::exchange(is_reading_, true)) {
      use_stream([&](auto& stream) {
        stream.async_read_some(asio::buffer(input_), [this](const auto& error, std::size_t size_bytes) {
          read_result_ = {error, size_bytes};
        });
      });
    }
    while (!read_result_) {
      if (accepts_datagram && rtp_sockets_) {
        if (rtp_sockets_->has_datagram()) {
          silence_ = 0s;
          return false;
        }
        rtp_sockets_->start_receiving();
      }
      if (!run_handler(kContext)) return false;
    }
    const auto [error, size_bytes] = *std::exchange(read_result_, std::nullopt);
    is_reading_ = false;
    if (error) throw DisconnectionError(fmt::format("{}: {}", kContext, error.message()));
    silence_ = 0s;
    output.insert(output.end(), input_.data(), input_.data() + size_bytes);
    return true;
  }

  RtpSockets& open_rtp_sockets() {
    return rtp_sockets_.emplace(io_context_, socket_.local_endpoint().address(), socket_.remote_endpoint().address());
  }
  std::optional<RtpSockets>& get_rtp_sockets() { return rtp_sockets_; }

  void wait_for_completion(std::string_view context) {
    error_.reset();
    while (!error_) run_handler(context);
    if (*error_) throw DisconnectionError(fmt::format("{}: {}", context, error_->message()));
  }

 private:
  void close_connection() {
    socket_.close();
    while (is_reading_ && !read_result_) run_handler("cannot close the connection");
    is_reading_ = false;
    read_result_.reset();
    tls_stream_.reset();
  }

  // Returns false after kInterruptCheckInterval. Counting these intervals leaves out a pause of this process, after
  // which closing the connection would discard the frames that it has buffered.
  bool run_handler(std::string_view context) {
    if (should_interrupt_(silence_)) throw MediaError(fmt::format("{}: timeout", context));
    io_context_.restart();
    const bool has_run = io_context_.run_one_for(kInterruptCheckInterval) > 0;
    if (!has_run) silence_ += kInterruptCheckInterval;
    return has_run;
  }

  template <typename Function>
  void use_stream(Function function) {
    tls_stream_ ? function(*tls_stream_) : function(socket_);
  }

  InterruptCheck should_interrupt_;
  asio::io_context io_context_{1};
  Tcp::socket socket_{io_context_};
  std::optional<asio::ssl::stream<Tcp::socket&>> tls_stream_;
  std::optional<RtpSockets> rtp_sockets_;
  std::array<std::uint8_t, 16384> input_{};
  // The result of the last operation other than a read.
  std::optional<boost::system::error_code> error_;
  // A read stays pending across writes.
  bool is_reading_ = false;
  std::optional<std::pair<boost::system::error_code, std::size_t>> read_result_;
  Duration silence_{};
};

RtspConnection::RtspConnection(RtspUrl url, std::string certificate_sha256, InterruptCheck should_interrupt)
    : url_(std::move(url)),
      certificate_sha256_(std::move(certificate_sha256)),
      socket_(std::make_unique<Socket>(std::move(should_interrupt))) {
  reconnect();
}

RtspConnection::~RtspConnection() = default;

void RtspConnection::reconnect() {
  buffer_.clear();
  read_offset_ = 0;
  socket_->connect_to_host(url_);
  if (url_.uses_tls) verify_certificate(socket_->start_tls(url_.host), certificate_sha256_);
}

void RtspConnection::set_delivery_timeout(Duration timeout) { socket_->set_delivery_timeout(timeout); }

void RtspConnection::write_text(const std::string& text) {
  socket_->start_write(text);
  socket_->wait_for_completion("cannot send a request");
}

// Asio attempts a write at once, and the handler never runs.
void RtspConnection::write_final_text(const std::string& text) { socket_->start_write(text); }

bool RtspConnection::wait_for_input() {
  return read_offset_ < buffer_.size() || receive_input(/*accepts_datagram=*/true);
}

bool RtspConnection::receive_input(bool accepts_datagram) {
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(std::exchange(read_offset_, 0)));
  return socket_->try_append_input(buffer_, accepts_datagram);
}

ByteView RtspConnection::peek_bytes(std::size_t size_bytes) {
  while (buffer_.size() - read_offset_ < size_bytes) receive_input(/*accepts_datagram=*/false);
  return ByteView(buffer_).subspan(read_offset_, size_bytes);
}

ByteView RtspConnection::read_bytes(std::size_t size_bytes) {
  const ByteView bytes = peek_bytes(size_bytes);
  read_offset_ += size_bytes;
  return bytes;
}

unsigned RtspConnection::open_udp_ports() { return socket_->open_rtp_sockets().get_rtp_port(); }

std::optional<ByteView> RtspConnection::take_datagram() {
  std::optional<RtpSockets>& sockets = socket_->get_rtp_sockets();
  return sockets ? sockets->take_datagram() : std::nullopt;
}

void RtspConnection::send_rtcp_datagram(std::uint16_t camera_port, std::string_view packet) {
  socket_->get_rtp_sockets().value().send_rtcp(camera_port, packet);
}

}  // namespace ridgeline
