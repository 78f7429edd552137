#include "media/synthetic_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

#include "core/block.h"
#include "core/byte_io.h"

namespace ridgeline {
namespace {

constexpr double kKeyframeShare = 0.25;
constexpr double kFrameSizeSigma = 0.3;
// Each frame starts with its true capture time.
constexpr std::size_t kCaptureTimeBytes = sizeof(MonotonicTime);

const SyntheticSourceConfig& validate_config(const SyntheticSourceConfig& config) {
  if (config.bitrate.bits_per_second <= 0) {
    throw ConfigError(fmt::format("bitrate must be positive, got {} bit/s", config.bitrate.bits_per_second));
  }
  if (!(config.frame_rate >= 0.01 && config.frame_rate <= 1000)) {
    throw ConfigError(fmt::format("frame_rate must be in [0.01, 1000], got {}", config.frame_rate));
  }
  if (config.gop_duration <= 0s) {
    throw ConfigError(fmt::format("gop_duration must be positive, got {} s", to_seconds(config.gop_duration)));
  }
  if (!(config.keyframe_phase >= 0 && config.keyframe_phase < 1)) {
    throw ConfigError(fmt::format("keyframe_phase must be in [0, 1), got {}", config.keyframe_phase));
  }
  return config;
}

// Box-Muller, because the output of std::normal_distribution differs between standard libraries.
double draw_standard_normal(Random& random) {
  const double radius = std::sqrt(-2 * std::log(1 - random.draw_unit()));
  return radius * std::cos(2 * std::numbers::pi * random.draw_unit());
}

Bytes generate_random_bytes(std::uint64_t seed, std::size_t size_bytes) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  const std::size_t word_count = (size_bytes + kWordBytes - 1) / kWordBytes;
  Bytes bytes(word_count * kWordBytes);
  std::uint8_t* const output = bytes.data();
  for (std::size_t index = 0; index < word_count; ++index) {
    const std::uint64_t word = mix_seed(seed, index);
    std::memcpy(output + index * kWordBytes, &word, kWordBytes);
  }
  bytes.resize(size_bytes);
  return bytes;
}

}  // namespace

std::optional<MonotonicTime> read_true_capture_time(const VideoFrame& frame) {
  if (frame.codec != Codec::kSynthetic || frame.data.size() < kCaptureTimeBytes) return std::nullopt;
  return MonotonicTime{Duration{ByteReader(frame.data.view()).read<std::int64_t>()}};
}

SyntheticSource::SyntheticSource(const SyntheticSourceConfig& config)
    : config_(validate_config(config)),
      gop_frame_count_(std::max<std::int64_t>(1, std::llround(to_seconds(config.gop_duration) * config.frame_rate))),
      phase_frame_count_(static_cast<std::int64_t>(config.keyframe_phase * static_cast<double>(gop_frame_count_))),
      random_(config.seed) {}

std::optional<CapturedFrame> SyntheticSource::read_frame(MonotonicTime now) {
  if (!start_time_) start_time_ = now;
  if (connection_ != next_connection_) {
    if (connection_.speed <= 0) connection_free_time_ = now;
    connection_ = next_connection_;
  }
  while (get_next_capture_time() <= now && get_next_capture_time() < get_next_arrival_time()) capture_frame();
  if (get_next_arrival_time() > now) return std::nullopt;
  return deliver_frame();
}

MonotonicTime SyntheticSource::get_next_read_time(MonotonicTime now) const {
  return start_time_ ? std::min(get_next_capture_time(), get_next_arrival_time()) : now;
}

GapCause SyntheticSource::get_pause_cause() const {
  return connection_.speed > 0 && !queue_.empty() ? GapCause::kSourceLate : GapCause::kCameraSilent;
}

// A frame that does not fit is dropped before the encoder, so the others still decode.
void SyntheticSource::capture_frame() {
  const MonotonicTime capture_time = get_next_capture_time();
  is_keyframe_due_ |= (frame_index_ + phase_frame_count_) % gop_frame_count_ == 0;
  ++frame_index_;
  if (queue_.empty()) clock_.set_earliest_start(capture_time);
  const bool must_wait = connection_.speed <= 0 || !queue_.empty();
  if (must_wait && compute_frame_offset(std::ssize(queue_)) >= connection_.buffer_duration) return;

  const bool is_keyframe = std::exchange(is_keyframe_due_, false);
  const std::size_t size_bytes = draw_frame_size(is_keyframe);
  Bytes data = generate_random_bytes(random_(), size_bytes);
  std::memcpy(data.data(), &capture_time, kCaptureTimeBytes);
  queue_.push_back({{.is_keyframe = is_keyframe, .data = SharedBytes(std::move(data))}, capture_time});
}

CapturedFrame SyntheticSource::deliver_frame() {
  const MonotonicTime arrival_time = get_next_arrival_time();
  connection_free_time_ = arrival_time + from_seconds(1 / (config_.frame_rate * connection_.speed));
  QueuedFrame queued = std::move(queue_.front());
  queue_.pop_front();
  const FrameTimes times = clock_.date_frame({.presentation_ticks = to_ticks(queued.capture_time - *start_time_),
                                              .nominal_interval_ticks = to_ticks(compute_frame_offset(1)),
                                              .arrival_time = arrival_time});
  queued.frame.decode_ticks = times.timestamps.decode_ticks;
  queued.frame.presentation_ticks = times.timestamps.presentation_ticks;
  const bool follows_damage = std::exchange(has_reconnected_, clock_.needs_reconnection());
  if (has_reconnected_) {
    queue_.clear();
    clock_.restart();
    connection_free_time_ = kDistantPast;
    is_keyframe_due_ = true;
  }
  return {std::move(queued.frame), times.capture_time, times.duration, follows_damage};
}

MonotonicTime SyntheticSource::get_next_arrival_time() const {
  return queue_.empty() || connection_.speed <= 0 ? kNever
                                                  : std::max(queue_.front().capture_time, connection_free_time_);
}

Duration SyntheticSource::compute_frame_offset(std::int64_t frame_index) const {
  return from_seconds(static_cast<double>(frame_index) / config_.frame_rate);
}

std::size_t SyntheticSource::draw_frame_size(bool is_keyframe) {
  const auto frame_count = static_cast<double>(gop_frame_count_);
  const double gop_bytes =
      static_cast<double>(config_.bitrate.bits_per_second) / 8 * bitrate_factor_ * frame_count / config_.frame_rate;
  double share = 1;
  if (gop_frame_count_ > 1) share = is_keyframe ? kKeyframeShare : (1 - kKeyframeShare) / (frame_count - 1);
  // The term -sigma^2 / 2 gives the log-normal factor a mean of 1.
  const double variation = std::exp(kFrameSizeSigma * (draw_standard_normal(random_) - kFrameSizeSigma / 2));
  return static_cast<std::size_t>(
      std::clamp(std::round(gop_bytes * share * variation), 1.0 * kCaptureTimeBytes, 1.0 * kMaxVideoFrameBytes));
}

}  // namespace ridgeline
