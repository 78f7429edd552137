#pragma once

#include <deque>
#include <functional>

#include "gateway/http/http_connection.h"

namespace ridgeline {

// Writes live video to a connection, and follows it until the client's host has acknowledged it. TCP cannot withdraw
// bytes, so if any of them is about to exceed kLiveDeadline, a method resets the connection and throws
// boost::system::system_error: a player would show them as live, and a truncated frame as a garbled picture.
class LiveWriter {
 public:
  // With `completes_late_frames`, it never resets the connection.
  LiveWriter(HttpConnection& connection, std::function<MonotonicTime()> get_now, bool completes_late_frames = false);

  // `bytes` hold video from `capture_time` on. Returns once the line has room for more, so that later video waits where
  // it can expire.
  Task<> write_video(ByteView bytes, MonotonicTime capture_time);
  // Call while there is nothing to write, again by the returned time.
  MonotonicTime poll();
  // Video that has less than this left of kLiveDeadline is unlikely to arrive in time.
  [[nodiscard]] Duration get_margin() const;

 private:
  struct Slice {
    // In the TCP stream.
    std::uint64_t end_offset = 0;
    MonotonicTime write_time;
    // Of the call of write_video().
    MonotonicTime start_time;
    MonotonicTime capture_time;
  };

  // Removes the acknowledged slices, and returns whether the line has room.
  bool update_progress(MonotonicTime now, const TcpProgress& progress);
  [[nodiscard]] Duration get_peak_delay(MonotonicTime now) const;
  void check_deadline(MonotonicTime now, MonotonicTime start_time, MonotonicTime capture_time);

  HttpConnection& connection_;
  std::function<MonotonicTime()> get_now_;
  bool completes_late_frames_;
  asio::steady_timer timer_;
  std::deque<Slice> unacknowledged_;
  // The longest recent time from write_video() to the acknowledgement, as of `peak_time_`.
  Duration peak_delay_;
  MonotonicTime peak_time_;
};

}  // namespace ridgeline
