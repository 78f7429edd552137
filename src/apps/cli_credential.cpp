#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "apps/cli.h"
#include "core/error.h"
#include "gateway/http/credentials.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMinPasswordBytes = 8;
constexpr std::size_t kMaxPasswordBytes = 512;

std::string read_password() {
  std::string password;
  if (::isatty(STDIN_FILENO) != 0) {
    password = ::getpass("Password: ");
    if (password != ::getpass("Repeat it: ")) throw ConfigError("the passwords differ");
  } else {
    std::getline(std::cin, password);
    if (password.ends_with('\r')) password.pop_back();
  }
  if (password.size() < kMinPasswordBytes || password.size() > kMaxPasswordBytes) {
    throw ConfigError(fmt::format("a password must have {} to {} bytes", kMinPasswordBytes, kMaxPasswordBytes));
  }
  return password;
}

int create_token(const std::string& token_file) {
  if (std::filesystem::exists(token_file)) throw ConfigError(fmt::format("{} exists", token_file));
  const std::string token = generate_api_token();
  write_secret_file(token_file, token + "\n");
  fmt::print("token_hash = \"{}\"\n", hash_api_token(token));
  return 0;
}

const Subcommand kCreateToken("create-token", "Write a new API token to a file, and print its hash", [](CLI::App& app) {
  auto token_file = std::make_shared<std::string>();
  app.add_option("FILE", *token_file, "The file to create, readable only by its owner")->required();
  return Subcommand::Action([token_file] { return create_token(*token_file); });
});

const Subcommand kHashPassword("hash-password", "Read a password and print its hash", [](CLI::App& /*app*/) {
  return Subcommand::Action([] {
    fmt::print("password_hash = \"{}\"\n", hash_password(read_password()));
    return 0;
  });
});

}  // namespace
}  // namespace ridgeline
