#include "media/ffmpeg/rtsp_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/ffmpeg/rtp_stream.h"
#include "media/rtsp/login_gate.h"
#include "media/rtsp/standby_session.h"

namespace ridgeline {
namespace {

constexpr Duration kPollInterval = 10ms;
// With on_readable, a read only notices a change of get_pause_cause().
constexpr Duration kIdlePollInterval = 250ms;
constexpr Duration kMaxFrameInterval = 1s;
// Each timeout doubles the next session's timeouts, up to this factor, until a session has kSteadyFrameCount frames.
constexpr int kMaxTimeoutFactor = 4;
constexpr int kSteadyFrameCount = 1000;
// Beyond twice the backlog's duration, for the new session's first keyframe.
constexpr Duration kDrainTimeout = 10s;
// Damage this soon after a repeated PLAY may be its result. Covers a restart of the stream at the next keyframe.
constexpr Duration kProbeDamageWindow = 10s;
// A session that ends this soon after a parallel one was requested may have been displaced. Covers a stall timeout.
constexpr Duration kParallelDamageWindow = 30s;
constexpr Duration kMinReconnectDelay = 250ms;
constexpr Duration kMaxReconnectDelay = 8s;
constexpr Duration kLoginPollInterval = 100ms;
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxQueuedFrameCount = 300;
constexpr std::size_t kMaxQueuedWarningCount = 32;

constexpr std::string_view kDelayWarning =
    "video arrives late and does not catch up, so either the camera's connection is too slow or its timestamps are; "
    "check its cable, lower its bitrate, or give it a fixed frame rate";

// Capture times are on the receiver's clock until read_frame() converts them to the caller's.
class RtspSource final : public VideoSource {
 public:
  explicit RtspSource(const VideoSourceConfig& config)
      : camera_(make_rtsp_camera(config.location, config.user, config.password, config.certificate_sha256)),
        stall_timeout_(config.stall_timeout),
        on_readable_(config.on_readable),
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
    return thread_.joinable() ? now + (on_readable_ ? kIdlePollInterval : kPollInterval) : now;
  }

  [[nodiscard]] GapCause get_pause_cause() const override {
    const MonotonicTime now = read_steady_clock();
    if (login_gate_.get_remaining_backoff(now) > 0s) return GapCause::kLoginRejected;
    return now < receiving_deadline_.load() ? receiving_cause_.load() : GapCause::kCameraSilent;
  }

  void set_power(SourcePower power) override { power_ = power; }

 private:
  [[nodiscard]] MonotonicTime convert_capture_time(const CapturedFrame& frame) const {
    return std::max(last_capture_time_ + 1us, frame.capture_time + clock_offset_);
  }

  void run_receiver(std::stop_token stop_token) {
    stop_token_ = std::move(stop_token);
    ingest_.set_start_time(read_steady_clock());
    // The first wait keeps a fresh keyframe clear of the start time.
    sleep_for(kMinReconnectDelay);
    while (!stop_token_.stop_requested()) {
      if (!standby_ && (power_ == SourcePower::kOff || !login_gate_.try_begin_attempt(read_steady_clock()))) {
        sleep_for(kLoginPollInterval);
        continue;
      }
      const std::string failure = run_session();
      const bool is_expected = power_ != SourcePower::kOn;
      // Some cameras end a session when another one starts or ends.
      allows_parallel_sessions_ &= is_expected || ingest_.get_clock().needs_reconnection() ||
                                   read_steady_clock() >= parallel_session_time_ + kParallelDamageWindow;
      if (stream_) queue_frames(stream_->take_held_frames());
      stream_.reset();
      if (session_) keep_alive_ = std::exchange(session_, nullptr)->get_keep_alive_policy();
      if (stop_token_.stop_requested()) return;
      if (is_expected) {
        // A backoff would add to the camera's boot time.
        reconnect_delay_ = kMinReconnectDelay;
        timeout_factor_ = 1;
      } else if (std::exchange(last_failure_, failure) != failure) {
        queue_warning(failure);
      }
      ingest_.restart_stream();
      if (standby_) continue;
      sleep_for(reconnect_delay_);
      reconnect_delay_ = std::min(2 * reconnect_delay_, kMaxReconnectDelay);
    }
  }

