// How a block reaches its archive nodes after one crossing of its gateway's wired link; see docs/wired-protocol.md.
#pragma once

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// The receiver stores the block if it is one of `targets`, and passes the request on to one of the others. Each target
// replies to `origin` as it does to a StoreRequest. A gateway gets no body, since it has the media from a subscription.
struct ForwardRequest {
  GatewayId origin = 0;
  // Indices of archive nodes.
  std::vector<std::uint32_t> targets;
  StoreRequest store;
};

// To the origin: the sender has not passed the block on to `targets`.
struct ForwardFailure {
  BlockKey key;
  std::vector<std::uint32_t> targets;
};

using ForwardingMessage = std::variant<ForwardRequest, ForwardFailure>;

Message encode_forwarding_message(const ForwardingMessage& message);
// Empty if `message` is malformed, or has another version or type.
std::optional<ForwardingMessage> parse_forwarding_message(const Message& message);

}  // namespace ridgeline::archive
