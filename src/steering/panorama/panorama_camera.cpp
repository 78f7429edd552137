#include "steering/panorama/panorama_camera.h"

#include <algorithm>
#include <cmath>
#include <future>

#include "core/random.h"
#include "media/ffmpeg/libav.h"
#include "steering/simulated_ptz_device.h"

namespace ridgeline {
namespace {

struct StreamFormat {
  int width = 0;
  int height = 0;
  int frame_rate = 0;
  int gop_frame_count = 0;
  int bits_per_second = 0;
};
constexpr StreamFormat kMainFormat{1280, 720, 30, 60, 1'500'000};
constexpr StreamFormat kSubstreamFormat{320, 180, 15, 15, 150'000};
// The golden angle, which spreads any number of bearings evenly.
constexpr std::uint32_t kBearingStepDeg = 137;
// North of the demo's valley, where several of its cameras look at first.
constexpr Position kFirePosition{19'000, 15'000};
constexpr Duration kEncoderPollInterval = 1ms;
constexpr int kNoiseLevelCount = 6;
constexpr std::size_t kNoiseBytes = std::size_t{1} << 14;

class PanoramaDevice final : public SimulatedPtzDevice {
 public:
  PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) override {
    keyframe_request_count += operation.action == PtzAction::kRequestKeyframe ? 1 : 0;
    return SimulatedPtzDevice::start_operation(now, operation);
  }

  int keyframe_request_count = 0;
};

LibavPointer<AVCodecContext> open_encoder(const StreamFormat& format) {
  silence_libav_log();
  const AVCodec* const codec = avcodec_find_encoder_by_name("libx264");
  if (codec == nullptr) throw MediaError("the panorama source needs an FFmpeg with libx264");
  auto encoder = take_ownership(avcodec_alloc_context3(codec));
  encoder->width = format.width;
  encoder->height = format.height;
  encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->time_base = {1, format.frame_rate};
  encoder->framerate = {format.frame_rate, 1};
  encoder->gop_size = format.gop_frame_count;
  encoder->bit_rate = encoder->rc_max_rate = encoder->rc_buffer_size = format.bits_per_second;
  encoder->thread_count = 1;
  LibavOptions options{{"preset", "ultrafast"}, {"tune", "zerolatency"}, {"forced-idr", "1"}};
  check_result(avcodec_open2(encoder.get(), codec, options.get()), "cannot open libx264");
  return encoder;
}

LibavPointer<AVFrame> allocate_picture(const StreamFormat& format) {
  auto picture = take_ownership(av_frame_alloc());
  picture->width = format.width;
  picture->height = format.height;
  picture->format = AV_PIX_FMT_YUV420P;
  check_result(av_frame_get_buffer(picture.get(), 0), "cannot allocate a picture");
  return picture;
}

class PanoramaSource final : public VideoSource {
 public:
  PanoramaSource(const Landscape& landscape, const StreamFormat& format, std::shared_ptr<const PanoramaDevice> device,
                 const PtzCalibration& calibration)
      : landscape_(landscape), format_(format), device_(std::move(device)), calibration_(calibration) {
    std::ranges::generate(noise_, [&] { return random_.draw_index(kNoiseLevelCount); });
  }

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    if (encoded_frame_.valid()) {
      if (encoded_frame_.wait_for(0s) == std::future_status::ready) return encoded_frame_.get();
    } else if (now >= get_next_read_time(now)) {
      start_frame(now);
    }
    return std::nullopt;
  }

  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    if (encoded_frame_.valid()) return now + kEncoderPollInterval;
    return start_time_ ? *start_time_ + from_ticks(next_index_ * frame_ticks_) : now;
  }

