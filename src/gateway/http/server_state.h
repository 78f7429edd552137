#pragma once

#include <boost/asio/thread_pool.hpp>

#include "gateway/gateway.h"
#include "gateway/http/directory_index.h"
#include "gateway/http/login_limiter.h"
#include "gateway/http/slot_pool.h"
#include "gateway/http/tls_identity.h"
#include "gateway/http/viewer_peers.h"

namespace ridgeline {

struct ServerCounters {
  std::atomic<std::uint64_t> client_error_count = 0;
  std::atomic<std::uint64_t> server_error_count = 0;
  std::atomic<std::uint64_t> refused_connection_count = 0;
  std::atomic<std::uint64_t> failed_login_count = 0;
  std::atomic<std::uint64_t> stream_sent_bytes = 0;
};

// What the server's threads share.
class ServerState {
 public:
  ServerState(EventLoop& event_loop, const HttpConfig& http_config)
      : loop(event_loop), config(http_config), viewer_peers(event_loop) {
    reload(config.directory);
  }

  // Also reads the TLS files. Throws ConfigError, and then changes nothing.
  void reload(HttpDirectory entries) {
    auto directory = std::make_shared<const DirectoryIndex>(std::move(entries), config.session_key);
    std::shared_ptr<TlsIdentity> tls_identity = load_tls_identity(config);
    const std::scoped_lock lock(reload_mutex_);
    directory_ = std::move(directory);
    tls_identity_ = std::move(tls_identity);
  }
  [[nodiscard]] std::shared_ptr<const DirectoryIndex> get_directory() const {
    const std::scoped_lock lock(reload_mutex_);
    return directory_;
  }
  // Null without TLS.
  [[nodiscard]] std::shared_ptr<TlsIdentity> get_tls_identity() const {
    const std::scoped_lock lock(reload_mutex_);
    return tls_identity_;
  }

  [[nodiscard]] bool uses_tls() const { return !config.tls_certificate_file.empty(); }
  [[nodiscard]] MonotonicTime get_now() const { return loop.get_now(); }
  [[nodiscard]] UtcTime get_utc() const { return loop.get_clock().get_utc(get_now()); }

  // Runs function(gateway, now) on the protocol thread.
  template <typename Function>
  auto call_gateway(Function function) {
    return call_on(loop.get_io_context().get_executor(), [this, function] { return function(*gateway, get_now()); });
  }

  EventLoop& loop;
  const HttpConfig config;
  // Used on the protocol thread only.
  Gateway* gateway = nullptr;
  ViewerPeers viewer_peers;
  ServerCounters counters;
  LoginLimiter login_limiter{config.limits.max_failed_logins_per_minute};

  SlotPool connection_slots{config.limits.max_connection_count, "connections"};
  SlotPool export_slots{config.limits.max_export_count, "exports"};
  SlotPool snapshot_slots{config.limits.max_snapshot_count, "snapshots"};
  SlotPool login_slots{kMaxPendingLoginCount, "logins"};

  // JPEG encoding and file reads.
  asio::thread_pool workers{2};
  // A thread of its own bounds the memory of Argon2, and keeps logins from delaying other work.
  asio::thread_pool password_worker{1};

 private:
  static constexpr std::size_t kMaxPendingLoginCount = 64;

  mutable std::mutex reload_mutex_;
  std::shared_ptr<const DirectoryIndex> directory_;
  std::shared_ptr<TlsIdentity> tls_identity_;
};

}  // namespace ridgeline
