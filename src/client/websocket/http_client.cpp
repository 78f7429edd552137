#include "client/websocket/http_client.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxResponseBytes = std::size_t{64} << 20;

// Sets `has_progressed` whenever a part of the response has arrived.
Task<HttpResponse> exchange_messages(GatewayAddress address, asio::ssl::context& tls_context, HttpRequest request,
                                     bool& has_progressed) {
  ByteStream stream{ByteStream::Socket(co_await asio::this_coro::executor)};
  co_await stream.connect(address, tls_context);
  co_await http::async_write(stream, request, asio::use_awaitable);
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  while (!parser.is_done()) {
    co_await http::async_read_some(stream, buffer, parser, asio::use_awaitable);
    has_progressed = true;
  }
  co_return parser.release();
}

// Whether another gateway may accept the request that got `status`.
bool is_gateway_specific(http::status status) {
  return http::to_status_class(status) != http::status_class::client_error ||
         status == http::status::too_many_requests || status == http::status::request_timeout;
}

}  // namespace

HttpResponse send_http_request(const Endpoints& endpoints, std::size_t gateway_index, HttpRequest request,
                               Duration timeout) {
  const GatewayAddress address = parse_gateway_url(endpoints.gateway_urls.at(gateway_index));
  request.set(http::field::host, address.authority);
  if (!endpoints.token.empty()) request.set(http::field::authorization, "Bearer " + endpoints.token);
  request.prepare_payload();

  asio::ssl::context tls_context = make_client_tls_context(endpoints);
  bool has_progressed = false;
  asio::io_context io_context;
  std::optional<HttpResponse> response;
  asio::co_spawn(io_context, exchange_messages(address, tls_context, std::move(request), has_progressed),
                 [&](const std::exception_ptr& exception, HttpResponse result) {
                   if (exception) std::rethrow_exception(exception);
                   response = std::move(result);
                 });
  auto deadline = std::chrono::steady_clock::now() + timeout;
  while (io_context.run_one_until(deadline) > 0) {
    if (std::exchange(has_progressed, false)) deadline = std::chrono::steady_clock::now() + timeout;
  }
  if (!response) throw boost::system::system_error(asio::error::timed_out);
  return *std::move(response);
}

ApiReply request_json(const Endpoints& endpoints, http::verb method, const std::string& target,
                      const nlohmann::ordered_json& body, std::size_t first_index, Duration timeout) {
  const HttpRequest request(method, target, 11, body.is_null() ? "" : body.dump());
  std::vector<std::string> failures;
  for (std::size_t offset = 0; offset < endpoints.gateway_urls.size(); ++offset) {
    const std::size_t index = (first_index + offset) % endpoints.gateway_urls.size();
    const std::string& url = endpoints.gateway_urls[index];
    try {
      const HttpResponse response = send_http_request(endpoints, index, request, timeout);
      auto reply = nlohmann::ordered_json::parse(response.body(), nullptr, /*allow_exceptions=*/false);
      if (response.result() == http::status::ok && reply.is_object()) return {index, std::move(reply)};
      const std::string message = reply.is_object() ? reply.value("message", "") : "not a Ridgeline response";
      failures.push_back(fmt::format("{}: {} (HTTP {})", url, message, response.result_int()));
      if (response[http::field::retry_after] == "0") throw RetryRequestedError(failures.back());
      if (is_gateway_specific(response.result())) continue;
      // The request is valid, but the state of a camera or of the archive does not allow it.
      const bool is_fixed_camera = reply.is_object() && reply.value("error", "") == "not_steerable";
      if (response.result() == http::status::conflict && !is_fixed_camera) throw std::runtime_error(failures.back());
      if (response.result() == http::status::not_found) throw UnknownResourceError(failures.back());
      throw ConfigError(failures.back());
    } catch (const boost::system::system_error& error) {
      failures.push_back(fmt::format("{}: {}", url, error.code().message()));
    }
  }
  throw std::runtime_error(fmt::format("no gateway answered: {}", fmt::join(failures, "; ")));
}

}  // namespace ridgeline