 private:
  // A host that is too slow gets a lower frame rate.
  void start_frame(MonotonicTime now) {
    if (!start_time_) start_time_ = now;
    const std::int64_t index = std::max(next_index_, to_ticks(now - *start_time_) / frame_ticks_);
    next_index_ = index + 1;
    const MonotonicTime capture_time = std::min(*start_time_ + from_ticks(index * frame_ticks_), now);
    const Pose pose = calibration_.compute_pose(device_->compute_position(capture_time));
    const int request_count = device_->keyframe_request_count;
    const bool is_keyframe_requested = std::exchange(keyframe_request_count_, request_count) != request_count;
    // On the protocol thread, this would delay acks, and its duration would count as queueing delay in the radio.
    encoded_frame_ = std::async(std::launch::async, [=, this] {
      draw_picture(pose);
      return CapturedFrame{encode_picture(index, is_keyframe_requested), capture_time, from_ticks(frame_ticks_)};
    });
  }

  VideoFrame encode_picture(std::int64_t index, bool is_keyframe_requested) {
    picture_->pict_type = is_keyframe_requested ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
    picture_->pts = index;
    check_result(avcodec_send_frame(encoder_.get(), picture_.get()), "cannot encode");
    check_result(avcodec_receive_packet(encoder_.get(), packet_.get()), "cannot encode");
    const std::int64_t ticks = index * frame_ticks_;
    return {Codec::kH264, (packet_->flags & AV_PKT_FLAG_KEY) != 0, ticks, ticks,
            SharedBytes::copy_from(ByteView(packet_->data, packet_->size))};
  }

  // Sensor noise gives the video a real camera's bitrate.
  void draw_picture(const Pose& pose) {
    if (std::exchange(drawing_pose_, pose) != pose) draw_landscape(landscape_, pose, *drawing_);
    check_result(av_frame_make_writable(picture_.get()), "cannot allocate a picture");
    check_result(av_frame_copy(picture_.get(), drawing_.get()), "cannot copy a picture");
    for (std::ptrdiff_t row = 0; row < format_.height; ++row) {
      const MutableByteView pixels(picture_->data[0] + row * picture_->linesize[0], format_.width);
      const ByteView noise = ByteView(noise_).subspan(random_.draw_index(kNoiseBytes - pixels.size()));
      std::transform(pixels.begin(), pixels.end(), noise.begin(), pixels.begin(), std::plus<>());
    }
  }

  Landscape landscape_;
  StreamFormat format_;
  std::shared_ptr<const PanoramaDevice> device_;
  PtzCalibration calibration_;
  std::int64_t frame_ticks_ = kTicksPerSecond / format_.frame_rate;
  Random random_{landscape_.seed};
  Bytes noise_ = Bytes(kNoiseBytes);
  LibavPointer<AVCodecContext> encoder_ = open_encoder(format_);
  LibavPointer<AVFrame> drawing_ = allocate_picture(format_);
  LibavPointer<AVFrame> picture_ = allocate_picture(format_);
  LibavPointer<AVPacket> packet_ = take_ownership(av_packet_alloc());
  Pose drawing_pose_;
  std::optional<MonotonicTime> start_time_;
  std::int64_t next_index_ = 0;
  int keyframe_request_count_ = 0;
  // Last, because its destructor waits for the thread that uses the other members.
  std::future<CapturedFrame> encoded_frame_;
};

Landscape make_landscape(std::uint32_t seed, Position position) {
  return {seed, std::atan2(kFirePosition.x_m - position.x_m, kFirePosition.y_m - position.y_m) / kRadiansPerDegree};
}

}  // namespace

std::optional<SmokeBox> find_panorama_smoke(std::uint32_t seed, Position position, const Pose& pose) {
  return find_smoke_box(make_landscape(seed, position), pose,
                        static_cast<double>(kMainFormat.width) / kMainFormat.height);
}

PanoramaCamera make_panorama_camera(std::uint32_t seed, Position position) {
  const Landscape landscape = make_landscape(seed, position);
  const PtzCalibration calibration{.bearing_deg = static_cast<double>(seed * kBearingStepDeg % 360),
                                   .tilt_range_deg = {-20, 20},
                                   .field_of_view_deg = 70,
                                   .optical_zoom = 12};
  const auto device = std::make_shared<PanoramaDevice>();
  return {std::make_unique<PanoramaSource>(landscape, kMainFormat, device, calibration),
          std::make_unique<PanoramaSource>(landscape, kSubstreamFormat, device, calibration),
          {device, calibration}};
}

}  // namespace ridgeline
