#include "gateway/http/live_writer.h"

#include "core/block.h"

namespace ridgeline {
namespace {

// With its chunk framing, a slice is one TLS record, which an empty socket takes in one system call.
constexpr std::size_t kSliceBytes = 16'000;
// A shorter delay is that of scheduling.
constexpr Duration kMinPauseDuration = 250ms;

}  // namespace

Task<> write_live_video(HttpConnection& connection, ByteView bytes, MonotonicTime take_time, MonotonicTime capture_time,
                        const std::function<MonotonicTime()>& get_now) {
  while (!bytes.empty()) {
    const MonotonicTime now = get_now();
    // Where the client has caused the delay, the socket has not been idle.
    if (now - capture_time > kLiveDeadline &&
        std::min(now - take_time, connection.get_idle_duration()) >= kMinPauseDuration) {
      connection.abort();
      throw boost::system::system_error(asio::error::timed_out);
    }
    const ByteView slice = bytes.first(std::min(bytes.size(), kSliceBytes));
    bytes = bytes.subspan(slice.size());
    co_await connection.write_chunk(slice);
    co_await connection.wait_until_drained();
  }
}

}  // namespace ridgeline
