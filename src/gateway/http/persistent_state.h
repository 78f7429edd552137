// The part of a gateway's state that must survive a restart of all gateways. It is kept in the shared records.
#pragma once

#include "gateway/http/server_state.h"

namespace ridgeline {

// Call on the protocol thread, before the gateway answers any camera.
void restore_gateway_state(const SharedRecords& records, Gateway& gateway, MonotonicTime now);
// Changes the pin and its record. Call confirm_records() after it.
Task<> put_pin(ServerState& server, CameraId camera, bool is_pinned);
// Stores Gateway::get_epoch_floor() whenever it has risen, and the pins that no record has. Never returns.
Task<> store_gateway_state(ServerState& server);

}  // namespace ridgeline