  // Returns a function for any thread, which ends the login gate's attempt.
  auto make_session_opener(bool is_second_session) {
    return [this, is_second_session, timeout = stall_timeout_ * timeout_factor_, keep_alive = keep_alive_] {
      auto session = std::make_unique<IngestSession>(timeout, keep_alive, stop_token_);
      try {
        session->open(camera_);
      } catch (const std::runtime_error& error) {
        const bool is_rejected = dynamic_cast<const LoginError*>(&error) != nullptr;
        if (is_rejected && is_second_session) {
          rejects_second_sessions_ = true;
          login_gate_.end_attempt(read_steady_clock(), LoginGate::Outcome::kSecondSessionRejected);
          throw MediaError("the camera rejected the login of a second session");
        }
        login_gate_.end_attempt(read_steady_clock(),
                                is_rejected ? LoginGate::Outcome::kRejected : LoginGate::Outcome::kUnknown);
        throw;
      }
      login_gate_.end_attempt(read_steady_clock(), LoginGate::Outcome::kAccepted);
      return session;
    };
  }

  // Returns why the session ended, and what follows.
  std::string run_session() {
    try {
      start_session();
      while (!ingest_.get_clock().needs_reconnection()) {
        if (power_ == SourcePower::kOff) return "the camera is switched off";
        receive_input();
      }
      drain_backlog();
      return fmt::format("{}; reconnecting", kDelayWarning);
    } catch (const LoginError& error) {
      return fmt::format(
          "{}; reconnecting in {} min, because cameras lock an account after a few failures", error.what(),
          std::chrono::ceil<std::chrono::minutes>(login_gate_.get_remaining_backoff(read_steady_clock())).count());
    } catch (const SilenceError& error) {
      timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
      return fmt::format("{}; reconnecting", error.what());
    } catch (const std::runtime_error& error) {
      // MediaError, or a system error if descriptors are exhausted.
      return fmt::format("{}; reconnecting", error.what());
    }
  }

  void start_session() {
    StandbySession::Recording recording =
        standby_ ? std::exchange(standby_, nullptr)->finish()
                 : StandbySession::Recording{make_session_opener(/*is_second_session=*/false)()};
    session_ = std::move(recording.session);
    picture_count_ = 0;
    has_probed_ = false;
    probe_damage_deadline_ = kDistantPast;
    allows_probes_ = !std::exchange(has_probe_damage_, false);
    initial_damage_count_ = ingest_.get_damage_count();
    stream_.emplace(session_->get_rtsp_session().get_description(), ingest_).record_reply(session_->get_play_time());
    for (const auto& recorded : recording.inputs) handle_input(recorded.arrival_time, recorded.get_input());
  }

  // Receives the late session's frames up to the first keyframe of the session that replaces it.
  void drain_backlog() {
    const SourceClock& clock = ingest_.get_clock();
    if (rejects_second_sessions_ || !clock.can_drain_backlog() || !login_gate_.try_begin_attempt(read_steady_clock()))
      return;
    standby_ = std::make_unique<StandbySession>(make_session_opener(/*is_second_session=*/true));
    const MonotonicTime deadline = read_steady_clock() + 2 * clock.get_delay() + kDrainTimeout;
    while (clock.estimate_next_capture_time() < standby_->get_handover_time() && !standby_->has_ended() &&
           read_steady_clock() < deadline) {
      receive_input();
    }
  }

