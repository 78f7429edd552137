#pragma once

#include "gateway/http/server_state.h"

namespace ridgeline {

// Whether `target` should get the incident's current revision, and has not accepted it.
bool is_delivery_pending(const WebhookTarget& target, const Incident& incident, UtcTime now);
// Follows the directory's webhooks, and sends each its incidents. Never returns.
Task<> send_webhooks(ServerState& server);

}  // namespace ridgeline
