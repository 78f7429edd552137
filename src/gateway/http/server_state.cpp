#include "gateway/http/server_state.h"

#include <spdlog/spdlog.h>

#include "gateway/http/credentials.h"

namespace ridgeline {
namespace {

// Longer than a peer's delay between dials.
constexpr Duration kRecordTimeout = 2s;
constexpr Duration kSaveTimeout = 20s;
constexpr Duration kRecordPollInterval = 10ms;
constexpr Duration kGatewayPollInterval = 100ms;
// An ended session is remembered this long after its expiry, in case a gateway's clock is wrong.
constexpr Duration kClockMargin = 7 * 24h;

std::string make_session_key(const std::string& token) { return make_ended_session_key(hash_api_token(token)); }

}  // namespace

ServerState::ServerState(EventLoop& event_loop, const HttpConfig& http_config, std::filesystem::path terrain_path)
    : loop(event_loop), config(http_config), viewer_peers(event_loop), terrain(std::move(terrain_path)) {
  reload(config.directory);
}

void ServerState::reload(HttpDirectory entries) {
  auto directory = std::make_shared<const DirectoryIndex>(std::move(entries), config.session_key);
  std::shared_ptr<TlsIdentity> tls_identity = load_tls_identity(config);
  const std::scoped_lock lock(reload_mutex_);
  directory_ = std::move(directory);
  tls_identity_ = std::move(tls_identity);
}

Task<> ServerState::follow_gateway() {
  const auto read_state = [this](Gateway& source, MonotonicTime now) {
    const std::optional<UtcTime> confirmed_utc = source.find_confirmed_utc(now);
    utc_offset_ = confirmed_utc.value_or(loop.get_clock().get_utc(now)).time_since_epoch() - now.time_since_epoch();
    const HealthSnapshot health = source.get_health(now);
    table.poll(health, confirmed_utc);
    session_verifier.update_contact(now, health, records.is_caught_up(), table.count_synchronized(health.archives));
    return confirmed_utc.has_value();
  };
  asio::steady_timer timer(co_await asio::this_coro::executor);
  while (true) {
    is_utc_confirmed_ = co_await call_gateway(read_state);
    co_await wait_for_timer(timer, kGatewayPollInterval);
  }
}

std::optional<Principal> ServerState::authenticate(const std::string& credential) const {
  std::optional<Principal> principal = get_directory()->authenticate(credential, get_utc());
  if (principal && principal->is_session() && records.find_record(make_session_key(credential))) principal.reset();
  return principal;
}

Task<> ServerState::end_session(std::string token, UtcTime expiry) {
  const auto put_record = [this, key = make_session_key(token), expiry](Gateway& /*gateway*/, MonotonicTime /*now*/) {
    table.put_records({{.key = key, .expiry = expiry + kClockMargin}});
    return records.put_record(key, {.expiry = expiry + kClockMargin});
  };
  co_await call_gateway(put_record);
}

Task<> ServerState::wait_after_start(std::function<bool()> is_ready) const {
  while (!is_ready() && get_now() - start_time_ < kRecordTimeout) {
    asio::steady_timer timer(co_await asio::this_coro::executor);
    co_await wait_for_timer(timer, kRecordPollInterval);
  }
}

Task<> ServerState::wait_for_records() const {
  return wait_after_start([this] { return records.is_caught_up(); });
}

Task<> ServerState::wait_for_table() const {
  return wait_after_start([this] { return table.is_caught_up(); });
}

Task<SessionVerifier::Verdict> ServerState::verify_session(std::string token) const {
  const auto has_verdict = [&] { return session_verifier.get_verdict(token) != SessionVerifier::Verdict::kUnknown; };
  co_await wait_after_start(has_verdict);
  co_return session_verifier.get_verdict(token);
}

Task<bool> ServerState::save_records() {
  const auto save = [this] {
    try {
      // A clock that is ahead would expire the records of logouts.
      records.save_records(is_utc_confirmed_ ? get_utc() : UtcTime::min());
      has_save_failed_ = false;
    } catch (const std::system_error& error) {
      if (!std::exchange(has_save_failed_, true)) spdlog::error("{}", error.what());
    }
    return !has_save_failed_;
  };
  const std::optional<bool> is_saved = co_await try_call_on(record_writer.get_executor(), save, kSaveTimeout);
  co_return is_saved.value_or(false);
}

}  // namespace ridgeline
