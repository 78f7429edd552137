#include "wire/ended_sessions.h"

#include "wire/message_codec.h"

namespace ridgeline {
namespace {

// The type follows the tunnel's, which shares the connection.
constexpr MessageFormat kFormat{.version = 1, .first_type = 193};
// A full message must fit into kMaxMessageHeaderBytes.
constexpr std::size_t kMaxHashBytes = 128;

using Content = std::variant<std::vector<EndedSession>>;

// Gateways store it in JSON.
bool is_valid_hash(const std::string& hash) {
  return hash.size() <= kMaxHashBytes && std::ranges::all_of(hash, [](char byte) { return byte > ' ' && byte <= '~'; });
}

}  // namespace

Message encode_ended_sessions(std::vector<EndedSession> sessions) {
  return encode_message(kFormat, Content{std::move(sessions)});
}

std::optional<std::vector<EndedSession>> parse_ended_sessions(const Message& message) {
  std::optional<Content> content = parse_message<Content>(kFormat, message);
  if (!content || !std::ranges::all_of(std::get<0>(*content), is_valid_hash, &EndedSession::token_hash))
    return std::nullopt;
  return std::get<0>(*std::move(content));
}

}  // namespace ridgeline
