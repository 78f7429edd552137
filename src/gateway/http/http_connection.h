#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "client/websocket/message_socket.h"
#include "core/units.h"
#include "gateway/http/tcp_progress.h"

namespace ridgeline {

using Json = nlohmann::ordered_json;

inline constexpr std::string_view kJsonType = "application/json";
inline constexpr std::string_view kMpegTsType = "video/mp2t";
inline constexpr std::size_t kMaxRequestHeaderBytes = 16 << 10;
inline constexpr std::size_t kMaxRequestBodyBytes = 64 << 10;

// Becomes the response {"error": code, "message": what()}.
class HttpError : public std::runtime_error {
 public:
  HttpError(http::status response_status, const char* error_code, const std::string& message)
      : std::runtime_error(message), status(response_status), code(error_code) {}

  http::status status;
  const char* code;
};

HttpError make_bad_request(const std::string& message);

// Replaces invalid UTF-8, which a request or a configuration file may have supplied.
std::string format_json(const Json& value);

template <typename T, typename Convert = std::identity>
Json convert_optional(const std::optional<T>& value, Convert convert = {}) {
  return value ? Json(convert(*value)) : Json();
}

template <typename Range, typename Convert>
Json convert_range(const Range& values, Convert convert) {
  Json result = Json::array();
  for (const auto& value : values) result.push_back(convert(value));
  return result;
}

// To multiples of 1 / `scale`.
inline double round_to(double value, double scale) { return std::round(value * scale) / scale; }

// NOLINTNEXTLINE(bugprone-exception-escape): moving Beast's fields allocates only with unequal allocators.
struct ParsedRequest {
  // Empty if the header is absent.
  [[nodiscard]] std::string_view get_header(http::field name) const { return message[name]; }
  [[nodiscard]] std::optional<std::string> find_parameter(const std::string& name) const;

  http::request<http::string_body> message;
  // Percent-decoded.
  std::vector<std::string> path_segments;
  std::map<std::string, std::string> parameters;
};

// The server's end of one HTTP/1.1 connection, used on one thread. Methods throw boost::system::system_error once the
// connection has failed.
class HttpConnection {
 public:
  HttpConnection(ByteStream::Socket socket, Duration io_timeout);

  Task<> accept_tls(asio::ssl::context& tls_context);
  // Throws HttpError for a malformed or oversized request.
  Task<> read_request();
  [[nodiscard]] const ParsedRequest& get_request() const { return request_; }
  // The time since the client tried to send the request, as far as this host can tell. It includes a pause of this
  // process, during which the request or its connection has waited in the kernel.
  [[nodiscard]] Duration measure_request_age();

  // Applies to the next response. Line breaks in `value` are replaced.
  void set_header(std::string_view name, std::string value);
  Task<> send_response(http::status status, std::string_view content_type, std::string_view body);
  Task<> send_json(const Json& body, http::status status = http::status::ok);
  // If a response has begun, breaks the connection, so that the client cannot take a part for the whole.
  Task<> send_error(const HttpError& error);

  // A 200 response of unknown length.
  Task<> begin_stream(std::string_view content_type);
  Task<> write_chunk(ByteView bytes);
  Task<> end_stream();
  // Returns once the client's host has acknowledged everything written so far.
  Task<> wait_until_acknowledged();
  [[nodiscard]] TcpProgress read_progress() { return read_tcp_progress(stream_.next_layer().native_handle()); }
  // For a stream that has had nothing to write: throws if the client has gone.
  void check_client();

  // Returns the socket that now carries this connection.
  Task<std::unique_ptr<MessageSocket>> upgrade_to_websocket(std::size_t max_incoming_bytes);

  // Hands the connection to another thread, where it ends with the current request. No operation may be pending.
  void move_to_executor(const asio::any_io_executor& executor);
  // Adds the size of each later chunk to `counter`.
  void count_chunk_bytes(std::atomic<std::uint64_t>& counter) { chunk_byte_counter_ = &counter; }
  // The next write of a response first awaits `wait`.
  void delay_next_write(std::function<Task<>()> wait) { write_delay_ = std::move(wait); }
  // For a stream that can stay silent: ends it if the client's host does not acknowledge its last bytes.
  void limit_retransmissions();
  void close_after_response() { is_reusable_ = false; }

  // Whether another request may follow.
  [[nodiscard]] bool is_reusable() const { return is_reusable_; }
  [[nodiscard]] bool has_begun_response() const { return has_begun_response_; }
  [[nodiscard]] asio::ip::address get_client_address() const { return client_address_; }
  [[nodiscard]] asio::any_io_executor get_executor() { return stream_.get_executor(); }

  // The owner closes the connection once is_overdue(). Each read and write above starts and stops the timeout.
  void start_timeout() { deadline_ = std::chrono::steady_clock::now() + io_timeout_; }
  void stop_timeout() { deadline_ = std::chrono::steady_clock::time_point::max(); }
  // Call periodically. The timeout restarts whenever the client has acknowledged more of a response.
  [[nodiscard]] bool is_overdue(std::chrono::steady_clock::time_point now = std::chrono::steady_clock::now());
  // Discards unread input before closing, which would otherwise reset the connection and lose the last response.
  Task<> close_gracefully();
  // Resets the connection, unless close_gracefully() has delivered every response.
  void abort();

 private:
  Task<> write_header(http::status status, std::string_view content_type, std::optional<std::size_t> content_length);
  Task<> write_buffers(std::span<const asio::const_buffer> buffers);

  ByteStream stream_;
  asio::ip::address client_address_;
  Duration io_timeout_;
  std::atomic<std::uint64_t>* chunk_byte_counter_ = nullptr;
  std::chrono::steady_clock::time_point deadline_ = std::chrono::steady_clock::time_point::max();
  boost::beast::flat_buffer read_buffer_;
  std::function<Task<>()> write_delay_;
  ParsedRequest request_;
  // When the client's first bytes arrived; empty after the first request.
  std::optional<std::chrono::steady_clock::time_point> first_input_time_;
  // When read_request() was last called.
  std::optional<std::chrono::steady_clock::time_point> read_start_time_;
  http::response_header<> response_header_;
  bool has_begun_response_ = false;
  bool is_reusable_ = false;
  bool is_websocket_ = false;
  bool is_closing_ = false;
  // As of the last is_overdue().
  std::uint64_t acknowledged_bytes_ = 0;
};

}  // namespace ridgeline
