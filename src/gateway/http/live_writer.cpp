#include "gateway/http/live_writer.h"

#include "core/block.h"

namespace ridgeline {
namespace {

// The most that can still be sent after a pause, since the age is checked before each slice.
constexpr std::size_t kSliceBytes = 16'000;
// A shorter delay is that of scheduling.
constexpr Duration kMinPauseDuration = 250ms;

}  // namespace

Task<> write_live_video(HttpConnection& connection, ByteView bytes, MonotonicTime take_time, MonotonicTime capture_time,
                        const std::function<MonotonicTime()>& get_now) {
  const Duration initial_busy_duration = connection.get_busy_duration();
  while (!bytes.empty()) {
    const MonotonicTime now = get_now();
    // Where the client has caused the delay, the socket has been busy. The total also counts a pause inside a slice.
    if (now - capture_time > kLiveDeadline &&
        now - take_time - (connection.get_busy_duration() - initial_busy_duration) >= kMinPauseDuration) {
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
