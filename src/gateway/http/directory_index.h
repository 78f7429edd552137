#pragma once

#include <map>

#include "config/http_config.h"
#include "gateway/http/webhook_target.h"

namespace ridgeline {

struct Principal {
  std::string name;
  AccessRole role = AccessRole::kViewer;
  // Empty for an API token.
  std::optional<UtcTime> expiry;
  bool operator==(const Principal&) const = default;

  [[nodiscard]] bool is_session() const { return expiry.has_value(); }
};

// A validated, indexed HttpDirectory. Immutable, so threads share it.
class DirectoryIndex {
 public:
  // Throws ConfigError.
  DirectoryIndex(HttpDirectory entries, const Key& session_key);

  // `credential` is an API token or a session token.
  [[nodiscard]] std::optional<Principal> authenticate(std::string_view credential, UtcTime now) const;
  // Takes as long as hash_password(), for an unknown name too.
  [[nodiscard]] bool verify_login(const std::string& name, std::string_view password) const;
  // A session token holds no state on the server: it is valid on every gateway that has the same key and the same
  // password hash for the user. Requires that `name` is a user.
  [[nodiscard]] std::string make_session_token(const std::string& name, UtcTime expiry) const;

  [[nodiscard]] const std::map<NodeId, MapSite>& get_sites() const { return sites_; }
  // Falls back to "camera:N".
  [[nodiscard]] std::string get_camera_name(CameraId camera) const;
  // Falls back to the node's name, such as "relay:8".
  [[nodiscard]] std::string get_site_id(NodeId node) const;
  [[nodiscard]] std::optional<CameraId> find_camera(const std::string& site_id) const;
  // In the form that a browser sends as Origin.
  [[nodiscard]] const std::vector<std::string>& get_gateway_origins() const { return gateway_origins_; }
  [[nodiscard]] const std::vector<WebhookTarget>& get_webhooks() const { return webhooks_; }

 private:
  [[nodiscard]] std::optional<Principal> authenticate_session(std::string_view token, UtcTime now) const;

  Key signing_key_{};
  std::map<std::string, Principal> principals_by_token_hash_;
  std::map<std::string, UserAccount> users_;
  std::map<NodeId, MapSite> sites_;
  std::map<NodeId, std::string> site_ids_;
  std::map<std::string, CameraId> cameras_by_site_id_;
  std::vector<std::string> gateway_origins_;
  std::vector<WebhookTarget> webhooks_;
};

}  // namespace ridgeline
