#pragma once

#include <boost/asio/thread_pool.hpp>

#include "gateway/gateway.h"
#include "gateway/http/audit_log.h"
#include "gateway/http/detection_limiter.h"
#include "gateway/http/directory_index.h"
#include "gateway/http/fleet_monitor.h"
#include "gateway/http/gateway_table.h"
#include "gateway/http/io_threads.h"
#include "gateway/http/live_feed_table.h"
#include "gateway/http/login_limiter.h"
#include "gateway/http/picture_cache.h"
#include "gateway/http/session_verifier.h"
#include "gateway/http/shared_records.h"
#include "gateway/http/shared_response.h"
#include "gateway/http/slot_pool.h"
#include "gateway/http/stream_admission.h"
#include "gateway/http/terrain_store.h"
#include "gateway/http/tls_identity.h"
#include "gateway/http/viewer_peers.h"

namespace ridgeline {

struct ServerCounters {
  std::atomic<std::uint64_t> client_error_count = 0;
  std::atomic<std::uint64_t> server_error_count = 0;
  std::atomic<std::uint64_t> refused_connection_count = 0;
  std::atomic<std::uint64_t> refused_stream_count = 0;
  std::atomic<std::uint64_t> failed_login_count = 0;
  std::atomic<std::uint64_t> detection_count = 0;
  std::atomic<std::uint64_t> refused_detection_count = 0;
  std::atomic<std::uint64_t> stream_sent_bytes = 0;
  // Those of them that had waited for the viewer to make room.
  std::atomic<std::uint64_t> late_stream_bytes = 0;
};

// Of the threads for exports and snapshots, which must leave the CPU to live video.
inline constexpr int kBulkNiceness = 5;

// What the server's threads share.
class ServerState {
 public:
  // Throws ConfigError.
  ServerState(EventLoop& event_loop, const HttpConfig& http_config, std::filesystem::path terrain_path);

  // Also reads the TLS files. Throws ConfigError, and then changes nothing.
  void reload(HttpDirectory entries);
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
  // The time that dates footage, which is the majority's. Until that is confirmed, this host's.
  [[nodiscard]] UtcTime get_utc() const { return UtcTime{get_now().time_since_epoch() + utc_offset_.load()}; }
  // Keeps get_utc() and session_verifier current. Never returns.
  Task<> follow_gateway();

  // Runs function(gateway, now) on the protocol thread.
  template <typename Function>
  auto call_gateway(Function function) {
    return call_on(loop.get_io_context().get_executor(),
                   [this, call = std::move(function)] { return call(*gateway, get_now()); });
  }

  // `credential` is an API token, or the token of a session that has not been ended.
  [[nodiscard]] std::optional<Principal> authenticate(const std::string& credential) const;
  // Ends the session on every gateway. Requires a session's `token` and `expiry`. Call save_records() after it.
  Task<> end_session(std::string token, UtcTime expiry);
  // After a start, waits until the peers have sent the records that changed meanwhile, or are taken to be down.
  Task<> wait_for_records() const;
  // The same for `table`.
  Task<> wait_for_table() const;
  // After a start, waits as long for a verdict other than kUnknown.
  Task<SessionVerifier::Verdict> verify_session(std::string token) const;
  // Returns true once the records are on disk, or false if the disk fails or hangs.
  Task<bool> save_records();

  EventLoop& loop;
  const HttpConfig config;
  // Used on the protocol thread only.
  Gateway* gateway = nullptr;
  ViewerPeers viewer_peers;
  LiveFeedTable live_feeds;
  TerrainStore terrain;
  ServerCounters counters;
  LoginLimiter login_limiter{config.limits.max_failed_logins_per_minute};
  SharedRecords records{config.data_directory};
  GatewayTable table{loop, config.data_directory, records};
  SessionVerifier session_verifier{config.limits.session_lease};
  // New at each start.
  const std::uint64_t run_id = static_cast<std::uint64_t>(draw_boot_id());
  ListWriter list_writer{run_id};
  DetectionLimiter detection_limiter;
  PictureCache pictures;
  AuditLog audit_log{config.data_directory};
  FleetMonitor fleet_monitor;
  SharedResponse camera_list;
  SharedResponse relay_list;
  SharedResponse node_list;

  StreamAdmission admission{config.limits.guaranteed_stream_count};
  SlotPool admission_wait_slots{config.limits.max_connection_count, "waiting streams"};
  SlotPool connection_slots{config.limits.max_connection_count, "connections"};
  SlotPool export_slots{config.limits.max_export_count, "exports"};
  SlotPool user_export_slots{(config.limits.max_export_count + 3) / 4, "exports of users"};
  SlotPool snapshot_slots{config.limits.max_snapshot_count, "snapshots"};
  SlotPool login_slots{kMaxPendingLoginCount, "logins"};
  SlotPool location_slots{kMaxPendingLocationCount, "detections to locate"};

  // Large JSON bodies and file reads.
  IoThreads workers{2, "worker"};
  // Decoding and JPEG encoding.
  IoThreads picture_workers{std::clamp(std::thread::hardware_concurrency(), 2U, 8U), "picture", kBulkNiceness};
  // Locates detections, and runs the jobs of incidents. It never waits behind pictures.
  IoThreads incident_worker{1, "incident", kBulkNiceness};
  asio::thread_pool record_writer{1};
  // A thread of its own bounds the memory of Argon2, and keeps logins from delaying other work.
  asio::thread_pool password_worker{1};

 private:
  static constexpr std::size_t kMaxPendingLoginCount = 64;
  // At 20 ms each, an alarm is delayed by at most 0.5 s. Beyond it, a detection gets no position from the terrain.
  static constexpr std::size_t kMaxPendingLocationCount = 25;

  Task<> wait_after_start(std::function<bool()> is_ready) const;

  MonotonicTime start_time_ = get_now();
  // UTC minus the monotonic time.
  std::atomic<Duration> utc_offset_ =
      loop.get_clock().get_utc(start_time_).time_since_epoch() - start_time_.time_since_epoch();
  std::atomic<bool> is_utc_confirmed_ = false;
  // Used on record_writer only.
  bool has_save_failed_ = false;
  mutable std::mutex reload_mutex_;
  std::shared_ptr<const DirectoryIndex> directory_;
  std::shared_ptr<TlsIdentity> tls_identity_;
};

}  // namespace ridgeline
