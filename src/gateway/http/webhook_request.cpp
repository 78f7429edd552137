#include "gateway/http/webhook_request.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>

#include "client/websocket/http_client.h"
#include "gateway/http/credentials.h"

namespace ridgeline {
namespace {

constexpr std::string_view kSecretPrefix = "whsec_";
constexpr std::size_t kMinKeyBytes = 24;
constexpr std::size_t kMaxKeyBytes = 64;
constexpr Duration kTimeout = 10s;

}  // namespace

WebhookTarget::WebhookTarget(const Webhook& webhook)
    : id(std::stoull(hash_api_token(webhook.url).substr(0, 16), nullptr, 16)),
      key(kMaxKeyBytes),
      includes_unconfirmed(webhook.includes_unconfirmed) {
  const auto url = boost::urls::parse_absolute_uri(webhook.url);
  const bool is_local = url && url->scheme_id() == boost::urls::scheme::http && is_loopback_host(url->host_address());
  if (!url || url->has_userinfo() || !(is_local || url->scheme_id() == boost::urls::scheme::https))
    throw ConfigError("a webhook's url must be https://HOST/PATH, without a user; http:// is only for loopback");
  address = parse_gateway_url(std::string(url->encoded_origin()));
  path = (url->encoded_path().empty() ? "/" : "") + std::string(url->encoded_target());

  const std::string_view encoded =
      std::string_view(webhook.secret).substr(std::min(kSecretPrefix.size(), webhook.secret.size()));
  std::size_t key_size = 0;
  if (!webhook.secret.starts_with(kSecretPrefix) ||
      sodium_base642bin(key.data(), key.size(), encoded.data(), encoded.size(), nullptr, &key_size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0 ||
      key_size < kMinKeyBytes) {
    throw ConfigError(fmt::format("the secret of the webhook at {} must be {} and {} to {} bytes in base64",
                                  address.authority, kSecretPrefix, kMinKeyBytes, kMaxKeyBytes));
  }
  key.resize(key_size);
}

std::string sign_webhook(ByteView key, std::string_view message_id, std::int64_t unix_time_s, std::string_view body) {
  const std::string text = fmt::format("{}.{}.{}", message_id, unix_time_s, body);
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  crypto_auth_hmacsha256_update(&state, reinterpret_cast<const std::uint8_t*>(text.data()), text.size());
  std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES> mac{};
  crypto_auth_hmacsha256_final(&state, mac.data());
  std::vector<char> encoded(sodium_base64_encoded_len(mac.size(), sodium_base64_VARIANT_ORIGINAL));
  return std::string("v1,") +
         sodium_bin2base64(encoded.data(), encoded.size(), mac.data(), mac.size(), sodium_base64_VARIANT_ORIGINAL);
}

Task<std::string> post_webhook(WebhookTarget target, asio::ssl::context& tls_context, std::string message_id,
                               UtcTime now, std::string body) {
  const std::int64_t unix_time_s = now.time_since_epoch() / 1s;
  HttpRequest request(http::verb::post, target.path, 11, body);
  request.set(http::field::host, target.address.authority);
  request.set(http::field::user_agent, "ridgeline");
  request.set(http::field::content_type, "application/json");
  request.set("webhook-id", message_id);
  request.set("webhook-timestamp", std::to_string(unix_time_s));
  request.set("webhook-signature", sign_webhook(target.key, message_id, unix_time_s, body));
  request.keep_alive(false);
  request.prepare_payload();

  const asio::any_io_executor executor = co_await asio::this_coro::executor;
  const auto stream = std::make_shared<ByteStream>(ByteStream::Socket(executor));
  asio::steady_timer timer(executor, kTimeout);
  timer.async_wait([weak_stream = std::weak_ptr(stream)](const boost::system::error_code& /*error*/) {
    if (const std::shared_ptr<ByteStream> open_stream = weak_stream.lock()) open_stream->close();
  });
  try {
    co_await stream->connect(target.address, tls_context);
    co_await http::async_write(*stream, request, asio::use_awaitable);
    boost::beast::flat_buffer buffer;
    http::response_parser<http::string_body> parser;
    co_await http::async_read_header(*stream, buffer, parser, asio::use_awaitable);
    const unsigned status = parser.get().result_int();
    co_return http::to_status_class(status) == http::status_class::successful ? "" : fmt::format("HTTP {}", status);
  } catch (const boost::system::system_error& error) {
    co_return std::chrono::steady_clock::now() >= timer.expiry() ? "no response in time" : error.code().message();
  }
}

}  // namespace ridgeline
