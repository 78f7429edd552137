#pragma once

#include <filesystem>
#include <string>

#include "core/key.h"

namespace ridgeline {

// The source of every credential of one run. Hosts that hold the same secret derive the same credentials.
class RunSecret {
 public:
  // An empty `secret_file` draws a random secret. Throws ConfigError if the file is unreadable or too short.
  explicit RunSecret(const std::filesystem::path& secret_file);

  [[nodiscard]] Key derive_key(std::string_view purpose) const;
  [[nodiscard]] std::string derive_api_token() const;

 private:
  Key root_key_{};
};

}  // namespace ridgeline
