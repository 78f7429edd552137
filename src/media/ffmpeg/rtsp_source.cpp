#include "media/ffmpeg/rtsp_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/backlog_estimator.h"
#include "media/ffmpeg/ingest.h"

namespace ridgeline {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMinReconnectDelay = 250ms;
constexpr Duration kMaxReconnectDelay = 8s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxQueuedFrameCount = 300;
constexpr std::size_t kMaxQueuedWarningCount = 32;
// libavformat silently truncates a longer "user:password".
constexpr std::size_t kMaxEncodedCredentialBytes = 127;

struct RtspAddress {
  std::string url_with_credentials;
  // Scheme, host and port, for messages. Some cameras take a password in the path.
  std::string origin;
};

std::string encode_percent(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    const bool is_safe = character < 0x80 && std::isalnum(character) != 0;
    encoded += is_safe ? std::string(1, static_cast<char>(character)) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

RtspAddress make_rtsp_address(const VideoSourceConfig& config) {
  const std::size_t separator_index = config.location.find("://");
  const std::string scheme = separator_index == 4 ? "rtsp://" : "rtsps://";
  const std::string remainder = config.location.substr(scheme.size());
  if (remainder.find('@') != std::string::npos) {
    throw ConfigError("the RTSP URL must not contain '@': set user and password separately, or write %40 in a path");
  }
  const std::string authority = remainder.substr(0, remainder.find_first_of("/?#"));
  if (authority.empty() || authority.starts_with(':')) throw ConfigError("the RTSP URL has no host");
  if (config.user.empty() && !config.password.empty()) throw ConfigError("the RTSP password is set, but user is not");
  if (config.user.find(':') != std::string::npos) throw ConfigError("the RTSP user must not contain ':'");

  const std::string credentials = encode_percent(config.user) + ":" + encode_percent(config.password);
  if (credentials.size() > kMaxEncodedCredentialBytes) {
    throw ConfigError(fmt::format("the RTSP user and password must take at most {} bytes when percent-encoded",
                                  kMaxEncodedCredentialBytes - 1));
  }
  return {scheme + (config.user.empty() ? "" : credentials + "@") + remainder, scheme + authority};
}

class RtspSource final : public VideoSource {
 public:
  explicit RtspSource(const VideoSourceConfig& config)
      : address_(make_rtsp_address(config)),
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
      last_capture_time_ = std::max(last_capture_time_, now - age);
      captured->capture_time = last_capture_time_;
    }
    lock.unlock();
    for (const std::string& warning : warnings) on_warning_(fmt::format("camera {}: {}", address_.origin, warning));
    return captured;
  }

  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    const std::scoped_lock lock(mutex_);
    return thread_.joinable() && frames_.empty() ? now + kPollInterval : now;
  }

 private:
  struct QueuedFrame {
    CapturedFrame captured;
    SteadyClock::time_point capture_time;
  };

  struct FrameArrival {
    SteadyClock::time_point arrival_time;
    std::int64_t decode_ticks;
  };

  void run_receiver(std::stop_token stop_token) {
    stop_token_ = std::move(stop_token);
    while (true) {
      std::string failure = "the camera closed the stream";
      try {
        receive_session();
      } catch (const MediaError& error) {
        failure = error.what();
      }
      if (stop_token_.stop_requested()) return;
      if (is_stalled()) failure = fmt::format("camera silent: no video for {} s", to_seconds(stall_timeout_));
      if (std::exchange(last_failure_, failure) != failure) queue_warning(failure + "; reconnecting");
      ingest_.drop_until_keyframe();
      ingest_.restart_stream();

      std::unique_lock lock(mutex_);
      std::condition_variable_any().wait_for(lock, stop_token_, reconnect_delay_, [] { return false; });
      reconnect_delay_ = std::min(2 * reconnect_delay_, kMaxReconnectDelay);
    }
  }

  void receive_session() {
    std::optional<Demuxer> demuxer;
    // libavformat reports a gap in RTP sequence numbers only in its log, and only when it has a reorder queue.
    const ScopedLogHandler log_handler([&](std::string_view message) {
      const auto contains = [&](std::string_view text) { return message.find(text) != std::string_view::npos; };
      if (demuxer && message.starts_with("RTP: ") && (contains("missed") || contains("bad cseq"))) {
        demuxer->report_data_loss();
      }
      if (message.starts_with("SDP:") && contains("\nm=audio")) ingest_.report_ignored_tracks();
    });
    const auto should_interrupt = [](void* opaque) -> int {
      const auto* source = static_cast<const RtspSource*>(opaque);
      return source->stop_token_.stop_requested() || source->is_stalled();
    };
    stall_deadline_ = SteadyClock::now() + stall_timeout_;
    // With a second track set up, libavformat would also derive timestamps from the camera's wall clock.
    demuxer.emplace(Demuxer(address_.url_with_credentials,
                            {{"rtsp_transport", "tcp"}, {"allowed_media_types", "video"}, {"reorder_queue_size", "2"}},
                            {should_interrupt, this}));

    for (bool is_first = true; std::optional<SourcePacket> packet = demuxer->read_packet(); is_first = false) {
      // When the connection ends, libavformat returns the frame that it was assembling, complete or not.
      if (demuxer->has_input_ended()) return;
      // libavformat counts RTP time from 0, but loses the first frame's timestamp. B-frames are placed relative to it.
      if (is_first && !packet->timing.presentation_ticks) packet->timing.presentation_ticks = 0;
      const SteadyClock::time_point now = SteadyClock::now();
      stall_deadline_ = now + stall_timeout_;
      packet->timing.arrival_interval_ticks =
          to_ticks(std::chrono::duration_cast<Duration>(now - last_arrival_time_.value_or(now)));
      last_arrival_time_ = now;
      if (std::optional<CapturedFrame> captured = ingest_.process_packet(*packet)) {
        queue_frame({*captured, estimate_capture_time(captured->frame, now)});
      }
    }
  }

  SteadyClock::time_point estimate_capture_time(const VideoFrame& frame, SteadyClock::time_point arrival_time) {
    const auto previous = std::exchange(last_output_, FrameArrival{arrival_time, frame.decode_ticks});
    if (!previous) return arrival_time;
    return arrival_time -
           backlog_.estimate_delay(std::chrono::duration_cast<Duration>(arrival_time - previous->arrival_time),
                                   from_ticks(frame.decode_ticks - previous->decode_ticks));
  }

  [[nodiscard]] bool is_stalled() const { return SteadyClock::now() > stall_deadline_; }

  void queue_frame(QueuedFrame frame) {
    reconnect_delay_ = kMinReconnectDelay;
    if (!std::exchange(last_failure_, {}).empty()) queue_warning("video has resumed");
    const std::scoped_lock lock(mutex_);
    if (queued_bytes_ >= kMaxQueuedBytes || frames_.size() >= kMaxQueuedFrameCount) {
      ingest_.drop_until_keyframe();
      return;
    }
    queued_bytes_ += frame.captured.frame.data.size();
    frames_.push_back(std::move(frame));
  }

  void queue_warning(const std::string& message) {
    const std::scoped_lock lock(mutex_);
    if (warnings_.size() < kMaxQueuedWarningCount) warnings_.push_back(message);
  }

  const RtspAddress address_;
  const Duration stall_timeout_;

  // Used by the caller's thread.
  WarningHandler on_warning_;
  MonotonicTime last_capture_time_ = kDistantPast;

  // Used by the receiver thread.
  Ingest ingest_;
  std::stop_token stop_token_;
  SteadyClock::time_point stall_deadline_;
  std::optional<SteadyClock::time_point> last_arrival_time_;
  std::optional<FrameArrival> last_output_;
  BacklogEstimator backlog_;
  Duration reconnect_delay_ = kMinReconnectDelay;
  std::string last_failure_;

  // Guarded by mutex_.
  mutable std::mutex mutex_;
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
