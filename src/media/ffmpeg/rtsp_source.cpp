#include "media/ffmpeg/rtsp_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/ffmpeg/rtp_stream.h"
#include "media/rtsp/login_gate.h"
#include "media/rtsp/rtsp_session.h"

namespace ridgeline {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxFrameInterval = 1s;
// A longer interval between two checks of the video deadline means that the receiver thread did not run.
constexpr Duration kPauseThreshold = 1s;
// In units of stall_timeout: the wait for a frame from a camera that answers requests, and for a session's first.
constexpr int kFrameTimeoutFactor = 2;
constexpr int kStartTimeoutFactor = 4;
// Each timeout doubles the next session's timeouts, up to this factor, until a session has kSteadyFrameCount frames.
constexpr int kMaxTimeoutFactor = 4;
constexpr int kSteadyFrameCount = 1000;
// A first frame that arrives this soon after a reply has not waited.
constexpr Duration kStartTolerance = 50ms;
// The wait for a first frame before round trips begin.
constexpr Duration kStartProbeDelay = 375ms;
constexpr Duration kMinReconnectDelay = 250ms;
constexpr Duration kMaxReconnectDelay = 8s;
constexpr Duration kLoginPollInterval = 100ms;
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxQueuedFrameCount = 300;
constexpr std::size_t kMaxQueuedWarningCount = 32;

// The receiver's clock. read_frame() converts its times to the caller's.
MonotonicTime read_steady_clock() {
  return MonotonicTime{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

class DelayError : public MediaError {
 public:
  using MediaError::MediaError;
};

class RtspSource final : public VideoSource {
 public:
  explicit RtspSource(const VideoSourceConfig& config)
      : camera_(make_rtsp_camera(config.location, config.user, config.password, config.certificate_sha256)),
        stall_timeout_(config.stall_timeout),
        login_gate_(camera_),
        on_warning_(config.on_warning),
        ingest_([this](const std::string& message) { queue_warning(message); }) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    if (!thread_.joinable()) {
      thread_ = std::jthread([this](std::stop_token stop_token) { run_receiver(std::move(stop_token)); });
    }
    std::unique_lock lock(mutex_);
    const std::vector<std::string> warnings = std::exchange(warnings_, {});
    std::optional<CapturedFrame> captured;
    // The caller's `now` is stale by the time that it has spent since reading it, so one offset serves each value.
    if (now != std::exchange(last_read_time_, now)) clock_offset_ = now - read_steady_clock();
    if (!frames_.empty() && convert_capture_time(frames_.front()) <= now) {
      captured = std::move(frames_.front());
      frames_.pop_front();
      queued_bytes_ -= captured->frame.data.size();
      queue_condition_.notify_one();
      captured->capture_time = last_capture_time_ = convert_capture_time(*captured);
    }
    lock.unlock();
    for (const std::string& warning : warnings) on_warning_(fmt::format("camera {}: {}", camera_.url.origin, warning));
    return captured;
  }

  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    const std::scoped_lock lock(mutex_);
    if (!frames_.empty()) return std::clamp(convert_capture_time(frames_.front()), now, now + kPollInterval);
    return thread_.joinable() ? now + kPollInterval : now;
  }

  [[nodiscard]] GapCause get_pause_cause() const override {
    const MonotonicTime now = read_steady_clock();
    if (login_gate_.get_remaining_backoff(now) > 0s) return GapCause::kLoginRejected;
    return now < receiving_deadline_.load() ? receiving_cause_.load() : GapCause::kCameraSilent;
  }

 private:
  [[nodiscard]] MonotonicTime convert_capture_time(const CapturedFrame& frame) const {
    return std::max(last_capture_time_ + 1us, frame.capture_time + clock_offset_);
  }

  void run_receiver(std::stop_token stop_token) {
    stop_token_ = std::move(stop_token);
    while (!stop_token_.stop_requested()) {
      if (!login_gate_.try_begin_attempt(read_steady_clock())) {
        sleep_for(kLoginPollInterval);
        continue;
      }
      const std::string failure = run_session();
      if (stream_) queue_frames(stream_->take_held_frames());
      stream_.reset();
      if (stop_token_.stop_requested()) return;
      if (std::exchange(last_failure_, failure) != failure) queue_warning(failure);
      ingest_.drop_until_keyframe();
      ingest_.restart_stream();
      sleep_for(reconnect_delay_);
      reconnect_delay_ = std::min(2 * reconnect_delay_, kMaxReconnectDelay);
    }
  }

  // Ends the login gate's attempt. Returns why the session ended, and what follows.
  std::string run_session() {
    picture_count_ = 0;
    expired_timeout_.reset();
    picture_time_ = read_steady_clock();
    std::optional<RtspSession> session;
    try {
      session.emplace(camera_, keep_alive_, [this](Duration silence) { return should_interrupt(silence); });
      login_gate_.end_attempt(read_steady_clock(), LoginGate::Outcome::kAccepted);
      receive_video(*session);
    } catch (const LoginError& error) {
      const MonotonicTime now = read_steady_clock();
      login_gate_.end_attempt(now, LoginGate::Outcome::kRejected);
      return fmt::format("{}; reconnecting in {} min, because cameras lock an account after a few failures",
                         error.what(), login_gate_.get_remaining_backoff(now) / 1min);
    } catch (const DelayError& error) {
      return fmt::format("{}; reconnecting", error.what());
    } catch (const std::runtime_error& error) {
      // MediaError, or a system error if descriptors are exhausted.
      session ? session->record_disconnection()
              : login_gate_.end_attempt(read_steady_clock(), LoginGate::Outcome::kUnknown);
      if (!expired_timeout_) return fmt::format("{}; reconnecting", error.what());
      timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
      return fmt::format("camera silent: no video for {} s; reconnecting", to_seconds(*expired_timeout_));
    }
  }

  [[noreturn]] void receive_video(RtspSession& session) {
    RtpStream& stream = stream_.emplace(session.get_description(), ingest_);
    SourceClock& clock = ingest_.get_clock();
    picture_time_ = read_steady_clock();
    clock.set_earliest_start(picture_time_ + kStartTolerance);
    while (!clock.needs_reconnection()) {
      const RtspSession::Input input = session.read_input();
      const MonotonicTime now = read_steady_clock();
      // A burst ends at an interval between arrivals, so the frames before this packet are taken first.
      queue_frames(stream.take_frames(now));
      if (const auto* round_trip = std::get_if<RtspSession::RoundTrip>(&input)) {
        clock.add_round_trip(round_trip->duration);
        if (picture_count_ == 0) clock.set_earliest_start(now - round_trip->duration + kStartTolerance);
      }
      if (const auto* packet = std::get_if<ByteView>(&input); packet != nullptr && stream.push_packet(now, *packet)) {
        queue_frames(stream.take_frames(now));
        picture_time_ = read_steady_clock();
        receiving_deadline_ = picture_time_ + kMaxFrameInterval;
        if (++picture_count_ == kSteadyFrameCount) timeout_factor_ = 1;
      }
      receiving_cause_ = ingest_.get_pause_cause();
      // A reply also tells a slow start or a low frame rate from a stalled connection.
      const bool is_quiet = now - picture_time_ > (picture_count_ > 0 ? stall_timeout_ / 2 : kStartProbeDelay);
      if (is_quiet || clock.needs_round_trip()) session.request_round_trip();
    }
    throw DelayError(
        "video arrives late and does not catch up, so either the camera's connection is too slow or its timestamps "
        "are; check its cable, lower its bitrate, or give it a fixed frame rate");
  }

  bool should_interrupt(Duration silence) {
    const MonotonicTime now = read_steady_clock();
    // A pause of this process restarts the timeout: closing the connection would discard the frames that it buffers.
    if (now - std::exchange(interrupt_check_time_, now) > kPauseThreshold) picture_time_ = now;
    const Duration timeout = stall_timeout_ * timeout_factor_;
    const Duration picture_timeout = timeout * (picture_count_ == 0 ? kStartTimeoutFactor : kFrameTimeoutFactor);
    if (picture_count_ > 0 && silence > timeout) expired_timeout_ = timeout;
    if (now - picture_time_ > picture_timeout) expired_timeout_ = picture_timeout;
    return expired_timeout_ || stop_token_.stop_requested();
  }

  void sleep_for(Duration duration) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop_token_, duration, [] { return false; });
  }

  void queue_frames(std::vector<CapturedFrame> frames) {
    for (CapturedFrame& frame : frames) queue_frame(std::move(frame));
  }

  void queue_frame(CapturedFrame frame) {
    reconnect_delay_ = kMinReconnectDelay;
    if (!std::exchange(last_failure_, {}).empty()) queue_warning("video has resumed");
    std::unique_lock lock(mutex_);
    // Meanwhile TCP holds the next frames. If the camera drops any, the RTP sequence numbers show it.
    queue_condition_.wait(lock, stop_token_,
                          [&] { return queued_bytes_ < kMaxQueuedBytes && frames_.size() < kMaxQueuedFrameCount; });
    queued_bytes_ += frame.frame.data.size();
    frames_.push_back(std::move(frame));
  }

  void queue_warning(const std::string& message) {
    const std::scoped_lock lock(mutex_);
    if (warnings_.size() < kMaxQueuedWarningCount) warnings_.push_back(message);
  }

  const RtspCamera camera_;
  const Duration stall_timeout_;
  LoginGate login_gate_;

  // Used by the caller's thread.
  WarningHandler on_warning_;
  MonotonicTime last_read_time_ = kDistantPast;
  // The caller's clock minus the receiver's.
  Duration clock_offset_{};
  MonotonicTime last_capture_time_ = kDistantPast;

  // Used by the receiver thread.
  Ingest ingest_;
  KeepAlivePolicy keep_alive_;
  std::stop_token stop_token_;
  // Of the current session.
  std::optional<RtpStream> stream_;
  std::int64_t picture_count_ = 0;
  MonotonicTime picture_time_;
  std::optional<Duration> expired_timeout_;
  int timeout_factor_ = 1;
  MonotonicTime interrupt_check_time_;
  Duration reconnect_delay_ = kMinReconnectDelay;
  std::string last_failure_;

  std::atomic<MonotonicTime> receiving_deadline_;
  std::atomic<GapCause> receiving_cause_ = GapCause::kCameraSilent;

  // Guarded by mutex_.
  mutable std::mutex mutex_;
  std::condition_variable_any queue_condition_;
  std::deque<CapturedFrame> frames_;
  std::size_t queued_bytes_ = 0;
  std::vector<std::string> warnings_;

  // Declared last, so that it is joined before the other members are destroyed.
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<VideoSource> open_rtsp_source(const VideoSourceConfig& config) {
  return std::make_unique<RtspSource>(config);
}

}  // namespace ridgeline
