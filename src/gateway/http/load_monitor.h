#pragma once

#include "gateway/http/server_state.h"

namespace ridgeline {

// Measures the protocol thread, the threads of `video_executors` and the uplink for server.admission, without end.
Task<> monitor_load(ServerState& server, std::vector<asio::any_io_executor> video_executors);

}  // namespace ridgeline
