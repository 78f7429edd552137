#include "media/rtsp/ingest_session.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

// A longer interval between two checks of the timeouts means that the thread did not run.
constexpr Duration kPauseThreshold = 1s;
// In units of stall_timeout: the wait for a frame from a camera that answers requests, and for a session's first.
constexpr int kFrameTimeoutFactor = 2;
constexpr int kStartTimeoutFactor = 4;
// The wait for a first frame before round trips begin.
constexpr Duration kStartProbeDelay = 375ms;
constexpr Duration kMaxQuietDuration = 2500ms;

}  // namespace

MonotonicTime read_steady_clock() {
  return MonotonicTime{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

void IngestSession::open(const RtspCamera& camera) try {
  session_.emplace(camera, keep_alive_, [this](Duration silence) { return should_interrupt(silence); });
  play_time_ = picture_time_ = read_steady_clock();
} catch (const MediaError&) {
  throw_if_silent();
  throw;
}

RtspSession::Input IngestSession::read_input() {
  RtspSession& session = session_.value();
  // A reply tells a slow start or a low frame rate from a stalled connection.
  const Duration max_quiet_duration = has_picture_ ? std::min(stall_timeout_ / 2, kMaxQuietDuration) : kStartProbeDelay;
  if (read_steady_clock() - picture_time_ > max_quiet_duration) session.request_round_trip();
  try {
    return session.read_input();
  } catch (const MediaError&) {
    session.record_disconnection();
    throw_if_silent();
    throw;
  }
}

bool IngestSession::should_interrupt(Duration silence) {
  const MonotonicTime now = read_steady_clock();
  // A pause of this process restarts the timeout: closing the connection would discard the frames that it buffers.
  if (now - std::exchange(interrupt_check_time_, now) > kPauseThreshold) picture_time_ = now;
  const Duration picture_timeout = stall_timeout_ * (has_picture_ ? kFrameTimeoutFactor : kStartTimeoutFactor);
  if (has_picture_ && silence > stall_timeout_) expired_timeout_ = stall_timeout_;
  if (now - picture_time_ > picture_timeout) expired_timeout_ = picture_timeout;
  return expired_timeout_ || stop_token_.stop_requested();
}

void IngestSession::throw_if_silent() const {
  if (expired_timeout_)
    throw SilenceError(fmt::format("camera silent: no video for {} s", to_seconds(*expired_timeout_)));
}

}  // namespace ridgeline
