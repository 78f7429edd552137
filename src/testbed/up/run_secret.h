#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/key.h"

namespace ridgeline {

// The source of every credential of one run. Hosts that hold the same secret derive the same credentials.
class RunSecret {
 public:
  struct Certificate {
    std::string certificate_pem;
    std::string private_key_pem;
  };

  // An empty `secret_file` draws a random secret. Throws ConfigError if the file is unreadable or too short.
  explicit RunSecret(const std::filesystem::path& secret_file);

  [[nodiscard]] Key derive_key(std::string_view purpose) const;
  [[nodiscard]] std::string derive_api_token() const;
  // Self-signed, for the given host names and IP addresses.
  [[nodiscard]] Certificate derive_certificate(const std::vector<std::string>& host_names) const;

 private:
  Key root_key_{};
};

}  // namespace ridgeline
