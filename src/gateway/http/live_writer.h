#pragma once

#include <functional>

#include "gateway/http/http_connection.h"

namespace ridgeline {

// Writes `bytes`, which were taken at `take_time` and hold video from `capture_time` on. Returns once the kernel has
// transmitted them, so that later video waits where it can expire.
// If a pause of this process makes them older than kLiveDeadline, it resets the connection and throws
// boost::system::system_error: a player would show the rest as live, and a truncated frame as a garbled picture.
Task<> write_live_video(HttpConnection& connection, ByteView bytes, MonotonicTime take_time, MonotonicTime capture_time,
                        const std::function<MonotonicTime()>& get_now);

}  // namespace ridgeline
