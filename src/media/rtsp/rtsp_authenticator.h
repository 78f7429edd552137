#pragma once

#include <vector>

#include "media/rtsp/rtsp_text.h"

namespace ridgeline {

// Answers Basic (RFC 7617) and Digest (RFC 7616) challenges.
class RtspAuthenticator {
 public:
  RtspAuthenticator(std::string user, std::string password) : user_(std::move(user)), password_(std::move(password)) {}

  // Takes a reply's WWW-Authenticate values, and prefers Digest. Returns false if it can answer none.
  bool select_challenge(const std::vector<std::string>& challenges);
  // Whether the last challenge says that only the nonce was wrong.
  [[nodiscard]] bool is_nonce_stale() const;
  // The Authorization header's value. Empty before the first challenge.
  std::string make_authorization(std::string_view method, std::string_view url, std::string_view client_nonce);

 private:
  enum class Scheme : std::uint8_t { kNone, kBasic, kDigest };

  std::string make_digest_authorization(std::string_view method, std::string_view url, std::string_view client_nonce);

  std::string user_;
  std::string password_;
  Scheme scheme_ = Scheme::kNone;
  RtspParameters challenge_;
  std::uint32_t nonce_count_ = 0;
};

}  // namespace ridgeline
