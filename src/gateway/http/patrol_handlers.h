#pragma once

#include "gateway/http/handlers.h"

namespace ridgeline {

Task<> handle_get_patrol(Exchange& exchange);
Task<> handle_set_patrol(Exchange& exchange);
Task<> handle_patrol_picture(Exchange& exchange);

// Gives the gateway each camera's plan and incident whenever they change. Never returns.
Task<> update_patrol_orders(ServerState& server);

}  // namespace ridgeline
