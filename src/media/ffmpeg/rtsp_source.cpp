#include "media/ffmpeg/rtsp_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/ffmpeg/ingest.h"
#include "media/rtsp/rtp_depacketizer.h"
#include "media/rtsp/rtsp_session.h"

namespace ridgeline {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxFrameInterval = 1s;
// A longer interval between two checks of the stall deadline means that the receiver thread did not run.
constexpr Duration kPauseThreshold = 1s;
constexpr Duration kMinReconnectDelay = 250ms;
constexpr Duration kMaxReconnectDelay = 8s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxQueuedFrameCount = 300;
constexpr std::size_t kMaxQueuedWarningCount = 32;

class RtspSource final : public VideoSource {
 public:
  explicit RtspSource(const VideoSourceConfig& config)
      : camera_(make_rtsp_camera(config.location, config.user, config.password, config.certificate_sha256)),
        stall_timeout_(config.stall_timeout),
        on_warning_(config.on_warning),
        ingest_([this](const std::string& message) { queue_warning(message); }) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    if (!thread_.joinable()) {
      thread_ = std::jthread([this](std::stop_token stop_token) { run_receiver(std::move(stop_token)); });
    }
    std::unique_lock lock(mutex_);
    const std::vector<std::string> warnings = std::exchange(warnings_, {});
    std::optional<CapturedFrame> captured;
    if (!frames_.empty()) {
      captured = std::move(frames_.front().captured);
      const auto age = std::chrono::duration_cast<Duration>(SteadyClock::now() - frames_.front().capture_time);
      frames_.pop_front();
      queued_bytes_ -= captured->frame.data.size();
      queue_condition_.notify_one();
      last_capture_time_ = std::max(last_capture_time_, now - age);
      captured->capture_time = last_capture_time_;
    }
    lock.unlock();
    for (const std::string& warning : warnings) on_warning_(fmt::format("camera {}: {}", camera_.url.origin, warning));
    return captured;
  }

  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    const std::scoped_lock lock(mutex_);
    return thread_.joinable() && frames_.empty() ? now + kPollInterval : now;
  }

  [[nodiscard]] GapCause get_pause_cause() const override {
    if (SteadyClock::now() >= receiving_deadline_.load()) return GapCause::kCameraSilent;
    return has_stream_damage_ ? GapCause::kSourceDamaged : GapCause::kWaitingForKeyframe;
  }

 private:
  struct QueuedFrame {
    CapturedFrame captured;
    SteadyClock::time_point capture_time;
  };

  void run_receiver(std::stop_token stop_token) {
    stop_token_ = std::move(stop_token);
    while (true) {
      std::string failure;
      try {
        receive_session();
      } catch (const std::runtime_error& error) {
        failure = error.what();
      }
      if (stop_token_.stop_requested()) return;
      if (SteadyClock::now() > stall_deadline_)
        failure = fmt::format("camera silent: no video for {} s", to_seconds(stall_timeout_));
      if (std::exchange(last_failure_, failure) != failure) queue_warning(failure + "; reconnecting");
      ingest_.drop_until_keyframe();
      ingest_.restart_stream();

      std::unique_lock lock(mutex_);
      std::condition_variable_any().wait_for(lock, stop_token_, reconnect_delay_, [] { return false; });
      reconnect_delay_ = std::min(2 * reconnect_delay_, kMaxReconnectDelay);
    }
  }

  // Throws MediaError, or a system error if descriptors are exhausted.
  [[noreturn]] void receive_session() {
    stall_deadline_ = SteadyClock::now() + stall_timeout_;
    RtspSession session(camera_, [this] { return stop_token_.stop_requested() || check_stall(); });
    const SessionDescription& description = session.get_description();
    if (description.has_other_tracks) ingest_.report_ignored_tracks();
    RtpDepacketizer depacketizer(description.codec, description.payload_type);
    Bytes parameter_sets = description.parameter_sets;
    PacketInspector inspector(description.codec);
    bool is_first_unit = true;
    while (true) {
      depacketizer.push_packet(session.read_rtp_packet());
      while (std::optional<AccessUnit> unit = depacketizer.pop_access_unit()) {
        // A session that joins a running stream can start inside a frame.
        if (std::exchange(is_first_unit, false) && unit->is_damaged) continue;
        if (unit->codec != inspector.get_codec()) {
          inspector = PacketInspector(unit->codec);
          parameter_sets.clear();
          queue_warning("the camera declares H.264 but sends H.265");
        }
        unit->data.insert(unit->data.begin(), parameter_sets.begin(), parameter_sets.end());
        if (!unit->is_damaged) parameter_sets.clear();
        SourcePacket packet = inspector.make_packet(std::move(unit->data));
        packet.timing.presentation_ticks = unit->presentation_ticks;
        packet.is_damaged = unit->is_damaged;
        ingest_packet(packet);
      }
    }
  }

  void ingest_packet(SourcePacket& packet) {
    const SteadyClock::time_point now = SteadyClock::now();
    stall_deadline_ = now + stall_timeout_;
    packet.timing.arrival_time = MonotonicTime{std::chrono::duration_cast<Duration>(now.time_since_epoch())};
    if (std::optional<CapturedFrame> captured = ingest_.process_packet(packet)) {
      queue_frame({*captured, SteadyClock::time_point{captured->capture_time.time_since_epoch()}});
    }
    if (ingest_.get_clock().needs_reconnection()) throw MediaError("the video is late and does not catch up");
    has_stream_damage_ = ingest_.has_stream_damage();
    receiving_deadline_ = now + kMaxFrameInterval;
  }

  // A pause of this process restarts the timeout: closing the connection would discard the frames that it has buffered.
  bool check_stall() {
    const SteadyClock::time_point now = SteadyClock::now();
    if (now - std::exchange(stall_check_time_, now) > kPauseThreshold) stall_deadline_ = now + stall_timeout_;
    return now > stall_deadline_;
  }

  void queue_frame(QueuedFrame frame) {
    reconnect_delay_ = kMinReconnectDelay;
    if (!std::exchange(last_failure_, {}).empty()) queue_warning("video has resumed");
    std::unique_lock lock(mutex_);
    // Meanwhile TCP holds the next frames. If the camera drops any, the RTP sequence numbers show it.
    queue_condition_.wait(lock, stop_token_,
                          [&] { return queued_bytes_ < kMaxQueuedBytes && frames_.size() < kMaxQueuedFrameCount; });
    queued_bytes_ += frame.captured.frame.data.size();
    frames_.push_back(std::move(frame));
  }

  void queue_warning(const std::string& message) {
    const std::scoped_lock lock(mutex_);
    if (warnings_.size() < kMaxQueuedWarningCount) warnings_.push_back(message);
  }

  const RtspCamera camera_;
  const Duration stall_timeout_;

  // Used by the caller's thread.
  WarningHandler on_warning_;
  MonotonicTime last_capture_time_ = kDistantPast;

  // Used by the receiver thread.
  Ingest ingest_;
  std::stop_token stop_token_;
  SteadyClock::time_point stall_deadline_;
  SteadyClock::time_point stall_check_time_;
  Duration reconnect_delay_ = kMinReconnectDelay;
  std::string last_failure_;

  std::atomic<SteadyClock::time_point> receiving_deadline_;
  std::atomic<bool> has_stream_damage_ = false;

  // Guarded by mutex_.
  mutable std::mutex mutex_;
  std::condition_variable_any queue_condition_;
  std::deque<QueuedFrame> frames_;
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
