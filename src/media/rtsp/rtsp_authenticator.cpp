#include "media/rtsp/rtsp_authenticator.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <array>
#include <boost/algorithm/string.hpp>

#include "media/media_error.h"

namespace ridgeline {
namespace {

// Null if `name` is not supported.
const EVP_MD* find_digest_algorithm(const std::string& name) {
  if (name.empty() || boost::iequals(name, "MD5")) return EVP_md5();
  return boost::iequals(name, "SHA-256") ? EVP_sha256() : nullptr;
}

std::string compute_hex_digest(const EVP_MD* algorithm, const std::string& text) {
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  unsigned size_bytes = 0;
  if (EVP_Digest(text.data(), text.size(), digest.data(), &size_bytes, algorithm, nullptr) != 1) {
    throw MediaError("OpenSSL does not provide the camera's digest algorithm");
  }
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(size_bytes), ""));
}

std::string encode_base64(const std::string& text) {
  Bytes encoded(text.size() * 4 / 3 + 4);
  const int size_bytes = EVP_EncodeBlock(encoded.data(), reinterpret_cast<const std::uint8_t*>(text.data()),
                                         static_cast<int>(text.size()));
  return {encoded.begin(), encoded.begin() + size_bytes};
}

}  // namespace

bool RtspAuthenticator::select_challenge(const std::vector<std::string>& challenges) {
  constexpr std::string_view kDigestPrefix = "Digest ";
  scheme_ = Scheme::kNone;
  if (user_.empty()) return false;
  for (const std::string& challenge : challenges) {
    if (boost::istarts_with(challenge, "Basic")) scheme_ = Scheme::kBasic;
    if (!boost::istarts_with(challenge, kDigestPrefix)) continue;
    challenge_ = parse_rtsp_parameters(challenge.substr(kDigestPrefix.size()), ',');
    if (find_digest_algorithm(challenge_["algorithm"]) == nullptr) continue;
    scheme_ = Scheme::kDigest;
    nonce_count_ = 0;
    break;
  }
  return scheme_ != Scheme::kNone;
}

bool RtspAuthenticator::is_nonce_stale() const {
  return scheme_ == Scheme::kDigest && challenge_.contains("stale") && boost::iequals(challenge_.at("stale"), "true");
}

std::string RtspAuthenticator::make_authorization(std::string_view method, std::string_view url,
                                                  std::string_view client_nonce) {
  if (scheme_ == Scheme::kDigest) return make_digest_authorization(method, url, client_nonce);
  return scheme_ == Scheme::kBasic ? "Basic " + encode_base64(user_ + ":" + password_) : "";
}

std::string RtspAuthenticator::make_digest_authorization(std::string_view method, std::string_view url,
                                                         std::string_view client_nonce) {
  const std::string& realm = challenge_["realm"];
  const std::string& algorithm_name = challenge_["algorithm"];
  std::string nonce = challenge_["nonce"];
  std::string header =
      fmt::format(R"(Digest username="{}", realm="{}", nonce="{}", uri="{}")", user_, realm, nonce, url);
  if (!algorithm_name.empty()) header += ", algorithm=" + algorithm_name;
  if (challenge_.contains("opaque")) header += fmt::format(R"(, opaque="{}")", challenge_["opaque"]);
  if (!challenge_["qop"].empty()) {
    header += fmt::format(R"(, qop=auth, nc={:08x}, cnonce="{}")", ++nonce_count_, client_nonce);
    nonce += fmt::format(":{:08x}:{}:auth", nonce_count_, client_nonce);
  }
  const EVP_MD* algorithm = find_digest_algorithm(algorithm_name);
  const std::string secret = compute_hex_digest(algorithm, fmt::format("{}:{}:{}", user_, realm, password_));
  const std::string request = compute_hex_digest(algorithm, fmt::format("{}:{}", method, url));
  return fmt::format(R"({}, response="{}")", header,
                     compute_hex_digest(algorithm, fmt::format("{}:{}:{}", secret, nonce, request)));
}

}  // namespace ridgeline
