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
constexpr Duration kMaxResetLead = 100ms;
constexpr Duration kMaxMargin = 900ms;
constexpr Duration kDelayHalfLife = 10s;
// Slow start needs this many round trips for a large keyframe.
constexpr int kInitialRoundTripCount = 5;

// A retransmission that precedes the reset still has to cross the line. A fast line needs no such lead, and can then
// carry video that reaches the gateway just before its deadline.
Duration compute_reset_lead(Duration delay) { return std::min(delay / 4, kMaxResetLead); }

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
    check_deadline(now, start_time, capture_time);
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
  const Duration delay = get_peak_delay(get_now_());
  return std::min(delay + 2 * compute_reset_lead(delay), kMaxMargin);
}

Duration LiveWriter::get_peak_delay(MonotonicTime now) const {
  return std::chrono::duration_cast<Duration>(peak_delay_ *
                                              std::exp2(-to_seconds(now - peak_time_) / to_seconds(kDelayHalfLife)));
}

bool LiveWriter::update_progress(MonotonicTime now, const TcpProgress& progress) {
  if (progress.is_closed) throw boost::system::system_error(asio::error::connection_reset);
  for (; !unacknowledged_.empty(); unacknowledged_.pop_front()) {
    const Slice& slice = unacknowledged_.front();
    if (!progress.is_acknowledged && slice.end_offset > progress.acknowledged_bytes) break;
    const Duration delay = std::min(now - slice.start_time, kMaxMargin);
    if (delay <= get_peak_delay(now)) continue;
    peak_delay_ = delay;
    peak_time_ = now;
  }
  if (unacknowledged_.empty()) return true;
  for (const Slice& slice : unacknowledged_) check_deadline(now, slice.start_time, slice.capture_time);
  return progress.is_sent && now - unacknowledged_.front().write_time < progress.min_round_trip_time + kMaxQueueDelay;
}

void LiveWriter::check_deadline(MonotonicTime now, MonotonicTime start_time, MonotonicTime capture_time) {
  const Duration lead = compute_reset_lead(std::max(get_peak_delay(now), now - start_time));
  if (completes_late_frames_ || now - capture_time < kLiveDeadline - lead) return;
  connection_.abort();
  throw boost::system::system_error(asio::error::timed_out);
}

}  // namespace ridgeline
