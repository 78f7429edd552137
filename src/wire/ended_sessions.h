// The logouts that archive nodes carry between gateways; see docs/wired-protocol.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/units.h"
#include "core/wired_network.h"

namespace ridgeline {

// In one message, and at one archive node.
inline constexpr std::size_t kMaxEndedSessionCount = 4096;

struct EndedSession {
  std::string token_hash;
  // When it may be forgotten.
  UtcTime expiry;
};

Message encode_ended_sessions(std::vector<EndedSession> sessions);
// Empty if `message` is malformed, or has another version or type.
std::optional<std::vector<EndedSession>> parse_ended_sessions(const Message& message);

}  // namespace ridgeline
