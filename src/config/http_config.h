#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/key.h"
#include "core/units.h"

namespace ridgeline {

// Each role includes the rights of the ones before it.
enum class AccessRole : std::uint8_t { kViewer, kDetector, kOperator };

// By AccessRole.
inline constexpr std::array<std::string_view, 3> kAccessRoleNames{"viewer", "detector", "operator"};

struct ApiToken {
  std::string name;
  AccessRole role = AccessRole::kViewer;
  // From hash_api_token().
  std::string token_hash;
};

struct UserAccount {
  std::string name;
  AccessRole role = AccessRole::kViewer;
  // From hash_password().
  std::string password_hash;
};

// Receives each change of an incident; see docs/incidents.md.
struct Webhook {
  std::string url;
  // "whsec_" and the signing key in base64.
  std::string secret;
  // Otherwise it gets an incident only once a dispatcher has confirmed it.
  bool includes_unconfirmed = false;
};

// Where a node stands, for the console's map.
struct MapSite {
  NodeId id;
  std::string name;
  double latitude_deg = 0;
  double longitude_deg = 0;
  // Cameras only. The bearing is clockwise from true north.
  std::optional<double> bearing_deg;
  std::optional<double> field_of_view_deg;
  // When the camera's position or a fixed camera's view last changed. Earlier pictures do not match these fields.
  std::optional<UtcTime> realignment_time;
  // The bearing is then that of pan 0. A gateway that has had no report of the camera cannot tell otherwise.
  bool is_steerable = false;
};

// The part of the configuration that HttpServer::reload() replaces.
struct HttpDirectory {
  std::vector<ApiToken> tokens;
  std::vector<UserAccount> users;
  std::vector<MapSite> sites;
  // Every gateway's public URL, such as "https://north.example.org:8443". The console fails over among them, and
  // pages from these origins may call this gateway.
  std::vector<std::string> gateway_urls;
  // The id column of the site list.
  std::map<NodeId, std::string> site_ids;
  std::vector<Webhook> webhooks;
};

struct HttpLimits {
  std::size_t max_connection_count = 8192;
  // Enough for 60 browsers behind one NAT, with seven connections each. An IPv6 /64 counts as one address.
  std::size_t max_connections_per_address = 512;
  // Exports in progress, which take about 3 MB each, and snapshots that wait for a decoder.
  std::size_t max_export_count = 128;
  std::size_t max_snapshot_count = 1024;
  // This many live streams are admitted whatever the load on the CPU.
  std::size_t guaranteed_stream_count = 128;
  // What the network carries to clients. 0 if it is no limit.
  DataRate uplink_rate;
  // Failed logins per client address.
  int max_failed_logins_per_minute = 10;
  // For a whole request to arrive, and for a client to accept the next part of a response.
  Duration io_timeout = 30s;
  Duration session_lifetime = 24h;
  // For how long a gateway that may have missed a logout lets earlier logins watch. Outlasts a restart of its peers.
  Duration session_lease = 60s;
};

struct HttpConfig {
  // An address off loopback requires both TLS files.
  std::string bind_address = "127.0.0.1";
  // 0 picks a free port.
  std::uint16_t port = 8080;
  // PEM.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_private_key_file;
  // The web console's static files. Empty serves none.
  std::filesystem::path console_directory;
  // Signs sessions, through a derived subkey. The same on all gateways, so the wired key will do.
  Key session_key{};
  // Holds the shared records and the audit log. If it is empty, the records are lost once every gateway has stopped.
  std::filesystem::path data_directory;
  // For live video.
  std::size_t io_thread_count = 2;
  HttpDirectory directory;
  HttpLimits limits;
};

}  // namespace ridgeline
