#include "wire/store_forwarding.h"

#include "wire/message_codec.h"

namespace ridgeline::archive {
namespace {

// Above the types of every other protocol that shares the connections.
constexpr MessageFormat kFormat{.version = 1, .first_type = 224};

}  // namespace

Message encode_forwarding_message(const ForwardingMessage& message) {
  return ridgeline::encode_message(kFormat, message);
}

std::optional<ForwardingMessage> parse_forwarding_message(const Message& message) {
  return ridgeline::parse_message<ForwardingMessage>(kFormat, message);
}

}  // namespace ridgeline::archive