  void receive_input() {
    const RtspSession::Input input = session_->read_input();
    handle_input(read_steady_clock(), input);
    SourceClock& clock = ingest_.get_clock();
    RtspSession& session = session_->get_rtsp_session();
    check_probe_damage();
    if (clock.needs_probe()) {
      if (!allows_probes_ || !session.request_stream_clock()) {
        clock.disable_probes();
      } else if (!std::exchange(has_probed_, true) && ingest_.get_damage_count() == initial_damage_count_) {
        probe_damage_deadline_ = read_steady_clock() + kProbeDamageWindow;
      }
    }
    if (clock.needs_round_trip()) session.request_round_trip();
  }

  // A queue that belongs to one session shows in how far a second one is ahead of it.
  void update_parallel_session() {
    SourceClock& clock = ingest_.get_clock();
    if (parallel_reading_.valid()) {
      if (parallel_reading_.wait_for(0s) != std::future_status::ready) return;
      ParallelSessionResult result;
      try {
        result = parallel_reading_.get();
      } catch (const std::runtime_error& error) {
        queue_warning(fmt::format("cannot check the video's age with a second session: {}", error.what()));
      }
      if (parallel_session_time_ >= session_->get_play_time()) {
        stream_.value().add_parallel_result(result);
      }
    }
    if (!allows_parallel_sessions_ || rejects_second_sessions_ || standby_ || !clock.needs_parallel_session() ||
        !login_gate_.try_begin_attempt(read_steady_clock())) {
      return;
    }
    parallel_session_time_ = read_steady_clock();
    clock.record_parallel_session(parallel_session_time_);
    parallel_reading_ = std::async(std::launch::async, [open = make_session_opener(/*is_second_session=*/true)] {
      return read_parallel_session(*open());
    });
  }

  // Some cameras answer a repeated PLAY by starting a second stream on the same connection.
  void check_probe_damage() {
    if (ingest_.get_damage_count() == initial_damage_count_ || read_steady_clock() >= probe_damage_deadline_) return;
    has_probe_damage_ = true;
    throw MediaError("video was damaged after a repeated PLAY, which the next session will not send");
  }

  void handle_input(MonotonicTime arrival_time, const RtspSession::Input& input) {
    RtpStream& stream = stream_.value();
    const bool has_picture = stream.push_input(arrival_time, input);
    update_parallel_session();
    queue_frames(stream.take_frames(arrival_time));
    if (has_picture) {
      session_->record_picture();
      receiving_deadline_ = read_steady_clock() + kMaxFrameInterval;
      if (++picture_count_ == kSteadyFrameCount) timeout_factor_ = 1;
    }
    receiving_cause_ = ingest_.get_pause_cause();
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
    lock.unlock();
    if (on_readable_) on_readable_();
  }

  void queue_warning(const std::string& message) {
    const std::scoped_lock lock(mutex_);
    if (warnings_.size() < kMaxQueuedWarningCount) warnings_.push_back(message);
    if (on_readable_) on_readable_();
  }

  const RtspCamera camera_;
  const Duration stall_timeout_;
  const std::function<void()> on_readable_;
  LoginGate login_gate_;
  // A camera may refuse a second session as it refuses a login, so asking again could lock the account.
  std::atomic<bool> rejects_second_sessions_ = false;
  std::atomic<SourcePower> power_ = SourcePower::kOn;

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
  std::unique_ptr<IngestSession> session_;
  std::optional<RtpStream> stream_;
  std::int64_t picture_count_ = 0;
  std::uint64_t initial_damage_count_ = 0;
  bool allows_probes_ = true;
  bool has_probed_ = false;
  // Set at the session's first probe, unless the session had damage before.
  MonotonicTime probe_damage_deadline_ = kDistantPast;
  bool has_probe_damage_ = false;
  // The next session, if it was opened while the current one was late.
  std::unique_ptr<StandbySession> standby_;
  // Valid while a parallel session is open, or its result is unread.
  std::future<ParallelSessionResult> parallel_reading_;
  MonotonicTime parallel_session_time_ = kDistantPast;
  bool allows_parallel_sessions_ = true;
  int timeout_factor_ = 1;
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
