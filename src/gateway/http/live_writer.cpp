#include "gateway/http/live_writer.h"

#include <cmath>

#include "core/block.h"

namespace ridgeline {
namespace {

// The most that can still be sent after a pause of this process, since the age is checked before each slice.
constexpr std::size_t kSliceBytes = 16'000;
// Beyond the round trip. A reset cannot recall what waits in a router's queue.
constexpr Duration kMaxQueueDelay = 200ms;
constexpr Duration kPollInterval = 20ms;
// A retransmission that precedes the reset still has to cross the line.
constexpr Duration kResetLead = 100ms;
constexpr Duration kMaxMargin = 900ms;
constexpr Duration kDelayHalfLife = 10s;
// Slow start needs this many round trips for a large keyframe.
constexpr int kInitialRoundTripCount = 5;

}  // namespace

LiveWriter::LiveWriter(HttpConnection& connection, std::function<MonotonicTime()> get_now, bool completes_late_frames)
    : connection_(connection),
      get_now_(std::move(get_now)),
      completes_late_frames_(completes_late_frames),
      timer_(connection.get_executor()),
      peak_delay_(kInitialRoundTripCount * connection.read_progress().min_round_trip_time),
      peak_time_(get_now_()) {}

Task<> LiveWriter::write_video(ByteView bytes, MonotonicTime capture_time) {
  const MonotonicTime start_time = get_now_();
  while (!bytes.empty()) {
    MonotonicTime now = get_now_();
    check_deadline(now, capture_time);
    const ByteView slice = bytes.first(std::min(bytes.size(), kSliceBytes));
    bytes = bytes.subspan(slice.size());
    co_await connection_.write_chunk(slice);
    TcpProgress progress = connection_.read_progress();
    unacknowledged_.push_back({progress.written_bytes, now, start_time, capture_time});
    connection_.start_timeout();
    for (Duration interval = 1ms; !update_progress(now, progress); interval = std::min(2 * interval, kPollInterval)) {
      co_await wait_for_timer(timer_, interval);
      now = get_now_();
      progress = connection_.read_progress();
    }
    connection_.stop_timeout();
  }
}

MonotonicTime LiveWriter::poll() {
  if (unacknowledged_.empty()) return kNever;
  const MonotonicTime now = get_now_();
  update_progress(now, connection_.read_progress());
  return unacknowledged_.empty() ? kNever : now + 2 * kPollInterval;
}

Duration LiveWriter::get_margin() const {
  const double decay = std::exp2(-to_seconds(get_now_() - peak_time_) / to_seconds(kDelayHalfLife));
  return std::min(2 * kResetLead + std::chrono::duration_cast<Duration>(decay * peak_delay_), kMaxMargin);
}

bool LiveWriter::update_progress(MonotonicTime now, const TcpProgress& progress) {
  if (progress.is_closed) throw boost::system::system_error(asio::error::connection_reset);
  for (; !unacknowledged_.empty(); unacknowledged_.pop_front()) {
    const Slice& slice = unacknowledged_.front();
    if (!progress.is_acknowledged && slice.end_offset > progress.acknowledged_bytes) break;
    const Duration delay = std::min(now - slice.start_time, kMaxMargin);
    if (2 * kResetLead + delay <= get_margin()) continue;
    peak_delay_ = delay;
    peak_time_ = now;
  }
  if (unacknowledged_.empty()) return true;
  for (const Slice& slice : unacknowledged_) check_deadline(now, slice.capture_time);
  return progress.is_sent && now - unacknowledged_.front().write_time < progress.min_round_trip_time + kMaxQueueDelay;
}

void LiveWriter::check_deadline(MonotonicTime now, MonotonicTime capture_time) {
  if (completes_late_frames_ || now - capture_time < kLiveDeadline - kResetLead) return;
  connection_.abort();
  throw boost::system::system_error(asio::error::timed_out);
}

}  // namespace ridgeline
