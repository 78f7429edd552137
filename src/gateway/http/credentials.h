#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "config/http_config.h"

namespace ridgeline {

// 256 random bits, safe in a URL.
std::string generate_api_token();
// BLAKE2b-256 in hexadecimal. Only for random tokens: it is too fast to protect a password.
std::string hash_api_token(std::string_view token);
bool is_token_hash(std::string_view text);

// An Argon2id string with its salt and cost. Takes 64 MiB and about 100 ms.
std::string hash_password(std::string_view password);
bool is_password_hash(const std::string& text);
bool verify_password(const std::string& password_hash, std::string_view password);

std::string_view to_string(AccessRole role);

}  // namespace ridgeline
