#include "gateway/http/directory_index.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "client/websocket/endpoints.h"
#include "core/byte_io.h"
#include "gateway/http/credentials.h"

namespace ridgeline {
namespace {

// A session token is the base64url form of: u8 version, i64 expiry, the user's name, a 32-byte MAC.
constexpr std::uint8_t kSessionVersion = 1;
constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

ByteView to_byte_view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::string to_origin(const std::string& url) {
  const GatewayAddress address = parse_gateway_url(url);
  std::string authority = boost::algorithm::to_lower_copy(address.authority);
  const std::string_view default_port = address.uses_tls ? ":443" : ":80";
  if (authority.ends_with(default_port)) authority.resize(authority.size() - default_port.size());
  return (address.uses_tls ? "https://" : "http://") + authority;
}

}  // namespace

DirectoryIndex::DirectoryIndex(HttpDirectory entries, const Key& session_key) {
  RIDGELINE_CHECK(sodium_init() >= 0);
  if (!entries.users.empty() && session_key == Key{}) throw ConfigError("session_key must be set if there are users");
  crypto_kdf_derive_from_key(signing_key_.data(), signing_key_.size(), 0, "sessions", session_key.data());

  for (const ApiToken& token : entries.tokens) {
    if (!is_token_hash(token.token_hash)) {
      throw ConfigError(fmt::format("the hash of token {} must be 64 lowercase hexadecimal digits", token.name));
    }
    if (!principals_by_token_hash_.emplace(token.token_hash, Principal{token.name, token.role}).second) {
      throw ConfigError(fmt::format("the hash of token {} repeats an earlier one", token.name));
    }
  }
  for (const UserAccount& user : entries.users) {
    if (!is_password_hash(user.password_hash)) {
      throw ConfigError(fmt::format("password_hash of user {} is not an Argon2 hash", user.name));
    }
    if (!users_.emplace(user.name, user).second) throw ConfigError(fmt::format("user {} is listed twice", user.name));
  }
  for (MapSite& site : entries.sites) {
    const NodeId id = site.id;
    if (!sites_.emplace(id, std::move(site)).second) {
      throw ConfigError(fmt::format("site {} is listed twice", to_string(id)));
    }
  }
  site_ids_ = std::move(entries.site_ids);
  for (const auto& [id, site_id] : site_ids_) {
    if (id.role == Role::kCamera && !cameras_by_site_id_.emplace(site_id, id.index).second) {
      throw ConfigError(fmt::format(R"(two cameras have the site id "{}")", site_id));
    }
  }
  for (const std::string& url : entries.gateway_urls) gateway_origins_.push_back(to_origin(url));
  for (const Webhook& webhook : entries.webhooks) {
    WebhookTarget target(webhook);
    if (std::ranges::count(webhooks_, target.id, &WebhookTarget::id) > 0)
      throw ConfigError(fmt::format("the url of a webhook at {} is listed twice", target.address.authority));
    webhooks_.push_back(std::move(target));
  }
}

std::optional<Principal> DirectoryIndex::authenticate(std::string_view credential, UtcTime now) const {
  if (credential.empty()) return std::nullopt;
  // The lookup's timing reveals only the hash, which does not help to guess the token.
  const auto entry = principals_by_token_hash_.find(hash_api_token(credential));
  return entry != principals_by_token_hash_.end() ? entry->second : authenticate_session(credential, now);
}

bool DirectoryIndex::verify_login(const std::string& name, std::string_view password) const {
  if (users_.empty()) return false;
  const auto entry = users_.find(name);
  const bool is_known = entry != users_.end();
  return verify_password((is_known ? entry : users_.begin())->second.password_hash, password) && is_known;
}

std::string DirectoryIndex::make_session_token(const std::string& name, UtcTime expiry) const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write(kSessionVersion);
  writer.write_time(expiry);
  writer.write_bytes(to_byte_view(name));

  // The MAC covers the password hash, so that a new password ends the user's sessions.
  const std::string& password_hash = users_.at(name).password_hash;
  Bytes signed_bytes(password_hash.begin(), password_hash.end());
  ByteWriter(signed_bytes).write_bytes(payload);
  std::array<std::uint8_t, crypto_auth_BYTES> mac{};
  crypto_auth(mac.data(), signed_bytes.data(), signed_bytes.size(), signing_key_.data());
  writer.write_bytes(mac);

  std::vector<char> text(sodium_base64_encoded_len(payload.size(), kBase64Variant));
  return sodium_bin2base64(text.data(), text.size(), payload.data(), payload.size(), kBase64Variant);
}

std::string DirectoryIndex::get_camera_name(CameraId camera) const {
  const NodeId id{Role::kCamera, camera};
  const auto site = sites_.find(id);
  return site == sites_.end() || site->second.name.empty() ? to_string(id) : site->second.name;
}

std::string DirectoryIndex::get_site_id(NodeId node) const {
  const auto entry = site_ids_.find(node);
  return entry == site_ids_.end() ? to_string(node) : entry->second;
}

std::optional<CameraId> DirectoryIndex::find_camera(const std::string& site_id) const {
  const auto entry = cameras_by_site_id_.find(site_id);
  return entry == cameras_by_site_id_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<Principal> DirectoryIndex::authenticate_session(std::string_view token, UtcTime now) const {
  Bytes payload(token.size());
  std::size_t payload_size = 0;
  if (sodium_base642bin(payload.data(), payload.size(), token.data(), token.size(), nullptr, &payload_size, nullptr,
                        kBase64Variant) != 0 ||
      payload_size < crypto_auth_BYTES) {
    return std::nullopt;
  }
  ByteReader reader(ByteView(payload).first(payload_size - crypto_auth_BYTES));
  reader.require(reader.read<std::uint8_t>() == kSessionVersion);
  const auto expiry = reader.read_time<UtcTime>();
  const ByteView name = reader.read_remaining();
  const auto user = users_.find(std::string(name.begin(), name.end()));
  if (!reader.is_valid() || now >= expiry || user == users_.end()) return std::nullopt;

  const std::string expected = make_session_token(user->first, expiry);
  if (expected.size() != token.size() || sodium_memcmp(expected.data(), token.data(), token.size()) != 0) {
    return std::nullopt;
  }
  return Principal{user->first, user->second.role, expiry};
}

}  // namespace ridgeline
