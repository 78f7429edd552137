#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/http/credentials.h"
#include "gateway/http/handlers.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

void set_session_cookie(Exchange& exchange, Duration lifetime) {
  exchange.connection.set_header(
      "Set-Cookie", fmt::format("{}={}; Max-Age={}; Path=/; HttpOnly; SameSite=Strict{}", kSessionCookieName,
                                exchange.credential, lifetime / 1s, exchange.server.uses_tls() ? "; Secure" : ""));
}

std::string get_login_field(const Json& body, const char* name) {
  if (!body.contains(name) || !body[name].is_string()) {
    throw make_bad_request(R"(the body must be {"name": "NAME", "password": "PASSWORD"})");
  }
  return body[name];
}

[[noreturn]] void refuse_login(Exchange& exchange) {
  exchange.connection.set_header("Retry-After", "60");
  throw HttpError(http::status::too_many_requests, "too_many_logins",
                  fmt::format("the limit is {} failed logins a minute from one address",
                              exchange.server.config.limits.max_failed_logins_per_minute));
}

}  // namespace

Task<> handle_login(Exchange& exchange) {
  ServerState& server = exchange.server;
  const Json body = parse_json_body(exchange.connection.get_request());
  const std::string name = get_login_field(body, "name");
  const std::string password = get_login_field(body, "password");

  const asio::ip::address address = exchange.connection.get_client_address();
  if (server.login_limiter.is_blocked(server.get_now(), address)) refuse_login(exchange);
  const SlotPool::Slot slot = acquire_slot(server.login_slots);
  // The worker takes one attempt at a time, so parallel ones cannot exceed the limit. Empty if the address is blocked.
  const auto verify = [&server, directory = exchange.directory, address, name, password]() -> std::optional<bool> {
    if (server.login_limiter.is_blocked(server.get_now(), address)) return std::nullopt;
    const bool is_correct = directory->verify_login(name, password);
    if (!is_correct) server.login_limiter.record_failure(server.get_now(), address);
    return is_correct;
  };
  const std::optional<bool> is_verified = co_await call_on(server.password_worker.get_executor(), verify);
  if (!is_verified.has_value()) refuse_login(exchange);
  if (!*is_verified) {
    ++server.counters.failed_login_count;
    // The name is not logged, because users sometimes type the password there.
    spdlog::warn("failed login from {}", address.to_string());
    audit_request(exchange, "failed_login");
    throw HttpError(http::status::unauthorized, "unauthorized", "the name or the password is wrong");
  }
  spdlog::info("{} logged in from {}", name, address.to_string());

  const UtcTime now = server.get_utc();
  exchange.credential = exchange.directory->make_session_token(name, now + server.config.limits.session_lifetime);
  exchange.principal = exchange.directory->authenticate(exchange.credential, now);
  server.session_verifier.record_login(exchange.credential);
  audit_request(exchange, "login");
  set_session_cookie(exchange, server.config.limits.session_lifetime);
  co_await handle_get_session(exchange);
}

Task<> handle_get_session(Exchange& exchange) {
  const Principal& principal = exchange.principal.value();
  // A cookie does not reach the other gateways, so the console presents the token to them.
  const Json body{{"name", principal.name},
                  {"role", to_string(principal.role)},
                  {"token", exchange.credential},
                  {"expires", principal.expiry ? Json(format_utc(*principal.expiry)) : Json()},
                  {"gateways", exchange.directory->get_gateway_origins()}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_logout(Exchange& exchange) {
  set_session_cookie(exchange, 0s);
  bool has_session = false;
  for (const std::string& credential : list_credentials(exchange.connection.get_request())) {
    // A session that has expired here may still be valid at a gateway with another time.
    const std::optional<Principal> principal = exchange.directory->authenticate(credential, UtcTime::min());
    if (!principal || !principal->is_session()) continue;
    has_session = true;
    const bool is_repeat = !exchange.server.authenticate(credential);
    co_await exchange.server.end_session(credential, *principal->expiry);
    exchange.principal = principal;
    if (!is_repeat) audit_request(exchange, "logout");
    // The connection of a principal that has lost its credentials is closed.
    exchange.principal.reset();
    if (!is_repeat && principal->role == AccessRole::kOperator)
      co_await release_cameras(exchange.server, principal->name);
  }
  if (has_session) co_await confirm_records(exchange.server);
  const Json body = Json::object();
  co_await exchange.connection.send_json(body);
}

Task<> handle_list_gateways(Exchange& exchange) {
  const Json body{{"gateways", exchange.directory->get_gateway_origins()}};
  co_await exchange.connection.send_json(body);
}

}  // namespace ridgeline
