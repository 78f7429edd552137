#include "gateway/http/http_connection.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sodium.h>

#include <boost/asio/write.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>
#include <sstream>

namespace ridgeline {
namespace {

constexpr unsigned kHttp11 = 11;
// Varied, so that clients that were refused together do not return together.
constexpr std::uint32_t kMinRetrySeconds = 2;
constexpr std::uint32_t kRetrySpreadSeconds = 7;
constexpr Duration kMaxAcknowledgementPollInterval = 100ms;
constexpr int kProbeCount = 5;
// A connection whose first request comes later was opened in advance.
constexpr Duration kMaxFirstRequestDelay = 1s;
constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kLastChunk = "0\r\n\r\n";

[[noreturn]] void throw_read_error(const boost::system::error_code& error) {
  if (error == http::error::header_limit) {
    throw HttpError(http::status::request_header_fields_too_large, "too_large",
                    fmt::format("the request header exceeds {} bytes", kMaxRequestHeaderBytes));
  }
  if (error == http::error::body_limit) {
    throw HttpError(http::status::payload_too_large, "too_large",
                    fmt::format("the request body exceeds {} bytes", kMaxRequestBodyBytes));
  }
  if (error.category() == make_error_code(http::error::bad_method).category() && error != http::error::end_of_stream) {
    throw make_bad_request("malformed HTTP request: " + error.message());
  }
  throw boost::system::system_error(error);
}

void set_tcp_option(ByteStream& stream, int name, int value) {
  ::setsockopt(stream.next_layer().native_handle(), IPPROTO_TCP, name, &value, sizeof value);
}

void parse_target(ParsedRequest& request) {
  const auto target = boost::urls::parse_origin_form(request.message.target());
  if (!target) throw make_bad_request("the request target is not a valid path and query");
  for (const std::string& segment : target->segments()) request.path_segments.push_back(segment);
  for (const auto& parameter : target->params()) request.parameters[parameter.key] = parameter.value;
}

}  // namespace

HttpError make_bad_request(const std::string& message) { return {http::status::bad_request, "bad_request", message}; }

std::string format_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

std::optional<std::string> ParsedRequest::find_parameter(const std::string& name) const {
  const auto entry = parameters.find(name);
  return entry == parameters.end() ? std::nullopt : std::optional(entry->second);
}

HttpConnection::HttpConnection(ByteStream::Socket socket, Duration io_timeout)
    : stream_(std::move(socket)),
      client_address_(stream_.next_layer().remote_endpoint().address()),
      io_timeout_(io_timeout),
      read_buffer_(2 * kMaxRequestHeaderBytes),
      first_input_time_(std::chrono::steady_clock::now() -
                        read_tcp_progress(stream_.next_layer().native_handle()).input_age) {
  boost::system::error_code ignored_error;
  stream_.next_layer().set_option(asio::ip::tcp::no_delay(true), ignored_error);
  // A client can vanish without a FIN while there is nothing to write. The probes also keep a NAT's mapping alive.
  const auto probe_interval_s = static_cast<int>(std::max<std::int64_t>(io_timeout / 1s / (kProbeCount + 1), 1));
  stream_.next_layer().set_option(asio::socket_base::keep_alive(true), ignored_error);
  set_tcp_option(stream_, TCP_KEEPIDLE, probe_interval_s);
  set_tcp_option(stream_, TCP_KEEPINTVL, probe_interval_s);
  set_tcp_option(stream_, TCP_KEEPCNT, kProbeCount);
}

void HttpConnection::limit_retransmissions() {
  set_tcp_option(stream_, TCP_USER_TIMEOUT, static_cast<int>(io_timeout_ / 1ms));
}

Task<> HttpConnection::accept_tls(asio::ssl::context& tls_context) {
  start_timeout();
  co_await stream_.accept_tls(tls_context);
}

Task<> HttpConnection::read_request() {
  if (std::exchange(read_start_time_, std::chrono::steady_clock::now())) first_input_time_.reset();
  request_ = {};
  response_header_ = {};
  has_begun_response_ = false;
  is_reusable_ = false;
  set_header("Cache-Control", "no-store");
  set_header("X-Content-Type-Options", "nosniff");

  http::request_parser<http::string_body> parser;
  parser.header_limit(kMaxRequestHeaderBytes);
  parser.body_limit(kMaxRequestBodyBytes);
  boost::system::error_code error;
  start_timeout();
  // Reading the header by itself makes Beast check Content-Length against the limit in every case.
  co_await http::async_read_header(stream_, read_buffer_, parser, asio::redirect_error(asio::use_awaitable, error));
  if (!error)
    co_await http::async_read(stream_, read_buffer_, parser, asio::redirect_error(asio::use_awaitable, error));
  stop_timeout();
  if (error) throw_read_error(error);
  request_.message = parser.release();
  is_reusable_ = request_.message.keep_alive() && request_.message.version() == kHttp11;
  parse_target(request_);
}

Duration HttpConnection::measure_request_age() {
  const int socket = stream_.next_layer().native_handle();
  const TcpProgress progress = read_tcp_progress(socket);
  const auto now = std::chrono::steady_clock::now();
  const auto read_start_time = read_start_time_.value();
  auto send_time = now - progress.input_age;
  // Later input, such as a client's close_notify after its timeout, hides when the request arrived.
  pollfd descriptor{.fd = socket, .events = POLLIN | POLLRDHUP};
  if (read_buffer_.size() > 0 || ::poll(&descriptor, 1, 0) > 0) send_time = std::min(send_time, read_start_time);
  if (first_input_time_ && send_time < read_start_time + kMaxFirstRequestDelay) {
    // The client has waited for the accept and the TLS handshake, of which two round trips are unavoidable.
    const auto setup_delay = read_start_time - *first_input_time_ - 2 * progress.min_round_trip_time;
    send_time = std::min(send_time, std::max(send_time, read_start_time) - setup_delay);
  }
  return std::chrono::ceil<Duration>(now - send_time);
}

void HttpConnection::set_header(std::string_view name, std::string value) {
  std::ranges::replace_if(
      value, [](char character) { return character == '\r' || character == '\n'; }, ' ');
  response_header_.set(name, value);
}

Task<> HttpConnection::send_response(http::status status, std::string_view content_type, std::string_view body) {
  co_await write_header(status, content_type, body.size());
  if (request_.message.method() == http::verb::head) co_return;
  const std::array buffers{asio::const_buffer(asio::buffer(body))};
  co_await write_buffers(buffers);
}

Task<> HttpConnection::send_json(const Json& body, http::status status) {
  const std::string text = format_json(body) + "\n";
  co_await send_response(status, kJsonType, text);
}

Task<> HttpConnection::send_error(const HttpError& error) {
  if (has_begun_response_) co_return abort();
  if (error.status == http::status::unauthorized) set_header("WWW-Authenticate", "Bearer");
  if (error.status == http::status::service_unavailable || error.status == http::status::too_many_requests) {
    if (response_header_[http::field::retry_after].empty()) {
      set_header("Retry-After", std::to_string(kMinRetrySeconds + randombytes_uniform(kRetrySpreadSeconds)));
    }
  }
  response_header_.erase(http::field::content_disposition);
  const Json body{{"error", error.code}, {"message", error.what()}};
  co_await send_json(body, error.status);
}

Task<> HttpConnection::begin_stream(std::string_view content_type) {
  is_reusable_ = false;
  co_await write_header(http::status::ok, content_type, std::nullopt);
}

Task<> HttpConnection::write_chunk(ByteView bytes) {
  if (bytes.empty()) co_return;
  const std::string size_line = fmt::format("{:x}\r\n", bytes.size());
  const std::array<asio::const_buffer, 3> buffers{asio::buffer(size_line), asio::buffer(bytes.data(), bytes.size()),
                                                  asio::buffer(kLineEnd)};
  const bool is_chunked = request_.message.version() == kHttp11;
  co_await write_buffers(std::span(buffers).subspan(is_chunked ? 0 : 1, is_chunked ? 3 : 1));
  if (chunk_byte_counter_ != nullptr) *chunk_byte_counter_ += bytes.size();
}

Task<> HttpConnection::end_stream() {
  const std::array buffers{asio::const_buffer(asio::buffer(kLastChunk))};
  if (request_.message.version() == kHttp11) co_await write_buffers(buffers);
}

Task<> HttpConnection::wait_until_acknowledged() {
  asio::steady_timer timer(get_executor());
  start_timeout();
  for (Duration interval = 1ms;; interval = std::min(2 * interval, kMaxAcknowledgementPollInterval)) {
    const TcpProgress progress = read_progress();
    if (progress.is_acknowledged) break;
    if (progress.is_closed) throw boost::system::system_error(asio::error::connection_reset);
    co_await wait_for_timer(timer, interval);
  }
  stop_timeout();
}

bool HttpConnection::is_overdue(std::chrono::steady_clock::time_point now) {
  // A host acknowledges a WebSocket's heartbeats even if its program has hung.
  if (deadline_ != std::chrono::steady_clock::time_point::max() && !is_websocket_) {
    const std::uint64_t acknowledged_bytes = read_progress().acknowledged_bytes;
    if (std::exchange(acknowledged_bytes_, acknowledged_bytes) < acknowledged_bytes) deadline_ = now + io_timeout_;
  }
  return now >= deadline_;
}

void HttpConnection::check_client() {
  pollfd descriptor{.fd = stream_.next_layer().native_handle(), .events = POLLRDHUP};
  if (!stream_.next_layer().is_open() || ::poll(&descriptor, 1, 0) > 0) {
    throw boost::system::system_error(asio::error::eof);
  }
}

Task<std::unique_ptr<MessageSocket>> HttpConnection::upgrade_to_websocket(std::size_t max_incoming_bytes) {
  has_begun_response_ = true;
  is_reusable_ = false;
  is_websocket_ = true;
  auto socket = std::make_unique<MessageSocket>(stream_, max_incoming_bytes);
  start_timeout();
  co_await socket->accept_upgrade(request_.message);
  co_return socket;
}

void HttpConnection::move_to_executor(const asio::any_io_executor& executor) {
  is_reusable_ = false;
  stream_.set_executor(executor);
}

Task<> HttpConnection::close_gracefully() {
  is_closing_ = true;
  start_timeout();
  co_await stream_.shut_down_sending();
  Bytes discarded(4096);
  boost::system::error_code error;
  while (!error) {
    co_await stream_.next_layer().async_read_some(asio::buffer(discarded),
                                                  asio::redirect_error(asio::use_awaitable, error));
  }
  stream_.close();
}

void HttpConnection::abort() {
  boost::system::error_code ignored_error;
  // A reset can make the client's host discard what its program has not read yet.
  if (!is_closing_ || !read_progress().is_acknowledged) {
    stream_.next_layer().set_option(asio::socket_base::linger(true, 0), ignored_error);
  }
  stream_.close();
  is_reusable_ = false;
}

Task<> HttpConnection::write_header(http::status status, std::string_view content_type,
                                    std::optional<std::size_t> content_length) {
  has_begun_response_ = true;
  response_header_.result(status);
  set_header("Content-Type", std::string(content_type));
  if (content_length && status != http::status::not_modified) {
    set_header("Content-Length", std::to_string(*content_length));
  }
  if (!content_length && request_.message.version() == kHttp11) set_header("Transfer-Encoding", "chunked");
  if (!is_reusable_) set_header("Connection", "close");
  std::ostringstream text;
  text << response_header_;
  const std::array buffers{asio::const_buffer(asio::buffer(text.view()))};
  co_await write_buffers(buffers);
}

Task<> HttpConnection::write_buffers(std::span<const asio::const_buffer> buffers) {
  const std::function<Task<>()> wait = std::exchange(write_delay_, nullptr);
  if (wait) co_await wait();
  start_timeout();
  // The default condition limits each system call to 64 KiB.
  const auto get_max_size = [](const boost::system::error_code& error, std::size_t) { return error ? 0 : SIZE_MAX; };
  co_await asio::async_write(stream_, buffers, get_max_size, asio::use_awaitable);
  stop_timeout();
}

}  // namespace ridgeline
